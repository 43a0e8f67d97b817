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

// reconcileDirectory prepares the files for pebble.Open.
func (store *Store) reconcileDirectory() error {
	names, err := store.config.FS.List(store.config.Directory)
	if err != nil {
		return err
	}
	isMarker := func(name string) bool { return strings.HasPrefix(name, manifestMarkerPrefix) }
	if slices.ContainsFunc(names, isDataFile) && !slices.ContainsFunc(names, isMarker) {
		// Pebble would create an empty database, and delete the files.
		return newDamageError(store.config.Directory, errors.New("no marker names its manifest"))
	}
	slices.Sort(names)
	for _, name := range names {
		_, hasOriginal := slices.BinarySearch(names, strings.TrimSuffix(name, datadir.CopySuffix))
		switch {
		case strings.HasSuffix(name, tableSuffix):
			if info, _ := store.config.FS.Stat(store.getPath(name)); info != nil && info.Size() <= smallTableBytes {
				_, err = store.reconcileTable(store.getPath(name))
			}
		case !hasOriginal && !strings.HasPrefix(name, manifestPrefix), strings.HasSuffix(name, stagedTableSuffix):
			err = store.config.FS.Remove(store.getPath(name))
		}
		if err != nil {
			return err
		}
	}
	return nil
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
		err = store.createFile(keptPath, damaged)
	}
	if err != nil {
		return err
	}
	return store.writeDurably(path, intact, 0)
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
