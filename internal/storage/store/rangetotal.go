package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A key that is a bucket of its own looks absent if it is lost together with its digest, and an overwritten one shows
// its previous value. So those digests are the leaves of a tree of sums, whose nodes are the range totals:
//
//	level 1  the metadata of one prefix, a run's ids or carried messages, or a small range of its inputs or indexes
//	level 2  the totals of one prefix of the metadata, or of one prefix and run
//	level 3  the root
//
// A total is stored and verified as the digest of a keyless bucket. Its name is prefixRangeTotal, its level, and the
// common start of its keys. The children of a total are adjacent, so a read verifies one short scan at each level.

const (
	rootLevel        = 3
	totalHeaderBytes = 2
	// maxKnownDigestCount bounds Store.knownDigests.
	maxKnownDigestCount = 128 << 10
)

// hasRangeTotal reports whether the keys with prefix are leaves of the tree.
func hasRangeTotal(prefix byte) bool {
	return prefix < prefixRecord && !isLocalPrefix(prefix) && !isDigestPrefix(prefix) && getBucketNameBytes(prefix) == 0
}

// makeRangeTotalName returns the name of the total at level that covers key. It is part of the on-disk format.
func makeRangeTotalName(level byte, key []byte) []byte {
	size := runKeyBytes
	switch {
	case level == rootLevel:
		size = 0
	case key[0] == prefixInput || key[0] == prefixInputIndex:
		if level == 1 {
			size = getInputRangeBytes(key)
		}
	case !isStagedPrefix(key[0]):
		size = 1
	}
	return slices.Concat([]byte{prefixRangeTotal, level}, key[:min(size, len(key))])
}

// makeParentName takes a leaf's key or a total's name, and returns nil for the root.
func makeParentName(name []byte) []byte {
	switch {
	case name[0] != prefixRangeTotal:
		return makeRangeTotalName(1, name)
	case len(name) <= totalHeaderBytes:
		return nil
	}
	return makeRangeTotalName(name[1]+1, name[totalHeaderBytes:])
}

// makeChildRange returns the buckets whose digests the named total adds.
func makeChildRange(name []byte) pebble.KeyRange {
	start := slices.Clone(name[totalHeaderBytes:])
	if level := name[1]; level > 1 {
		start = slices.Concat([]byte{prefixRangeTotal, level - 1}, start)
	}
	return pebble.KeyRange{Start: start, End: makePrefixEnd(start)}
}

// totalUpdate adjusts the totals to the digests that one batch writes.
type totalUpdate struct {
	store   *Store
	digests *pebble.Iterator
	// changed has the names of the totals to write, and deleted the ranges of those to delete afterwards.
	changed map[string]struct{}
	deleted []pebble.KeyRange
}

// addRangeTotals completes a batch whose digests of single keys are final. It requires the locked write buffer, or
// applyMutex and an empty one. Corruption does not fail it, because the batch may be published already: it writes the
// totals that it cannot compute as malformed, which fails their readers until a repair.
func (store *Store) addRangeTotals(batch *pebble.Batch) error {
	if store.knownDigests == nil || len(store.knownDigests) > maxKnownDigestCount {
		store.knownDigests = map[string]*digest{}
	}
	update := &totalUpdate{store: store, changed: map[string]struct{}{}}
	defer update.closeIterator()
	for reader := batch.Reader(); ; {
		kind, key, value, exists, err := reader.Next()
		if !exists {
			return cmp.Or(err, update.writeTotals(batch))
		}
		if key[0] == prefixDigest && hasRangeTotal(key[1]) {
			if err := update.addOperation(kind, key, value); err != nil {
				return err
			}
		}
	}
}

func (update *totalUpdate) addOperation(kind pebble.InternalKeyKind, key, value []byte) (err error) {
	name, written := makeContentKey(key), digest{}
	switch kind {
	case pebble.InternalKeyKindRangeDelete: // It covers one prefix of a run, which never gets another key.
		name = makeRangeTotalName(2, name)
		update.deleted = append(update.deleted, makeDigestRange(makeChildRange(name)))
		update.changed[string(name)] = struct{}{}
	case pebble.InternalKeyKindSet:
		written, err = decodeDigest(key, value)
	}
	if err != nil {
		return err
	}
	previous := new(digest)
	if kind != pebble.InternalKeyKindSet || !hasInputIndex(name) {
		previous, err = update.loadDigest(name)
		update.store.knownDigests[string(name)] = &written
	}
	for name = makeParentName(name); name != nil && err == nil; name = makeParentName(name) {
		var total *digest
		if total, err = update.loadDigest(name); total != nil && previous != nil {
			*total = total.add(written).subtract(*previous)
		} else {
			update.store.knownDigests[string(name)] = nil
		}
		update.changed[string(name)] = struct{}{}
	}
	return err
}

// loadDigest returns nil if the digest is corrupt.
func (update *totalUpdate) loadDigest(name []byte) (loaded *digest, err error) {
	known := update.store.knownDigests
	if loaded, isKnown := known[string(name)]; isKnown {
		return loaded, nil
	}
	if update.digests == nil {
		if update.digests, err = update.store.database.NewIter(nil); err != nil {
			return nil, err
		}
	}
	loaded = new(digest)
	if *loaded, err = seekDigest(update.digests, makeDigestKey(name)); isUnreadable(err) {
		_ = update.store.handleError(err)
		loaded, err = nil, nil
	}
	known[string(name)] = loaded
	return loaded, err
}

func (update *totalUpdate) writeTotals(batch *pebble.Batch) (err error) {
	for _, name := range slices.Sorted(maps.Keys(update.changed)) {
		key := makeDigestKey([]byte(name))
		if total := update.store.knownDigests[name]; total != nil {
			err = cmp.Or(err, writeDigest(batch, key, *total))
		} else {
			_ = update.store.handleError(newContentError(key, "a digest below the total with key %x is corrupt", key))
			err = cmp.Or(err, writeValue(batch, key, nil))
		}
	}
	for _, keys := range update.deleted {
		err = cmp.Or(err, batch.DeleteRange(keys.Start, keys.End, nil))
	}
	return err
}

func (update *totalUpdate) closeIterator() {
	if update.digests != nil {
		_ = update.digests.Close() // loadDigest has handled its error.
	}
}
