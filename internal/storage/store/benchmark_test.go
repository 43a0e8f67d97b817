package store

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

var (
	agentsFlag  = flag.Int("agents", 20_000, "agents in BenchmarkRun")
	stepsFlag   = flag.Int("steps", 250, "steps in BenchmarkRun, above 64")
	bytesFlag   = flag.Int("record-bytes", 300, "approximate size of a record whose private value changes")
	changeFlag  = flag.Float64("private-change", 1, "probability that a step changes the private value")
	spreadFlag  = flag.Int("spread", 10, "range of the clocks while records are applied")
	rateFlag    = flag.Float64("rate", 0, "records applied per second, with point reads; 0 is unlimited, without")
	storesFlag  = flag.Int("stores", 1, "stores that share the server's memtable budget")
	contentFlag = flag.String("text", "", "file from which values are excerpted; by default they are random bytes")
)

// generateCommands sends a run in batches of 500 records in shuffled agent order.
// It ends at full skew: agent 0 is world.MaxSkew steps behind. checksums receives
// the sum of the hashes of each step's resolved records.
func generateCommands(content []byte, checksums []uint64, commands chan<- *pb.Command) {
	defer close(commands)
	random := rand.New(rand.NewPCG(1, 2))
	drawValue := func(size int) []byte { return content[random.IntN(len(content)-size):][:size] }
	valueBytes := (*bytesFlag - 60) / 2
	order, private := random.Perm(*agentsFlag), make([]world.Value, *agentsFlag)
	var batch []world.Record
	var resolved []byte
	for round := range *stepsFlag + *spreadFlag {
		for rank, agent := range order {
			step := world.Step(round - rank%*spreadFlag)
			if step < 0 || int(step) > *stepsFlag || agent == 0 && int(step) > *stepsFlag-world.MaxSkew {
				continue
			}
			if step == 0 || random.Float64() < *changeFlag {
				private[agent] = world.Value{Step: step, Bytes: drawValue(valueBytes)}
			}
			record := world.Record{
				AgentStep: world.AgentStep{Agent: world.AgentIndex(agent), Step: step},
				Position:  world.Position{X: random.Int32N(200_000), Y: random.Int32N(200_000)},
				Public:    world.Value{Step: step, Bytes: drawValue(32)},
				Private:   private[agent], Output: drawValue(valueBytes),
				InputDigest: random.Uint64(), Latency: time.Duration(random.IntN(2e6)) * time.Microsecond,
			}
			resolved = world.AppendRecord(resolved[:0], &record)
			checksums[step] += xxhash.Sum64(resolved)
			if record.Private.Step != step {
				record.Private.Bytes = nil
			}
			batch = append(batch, record)
			if len(batch) == 500 {
				commands <- makeSave(testUID, batch...)
				batch = batch[:0]
			}
		}
	}
	commands <- makeSave(testUID, batch...)
}

func getProcessUsage(b *testing.B) (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), 512 * usage.Oublock
}

func reportCPUTime(b *testing.B, unit string, recordCount int, operation func()) {
	before, _ := getProcessUsage(b)
	operation()
	after, _ := getProcessUsage(b)
	b.ReportMetric(1e6*(after-before).Seconds()/float64(recordCount), unit)
}

func measureSeconds(operation func()) float64 {
	start := time.Now()
	operation()
	return time.Since(start).Seconds()
}

// measurePointReads reads uniformly chosen saved records, about 1,000 a second, until ctx ends.
func measurePointReads(ctx context.Context, b *testing.B, store *Store) {
	var seconds []float64
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if progress, _ := store.GetProgress(testUID); progress.GetMinStep() > 0 {
			key := world.AgentStep{
				Agent: rand.N(world.AgentIndex(*agentsFlag)), Step: rand.N(world.Step(progress.GetMinStep())),
			}
			seconds = append(seconds, measureSeconds(func() {
				if _, err := store.GetRecord(testUID, key); err != nil {
					b.Error(err)
				}
			}))
		}
	}
	slices.Sort(seconds)
	b.ReportMetric(1e3*seconds[len(seconds)*99/100], "point-p99-ms")
}

