package store

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// sealSteps moves the records of some steps into one table, and hashes them for its name.
func sealSteps(b *testing.B, store *Store, path string, first, last world.Step) {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	options := store.makeOptions()
	options.EnsureDefaults()
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		options.MakeWriterOptions(0, store.database.TableFormat()))
	hash, keys := sha256.New(), makeStepRange(prefixRecord, testUID, first, last)
	require.NoError(b, store.commitBuffer())
	require.NoError(b, iterateRange(store.database, keys, func(iterator *pebble.Iterator) error {
		payload, err := readValue(iterator)
		require.NoError(b, err)
		hash.Write(payload)
		return writer.Set(iterator.Key(), payload)
	}))
	require.NoError(b, writer.Close())
	summaries := makeStepRange(prefixSummary, testUID, first, last)
	require.NoError(b, store.database.DeleteRange(keys.Start, keys.End, pebble.NoSync))
	require.NoError(b, store.database.DeleteRange(summaries.Start, summaries.End, pebble.NoSync))
}

// BenchmarkSealing is a prototype that moves the steps below the lowest clock out of Pebble, without a manifest or reads
// through the store. It needs -text, and TMPDIR on a disk.
func BenchmarkSealing(b *testing.B) {
	const agentCount, skew, segmentSteps = 20_000, 8, 4
	content := readContent(b)
	for _, test := range []struct{ valueBytes, stepCount int }{{240, 120}, {12_500, 16}} {
		for _, seals := range []bool{false, true} {
			b.Run(fmt.Sprint(test.valueBytes, "/seals=", seals), func(b *testing.B) {
				random, directory := rand.New(rand.NewPCG(1, 2)), b.TempDir()
				templates := makeSteps(agentCount, 0, 0, 0)
				for index := range templates {
					templates[index].Output = content[random.IntN(len(content)-test.valueBytes):][:test.valueBytes]
					templates[index] = compressRecord(templates[index])
				}
				store := openStore(b, Config{Directory: b.TempDir(), ShardCount: 1, Resources: NewResources(1, 1000)})
				applyCommands(b, store, makeCreate(testUID, agentCount, 0, world.Step(test.stepCount)))
				recordCount := agentCount * test.stepCount
				_, startBytes := getProcessUsage(b)
				reportCPUTime(b, "cpu-µs/record", recordCount, func() {
					for step := range world.Step(test.stepCount + skew) {
						for first := 0; int(step) < test.stepCount && first < agentCount; first += 250 {
							batch := templates[first:][:250]
							for index := range batch {
								batch[index].Step, batch[index].Public.Step, batch[index].Private.Step = step, step, step
							}
							applyCommands(b, store, makeSave(testUID, batch...))
						}
						if last := step - skew; seals && last >= 0 && (last+1)%segmentSteps == 0 {
							sealSteps(b, store, filepath.Join(directory, fmt.Sprint(last)), last+1-segmentSteps, last)
						}
					}
					require.NoError(b, store.Flush())
					waitForCompactions(store)
				})
				_, endBytes := getProcessUsage(b)
				b.ReportMetric(float64(endBytes-startBytes)/float64(recordCount), "written-B/record")
			})
		}
	}
}
