package store

import (
	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// update accumulates the effects of one call of Apply.
type update struct {
	store *Store
	// batch has the writes that the write buffer cannot hold.
	batch      *pebble.Batch
	entryBytes int
	// index and term are those of the entry being applied.
	index, term uint64
	// runs holds the runs that the batch refers to.
	runs map[world.RunUID]*runUpdate
	// names holds those of the catalog entries in the batch.
	names map[world.RunUID]string
	// hasGarbage is set if the batch deletes records.
	hasGarbage bool
	// digestSumID is that of a pb.Command.SumDigests in the last entry, or 0.
	digestSumID uint64
	// summary is a reused buffer.
	summary []byte
}

type runUpdate struct {
	// entry is pinned until the batch is published.
	entry *runEntry
	// run will replace entry.run. It is nil if the run does not exist.
	run        *run
	isModified bool
	// storedLineage is the lineage before the batch.
	storedLineage *pb.Lineage
	// lowestUnsavedStep is at most the first step of any record that the batch adds, unless it rewinds the run.
	lowestUnsavedStep world.Step
	// stored is set once the batch is complete, if the run exists and is modified.
	stored *pb.StoredRun
}

func (update *update) findRun(uid world.RunUID) (_ *runUpdate, err error) {
	found := update.runs[uid]
	if found == nil {
		found = new(runUpdate)
		update.runs[uid] = found
		found.entry, found.run, err = update.store.pinRun(uid)
		if found.run != nil {
			found.storedLineage = found.run.pending.lineage
			found.lowestUnsavedStep = world.Step(found.run.published.progress.GetMinStep()) + 1 // Only Apply writes it.
		}
	}
	return found, err
}

// modifyRun calls modify, with the clocks loaded, if the run exists and meets precondition.
func (update *update) modifyRun(uid uint64, precondition func(*run) bool, modify func(*run) error) error {
	found, err := update.findRun(world.RunUID(uid))
	if err != nil || found.run == nil || !precondition(found.run) {
		return err
	}
	if err := update.store.loadClocks(found.run); err != nil {
		return err
	}
	found.isModified = true
	return modify(found.run)
}

// modifyFence is modifyRun for a change that needs no clocks. Every new term reopens every active run, so a record
// that keeps one run's clocks from loading must not halt the shard there.
func (update *update) modifyFence(uid uint64, precondition func(*run) bool, modify func(*run) error) error {
	found, err := update.findRun(world.RunUID(uid))
	if err != nil || found.run == nil || !precondition(found.run) {
		return err
	}
	switch err := update.store.loadClocks(found.run); {
	case isUnreadable(err) && update.store.getStopCause() == nil:
		found.run = update.store.replaceWithoutClocks(found.run, err)
	case err != nil:
		return err
	}
	found.isModified = true
	return modify(found.run)
}

func (update *update) finishRun(modified *runUpdate) error {
	run := modified.run
	modified.stored = run.buildStoredRun()
	update.store.recentlyModified.Add(run.uid, struct{}{})
	if err := update.store.queueDigests(run); err != nil {
		return err
	}
	if run.pending.lineage == modified.storedLineage {
		return nil
	}
	return writeMessage(update.batch, appendRunKey(nil, prefixLineage, run.uid), run.pending.lineage)
}

// commitBatch publishes only after the write, so a reader that sees a clock finds its record.
func (update *update) commitBatch() error {
	for _, found := range update.runs {
		if found.run != nil && found.isModified {
			if err := update.finishRun(found); err != nil {
				return err
			}
		}
	}
	if err := update.store.writeUpdate(update); err != nil {
		return err
	}
	update.publishBatch()
	if update.digestSumID != 0 {
		return update.store.startDigestSum(update.digestSumID)
	}
	return nil
}

func (update *update) publishBatch() {
	store := update.store
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, found := range update.runs {
		found.entry.run = found.run
		if found.stored != nil {
			found.run.publishBatch(found.stored.GetProgress())
		}
	}
	if store.appliedTerm != update.term {
		store.appliedTerm = update.term
		for _, entry := range store.runs {
			if entry.run != nil {
				entry.run.signalFenceChange()
			}
		}
	}
	store.appliedIndex.Store(update.index)
	if update.hasGarbage {
		store.hasGarbage.Notify()
	}
}

func (update *update) releaseResources() {
	update.batch.Reset()
	for _, found := range update.runs {
		update.store.unpinRun(found.entry)
	}
}
