package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// listKeyRanges returns the ranges that hold a run's ids, lives, inputs, messages, records and summaries.
func listKeyRanges(uid world.RunUID) (ranges []pebble.KeyRange) {
	for _, prefix := range []byte{
		prefixIDs, prefixCarried, prefixLife, prefixInputIndex, prefixInput, prefixRecord, prefixSummary, prefixMessage,
	} {
		ranges = append(ranges, makeRunRange(prefix, uid))
	}
	return ranges
}

// dropRun takes constant time: it only writes tombstones.
func (update *update) dropRun(uid world.RunUID) error {
	found, err := update.findRun(uid)
	if err != nil {
		return err
	}
	run := found.run
	found.run, found.isModified = nil, true
	// The marker keeps a delayed CreateRun from recreating a run that nobody would drop again.
	err = errors.Join(update.batch.Set(appendRunKey(nil, prefixDropped, uid), nil, nil), update.deleteCatalogEntry(uid))
	if run == nil {
		return err
	}
	run.invalidate(ErrRunNotFound)
	return errors.Join(err,
		update.deleteRanges(uid, listKeyRanges(uid)...),
		update.batch.Delete(appendRunKey(nil, prefixRun, uid), nil), update.batch.Delete(makeTotalKey(uid), nil),
		update.batch.Delete(appendRunKey(nil, prefixLineage, uid), nil))
}

// deleteRanges deletes keys of a run, and queues the run for reclaimDisk.
func (update *update) deleteRanges(uid world.RunUID, ranges ...pebble.KeyRange) error {
	update.hasGarbage = true
	err := errors.Join(update.store.commitBuffer(),
		update.store.writes.flushRecords(update.batch), update.batch.Set(makeGarbageKey(update.index, uid), nil, nil))
	for _, keys := range ranges {
		err = errors.Join(err, update.batch.DeleteRange(keys.Start, keys.End, nil))
	}
	return err
}

// ReclaimDisk frees the space of deleted records, which the store otherwise does in the background.
// That flushes the store, so a caller that must know when flushes happen calls it after Open and Apply.
func (store *Store) ReclaimDisk() error {
	store.reclaimMutex.Lock()
	defer store.reclaimMutex.Unlock()
	return store.useDatabase(store.reclaimDisk)
}

// reclaimDisk compacts the queued runs, whose tombstones Pebble might never reach in an
// idle store. The queue is stored with the tombstones, so it survives a crash with them.
func (store *Store) reclaimDisk(database *pebble.DB) error {
	var queue [][]byte // An open iterator would keep the deleted files.
	err := iterateRange(database, makePrefixRange(prefixGarbage), func(iterator *pebble.Iterator) error {
		queue = append(queue, slices.Clone(iterator.Key()))
		return nil
	})
	for ; err == nil && len(queue) > 0 && store.getStopCause() == nil; queue = queue[1:] {
		uid := decodeTrailingUID(queue[0])
		ranges := listKeyRanges(uid)
		for _, prefix := range bucketDigestPrefixes {
			ranges = append(ranges, makeRunRange(prefix, uid))
		}
		ranges = append(ranges,
			makeDigestRange(makeRunRange(prefixInputIndex, uid)), makeDigestRange(makeRunRange(prefixInput, uid)))
		for _, keys := range ranges {
			if err := store.compactRange(database, keys); err != nil {
				return err
			}
		}
		if len(queue) == 1 {
			err = store.rewriteSparseFiles(database)
		}
		if err == nil && store.getStopCause() == nil {
			err = database.Delete(queue[0], pebble.NoSync)
		}
	}
	return err
}

// compactRange fails while a table is damaged: Pebble retries an automatic compaction of that table without end, and
// runs no manual one meanwhile. The request is then abandoned, because Pebble v2.1.7 panics if it is canceled.
func (store *Store) compactRange(database *pebble.DB, keys pebble.KeyRange) error {
	const damagePollInterval = 100 * time.Millisecond
	if damage := store.damage.getCause(tableSuffix); damage != nil {
		return damage
	}
	result := make(chan error, 1)
	go func() { result <- database.Compact(context.Background(), keys.Start, keys.End, false) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(damagePollInterval):
			if damage := store.damage.getCause(tableSuffix); damage != nil {
				return damage
			}
		}
	}
}
