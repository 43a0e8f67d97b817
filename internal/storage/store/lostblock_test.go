package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

// A block that no replica can read stays damaged until its run is deleted. The other runs must continue meanwhile.

// createHookFS calls onCreate before it creates a file.
type createHookFS struct {
	vfs.FS
	onCreate func(path string, category vfs.DiskWriteCategory)
}

func (fs createHookFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.onCreate(path, category)
	return fs.FS.Create(path, category)
}

// openWithLostBlock returns a store that cannot read the first records of run 2. Runs 1 and 3 have no record yet.
func openWithLostBlock(t *testing.T, onCreate func(string, vfs.DiskWriteCategory)) *Store {
	config := makeStrictConfig(t)
	store, records := openStore(t, config), makeSteps(2, 0, 9, 1)
	records[len(records)-1].ReusedFrom = []byte("origin")
	applyCommands(t, store, makeCreate(1, 1, 0, 999), makeCreate(2, 2, 0, 9), makeCreate(3, 1, 0, 999),
		makeSave(2, records...))
	require.NoError(t, store.Flush())
	files, err := store.listLiveFiles(store.database)
	require.NoError(t, errors.Join(err, store.Close()))
	index := slices.IndexFunc(files, func(file *liveFile) bool { return file.ranges[0].Start[0] == prefixRecord })
	flipBit(t, config.FS, files[index].path, 10)
	config.FS = createHookFS{config.FS, onCreate}
	store = openStore(t, config)
	require.ErrorIs(t, verifyStore(store), datadir.ErrCorrupt)
	return store
}

// flushOverlappingTable saves a step of runs 1 and 3 in one table, whose bounds include the records of run 2.
func flushOverlappingTable(store *Store, step world.Step) error {
	err := tryCommands(store, makeSave(1, makeRecord(0, step, 1)), makeSave(3, makeRecord(0, step, 1)))
	store.recentlyModified.Purge()
	return errors.Join(err, store.Flush())
}

func TestLostBlock_FailingCompactionBacksOff(t *testing.T) {
	t.Parallel()
	store, startTime := openWithLostBlock(t, func(string, vfs.DiskWriteCategory) {}), time.Now()
	for step := range world.Step(5) {
		require.NoError(t, flushOverlappingTable(store, step))
	}
	require.Eventually(t, func() bool { return store.database.Metrics().Compact.FailedCount >= 8 },
		time.Minute, time.Millisecond)
	require.Greater(t, time.Since(startTime), time.Second)
}

func TestLostBlock_WritesContinueWhileNoCompactionFinishes(t *testing.T) {
	t.Parallel()
	store := openWithLostBlock(t, func(_ string, category vfs.DiskWriteCategory) {
		if category == compactionCategory {
			<-t.Context().Done()
		}
	})
	result, timeout := make(chan error, 1), time.After(time.Minute)
	for step := range world.Step(120) {
		go func() { result <- flushOverlappingTable(store, step) }()
		select {
		case err := <-result:
			require.NoError(t, err)
		case <-timeout:
			require.Fail(t, "writes have stalled")
		}
	}
}

func TestLostBlock_RepeatedRepairNeitherFlushesNorStagesATable(t *testing.T) {
	var tableCount atomic.Int64
	store := openWithLostBlock(t, func(path string, _ vfs.DiskWriteCategory) {
		if isDataFile(path) || strings.HasSuffix(path, stagedTableSuffix) {
			tableCount.Add(1)
		}
	})
	require.ErrorContains(t, store.Repair(t.Context(), nil), "no reachable replica")
	applyCommands(t, store, makeSave(1, makeRecord(0, 0, 1)))
	tableCount.Store(0)
	require.ErrorContains(t, store.Repair(t.Context(), nil), "no reachable replica")
	require.Zero(t, tableCount.Load())

	applyCommands(t, store, makeDrop(2))
	require.Eventually(t, func() bool { return store.Repair(t.Context(), nil) == nil }, time.Minute, time.Millisecond)
	require.NoError(t, verifyStore(store))
}

func TestLostBlock_RewindThatWouldHaltEveryReplicaIsRefused(t *testing.T) {
	store := openWithLostBlock(t, func(string, vfs.DiskWriteCategory) {})
	require.NoError(t, store.ValidateCommand(makeRewind(1, 0, &pb.Generation{Id: 1})))
	rewind := makeRewind(2, 0, &pb.Generation{Id: 1})
	require.ErrorIs(t, store.ValidateCommand(rewind), datadir.ErrCorrupt)
	require.ErrorContains(t, tryCommands(store, rewind), "has halted")
}
