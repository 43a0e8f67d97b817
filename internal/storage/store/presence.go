package store

import "github.com/cockroachdb/pebble/v2"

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
