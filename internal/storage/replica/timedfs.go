package replica

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minDiskBytesPerSecond keeps large operations on a healthy disk from looking like a hang. It is low, because the files
// of a checkpoint are synced concurrently.
const minDiskBytesPerSecond = 8 << 20

// timedFS reports each operation that can wait for the disk to monitor. All files of a server are reached through it.
type timedFS struct {
	vfs.FS
	monitor *diskMonitor
}

func (fs timedFS) Unwrap() vfs.FS { return fs.FS }

func (fs timedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{File: file, monitor: fs.monitor}, nil
}

func (fs timedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.wrapFile(fs.FS.Create(path, category))
}

func (fs timedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.wrapFile(fs.FS.Open(path, options...))
}

func (fs timedFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.wrapFile(fs.FS.OpenReadWrite(path, category, options...))
}

func (fs timedFS) OpenDir(path string) (vfs.File, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.wrapFile(fs.FS.OpenDir(path))
}

func (fs timedFS) ReuseForWrite(path, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.wrapFile(fs.FS.ReuseForWrite(path, newPath, category))
}

func (fs timedFS) Link(path, newPath string) error {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.Link(path, newPath)
}

func (fs timedFS) Rename(path, newPath string) error {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.Rename(path, newPath)
}

func (fs timedFS) Remove(path string) error {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.Remove(path)
}

// RemoveAll times each of a replica's thousands of files by itself. Remove follows no symbolic link.
func (fs timedFS) RemoveAll(path string) error {
	if isNotEmpty := errors.Is(fs.Remove(path), os.ErrExist); isNotEmpty {
		names, _ := fs.List(path) // The last call reports whatever remains.
		for _, name := range names {
			_ = fs.RemoveAll(fs.PathJoin(path, name))
		}
	}
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.RemoveAll(path)
}

func (fs timedFS) MkdirAll(path string, mode os.FileMode) error {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.MkdirAll(path, mode)
}

func (fs timedFS) List(path string) ([]string, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.List(path)
}

func (fs timedFS) Stat(path string) (vfs.FileInfo, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.Stat(path)
}

func (fs timedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer fs.monitor.finishOperation(fs.monitor.startOperation(0))
	return fs.FS.GetDiskUsage(path)
}

type timedFile struct {
	vfs.File
	monitor *diskMonitor
	// unsyncedBytes were written since the last sync of any kind. SyncTo only starts the writeback of its
	// bytes, so the next sync waits for those writebackBytes too.
	unsyncedBytes, writebackBytes atomic.Int64
}

func computeAllowance(byteCount int64) time.Duration {
	return time.Duration(byteCount) * (time.Second / minDiskBytesPerSecond)
}

// takeSyncAllowance returns the time for the bytes that may not be on the disk yet.
func (file *timedFile) takeSyncAllowance() time.Duration {
	return computeAllowance(file.unsyncedBytes.Swap(0) + file.writebackBytes.Swap(0))
}

func (file *timedFile) Read(buffer []byte) (int, error) {
	defer file.monitor.finishOperation(file.monitor.startOperation(computeAllowance(int64(len(buffer)))))
	return file.File.Read(buffer)
}

func (file *timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer file.monitor.finishOperation(file.monitor.startOperation(computeAllowance(int64(len(buffer)))))
	return file.File.ReadAt(buffer, offset)
}

func (file *timedFile) Write(data []byte) (int, error) {
	defer file.monitor.finishOperation(file.monitor.startOperation(computeAllowance(int64(len(data)))))
	file.unsyncedBytes.Add(int64(len(data)))
	return file.File.Write(data)
}

func (file *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer file.monitor.finishOperation(file.monitor.startOperation(computeAllowance(int64(len(data)))))
	file.unsyncedBytes.Add(int64(len(data)))
	return file.File.WriteAt(data, offset)
}

func (file *timedFile) Sync() error {
	defer file.monitor.finishOperation(file.monitor.startOperation(file.takeSyncAllowance()))
	return file.File.Sync()
}

func (file *timedFile) SyncData() error {
	defer file.monitor.finishOperation(file.monitor.startOperation(file.takeSyncAllowance()))
	return file.File.SyncData()
}

func (file *timedFile) SyncTo(length int64) (isFullSync bool, err error) {
	startedBytes := file.unsyncedBytes.Load()
	defer file.monitor.finishOperation(file.monitor.startOperation(file.takeSyncAllowance()))
	file.writebackBytes.Store(startedBytes)
	return file.File.SyncTo(length)
}

func (file *timedFile) Preallocate(offset, length int64) error {
	defer file.monitor.finishOperation(file.monitor.startOperation(0))
	return file.File.Preallocate(offset, length)
}

func (file *timedFile) Prefetch(offset, length int64) error {
	defer file.monitor.finishOperation(file.monitor.startOperation(0))
	return file.File.Prefetch(offset, length)
}

func (file *timedFile) Stat() (vfs.FileInfo, error) {
	defer file.monitor.finishOperation(file.monitor.startOperation(0))
	return file.File.Stat()
}

func (file *timedFile) Close() error {
	defer file.monitor.finishOperation(file.monitor.startOperation(0))
	return file.File.Close()
}
