package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/projection"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

type writerConstructor = func(io.Writer, []string, []*projection.Field) Writer

var (
	allFields, _    = projection.SelectFields(projection.ListFieldNames())
	recordFields, _ = projection.SelectFields(nil)

	writerConstructors = map[string]writerConstructor{"jsonl": NewJSONLinesWriter, "parquet": NewParquetWriter}

	sampleIDs     = []string{"a\"\n", "é/.."}
	sampleRecords = []world.Record{
		{AgentStep: world.AgentStep{Agent: 0, Step: 3}, Position: world.Position{X: 1, Y: world.MaxCoordinate - 1}},
		{
			AgentStep: world.AgentStep{Agent: 1, Step: 3},
			Public:    world.Value{Bytes: []byte(`{"b":1.0,"b":"\u0041"}`)}, Private: world.Value{Bytes: []byte(`[]`)},
			Output:  []byte(`"hi"`),
			Latency: 1500 * time.Microsecond,
			Usage:   []world.Usage{{Name: "tokens", Amount: 12}, {Name: "cost", Amount: 0.5}},
		},
	}
)

func encodeRecords(t *testing.T, newWriter writerConstructor, records []world.Record, fieldNames ...string) []byte {
	fields, err := projection.SelectFields(fieldNames)
	require.NoError(t, err)
	var output bytes.Buffer
	writer := newWriter(&output, sampleIDs, fields)
	for index := range records {
		require.NoError(t, writer.WriteRecord(&records[index]))
	}
	require.NoError(t, writer.Finish())
	return output.Bytes()
}

// buildLargeRecords returns distinct records that fill more than one row group.
func buildLargeRecords() (records []world.Record) {
	for step := range rowGroupBytes/world.MaxOutputBytes + 3 {
		output := fmt.Sprintf(`"%06d%s"`, step, strings.Repeat("x", world.MaxOutputBytes-8))
		records = append(records,
			world.Record{
				AgentStep: world.AgentStep{Agent: world.AgentIndex(step % 2), Step: world.Step(step)},
				Output:    []byte(output),
			})
	}
	return records
}

func TestJSONLinesHasTheSelectedFieldsInOrder(t *testing.T) {
	require.Equal(t, `{"id":"a\"\n","step":3,"x":1,"y":1073741823,"public":null,"private":null,"output":null}
{"id":"é/..","step":3,"x":0,"y":0,"public":{"b":1.0,"b":"\u0041"},"private":[],"output":"hi"}
`, string(encodeRecords(t, NewJSONLinesWriter, sampleRecords)))
	require.Equal(t, `{"usage":{},"id":"a\"\n","latency_us":0,"output":null}
{"usage":{"cost":0.5,"tokens":12},"id":"é/..","latency_us":1500,"output":"hi"}
`, string(encodeRecords(t, NewJSONLinesWriter, sampleRecords, "usage", "id", "latency_us", "output")))
}

var recordsWithOptionalKeys = []world.Record{{
	Attributes: world.EncodeAttributes([]byte("hall"), world.EncodeFollows([]world.AgentIndex{1}),
		world.EncodeCounters(map[string]int64{"coins": -2})),
	Send: world.SentMessages(nil).AppendMessage(1, []byte("7")),
}, {}}

func TestSelectedOptionalKeysAreNullWhileEmpty(t *testing.T) {
	require.Equal(t, `{"room":"hall","follows":["é/.."],"counters":{"coins":-2},"send":[{"to":"é/..","body":7}]}
{"room":null,"follows":null,"counters":null,"send":null}
`, string(encodeRecords(t, NewJSONLinesWriter, recordsWithOptionalKeys, "room", "follows", "counters", "send")))
}

func TestParquetRowGroupsKeepTheRecordOrder(t *testing.T) {
	records := buildLargeRecords()
	content := encodeRecords(t, NewParquetWriter, records)
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	require.Len(t, file.RowGroups(), 2)
	rows, err := parquet.Read[struct {
		ID     string `parquet:"id"`
		Output string `parquet:"output"`
	}](bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	require.Equal(t, len(records), len(rows))
	for index, row := range rows {
		require.True(t, row.ID == sampleIDs[index%2] && row.Output == string(records[index].Output), "row %d", index)
	}
}

func TestPyArrowReadsTheSameRecordsAsJSONLines(t *testing.T) {
	if err := exec.Command("python3", "-c", "import pyarrow.parquet").Run(); err != nil {
		t.Skipf("python3 with pyarrow is not installed: %v", err)
	}
	for name, test := range map[string]struct {
		records    []world.Record
		fieldNames []string
	}{
		"default fields":   {sampleRecords, nil},
		"reordered fields": {sampleRecords, []string{"usage", "y", "id", "latency_us"}},
		"optional keys":    {recordsWithOptionalKeys, nil},
		"no records":       {nil, nil},
		"two row groups":   {buildLargeRecords(), nil},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "run.parquet")
			require.NoError(t, os.WriteFile(path, encodeRecords(t, NewParquetWriter, test.records, test.fieldNames...),
				0o600))
			actual, err := exec.Command("python3", "testdata/parquet_to_jsonl.py", path).CombinedOutput()
			require.NoError(t, err, "%.2000s", actual)
			// A default JSON line omits the empty optional keys, whereas a row has every column.
			names := test.fieldNames
			if names == nil {
				names = strings.Fields("id step x y public private output room follows counters send " +
					"parent removed error")
			}
			require.True(t, bytes.Equal(encodeRecords(t, NewJSONLinesWriter, test.records, names...), actual),
				"%.2000s", actual)
		})
	}
}

func TestWritersReportOutputErrors(t *testing.T) {
	expected := errors.New("disk full")
	for name, newWriter := range writerConstructors {
		reader, output := io.Pipe()
		reader.CloseWithError(expected)
		writer := newWriter(output, sampleIDs, allFields)
		require.ErrorIs(t, errors.Join(writer.WriteRecord(&sampleRecords[1]), writer.Finish()), expected, name)
	}
}

type countingWriter struct{ byteCount int }

func (writer *countingWriter) Write(data []byte) (int, error) {
	writer.byteCount += len(data)
	return len(data), nil
}

// BenchmarkWriteRecord encodes the first 25 steps of the 20,000-agent town in a cycle.
func BenchmarkWriteRecord(b *testing.B) {
	loaded, err := scenario.Load("../../../examples/town.yaml")
	require.NoError(b, err)
	config, err := stub.NewReference("town", loaded.Spec)
	require.NoError(b, err)
	var ids []string
	for _, agent := range loaded.Agents {
		ids = append(ids, agent.ID)
	}
	var records, stepRecords []world.Record
	for snapshot := referencerun.NewSnapshot(config, 0, loaded.Agents); snapshot.Step < 25; {
		snapshot, stepRecords, err = snapshot.ComputeNext(b.Context())
		require.NoError(b, err)
		records = append(records, stepRecords...)
	}
	for name, newWriter := range writerConstructors {
		b.Run(name, func(b *testing.B) {
			var output countingWriter
			writer := newWriter(&output, ids, recordFields)
			for index := range b.N {
				if err := writer.WriteRecord(&records[index%len(records)]); err != nil {
					b.Fatal(err)
				}
			}
			require.NoError(b, writer.Finish())
			b.ReportMetric(float64(output.byteCount)/float64(b.N), "B/record")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
		})
	}
}
