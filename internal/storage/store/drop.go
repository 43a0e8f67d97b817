package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// listKeyRanges returns the ranges that hold a run's ids, records and summaries.
func listKeyRanges(uid world.RunUID) (ranges []pebble.KeyRange) {
	for _, prefix := range []byte{prefixIDs, prefixRecord, prefixSummary} {
		ranges = append(ranges, pebble.KeyRange{Start: appendRunKey(nil, prefix, uid), End: makeRunLimit(prefix, uid)})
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
	err = errors.Join(
		update.batch.Set(appendRunKey(nil, prefixDropped, uid), nil, nil),
		update.batch.Delete(appendRunKey(nil, prefixCatalog, uid), nil))
	if run == nil {
		return err
	}
	run.invalidate(ErrRunNotFound)
	update.droppedUIDs = append(update.droppedUIDs, uid)
	for _, keys := range listKeyRanges(uid) {
		err = errors.Join(err, update.batch.DeleteRange(keys.Start, keys.End, nil))
	}
	return errors.Join(err,
		update.batch.Delete(appendRunKey(nil, prefixRun, uid), nil),
		update.batch.Delete(appendRunKey(nil, prefixLineage, uid), nil))
}

// reclaimDisk removes the files of dropped runs, which Pebble's compactions might
// never reach in an idle store. Open repeats it, in case a crash interrupted it.
// Errors go to OnFatal.
func (store *Store) reclaimDisk(uids []world.RunUID) {
	// Excise is durable at once, so the entry that dropped the run must be durable first.
	_ = store.Flush()
	_ = store.useDatabase(func(database *pebble.DB) error {
		for _, uid := range uids {
			for _, keys := range listKeyRanges(uid) {
				size, err := database.EstimateDiskUsage(keys.Start, keys.End)
				if err == nil && size > 0 {
					err = database.Excise(context.Background(), keys)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}
