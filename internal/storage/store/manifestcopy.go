package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
)

// manifestWriter appends to the copy what has been synced, so the copy's length is durable in the original.
type manifestWriter struct {
	vfs.File
	store       *Store
	path        string
	syncedBytes int64
	unsynced    []byte
}

func (file *manifestWriter) Write(data []byte) (int, error) {
	file.unsynced = append(file.unsynced, data...)
	return file.File.Write(data)
}

func (file *manifestWriter) Sync() error {
	if err := file.File.Sync(); err != nil {
		return err
	}
	file.store.manifestCopyMutex.Lock()
	defer file.store.manifestCopyMutex.Unlock()
	err := file.store.writeDurably(file.path+datadir.CopySuffix, file.unsynced, file.syncedBytes)
	if file.syncedBytes == 0 && err == nil { // Pebble next creates the marker, which must not outlast the manifest.
		err = datadir.SyncDirectory(file.store.config.FS, file.store.config.Directory)
	}
	file.syncedBytes += int64(len(file.unsynced))
	file.unsynced = nil
	return err
}

// reconcileManifest restores each record of a manifest and its copy that is valid in only one of them. Pebble would
// take a damaged record for the end of the manifest, and delete all later files.
func (store *Store) reconcileManifest(path string) error {
	store.manifestCopyMutex.Lock()
	defer store.manifestCopyMutex.Unlock()
	original, copied, err := store.readBothCopies(path)
	if err != nil {
		return err
	}
	merged := mergeManifests(original[:min(len(original), len(copied))], copied)
	for _, file := range []struct {
		path    string
		content []byte
	}{{path, original}, {path + datadir.CopySuffix, copied}} {
		if !bytes.HasPrefix(file.content, merged) {
			err = errors.Join(err, store.restoreFile(file.path, file.content, merged, errors.New("invalid record")))
		}
	}
	// After a crash, the copy may end within a record.
	restored := slices.Concat(merged, original[min(len(merged), len(original)):])
	if measureValidRecords(restored) < int64(len(copied)) && err == nil {
		return store.reportDamage(path, fmt.Errorf("the record at offset %d is invalid in both copies", len(merged)))
	}
	return err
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
