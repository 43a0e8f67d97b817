package datadir

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReplaceFile replaces a file atomically and durably.
func ReplaceFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(content)) // A vfs.File may modify what it writes.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(path+".new", path), SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(path)
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	return errors.Join(fileSystem.MkdirAll(path, 0o700), SyncDirectory(fileSystem, parent))
}

// SyncDirectory makes the list of files in path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// RemoveMatching recursively deletes the children of path whose names match.
func RemoveMatching(fileSystem vfs.FS, path string, matches func(name string) bool) error {
	names, err := fileSystem.List(path)
	for _, name := range names {
		if matches(name) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(path, name)))
		}
	}
	return err
}
