package store

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/disktest"
)

var finishedRunsFlag = flag.Int("finished-runs", 3000, "finished runs in BenchmarkRunAfterFinishedRuns")

// getScatteredUID spreads consecutive indexes over the key space, as random UIDs are.
func getScatteredUID(index int) world.RunUID { return world.RunUID(index+1) * 0x9e3779b97f4a7c15 }

// makeIncompressibleSteps is makeSteps with outputs that are random, but the same for the same arguments.
func makeIncompressibleSteps(seed, agentCount int, first, last world.Step, outputBytes int) []world.Record {
	records := makeSteps(agentCount, first, last, outputBytes)
	random := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	for _, record := range records {
		_, _ = random.Read(record.Output)
	}
	return records
}

func makeSmallRun(index int) []world.Record { return makeIncompressibleSteps(index, 25, 0, 3, 200) }

func finishSmallRuns(t testingT, store *Store, runCount int) {
	for index := range runCount {
		uid := getScatteredUID(index)
		applyCommands(t, store, makePut(uid, fmt.Sprint("run", index), pb.RunState_RUN_STATE_COMPLETED),
			makeCreate(uid, 25, 0, 3), makeStage(uid, 0, make([]string, 25), makeSmallRun(index)...))
	}
}

func openFullSizeStore(t testingT, fs vfs.FS, directory string) *Store {
	return openStore(t, Config{Directory: directory, FS: fs, ShardCount: 1, Resources: NewResources(1, 1000)})
}

func TestSmallRunsShareFilesAndStillFreeDiskWhenDropped(t *testing.T) {
	const runCount = 600
	store := openFullSizeStore(t, vfs.NewMem(), "/records")
	finishSmallRuns(t, store, runCount)
	require.NoError(t, store.Flush())
	files, bytesBefore := listDataFiles(t, store.config)
	require.Less(t, len(files), runCount/4)

	for index := 0; index < runCount; index += 2 {
		applyCommands(t, store, makeDrop(getScatteredUID(index)))
	}
	waitForDiskUsage(t, store.config, bytesBefore*6/10)
	_, err := store.Checkpoint("/copy") // It must follow the rewritten blob files.
	require.NoError(t, err)
	store = openFullSizeStore(t, store.config.FS, "/copy")
	for index := 1; index < runCount; index += 2 {
		scanned, err := scanRecords(store, getScatteredUID(index), 0, 3)
		require.NoError(t, err)
		require.Equal(t, encodeRecords(makeSmallRun(index)...), scanned)
	}
}

// busyScheduler grants each compaction only some time after it has refused it.
type busyScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	onRefusal func()
}

func (scheduler busyScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	scheduler.onRefusal()
	if isGranted, grant := scheduler.ConcurrencyLimitScheduler.TrySchedule(); isGranted {
		time.AfterFunc(50*time.Millisecond, grant.Done)
	}
	return false, nil
}

func TestStoppingWhileACompactionWaitsDoesNotCrash(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	options := &pebble.Options{FS: vfs.NewMem(), Logger: pebbleLogger{store}}
	options.Experimental.CompactionScheduler = busyScheduler{
		pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), func() { _ = store.Close() },
	}
	database, err := pebble.Open("/records", options)
	require.NoError(t, err)
	require.NoError(t, database.Set(makeIDsKey(testUID, 0), nil, nil))
	require.NoError(t, database.Set(makeGarbageKey(1, testUID), nil, nil))

	err = store.reclaimDisk(database)
	require.Eventually(t, func() bool { return database.Metrics().Compact.Count > 0 }, time.Minute, time.Millisecond)
	require.ErrorIs(t, store.getStopCause(), ErrClosed)
	require.NoError(t, errors.Join(err, database.Close()))
}

func TestOnlyRunsInUseStayInMemory(t *testing.T) {
	store := openRun(t, makeConfig(vfs.NewMem()))
	finishSmallRuns(t, store, 20)
	ahead := makeRecord(3, 10, 1)
	applyCommands(t, store, makeDrop(getScatteredUID(0)), makeDrop(1), makeSave(testUID, ahead))
	_, err := store.GetRecord(getScatteredUID(1), world.AgentStep{Step: 3})
	require.NoError(t, err)
	store.evictIdleRuns()
	require.Len(t, store.runs, 1)
	store.evictIdleRuns()
	require.Empty(t, store.runs, "an idle run, such as a canceled one")

	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	require.EqualValues(t, 10, progress.GetMaxStep())
	require.Empty(t, store.runs, "reading the progress loads no clocks")
	encoded, err := store.GetRecord(testUID, ahead.AgentStep)
	require.NoError(t, err)
	require.Equal(t, encodeRecords(ahead), encoded)
}

