package store

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
)

// Peers cannot supply the files that describe this replica's own state: the manifest, because they have other files,
// and the metadata and the keys of unfinished steps, because they are at other indexes. Yet one damaged block of those
// would make all records unusable. So each has a second copy on the same disk. A store without the copies is valid.

// checkManifestMarker keeps pebble.Open from creating an empty database, and deleting the files of the damaged one.
func (store *Store) checkManifestMarker() error {
	names, err := store.config.FS.List(store.config.Directory)
	isMarker := func(name string) bool { return strings.HasPrefix(name, manifestMarkerPrefix) }
	if slices.ContainsFunc(names, isDataFile) && !slices.ContainsFunc(names, isMarker) {
		return newDamageError(store.config.Directory, errors.New("no marker names its manifest"))
	}
	for _, name := range names {
		if strings.HasPrefix(name, markerPrefix) {
			store.trackEmptyFile(store.getPath(name))
		}
	}
	return err
}

// removeOrphanedFiles deletes the copies and staged tables that a crash has left.
func (store *Store) removeOrphanedFiles() error {
	return datadir.RemoveMatching(store.config.FS, store.config.Directory, func(name string) bool {
		original, isCopy := strings.CutSuffix(name, datadir.CopySuffix)
		if !isCopy {
			return strings.HasSuffix(name, stagedTableSuffix)
		}
		_, err := store.config.FS.Stat(store.getPath(original))
		return err != nil
	})
}

// readBothCopies takes a missing or unreadable file for an empty one.
func (store *Store) readBothCopies(path string) (original, copied []byte, err error) {
	original, err = datadir.ReadUncached(store.config.FS, path)
	copied, copyErr := datadir.ReadUncached(store.config.FS, path+datadir.CopySuffix)
	return original, copied, errors.Join(ignoreDataLoss(err), ignoreDataLoss(copyErr))
}

func ignoreDataLoss(err error) error {
	if datadir.IsDataLoss(err) {
		return nil
	}
	return err
}

// restoreFile records the damage, and keeps the damaged content. It writes in place, as Pebble may have the file open.
func (store *Store) restoreFile(path string, damaged, intact []byte, cause error) error {
	_ = store.reportDamage(path, cause)
	keptPath, err := datadir.PrepareDamagedPath(store.config.FS, path)
	if err == nil {
		err = datadir.ReplaceFile(store.config.FS, keptPath, damaged)
	}
	if err != nil {
		return err
	}
	if err := store.writeDurably(path, intact, 0); err != nil {
		return err
	}
	// A vfs.File cannot be truncated. A manifest must not be, since it may have valid records that its copy lacks.
	if isDataFile(path) && len(damaged) > len(intact) {
		return datadir.ReplaceFile(store.config.FS, path, intact)
	}
	return datadir.SyncDirectory(store.config.FS, store.config.Directory) // The file may have been missing.
}

func (store *Store) writeDurably(path string, data []byte, offset int64) error {
	file, err := store.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

func (store *Store) createFile(path string, content []byte) error {
	file, err := store.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
