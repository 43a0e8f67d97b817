package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// separatedRunCount is the number of most recently modified runs that get files of their own.
// A flush thus has at most 2 * separatedRunCount + 1 spans a prefix, however many runs it holds.
const separatedRunCount = 16

// getFileBoundary ends a file at the next prefix, and at either end of a recently modified run.
//
// A run appends to its own key range. A file that continued from there to the header or to
// another growing run would overlap the older records in between, and compactions would
// rewrite their keys again and again. Separate files also let a run be dropped without
// rewriting anything. But each file costs a sync, so a flush of many small runs shares them.
func (store *Store) getFileBoundary(firstKey []byte) (policy pebble.SpanPolicy, limit []byte, err error) {
	prefix := firstKey[0]
	if prefix < prefixIDs {
		return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, []byte{prefixIDs}, nil
	}
	if prefix == prefixLedger || prefix == prefixMap { // Blob files have no second copy.
		policy.ValueStoragePolicy = pebble.ValueStorageLowReadLatency
	}
	limit = []byte{prefix + 1}
	for _, uid := range store.recentlyModified.Keys() {
		for _, boundary := range [...][]byte{appendRunKey(nil, prefix, uid), makeRunLimit(prefix, uid)} {
			if bytes.Compare(firstKey, boundary) < 0 && bytes.Compare(boundary, limit) < 0 {
				limit = boundary
			}
		}
	}
	return policy, limit, nil
}