func waitForCompactions(store *Store) {
	for store.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}

func TestGetRunCostsTheSameInAnyCatalog(t *testing.T) {
	countAllocations := func(runCount int) float64 {
		store := openFullSizeStore(t, vfs.NewMem(), "/records")
		finishSmallRuns(t, store, runCount)
		require.NoError(t, store.Flush()) // A lookup allocates for each memtable.
		// AllocsPerRun includes Pebble's background goroutines, which can only add to a sample.
		waitForCompactions(store)
		minCount := math.Inf(1)
		for range 20 {
			minCount = min(minCount, testing.AllocsPerRun(200, func() {
				_, err := store.GetRun("run0")
				require.NoError(t, err)
			}))
		}
		return minCount
	}
	require.Less(t, countAllocations(300), 2*countAllocations(1))
}

func TestStoresShareALimitOnOpenFiles(t *testing.T) {
	const storeCount, cachedFileCount = 8, 16
	disk, resources := disktest.New(), NewResources(storeCount, cachedFileCount)
	for index := range storeCount {
		store := openStore(t, Config{Directory: fmt.Sprint(index), FS: disk, ShardCount: 1, Resources: resources})
		finishSmallRuns(t, store, separatedRunCount)
		require.NoError(t, store.Flush())
		for run := range separatedRunCount {
			_, err := scanRecords(store, getScatteredUID(run), 0, 3)
			require.NoError(t, err)
		}
	}
	// Without the limit, the 256 files that were read would stay open. Pebble closes files in the background.
	require.Eventually(t, func() bool { return disk.GetOpenCount() <= cachedFileCount+2*storeCount },
		time.Minute, time.Millisecond)
}

func getHeapBytes() float64 {
	runtime.GC()
	runtime.GC() // The second collection empties sync.Pool.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkRunAfterFinishedRuns writes 320 MB in records of 8 KB to a store that holds many small runs.
func BenchmarkRunAfterFinishedRuns(b *testing.B) {
	for range b.N {
		store := openFullSizeStore(b, vfs.Default, b.TempDir())
		heapBytes := getHeapBytes()
		finishSmallRuns(b, store, *finishedRunsFlag)
		b.ReportMetric((getHeapBytes()-heapBytes)/1024, "heap-growth-KiB")

		applyCommands(b, store, makeCreate(testUID, 100, 0, 400), makePut(testUID, "a", pb.RunState_RUN_STATE_RUNNING))
		var longestSeconds float64
		for step := range world.Step(400) {
			command := makeSave(testUID, makeIncompressibleSteps(int(step), 100, step, step, 8000)...)
			longestSeconds = max(longestSeconds, measureSeconds(func() { applyCommands(b, store, command) }))
		}
		b.ReportMetric(1e3*longestSeconds, "longest-apply-ms")
		require.NoError(b, store.Close())
		files, _ := listDataFiles(b, store.config)
		b.ReportMetric(float64(len(files)), "files")
		b.ReportMetric(1e3*measureSeconds(func() { store = openStore(b, store.config) }), "open-ms")
		b.ReportMetric(1e3*measureSeconds(func() {
			for range 1000 {
				_, err := store.GetRun("a")
				require.NoError(b, err)
			}
		}), "get-run-µs")
	}
}

// A user may delete a run because the disk is nearly full.
func TestReclaimDisk_NeedsLittleFreeSpaceToRewriteSharedFiles(t *testing.T) {
	t.Parallel()
	const fileCount = 100
	config := makeStrictConfig(t)
	store := openStore(t, config)
	applyCommands(t, store, makeCreate(1, 10, 0, fileCount), makeCreate(2, 10, 0, fileCount))
	for step := range world.Step(fileCount) {
		records := makeIncompressibleSteps(int(step), 20, step, step, 900)
		for index := range records[10:] {
			records[10+index].Agent -= 10
		}
		applyCommands(t, store, makeSave(1, records[:10]...), makeSave(2, records[10:]...))
		store.recentlyModified.Purge()
		require.NoError(t, store.Flush())
	}
	require.NoError(t, errors.Join(compactAll(store), store.Close()))
	_, initialBytes := listDataFiles(t, config)

	observed := config
	observed.FS = createHookFS{config.FS, func(string, vfs.DiskWriteCategory) {
		_, totalBytes := listDataFiles(t, config)
		assert.Less(t, totalBytes, initialBytes*13/10)
	}}
	store = openStore(t, observed)
	applyCommands(t, store, makeDrop(2))
	waitForDiskUsage(t, config, initialBytes*6/10)
}
