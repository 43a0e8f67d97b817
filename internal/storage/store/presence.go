package store

import (
	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// ListRunUIDs returns the runs that this shard has created and not dropped.
func (store *Store) ListRunUIDs() (uids []world.RunUID, err error) {
	err = store.useDatabase(func(*pebble.DB) error {
		return store.iterateVerifiedRange(makePrefixRange(prefixRun), func(iterator *pebble.Iterator) error {
			uids = append(uids, decodeTrailingUID(iterator.Key()))
			return nil
		})
	})
	return uids, err
}
