package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

// A compaction's output of more than maxCompactedCopyBytes has no metadata as a rule, and seldom an unfinished step.
// It is copied only once updateTableCopies has found that necessary.
const maxCompactedCopyBytes = 512 << 10

// tableWriter writes a table and its copy, since it cannot know the table's keys. updateTableCopies deletes the copies
// that are not needed. They are not synced, because they are verified before any use.
type tableWriter struct {
	vfs.File
	store *Store
	path  string
	// copy is deleted once remainingCopyBytes is negative.
	copy               vfs.File
	remainingCopyBytes int
}

func (store *Store) newTableWriter(file vfs.File, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	copied, err := store.config.FS.Create(path+datadir.CopySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	writer := &tableWriter{File: file, store: store, path: path, copy: copied, remainingCopyBytes: math.MaxInt}
	if category == compactionCategory {
		writer.remainingCopyBytes = maxCompactedCopyBytes
	}
	return writer, nil
}

func (file *tableWriter) Write(data []byte) (int, error) {
	file.remainingCopyBytes -= len(data)
	if file.remainingCopyBytes >= 0 {
		if _, err := file.copy.Write(slices.Clone(data)); err != nil { // A vfs.File may modify what it writes.
			return 0, err
		}
	}
	return file.File.Write(data)
}

func (file *tableWriter) Close() error {
	if file.remainingCopyBytes < 0 {
		defer file.store.removeCopy(file.path)
	}
	return errors.Join(file.File.Close(), file.copy.Close())
}

// updateTableCopies leaves a copy of exactly the tables that need one. An error goes to OnFatal or GetDamage.
func (store *Store) updateTableCopies() {
	_ = store.useDatabase(func(database *pebble.DB) error {
		files, err := store.listLiveFiles(database)
		if err != nil {
			return err
		}
		changingRanges, err := store.listChangingRanges(database)
		isChanging := func(keys pebble.KeyRange) bool {
			return slices.ContainsFunc(changingRanges, func(changing pebble.KeyRange) bool {
				return changing.OverlapsKeyRange(bytes.Compare, keys)
			})
		}
		for _, file := range files {
			if file.blobID == 0 && err == nil {
				err = store.updateTableCopy(file.path, slices.ContainsFunc(file.ranges, isChanging))
			}
		}
		return err
	})
}

func (store *Store) updateTableCopy(path string, needsCopy bool) error {
	switch hasCopy := store.hasCopy(path); {
	case needsCopy && !hasCopy:
		_, err := store.reconcileTable(path)
		return err
	case hasCopy && !needsCopy:
		store.removeCopy(path)
	}
	return nil
}

// listChangingRanges returns the ranges of the metadata, and of the keys from which clocks are loaded. Since
// it reads every run after each compaction, it also updates store.runSelection.
func (store *Store) listChangingRanges(database *pebble.DB) ([]pebble.KeyRange, error) {
	ranges, selector := listMetadataRanges(), largeRunSelector{}
	err := iterateRange(database, makePrefixRange(prefixRun), func(iterator *pebble.Iterator) error {
		stored := new(pb.StoredRun)
		err := decodeMessage(iterator, stored)
		selector.addRun(stored)
		if progress := stored.GetProgress(); progress.GetMinStep() < stored.GetDefinition().GetLastStep() {
			run := newRun(store.config, stored, nil)
			records := run.makeCoveringRange(world.Step(progress.GetMinStep())+1, progress)
			ranges = append(ranges, records, makeDigestRange(records))
			if lives := makeRunRange(prefixLife, run.uid); run.hasBirths {
				ranges = append(ranges, lives, makeDigestRange(lives))
			}
		}
		return err
	})
	store.runSelection.Store(selector.selectRuns())
	return ranges, err
}

func (store *Store) hasCopy(path string) bool {
	_, err := store.config.FS.Stat(path + datadir.CopySuffix)
	return err == nil
}

func (store *Store) removeCopy(path string) {
	_ = store.config.FS.Remove(path + datadir.CopySuffix) // A copy that remains is harmless.
}

// reconcileTable restores a table or its copy from the other, and reports whether they are intact.
func (store *Store) reconcileTable(path string) (isIntact bool, err error) {
	store.tableCopyMutex.Lock()
	defer store.tableCopyMutex.Unlock()
	original, copied, err := store.readBothCopies(path)
	if err != nil {
		return false, err
	}
	verifyContent := func(content []byte) error {
		return cmp.Or(verifyTable(vfs.NewMemFile(content)), store.checkFileSize(path, int64(len(content))))
	}
	damage := verifyContent(original)
	switch {
	case damage == nil && bytes.Equal(original, copied):
		return true, nil
	case damage == nil:
		return true, store.createFile(path+datadir.CopySuffix, original)
	case verifyContent(copied) == nil:
		return true, store.restoreFile(path, original, copied, damage)
	}
	return false, nil
}
