package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// createFlushedStore returns the disk of a closed store with 3 steps, each in a record of the manifest.
func createFlushedStore(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	store := openStore(t, makeConfig(disk))
	applyCommands(t, store, makeCreate(testUID, 4, 0, 9))
	for step := range world.Step(3) {
		applyCommands(t, store, makeSave(testUID, makeSteps(4, step, step, 200)...))
		require.NoError(t, store.Flush())
	}
	require.NoError(t, store.Close())
	return disk
}

// faultyReadFS flips a bit in one read of a manifest or its copy.
type faultyReadFS struct {
	vfs.FS
	// remainingReads counts down to 0 at the faulty read.
	remainingReads *atomic.Int64
}

type faultyReadFile struct {
	vfs.File
	remainingReads *atomic.Int64
}

func (fs faultyReadFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err == nil && strings.HasPrefix(fs.PathBase(path), manifestPrefix) {
		file = faultyReadFile{file, fs.remainingReads}
	}
	return file, err
}

func (file faultyReadFile) Read(buffer []byte) (int, error) {
	size, err := file.File.Read(buffer)
	if size > 0 && file.remainingReads.Add(-1) == 0 {
		buffer[size/2] ^= 1
	}
	return size, err
}

func TestOpen_LosesNothingAfterAFaultyReadOfTheManifest(t *testing.T) {
	original := createFlushedStore(t)
	var remainingReads atomic.Int64
	for readCount := int64(1); remainingReads.Load() <= 0; readCount++ {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		remainingReads.Store(readCount)
		require.NoError(t, openStore(t, makeConfig(faultyReadFS{disk, &remainingReads})).Close())
		scanned, err := scanRecords(openStore(t, makeConfig(disk)), testUID, 0, 2)
		require.NoError(t, err, "read %d", readCount)
		require.Equal(t, encodeRecords(makeSteps(4, 0, 2, 200)...), scanned)
	}
}

// Once pebble.Open has flushed, it may be compacting, and would free the caches under the compaction after an error.
func TestOpen_GivesPebbleNoErrorAfterItsFirstFlush(t *testing.T) {
	original := createFlushedStore(t)
	for failureIndex, hasFailed := int64(0), true; hasFailed; failureIndex++ {
		var hasFlushed atomic.Bool
		var operationCount atomic.Int64
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, manifestMarkerPrefix) {
				hasFlushed.Store(true)
			}
			if hasFlushed.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite &&
				operation.Kind != errorfs.OpRemove && operationCount.Add(1) > failureIndex {
				return syscall.ENOSPC
			}
			return nil
		})
		config := makeConfig(errorfs.Wrap(original.CrashClone(vfs.CrashCloneCfg{}), injector))
		fatal := make(chan error, 1)
		config.OnFatal = func(err error) { fatal <- err }
		store, err := Open(config)
		if hasFailed = err != nil; hasFailed {
			require.ErrorContains(t, err, syscall.ENOSPC.Error())
			require.NotContains(t, err.Error(), "open record store", "pebble.Open has returned the error")
			require.ErrorContains(t, <-fatal, syscall.ENOSPC.Error())
		} else {
			hasFlushed.Store(false)
			_ = store.Close()
			require.Greater(t, failureIndex, int64(5), "too few operations were intercepted")
		}
	}
}
