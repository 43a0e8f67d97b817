package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

var (
	activeRunsFlag = flag.Int("active-runs", 1000, "runs in BenchmarkActiveRuns")
	recordsFlag    = flag.Int("records", 10_000_000, "records in BenchmarkActiveRuns")
)

// BenchmarkActiveRuns writes small runs in turn to one of a server's three stores. It waits for each compaction, so
// it measures the work that they demand. A store that is written faster merges more flushes at once.
func BenchmarkActiveRuns(b *testing.B) {
	const agentCount, runsPerCommand, recordsPerBatch, valueBytes = 50, 40, 5, 120
	content, random := readContent(b), rand.New(rand.NewPCG(1, 2))
	for range b.N {
		store := openStore(b, Config{Directory: b.TempDir(), ShardCount: 1, Resources: NewResources(3, 1000)})
		savedCounts := make([]int, *activeRunsFlag)
		for index := range savedCounts {
			applyCommands(b, store, makeCreate(getScatteredUID(index), agentCount, 0, 1<<20))
		}
		drawBatch := func() *pb.RecordBatch {
			index, records := random.IntN(len(savedCounts)), make([]world.Record, recordsPerBatch)
			for offset := range records {
				record := makeRecord(savedCounts[index]%agentCount, world.Step(savedCounts[index]/agentCount), 0)
				record.Position = world.Position{X: random.Int32N(200_000), Y: random.Int32N(200_000)}
				record.Output = content[random.IntN(len(content)-2*valueBytes):][:2*valueBytes]
				records[offset] = record
				savedCounts[index]++
			}
			return &pb.RecordBatch{RunUid: uint64(getScatteredUID(index)), Records: encodeRecords(records...)}
		}
		for quarter := range 4 {
			reportCPUTime(b, fmt.Sprintf("quarter-%d-cpu-µs/record", quarter+1), *recordsFlag/4, func() {
				for commandIndex := range *recordsFlag / 4 / (runsPerCommand * recordsPerBatch) {
					save := &pb.SaveRecords{}
					for range runsPerCommand {
						save.Batches = append(save.Batches, drawBatch())
					}
					applyCommands(b, store, &pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: save}})
					if commandIndex%50 == 0 {
						waitForCompactions(store)
					}
				}
			})
		}
		metrics := store.database.Metrics()
		b.ReportMetric(float64(metrics.Total().TableBytesCompacted)/float64(*recordsFlag), "compacted-bytes/record")
		b.ReportMetric(float64(metrics.Total().TablesCount), "tables")
		b.ReportMetric(1e3*measureSeconds(func() {
			for index, savedCount := range savedCounts {
				step := world.Step(savedCount/agentCount - 1)
				_, err := scanRecords(store, getScatteredUID(index), step, step)
				require.NoError(b, err)
			}
		})/float64(len(savedCounts)), "last-step-scan-ms")
		if testing.Verbose() {
			b.Log("\n", metrics)
		}
	}
}
