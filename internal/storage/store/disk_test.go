package store

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
	"outstep/test/disktest"
)

// listDataFiles returns the sizes of the table and blob files, and of their second copies, by path.
func listDataFiles(t testingT, config Config) (sizes map[string]int64, totalBytes int64) {
	names, err := config.FS.List(config.Directory)
	require.NoError(t, err)
	sizes = map[string]int64{}
	for _, name := range names {
		path := config.FS.PathJoin(config.Directory, name)
		isData := isDataFile(strings.TrimSuffix(name, datadir.CopySuffix))
		if info, err := config.FS.Stat(path); err == nil && isData {
			sizes[path] = info.Size()
			totalBytes += info.Size()
		}
	}
	return sizes, totalBytes
}

func waitForDiskUsage(t testingT, config Config, maxBytes int64) {
	require.Eventually(t, func() bool {
		_, totalBytes := listDataFiles(t, config)
		return totalBytes <= maxBytes
	}, time.Minute, 10*time.Millisecond)
}

func TestDeletionFreesDiskAndSparesConcurrentRuns(t *testing.T) {
	original := vfs.NewCrashableMem()
	store := openStore(t, makeConfig(original))
	applyCommands(t, store, makeCreate(1, 5, 0, 99), makeCreate(2, 50, 0, 99), makeCreate(3, 5, 0, 99))
	for step := range world.Step(100) {
		small, large := makeSteps(5, step, step, 3000), makeIncompressibleSteps(int(step), 50, step, step, 3000)
		applyCommands(t, store, makeSave(1, small...), makeSave(2, large...), makeSave(3, small...))
	}
	require.NoError(t, store.Close())
	_, bytesBefore := listDataFiles(t, store.config)

	for _, deletion := range []*pb.Command{makeDrop(2), makeRewind(2, 0, &pb.Generation{Id: 1, MinStep: 2})} {
		for _, isInterrupted := range []bool{false, true} {
			store := openStore(t, makeConfig(original.CrashClone(vfs.CrashCloneCfg{})))
			applyCommands(t, store, deletion)
			if isInterrupted {
				require.NoError(t, store.Close())
				store = openStore(t, store.config)
			}
			waitForDiskUsage(t, store.config, bytesBefore/10)
			for _, uid := range []world.RunUID{1, 3} {
				scanned, err := scanRecords(store, uid, 0, 99)
				require.NoError(t, err)
				require.Equal(t, encodeRecords(makeSteps(5, 0, 99, 3000)...), scanned)
			}
		}
	}
}

// The failed edit stays readable but is never written. This relies on Pebble writing a new manifest when it opens.
func TestDurableIndexSurvivesRestartAfterFailedManifestSync(t *testing.T) {
	disk := disktest.New()
	config := makeConfig(unlockedFS{disk})
	failed := openRun(t, config)
	require.NoError(t, failed.Flush())
	require.NoError(t, failed.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	applyCommands(t, failed, makeSave(testUID, makeRecord(0, 10, 1)))
	disk.FailNextSync("MANIFEST")
	require.Error(t, failed.Flush())

	durableIndex := openStore(t, config).GetDurableIndex()
	require.GreaterOrEqual(t, openStore(t, makeConfig(disk.LosePower(t))).GetAppliedIndex(), durableIndex)
}

// unlockedFS lets a store be opened again although a failed one, which cannot close, is in the same process.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func TestOpenRefusesOtherShardOrVersion(t *testing.T) {
	config := makeConfig(vfs.NewMem())
	require.NoError(t, openRun(t, config).Close())
	other := config
	other.Shard, other.ShardCount = 1, 3
	_, err := Open(other)
	require.ErrorContains(t, err, "holds shard 0 of 1, expected shard 1 of 3")

	store := openStore(t, config)
	batch := store.database.NewBatch()
	require.NoError(t, writeMessage(batch, []byte{prefixHeader}, &pb.StoreHeader{FormatVersion: 99}))
	require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), store.Close()))
	_, err = Open(config)
	require.ErrorContains(t, err, "format version is 99")
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestMissingRecordFailsAScanAndIsNotSuppliedAsVerified(t *testing.T) {
	for _, missing := range []world.AgentStep{{}, {Agent: 50, Step: 4}, {Agent: testAgentCount - 1, Step: 9}} {
		store := openRun(t, makeConfig(vfs.NewMem()))
		require.NoError(t, store.database.Delete(appendRecordKey(nil, prefixRecord, testUID, missing), pebble.NoSync))
		_, err := scanRecords(store, testUID, 0, 9)
		require.ErrorContains(t, err, "missing")
		require.NoError(t, tryCommands(store, nil))
		require.ErrorIs(t, store.Repair(t.Context(), nil), datadir.ErrCorrupt)
		_, err = store.ReadPage(&pb.PageRequest{
			Start: appendRecordKey(nil, prefixRecord, testUID, missing), End: []byte{prefixSummary},
			RequiresDigests: true,
		})
		require.ErrorIs(t, err, datadir.ErrCorrupt)
	}
}

// The disk fails permanently at each of its operations in turn, and then loses power.
func TestDurableIndexSurvivesFailureOfAnyDiskOperation(t *testing.T) {
	for failureIndex, hasFailed := int64(0), true; hasFailed; failureIndex++ {
		disk := vfs.NewCrashableMem()
		var isArmed atomic.Bool
		var operationCount atomic.Int64
		config := makeConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isArmed.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite &&
				operationCount.Add(1) > failureIndex {
				return errorfs.ErrInjected
			}
			return nil
		})))
		fatal := make(chan error, 1)
		config.OnFatal = func(err error) { fatal <- err }
		store := openStore(t, config)
		isArmed.Store(true)
		err := tryCommands(store, makeCreate(testUID, 4, 0, 9))
		for step := range world.Step(2) {
			save := makeSave(testUID, makeSteps(4, step, step, 3000)...)
			err = errors.Join(err, tryCommands(store, save), store.Flush())
		}
		hasFailed = err != nil
		if hasFailed {
			require.ErrorContains(t, <-fatal, errorfs.ErrInjected.Error())
		}

		recovered := openStore(t, makeConfig(disk.CrashClone(vfs.CrashCloneCfg{})))
		isArmed.Store(false)
		_ = store.Close()
		require.GreaterOrEqual(t, recovered.GetAppliedIndex(), store.GetDurableIndex())
		if lastStep := world.Step(recovered.GetAppliedIndex()) - 2; lastStep >= 0 {
			scanned, err := scanRecords(recovered, testUID, 0, lastStep)
			require.NoError(t, err)
			require.Equal(t, encodeRecords(makeSteps(4, 0, lastStep, 3000)...), scanned)
		}
		require.NoError(t, recovered.Close())
		require.True(t, hasFailed || failureIndex > 10, "too few operations were intercepted")
	}
}

// Open looks for missing files while Pebble's first compactions already run.
func TestCreateMissingFiles_IgnoresAFileThatACompactionHasJustDeleted(t *testing.T) {
	var store *Store
	var isArmed atomic.Bool
	disk := vfs.NewMem()
	store = openRun(t, makeConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat && isDataFile(operation.Path) && isArmed.Swap(false) {
			applyCommands(t, store, makeDrop(testUID))
			waitForDiskUsage(t, makeConfig(disk), 10_000)
		}
		return nil
	}))))
	require.NoError(t, store.Flush())
	isArmed.Store(true)
	require.NoError(t, errors.Join(store.resetUnusableFiles(), store.GetDamage()))
}
