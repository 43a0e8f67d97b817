// Package faultyfs wraps the real file system with disk faults and simulated power loss.
package faultyfs

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Fault is a misbehavior of the disk.
type Fault string

// The faults.
const (
	NoFault Fault = ""
	// Full fails every write with ENOSPC.
	Full Fault = "full"
	// NearlyFull only reports that 1 MiB is free.
	NearlyFull Fault = "nearly-full"
	// FailingSync fails every sync with EIO.
	FailingSync Fault = "failing-sync"
	// Slow delays every sync by SlowSyncDelay.
	Slow Fault = "slow"
	// Stalled blocks every sync until the fault is replaced.
	Stalled Fault = "stalled"
)

// SlowSyncDelay is the delay of the fault Slow.
const SlowSyncDelay = 300 * time.Millisecond

// FS is a vfs.FS. Creating, renaming and removing a file are durable at once; only file contents can be lost.
type FS struct {
	vfs.FS
	fault atomic.Pointer[Fault]

	// mutex serializes writes, and guards files and their fields.
	mutex sync.Mutex
	// files holds every written file that is open or has unsynced contents.
	files map[*file]struct{}
}

// New returns a file system without a fault.
func New() *FS {
	fs := &FS{FS: vfs.Default, files: map[*file]struct{}{}}
	fs.SetFault(NoFault)
	return fs
}

// SetFault replaces the current fault.
func (fs *FS) SetFault(fault Fault) { fs.fault.Store(&fault) }

func (fs *FS) getFault() Fault { return *fs.fault.Load() }

// CutPower undoes every unsynced write. All later writes and syncs block forever.
func (fs *FS) CutPower() error {
	fs.mutex.Lock()
	var err error
	for file := range fs.files {
		err = errors.Join(err, file.undoWrites())
	}
	return err
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := fs.FS.Create(name, category)
	return fs.wrapFile(name, inner, err)
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.OpenReadWrite(name, category, options...)
	return fs.wrapFile(name, inner, err)
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := fs.FS.ReuseForWrite(oldName, newName, category)
	return fs.wrapFile(newName, inner, err)
}

// GetDiskUsage implements vfs.FS.
func (fs *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if fault := fs.getFault(); fault == Full || fault == NearlyFull {
		usage.AvailBytes, usage.UsedBytes = 1<<20, usage.TotalBytes-1<<20
	}
	return usage, err
}

func (fs *FS) wrapFile(name string, inner vfs.File, openError error) (vfs.File, error) {
	if openError != nil {
		return nil, openError
	}
	descriptor, err := syscall.Dup(int(inner.Fd())) // Another goroutine may have removed name already.
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	wrapped := &file{File: inner, fs: fs, handle: os.NewFile(uintptr(descriptor), name)}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.files[wrapped] = struct{}{}
	return wrapped, nil
}

type file struct {
	vfs.File
	fs *FS
	// handle follows renames, and stays open after Close if writes are unsynced.
	handle      *os.File
	writeOffset int64
	// unsynced holds the writes after the first syncedCount, oldest first.
	unsynced    []undoRecord
	syncedCount int
}

// undoRecord holds the file's size before a write, and the bytes that the write replaced.
type undoRecord struct {
	size, offset int64
	replaced     []byte
	isExtension  bool
}

func (file *file) Write(data []byte) (int, error) {
	count, err := file.WriteAt(data, file.writeOffset)
	file.writeOffset += int64(count)
	return count, err
}

func (file *file) WriteAt(data []byte, offset int64) (int, error) {
	if file.fs.getFault() == Full {
		return 0, &os.PathError{Op: "write", Path: file.handle.Name(), Err: syscall.ENOSPC}
	}
	file.fs.mutex.Lock()
	defer file.fs.mutex.Unlock()
	info, err := file.handle.Stat()
	if err != nil {
		return 0, err
	}
	replaced := make([]byte, max(0, min(int64(len(data)), info.Size()-offset)))
	if _, err := file.handle.ReadAt(replaced, offset); err != nil {
		return 0, err
	}
	file.unsynced = append(file.unsynced, undoRecord{info.Size(), offset, replaced, len(replaced) < len(data)})
	return file.File.WriteAt(data, offset)
}

func (file *file) Sync() error     { return file.syncWrites(file.File.Sync) }
func (file *file) SyncData() error { return file.syncWrites(file.File.SyncData) }

// SyncTo promises no durability, so it provides none.
func (file *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// syncWrites makes only the writes that preceded it durable.
func (file *file) syncWrites(sync func() error) error {
	file.fs.mutex.Lock()
	writeCount := file.syncedCount + len(file.unsynced)
	file.fs.mutex.Unlock()

	for file.fs.getFault() == Stalled {
		time.Sleep(10 * time.Millisecond)
	}
	switch file.fs.getFault() {
	case FailingSync:
		return &os.PathError{Op: "sync", Path: file.handle.Name(), Err: syscall.EIO}
	case Slow:
		time.Sleep(SlowSyncDelay)
	}
	if err := sync(); err != nil {
		return err
	}

	file.fs.mutex.Lock()
	defer file.fs.mutex.Unlock()
	if writeCount > file.syncedCount {
		file.unsynced, file.syncedCount = file.unsynced[writeCount-file.syncedCount:], writeCount
	}
	return nil
}

func (file *file) Close() error {
	file.fs.mutex.Lock()
	defer file.fs.mutex.Unlock()
	if len(file.unsynced) > 0 {
		return file.File.Close()
	}
	delete(file.fs.files, file)
	return errors.Join(file.File.Close(), file.handle.Close())
}

func (file *file) undoWrites() error {
	for _, undo := range slices.Backward(file.unsynced) {
		_, err := file.handle.WriteAt(undo.replaced, undo.offset)
		// Any truncation frees the blocks that are allocated beyond the end, which a power loss does not.
		if undo.isExtension {
			err = errors.Join(err, file.handle.Truncate(undo.size))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
