package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

func TestFlush_KeepsNoCopyOfATableOfFinishedSteps(t *testing.T) {
	store := openStore(t, makeStrictConfig(t))
	applyCommands(t, store, makeCreate(1, 2, 0, 9), makeSave(1, append(makeSteps(2, 0, 4, 1), makeRecord(0, 5, 1))...))
	for _, isUnfinished := range []bool{true, false} {
		require.NoError(t, errors.Join(compactAll(store), store.Flush()))
		files, err := store.listLiveFiles(store.database)
		require.NoError(t, err)
		require.Len(t, files, 4) // The metadata, the records, and the digests of both.
		for _, file := range files {
			require.Equal(t, isUnfinished || file.ranges[0].Start[0] < prefixRecord, store.hasCopy(file.path))
		}
		applyCommands(t, store, makeSave(1, makeRecord(1, 5, 1)))
	}
}

// copyCountingFS counts the bytes that are written to the copies of tables.
type copyCountingFS struct {
	vfs.FS
	writtenBytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	writtenBytes *atomic.Int64
}

func (fs copyCountingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if strings.HasSuffix(path, tableSuffix+datadir.CopySuffix) {
		file = countingFile{file, fs.writtenBytes}
	}
	return file, err
}

func (file countingFile) Write(data []byte) (int, error) {
	file.writtenBytes.Add(int64(len(data)))
	return file.File.Write(data)
}

func TestCompaction_CopiesALargeTableOnlyIfItHasUnfinishedSteps(t *testing.T) {
	t.Parallel()
	const agentCount, lastStep = 1000, 39
	disk := copyCountingFS{vfs.NewMem(), new(atomic.Int64)}
	store := openFullSizeStore(t, disk, "/records")
	compactAndWaitForCopies := func(copyCount int64) (tableBytes int64) {
		require.NoError(t, compactAll(store))
		files, err := store.listLiveFiles(store.database)
		require.NoError(t, err)
		table := slices.MaxFunc(files, func(a, b *liveFile) int { return cmp.Compare(a.size, b.size) })
		require.Eventually(t, func() bool {
			return getSize(store.config, table.path+datadir.CopySuffix) == copyCount*table.size
		}, time.Minute, time.Millisecond)
		return table.size
	}
	records := slices.DeleteFunc(makeIncompressibleSteps(1, agentCount, 0, lastStep, 60),
		func(record world.Record) bool { return record.Agent == 0 })
	applyCommands(t, store, makeCreate(1, agentCount, 0, lastStep), makeSave(1, records...))
	compactAndWaitForCopies(1)

	disk.writtenBytes.Store(0)
	applyCommands(t, store, makeSave(1, makeSteps(1, 0, lastStep, 1)...))
	tableBytes := compactAndWaitForCopies(0)
	require.Less(t, disk.writtenBytes.Load(), tableBytes/2)
}

// After a power loss, the copy of a new manifest may exist without the original, whose number Pebble then reuses.
func TestOpen_IgnoresTheOrphanedCopyOfAManifest(t *testing.T) {
	config, _ := openReplicas(t)
	for number := range 100 {
		path := config.FS.PathJoin(config.Directory, fmt.Sprintf("%s%06d", manifestPrefix, number))
		if getSize(config, path) == 0 {
			require.NoError(t, datadir.ReplaceFile(config.FS, path+datadir.CopySuffix, bytes.Repeat([]byte{1}, 9000)))
		}
	}
	require.NoError(t, openStore(t, config).Close())
	require.NoError(t, openStore(t, config).GetDamage())
}
