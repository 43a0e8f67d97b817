package store

import (
	"errors"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
)

// The names of Pebble's files.
const (
	tableSuffix, blobSuffix = ".sst", ".blob"
	manifestPrefix          = "MANIFEST-"
	markerPrefix            = "marker."
	manifestMarkerPrefix    = markerPrefix + "manifest."
	optionsPrefix           = "OPTIONS-"
	temporarySuffix         = ".dbtmp"
)

// compactionCategory is how Pebble labels the files that a compaction creates.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

func isDataFile(path string) bool {
	return strings.HasSuffix(path, tableSuffix) || strings.HasSuffix(path, blobSuffix)
}

// guardedFS is the file system as Pebble sees it. It maintains the second copies, and intercepts the errors after
// which Pebble v2.1.7 panics: a failure to finish a blob file or to sync the directory, and corruption that it finds in
// a blob file by itself. The last steps of pebble.Open must not fail either, because it would free the caches under a
// compaction that it has started. They create a log, write the options to a temporary file, and list the directory.
type guardedFS struct {
	vfs.FS
	store *Store
}

func (fs guardedFS) isOwnManifest(path string) bool {
	return strings.HasPrefix(path, fs.store.getPath(manifestPrefix))
}

// blockIfOpening is Store.blockOnError until the store is open.
func (fs guardedFS) blockIfOpening(err error) error {
	if fs.store.isOpen.Load() {
		return err
	}
	return fs.store.blockOnError(err)
}

func (fs guardedFS) Rename(path, newPath string) error {
	return fs.blockIfOpening(fs.FS.Rename(path, newPath))
}

func (fs guardedFS) List(path string) ([]string, error) {
	names, err := fs.FS.List(path)
	return names, fs.blockIfOpening(err)
}

func (fs guardedFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	if err != nil || path != fs.store.config.Directory {
		return directory, err
	}
	return blockingWriter{directory, fs.store}, nil
}

func (fs guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	switch {
	case err != nil:
		return nil, fs.blockIfOpening(err)
	case strings.HasSuffix(path, blobSuffix), strings.HasSuffix(path, temporarySuffix):
		return blockingWriter{file, fs.store}, nil
	case strings.HasSuffix(path, tableSuffix):
		return fs.store.newTableWriter(file, path, category)
	case fs.isOwnManifest(path):
		fs.store.removeCopy(path) // A power loss may have left that of an earlier manifest with this number.
		fs.store.trackEmptyFile(path)
		return &manifestWriter{File: file, store: fs.store, path: path}, nil
	case strings.HasPrefix(path, fs.store.getPath(markerPrefix)):
		fs.store.trackEmptyFile(path)
	}
	return file, nil
}

func (fs guardedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(path), optionsPrefix) {
		// The file has no checksum, and only restates makeOptions. Since it is never read, it cannot be corrupt.
		return vfs.NewMemFile(nil), nil
	}
	if fs.isOwnManifest(path) {
		content, err := fs.store.loadManifest(path)
		if err != nil {
			return nil, err
		}
		return vfs.NewMemFile(content), nil // Pebble would take a faulty read for the end of the manifest.
	}
	file, err := fs.FS.Open(path, options...)
	if err != nil || !isDataFile(path) {
		return file, fs.checkMissing(path, err)
	}
	return dataReader{file, fs.store, path}, nil
}

func (fs guardedFS) Link(path, newPath string) error {
	err := fs.FS.Link(path, newPath)
	if err != nil {
		if _, sourceErr := fs.Stat(path); sourceErr != nil {
			return fs.checkMissing(path, sourceErr)
		}
	}
	return err
}

func (fs guardedFS) checkMissing(path string, err error) error {
	if errors.Is(err, os.ErrNotExist) && (isDataFile(path) || fs.isOwnManifest(path)) {
		return fs.store.reportFailedRead(path, err)
	}
	return err
}

// Remove holds the file's mutex, so that neither copy is restored from the other meanwhile.
func (fs guardedFS) Remove(path string) error {
	mutex := &fs.store.tableCopyMutex
	if !isDataFile(path) {
		mutex = &fs.store.manifestCopyMutex
	}
	mutex.Lock()
	defer mutex.Unlock()
	if !isDataFile(path) {
		delete(fs.store.manifestContents, path)
	}
	fs.store.removeCopy(path)
	return fs.FS.Remove(path)
}

// dataReader reads a table or blob file.
type dataReader struct {
	vfs.File
	store *Store
	path  string
}

// Stat is how Pebble locates the footer.
func (file dataReader) Stat() (vfs.FileInfo, error) {
	const blobFooterBytes = 38
	info, err := file.File.Stat()
	if err != nil {
		return nil, err
	}
	damage := file.store.checkFileSize(file.path, info.Size())
	if strings.HasSuffix(file.path, blobSuffix) && info.Size() < blobFooterBytes {
		damage = io.ErrUnexpectedEOF
	}
	if damage != nil {
		_ = file.Close() // Pebble does not close it after this error.
		return nil, file.store.reportFailedRead(file.path, damage)
	}
	return info, nil
}

// ReadAt relies on Pebble reading a blob file only as single blocks and its footer.
func (file dataReader) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := file.File.ReadAt(buffer, offset)
	if err == nil && strings.HasSuffix(file.path, blobSuffix) && !isValidBlock(buffer) && !isValidBlobFooter(buffer) {
		return 0, file.store.reportFailedRead(file.path, newChecksumError(offset))
	}
	if datadir.IsDataLoss(err) {
		return 0, file.store.reportFailedRead(file.path, err)
	}
	return size, err
}

// blockingWriter passes each error to Store.blockOnError.
type blockingWriter struct {
	vfs.File
	store *Store
}

func (file blockingWriter) Write(data []byte) (int, error) {
	size, err := file.File.Write(data)
	return size, file.store.blockOnError(err)
}

func (file blockingWriter) SyncTo(length int64) (bool, error) {
	isFullSync, err := file.File.SyncTo(length)
	return isFullSync, file.store.blockOnError(err)
}

func (file blockingWriter) Sync() error     { return file.store.blockOnError(file.File.Sync()) }
func (file blockingWriter) SyncData() error { return file.store.blockOnError(file.File.SyncData()) }
func (file blockingWriter) Close() error    { return file.store.blockOnError(file.File.Close()) }
