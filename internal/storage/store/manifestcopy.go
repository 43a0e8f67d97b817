package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
)

// manifestWriter appends to the copy what has been synced, so the copy's length is durable in the original. It opens
// both by name each time, because either may have been deleted and restored.
type manifestWriter struct {
	vfs.File
	store    *Store
	path     string
	unsynced []byte
}

func (file *manifestWriter) Write(data []byte) (int, error) {
	file.unsynced = append(file.unsynced, data...)
	return len(data), nil
}

func (file *manifestWriter) Sync() error {
	store := file.store
	store.manifestCopyMutex.Lock()
	defer store.manifestCopyMutex.Unlock()
	synced := store.manifestContents[file.path]
	for _, path := range []string{file.path, file.path + datadir.CopySuffix} {
		if err := store.writeDurably(path, file.unsynced, int64(len(synced))); err != nil {
			return err
		}
	}
	store.manifestContents[file.path], file.unsynced = append(synced, file.unsynced...), nil
	if len(synced) == 0 { // Pebble next creates the marker, which must not outlast the manifest.
		return datadir.SyncDirectory(store.config.FS, store.config.Directory)
	}
	return nil
}

func (store *Store) trackEmptyFile(path string) {
	store.manifestCopyMutex.Lock()
	defer store.manifestCopyMutex.Unlock()
	store.manifestContents[path] = nil
}

// loadManifest reconciles the manifest that Pebble is about to read, and returns its valid records. It completes the
// copy, which a checkpoint lacks and a crash can leave short.
func (store *Store) loadManifest(path string) ([]byte, error) {
	reconciled, err := store.reconcileManifest(path)
	if err != nil {
		return nil, err
	}
	store.manifestCopyMutex.Lock()
	defer store.manifestCopyMutex.Unlock()
	if known := store.manifestContents[path]; known != nil {
		return known, nil
	}
	// Beyond the copy, only a second read tells a faulty read from a torn write.
	content, err := datadir.ReadUncached(store.config.FS, path)
	content = mergeManifests(reconciled, content)
	switch {
	case datadir.IsDataLoss(err), err == nil && len(content) == 0:
		return nil, store.reportDamage(path, cmp.Or(err, errInvalidRecord))
	case err != nil:
		return nil, err
	}
	store.manifestContents[path] = content
	return content, store.writeDurably(path+datadir.CopySuffix, content, 0)
}

var errInvalidRecord = errors.New("a record is missing or invalid")

// reconcileManifest restores each record of a manifest and its copy that is valid in only one of them. Pebble would
// take a damaged record for the end of the manifest, and delete all later files. A manifest or marker that is in
// manifestContents is restored from there. The result is the manifest's content.
func (store *Store) reconcileManifest(path string) ([]byte, error) {
	store.manifestCopyMutex.Lock()
	defer store.manifestCopyMutex.Unlock()
	known, isTracked := store.manifestContents[path]
	if strings.HasPrefix(path, store.getPath(markerPrefix)) {
		if _, err := store.config.FS.Stat(path); isTracked && errors.Is(err, fs.ErrNotExist) {
			return nil, store.restoreFile(path, nil, nil, fs.ErrNotExist)
		}
		return nil, nil
	}
	original, copied, err := store.readBothCopies(path)
	if err != nil {
		return nil, err
	}
	merged := known
	if !isTracked {
		merged = mergeManifests(original[:min(len(original), len(copied))], copied)
	}
	for _, file := range []struct {
		path    string
		content []byte
	}{{path, original}, {path + datadir.CopySuffix, copied}} {
		if !bytes.HasPrefix(file.content, merged) {
			err = errors.Join(err, store.restoreFile(file.path, file.content, merged, errInvalidRecord))
		}
	}
	// After a crash, the copy may end within a record.
	restored := slices.Concat(merged, original[min(len(merged), len(original)):])
	if measureValidRecords(restored) < int64(len(copied)) && err == nil {
		err = store.reportDamage(path, fmt.Errorf("the record at offset %d is invalid in both copies", len(merged)))
	}
	return restored, err
}

// mergeManifests returns the longest sequence of valid records that two copies yield together.
func mergeManifests(first, second []byte) (merged []byte) {
	for previousSize := -1; len(merged) > previousSize; {
		previousSize = len(merged)
		for _, content := range [][]byte{first, second} {
			candidate := slices.Concat(merged, content[min(len(merged), len(content)):])
			merged = candidate[:measureValidRecords(candidate)]
		}
	}
	return merged
}

// measureValidRecords returns the size of the valid records at the start of a manifest.
func measureValidRecords(manifest []byte) (size int64) {
	for reader := record.NewReader(bytes.NewReader(manifest), 0); ; size = reader.Offset() {
		next, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return size
		}
	}
}
