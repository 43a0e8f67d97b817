package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"

	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

// What is known about corruption survives a restart in marker files. Damage that can be verified again is verified at
// the next start, so a transient read error leaves no trace. Wrong content cannot be, so its marker is final.

// invalidMarkerName is the file with the cause of a halt for statemachine.ErrWrongContent.
const invalidMarkerName = "INVALID"

// writeInvalidMarker keeps the first cause.
func (store *Store) writeInvalidMarker(cause error) error {
	store.invalidMarkerOnce.Do(func() {
		path := store.getPath(invalidMarkerName)
		store.invalidMarkerErr = datadir.ReplaceFile(store.config.FS, path, []byte(cause.Error()))
	})
	return store.invalidMarkerErr
}

// haltIfMarkedInvalid must not rewrite the marker, so its cause is only ErrInvalid.
func (store *Store) haltIfMarkedInvalid() {
	path := store.getPath(invalidMarkerName)
	if cause, err := datadir.ReadUncached(store.config.FS, path); !errors.Is(err, fs.ErrNotExist) {
		store.Halt(fmt.Errorf("%w, so it waits for an intact replica: %s; if none exists, restore a backup, "+
			"or to use this store although it may lack data, delete %s and restart the server", statemachine.ErrInvalid,
			strings.TrimPrefix(string(cause), statemachine.ErrInvalid.Error()+": "), path))
	}
}

// hasDamageMarker is false for manifests, which each start verifies.
func hasDamageMarker(path string) bool { return isDataFile(path) || isValuesPath(path) }

// writeDamageMarker only logs a failure, since every read of the damage fails by itself.
func (store *Store) writeDamageMarker(path string) {
	if !hasDamageMarker(path) {
		return
	}
	if err := datadir.ReplaceFile(store.config.FS, path+datadir.DamagedSuffix, nil); err != nil {
		slog.Warn("cannot record that a file is corrupt", "path", path, "error", err)
	}
}

func (store *Store) clearDamage(path string, repair fileRepair) {
	_ = store.config.FS.Remove(path + datadir.DamagedSuffix) // The next start removes a marker that remains.
	store.damage.removePath(path, repair)
}

// loadDamageMarkers records the marked damage that still exists.
func (store *Store) loadDamageMarkers() error {
	return datadir.RemoveMatching(store.config.FS, store.config.Directory, func(name string) bool {
		path, isMarker := strings.CutSuffix(store.getPath(name), datadir.DamagedSuffix)
		if isMarker && isValuesPath(path) { // Repair verifies them.
			_ = store.reportDamage(path, errChecksum)
			return false
		}
		return isMarker && store.verifyLiveFile(path) == nil
	})
}

// copyDamageMarkers lets a checkpoint in directory know its damage from the start.
func (store *Store) copyDamageMarkers(directory string) (err error) {
	for _, path := range store.damage.listPaths() {
		if fileSystem := store.config.FS; hasDamageMarker(path) {
			marker := fileSystem.PathJoin(directory, fileSystem.PathBase(path)+datadir.DamagedSuffix)
			err = errors.Join(err, datadir.ReplaceFile(fileSystem, marker, nil))
		}
	}
	return err
}
