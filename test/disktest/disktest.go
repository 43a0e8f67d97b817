// Package disktest provides a file system for tests of storage code.
package disktest

import (
	"errors"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Disk is an in-memory file system that treats a failed sync as Linux does: the
// data stays readable, but no later sync writes it unless it is written again.
// It also counts open files.
type Disk struct {
	*vfs.MemFS

	mutex sync.Mutex
	// failingPath is a substring of the path whose next sync fails, or empty.
	failingPath string
	// dirty and lost hold byte offsets by path.
	dirty, lost map[string]map[int64]bool
	openCount   int
}

// New returns an empty disk.
func New() *Disk {
	return &Disk{MemFS: vfs.NewCrashableMem(), dirty: map[string]map[int64]bool{}, lost: map[string]map[int64]bool{}}
}

// FailNextSync makes the next sync of a file whose path contains substring lose what is written from now on.
func (disk *Disk) FailNextSync(substring string) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.failingPath = substring
}

// GetOpenCount returns the number of open files, without directories.
func (disk *Disk) GetOpenCount() int {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return disk.openCount
}

// LosePower returns a copy of the durable data.
func (disk *Disk) LosePower(t testing.TB) vfs.FS {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	durable := disk.CrashClone(vfs.CrashCloneCfg{})
	for path, offsets := range disk.lost {
		if _, err := durable.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		file, err := durable.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for offset := range offsets {
			_, err := file.WriteAt([]byte{0}, offset)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	return durable
}

// Create implements vfs.FS.
func (disk *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	opened, err := disk.MemFS.Create(path, category)
	return disk.wrapFile(path, opened, err)
}

// Open implements vfs.FS.
func (disk *Disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := disk.MemFS.Open(path, options...)
	return disk.wrapFile(path, opened, err)
}

// OpenReadWrite implements vfs.FS.
func (disk *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	opened, err := disk.MemFS.OpenReadWrite(path, category)
	return disk.wrapFile(path, opened, err)
}

func (disk *Disk) wrapFile(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.openCount++
	return &file{File: opened, disk: disk, path: path}, nil
}

type file struct {
	vfs.File
	disk        *Disk
	path        string
	writeOffset int64
}

func (file *file) markDirty(start int64, size int) {
	disk := file.disk
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if disk.failingPath != "" && strings.Contains(file.path, disk.failingPath) && disk.dirty[file.path] == nil {
		disk.dirty[file.path] = map[int64]bool{}
	}
	end := start + int64(size)
	maps.DeleteFunc(disk.lost[file.path], func(offset int64, _ bool) bool { return start <= offset && offset < end })
	for offset := start; offset < end && disk.dirty[file.path] != nil; offset++ {
		disk.dirty[file.path][offset] = true
	}
}

func (file *file) Write(data []byte) (int, error) {
	file.markDirty(file.writeOffset, len(data))
	file.writeOffset += int64(len(data))
	return file.File.Write(data)
}

func (file *file) WriteAt(data []byte, offset int64) (int, error) {
	file.markDirty(offset, len(data))
	return file.File.WriteAt(data, offset)
}

func (file *file) Sync() error {
	disk := file.disk
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if disk.dirty[file.path] == nil {
		return file.File.Sync()
	}
	disk.failingPath, disk.lost[file.path] = "", disk.dirty[file.path]
	clear(disk.dirty)
	return syscall.EIO
}

func (file *file) SyncData() error { return file.Sync() }

func (file *file) Close() error {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	file.disk.openCount--
	return file.File.Close()
}
