package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// MayHaveRuns returns false only if the store is readable and has no run, not even a staged one.
func (store *Store) MayHaveRuns() bool {
	hasRun := false
	err := store.useDatabase(func(database *pebble.DB) error {
		if err := store.commitBuffer(); err != nil {
			return err
		}
		return useIterator(database, makePrefixRange(prefixRun), func(iterator *pebble.Iterator) error {
			hasRun = iterator.First()
			return nil
		})
	})
	return hasRun || err != nil
}

// ListRunUIDs returns the runs that this shard has created and not dropped.
func (store *Store) ListRunUIDs() (uids []world.RunUID, err error) {
	err = store.useDatabase(func(database *pebble.DB) error {
		return iterateRange(database, makePrefixRange(prefixRun), func(iterator *pebble.Iterator) error {
			uids = append(uids, decodeTrailingUID(iterator.Key()))
			return nil
		})
	})
	return uids, err
}

// HasUsedCatalog reports whether the catalog has or has ever had an entry.
func (store *Store) HasUsedCatalog() (isUsed bool, err error) {
	err = store.useDatabase(func(database *pebble.DB) error {
		findKey := func(iterator *pebble.Iterator) error {
			isUsed = isUsed || iterator.First()
			return nil
		}
		return errors.Join(useIterator(database, makePrefixRange(prefixCatalog), findKey),
			useIterator(database, makePrefixRange(prefixDropped), findKey))
	})
	return isUsed, err
}
