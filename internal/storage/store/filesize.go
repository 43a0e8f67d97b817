package store

import (
	"errors"
	"fmt"
	"io/fs"
)

// Nothing in a table or blob file names it, so one with the content of another has only valid checksums. The
// manifest has each file's size, which nearly always tells them apart.

// checkFileSize accepts any size of a file that the latest call of listLiveFiles has not returned.
func (store *Store) checkFileSize(path string, size int64) error {
	if sizes := store.fileSizes.Load(); sizes != nil {
		if expected, isListed := (*sizes)[path]; isListed && size != expected {
			return newDamageError(path, fmt.Errorf("it has %d bytes, expected %d", size, expected))
		}
	}
	return nil
}

// resetUnusableFiles fails if a file is missing or has a wrong size. It leaves an empty, damaged one, which a reopened
// Pebble can handle.
func (store *Store) resetUnusableFiles() error {
	files, err := store.listLiveFiles(store.database)
	var paths []string
	causes := map[string]error{}
	for _, file := range files {
		info, cause := store.config.FS.Stat(file.path)
		if cause == nil && info.Size() > 0 {
			cause = store.checkFileSize(file.path, info.Size())
		}
		if errors.Is(cause, fs.ErrNotExist) || isUnreadable(cause) {
			paths, causes[file.path] = append(paths, file.path), cause
		}
	}
	if len(paths) == 0 {
		return err
	}
	files, err = store.findLiveFiles(paths...) // A compaction has deleted the others.
	for _, file := range files {
		if err := store.keepFile(file.path); err != nil {
			return err
		}
		if err := store.createFile(file.path, nil); err != nil {
			return err
		}
		err = store.reportDamage(file.path, causes[file.path])
	}
	return err
}
