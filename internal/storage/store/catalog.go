package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// writeCatalogEntry also indexes the entry by its name, which never changes.
func writeCatalogEntry(batch *pebble.Batch, entry *pb.Run) error {
	// Stores of format 1 and their logs may have credentials in a model URL.
	settings.RedactModel(entry.GetSpec().GetModel())
	uid := world.RunUID(entry.GetUid())
	return errors.Join(
		writeMessage(batch, appendRunKey(nil, prefixCatalog, uid), entry),
		batch.Set(makeNameKey(entry.GetName(), uid), nil, nil))
}

func (update *update) putCatalogEntry(entry *pb.Run) error {
	update.names[world.RunUID(entry.GetUid())] = entry.GetName()
	return writeCatalogEntry(update.batch, entry)
}

func (update *update) deleteCatalogEntry(uid world.RunUID) error {
	key, entry := appendRunKey(nil, prefixCatalog, uid), new(pb.Run)
	if err := update.store.readVerifiedMessage(key, entry); err != nil {
		return err
	}
	name := cmp.Or(update.names[uid], entry.GetName())
	return errors.Join(update.batch.Delete(key, nil), update.batch.Delete(makeNameKey(name, uid), nil),
		update.batch.Delete(appendRunKey(nil, prefixLedger, uid), nil))
}

// readLatestLedger replaces the ledger of entry if a PutLedger command has saved a later version.
func (store *Store) readLatestLedger(entry *pb.Run) error {
	if !entry.IsActive() {
		return nil
	}
	ledger := new(pb.Ledger)
	err := store.readVerifiedMessage(appendRunKey(nil, prefixLedger, world.RunUID(entry.GetUid())), ledger)
	if ledger.GetVersion() > entry.GetLedger().GetVersion() {
		entry.Ledger = ledger
	}
	return err
}

// GetRun returns the visible run of this name. It reads no entry of another name.
func (store *Store) GetRun(name string) (*pb.Run, error) {
	return store.findEntry(name, (*pb.Run).IsVisible)
}

// GetDeletedRun is GetRun for a run with a pending deletion.
func (store *Store) GetDeletedRun(name string) (*pb.Run, error) {
	return store.findEntry(name, func(entry *pb.Run) bool { return entry.GetPendingDeletion() != nil })
}

func (store *Store) findEntry(name string, isSelected func(*pb.Run) bool) (found *pb.Run, err error) {
	err = store.useDatabase(func(*pebble.DB) error {
		return store.iterateVerifiedRange(makeNameRange(name), func(iterator *pebble.Iterator) error {
			entry := new(pb.Run)
			err := store.readVerifiedMessage(appendRunKey(nil, prefixCatalog, decodeTrailingUID(iterator.Key())), entry)
			if err != nil || !isSelected(entry) || entry.GetName() != name {
				return err
			}
			found = entry
			return store.readLatestLedger(entry)
		})
	})
	if err == nil && found == nil {
		return nil, fmt.Errorf("%w: %.64q", ErrRunNotFound, name)
	}
	return found, err
}

// WasDropped reports whether the shard has applied the deletion of a run.
func (store *Store) WasDropped(uid world.RunUID) (wasDropped bool, err error) {
	err = store.useDatabase(func(database *pebble.DB) (err error) {
		if wasDropped, err = hasKey(database, appendRunKey(nil, prefixDropped, uid)); wasDropped {
			err = store.verifyKeys(makeKeyRange(appendRunKey(nil, prefixDropped, uid)))
		}
		return err
	})
	return wasDropped && err == nil, err
}

// ListRuns returns the catalog in UID order, staging and deleting runs included.
func (store *Store) ListRuns() (runs []*pb.Run, err error) {
	err = store.useDatabase(func(*pebble.DB) error {
		return store.iterateVerifiedRange(makePrefixRange(prefixCatalog), func(iterator *pebble.Iterator) error {
			entry := new(pb.Run)
			if err := decodeMessage(iterator, entry); err != nil {
				return err
			}
			runs = append(runs, entry)
			return store.readLatestLedger(entry)
		})
	})
	return runs, err
}

// GetRoster returns the saved roster, which is initially empty.
func (store *Store) GetRoster() (*pb.Roster, error) {
	roster := new(pb.Roster)
	return roster, store.useDatabase(func(*pebble.DB) error {
		return store.readVerifiedMessage([]byte{prefixRoster}, roster)
	})
}

// GetClusterMap returns the saved cluster map, or nil if there is none.
func (store *Store) GetClusterMap() (*pb.ClusterMap, error) {
	clusterMap := new(pb.ClusterMap)
	err := store.useDatabase(func(*pebble.DB) error {
		return store.readVerifiedMessage([]byte{prefixMap}, clusterMap)
	})
	if err != nil || clusterMap.GetVersion() == 0 {
		return nil, err
	}
	return clusterMap, nil
}
