package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	damagedName = "damaged"
	// CopySuffix ends the name of the second copy of a file.
	CopySuffix = ".copy"
	// DamagedSuffix ends the name of an empty file that marks a file of a state machine as damaged.
	DamagedSuffix = ".damaged"
)

// IsDataLoss reports whether a failed read of a durable file means that the file is missing, truncated or unreadable.
func IsDataLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.EIO)
}

// OpenUncached opens a file after evicting it from the page cache, so that reads show what the disk holds.
func OpenUncached(fileSystem vfs.FS, path string) (vfs.File, error) {
	file, err := fileSystem.Open(path, vfs.SequentialReadsOption)
	if err == nil && file.Fd() != vfs.InvalidFd {
		evictFromPageCache(int(file.Fd()))
	}
	return file, err
}

// ReadUncached returns the content of a file on the disk.
func ReadUncached(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := OpenUncached(fileSystem, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// VerifyFiles compares FORMAT and NODE with what was written, and writes them again if they differ. It then returns
// ErrCorrupt, as it does once for damage that was found at the start.
func (d *Directory) VerifyFiles() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	damage := d.unreportedDamage
	for name, expected := range d.contents {
		path := d.fs.PathJoin(d.path, name)
		content, err := ReadUncached(d.fs, path)
		if err != nil && !IsDataLoss(err) {
			return err
		}
		if !bytes.Equal(content, expected) {
			damage = fmt.Errorf("its %s file %w", name, ErrCorrupt)
			if err := ReplaceFile(d.fs, path, expected); err != nil {
				return err
			}
		}
	}
	d.unreportedDamage = nil
	return damage
}

// PrepareDamagedPath returns where to keep a damaged file of a shard's log or state machine.
func PrepareDamagedPath(fileSystem vfs.FS, path string) (string, error) {
	parent := fileSystem.PathDir(path)
	directory := fileSystem.PathJoin(fileSystem.PathDir(parent), damagedName)
	name := fileSystem.PathBase(parent) + "-" + fileSystem.PathBase(path)
	return fileSystem.PathJoin(directory, name), CreateDirectory(fileSystem, directory)
}

// KeepDamagedState moves a closed state machine to the shard's damaged files. It replaces the one kept before, so
// repeated rebuilds cannot fill the disk.
func (d *Directory) KeepDamagedState(shard int, path string) error {
	return d.keepState(shard, path, "state")
}

// GetDamagedStatePath returns where KeepDamagedState puts a state machine.
func (d *Directory) GetDamagedStatePath(shard int) string {
	return d.fs.PathJoin(d.getShardPath(shard), damagedName, "state")
}

// KeepReplacedState is KeepDamagedState for a state machine that a damaged or unverified one has replaced, and that may
// have the only copy of a record. It replaces no other.
func (d *Directory) KeepReplacedState(shard int, path string) error {
	return d.keepState(shard, path, d.fs.PathBase(path))
}

// GetReplacedStatePath returns where KeepReplacedState puts the state machine with stateNumber.
func (d *Directory) GetReplacedStatePath(shard int, stateNumber uint64) string {
	return d.fs.PathJoin(d.getShardPath(shard), damagedName, fmt.Sprint(statePrefix, stateNumber))
}

func (d *Directory) keepState(shard int, path, keptName string) error {
	directory := d.fs.PathJoin(d.getShardPath(shard), damagedName)
	destination := d.fs.PathJoin(directory, keptName)
	if err := errors.Join(CreateDirectory(d.fs, directory), d.fs.RemoveAll(destination)); err != nil {
		return err
	}
	return d.fs.Rename(path, destination)
}