func measureApply(b *testing.B, store *Store, commands <-chan *pb.Command) {
	ctx, cancel := context.WithCancel(b.Context())
	var reader sync.WaitGroup
	if *rateFlag > 0 {
		reader.Go(func() { measurePointReads(ctx, b, store) })
	}
	start := time.Now()
	startCPU, startWritten := getProcessUsage(b)
	var finishSeconds []float64
	var recordBytes, longestSeconds float64
	for command := range commands {
		recordBytes += float64(len(command.GetSaveRecords().GetBatches()[0].GetRecords()))
		longestSeconds = max(longestSeconds, measureSeconds(func() { applyCommands(b, store, command) }))
		finishSeconds = append(finishSeconds, time.Since(start).Seconds())
		if *rateFlag > 0 {
			time.Sleep(time.Duration(500e9*float64(len(finishSeconds)) / *rateFlag) - time.Since(start))
		}
	}
	cancel()
	reader.Wait()
	require.NoError(b, store.Flush())
	recordCount, tenth := 500*float64(len(finishSeconds)), len(finishSeconds)/10
	b.ReportMetric(recordCount/time.Since(start).Seconds(), "applied/s")
	b.ReportMetric(500*float64(tenth)/finishSeconds[tenth-1], "first-tenth/s")
	b.ReportMetric(500*float64(tenth)/(finishSeconds[10*tenth-1]-finishSeconds[9*tenth-1]), "last-tenth/s")
	b.ReportMetric(1e3*longestSeconds, "longest-apply-ms")
	waitForCompactions(store)
	metrics := store.database.Metrics()
	cpuTime, writtenBytes := getProcessUsage(b)
	b.ReportMetric(1e6*(cpuTime-startCPU).Seconds()/recordCount, "cpu-µs/record")
	b.ReportMetric(float64(writtenBytes-startWritten)/recordBytes, "written/byte")
	b.ReportMetric(float64(metrics.Table.Local.LiveSize+metrics.BlobFiles.LiveSize)/recordBytes, "stored/byte")
	if testing.Verbose() {
		b.Log("\n", metrics)
	}
}

// measureScan checks every record of the steps against checksums.
func measureScan(b *testing.B, store *Store, first, last world.Step, checksums []uint64) float64 {
	actual, request := make([]uint64, len(checksums)), ScanRequest{FirstStep: first, LastStep: last}
	defer func() { require.Equal(b, checksums[first:last+1], actual[first:last+1]) }()
	return measureSeconds(func() {
		require.NoError(b, store.Scan(testUID, request, func(batch *pb.RecordBatch) error {
			return decodeRecords(batch.GetRecords(), func(record *world.Record, encoded []byte) error {
				actual[record.Step] += xxhash.Sum64(encoded)
				return nil
			})
		}))
	})
}

func readContent(b *testing.B) []byte {
	content := make([]byte, 16<<20)
	_, err := rand.NewChaCha8([32]byte{}).Read(content)
	if *contentFlag != "" {
		content, err = os.ReadFile(*contentFlag)
	}
	require.NoError(b, err)
	return content
}

// BenchmarkRun writes one run to the real disk, then reads it back. Each kind of read
// starts with an empty block cache. CPU time includes generating the records.
func BenchmarkRun(b *testing.B) {
	content := readContent(b)
	for range b.N {
		config := Config{Directory: b.TempDir(), ShardCount: 1, Resources: NewResources(*storesFlag, 1000)}
		store := openStore(b, config)
		reopenStore := func() float64 {
			require.NoError(b, store.Close())
			config.Resources = NewResources(*storesFlag, 1000)
			return measureSeconds(func() { store = openStore(b, config) })
		}
		applyCommands(b, store, makeCreate(testUID, *agentsFlag, 0, world.Step(*stepsFlag)))
		checksums, commands := make([]uint64, *stepsFlag+1), make(chan *pb.Command, 8)
		go generateCommands(content, checksums, commands)
		measureApply(b, store, commands)

		lowest := world.Step(*stepsFlag - world.MaxSkew)
		b.ReportMetric(1e3*reopenStore(), "open-ms")
		reportCPUTime(b, "follow-cpu-µs/record", *agentsFlag*(world.MaxSkew+1), func() {
			b.ReportMetric(1e3*measureSeconds(func() {
				_, err := followStored(store, testUID, lowest, func([]byte) {})
				require.NoError(b, err)
			}), "follow-ms")
		})
		reopenStore()
		b.ReportMetric(1e3*measureScan(b, store, lowest, lowest, checksums), "snapshot-ms")
		reopenStore()
		recordCount := *agentsFlag * int(lowest+1)
		reportCPUTime(b, "scan-cpu-µs/record", recordCount, func() {
			b.ReportMetric(float64(recordCount)/measureScan(b, store, 0, lowest, checksums), "scanned/s")
		})
		b.ReportMetric(1e3*measureSeconds(func() {
			applyCommands(b, store, makeDrop(testUID))
			waitForDiskUsage(b, store.config, 1<<20)
		}), "drop-ms")
	}
}

// BenchmarkCreateRunWithoutLocalAgents makes the shard's lowest clock jump to the last step.
func BenchmarkCreateRunWithoutLocalAgents(b *testing.B) {
	store := openStore(b, Config{Directory: b.TempDir(), Shard: 1, ShardCount: 2, Resources: NewResources(1, 1000)})
	for uid := testUID; b.Loop(); uid++ {
		applyCommands(b, store, makeCreate(uid, 1, 0, world.MaxStep))
	}
}
