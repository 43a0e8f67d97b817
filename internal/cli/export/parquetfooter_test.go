package export

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// buildVariedRecords returns records that fill several pages of each column.
func buildVariedRecords() (records []world.Record) {
	for index := range 100_000 {
		record := recordsWithOptionalKeys[index/40_000%2]
		record.AgentStep = world.AgentStep{Agent: world.AgentIndex(index / 70_000), Step: world.Step(index / 50)}
		record.Position = world.Position{X: int32(index), Y: int32(index * 7919 % 1000)}
		record.Public.Bytes = fmt.Appendf(nil, `{"says":"é%d"}`, index/30)
		record.Private.Bytes = fmt.Appendf(nil, `[%d]`, index%977)
		record.Latency = time.Duration(100_000-index) * time.Microsecond
		if index%3 == 0 {
			record.Output, record.Usage = []byte(`"hi"`), []world.Usage{{Name: "tokens", Amount: float64(index)}}
		}
		records = append(records, record)
	}
	return records
}

func TestParquetHasStatisticsOfRowGroupsButNoPageIndex(t *testing.T) {
	content := encodeRecords(t, NewParquetWriter, buildVariedRecords())
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	columns := file.Metadata().RowGroups[0].Columns
	for _, column := range columns {
		require.Zero(t, column.ColumnIndexOffset, column.MetaData.PathInSchema)
	}
	require.Equal(t, parquet.Int64Value(1999).Bytes(), columns[1].MetaData.Statistics.MaxValue)
}

func TestDataFusionFiltersEveryColumnLikeJSONLines(t *testing.T) {
	if err := exec.Command("python3", "-c", "import datafusion").Run(); err != nil {
		t.Skipf("python3 with datafusion is not installed: %v", err)
	}
	var names []string
	for _, field := range allFields {
		names = append(names, field.Name)
	}
	prefix, records := filepath.Join(t.TempDir(), "run."), append(buildVariedRecords(), buildLargeRecords()...)
	for format, newWriter := range writerConstructors {
		require.NoError(t, os.WriteFile(prefix+format, encodeRecords(t, newWriter, records, names...), 0o600))
	}
	command := exec.Command("python3", "testdata/compare_filters.py", prefix+"parquet", prefix+"jsonl")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%.2000s", output)
}
