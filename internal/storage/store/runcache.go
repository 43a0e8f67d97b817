package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Only the runs in use are in memory, so old runs cost neither memory nor time at Open.
//
// A run is loaded without blocking Apply for other runs, and without a snapshot. Its
// keys change only in a batch that pins its entry from before the first change until
// the publication. Pinning waits for the load, so no load overlaps such a batch, and a
// pinned entry is never evicted, so no later load does either. The clocks, whose load
// reads every key above the lowest one, are a second stage under the same rule.

// evictionInterval is the shortest time for which an unfinished run's clocks are kept after their last use.
const evictionInterval = 5 * time.Minute

// lazyLoad is a sync.Once for a load that can fail, and then succeed after a repair.
type lazyLoad struct {
	mutex  sync.Mutex
	isDone atomic.Bool
}

func (lazy *lazyLoad) ensureLoaded(load func() error) (err error) {
	if lazy.isDone.Load() {
		return nil
	}
	lazy.mutex.Lock()
	defer lazy.mutex.Unlock()
	if !lazy.isDone.Load() {
		err = load()
		lazy.isDone.Store(err == nil)
	}
	return err
}

// runEntry is an element of Store.runs.
type runEntry struct {
	uid     world.RunUID
	runLoad lazyLoad

	// Store.mutex guards the fields below. run is nil if the run does not exist.
	run            *run
	pinCount       int
	isRecentlyUsed bool
}

// pinRun returns the published run, or nil. unpinRun must follow, even after an error.
func (store *Store) pinRun(uid world.RunUID) (*runEntry, *run, error) {
	store.mutex.Lock()
	entry := store.runs[uid]
	if entry == nil {
		entry = &runEntry{uid: uid}
		store.runs[uid] = entry
	}
	entry.pinCount++
	store.mutex.Unlock()

	err := entry.runLoad.ensureLoaded(func() error {
		return store.useDatabase(func(*pebble.DB) error { return store.loadEntry(entry) })
	})
	if err != nil {
		return entry, nil, err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return entry, entry.run, store.getStopCause()
}

func (store *Store) loadEntry(entry *runEntry) error {
	stored, lineage := new(pb.StoredRun), new(pb.Lineage)
	err := errors.Join(store.commitSteps(entry.uid, allSteps),
		store.readVerifiedMessage(appendRunKey(nil, prefixRun, entry.uid), stored),
		store.readVerifiedMessage(appendRunKey(nil, prefixLineage, entry.uid), lineage))
	if err == nil && stored.GetDefinition() != nil {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		entry.run = newRun(store.config, stored, lineage)
	}
	return err
}

// unpinRun evicts the entry at once, unless it holds clocks that would be costly to load again.
func (store *Store) unpinRun(entry *runEntry) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	entry.pinCount--
	entry.isRecentlyUsed = true
	if run := entry.run; entry.pinCount == 0 && (run == nil || run.published.clocks == nil ||
		run.hasAllSteps() && !run.hasBirths) {
		delete(store.runs, entry.uid)
	}
}

// evictIdleRuns evicts the runs that have not been used since its previous call.
func (store *Store) evictIdleRuns() {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	maps.DeleteFunc(store.runs, func(_ world.RunUID, entry *runEntry) bool {
		isIdle := entry.pinCount == 0 && !entry.isRecentlyUsed
		entry.isRecentlyUsed = false
		return isIdle
	})
}

// useRun calls use on the pinned run, holding no mutex.
func (store *Store) useRun(uid world.RunUID, use func(*run) error) error {
	entry, run, err := store.pinRun(uid)
	defer store.unpinRun(entry)
	if err != nil || run == nil {
		return cmp.Or(err, ErrRunNotFound)
	}
	return use(run)
}

// useRunWithClocks is useRun for a run whose clocks are loaded or all equal.
// Apply loads them before it advances one, so this stays true during use.
func (store *Store) useRunWithClocks(uid world.RunUID, use func(*run) error) error {
	return store.useRun(uid, func(run *run) error {
		store.mutex.Lock()
		progress := run.published.progress
		store.mutex.Unlock()
		if progress.GetMinStep() < progress.GetMaxStep() || run.hasBirths {
			if err := store.loadClocks(run); err != nil {
				return err
			}
		}
		return use(run)
	})
}

// inspectRun calls inspect on the run while holding store.mutex.
func (store *Store) inspectRun(uid world.RunUID, inspect func(*run) error) error {
	return store.useRun(uid, func(run *run) error { return store.callLocked(func() error { return inspect(run) }) })
}

func (store *Store) loadClocks(run *run) error {
	err := run.clocksLoad.ensureLoaded(func() error {
		var table clockTable
		err := store.readRun(run, allSteps, func(*pebble.DB) (err error) {
			table, err = store.readVerifiedClocks(run)
			return err
		})
		if err == nil {
			store.mutex.Lock()
			defer store.mutex.Unlock()
			run.setClocks(table)
		}
		return err
	})
	return cmp.Or(err, store.getStopCause(), context.Cause(run.lifetime))
}

// replaceWithoutClocks returns a run that a batch can modify although its clocks are not loaded, since no reader can
// load them before it is published.
func (store *Store) replaceWithoutClocks(replaced *run, cause error) *run {
	replaced.invalidate(cause)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	stored, progress := replaced.buildStoredRun(), replaced.published.progress
	stored.Progress = progress
	run := newRun(store.config, stored, replaced.pending.lineage)
	run.pending.inputs = replaced.pending.inputs // The batch may have added some.
	table := &run.pending.table
	table.lowest, table.highest = world.Step(progress.GetMinStep()), world.Step(progress.GetMaxStep())
	table.birthCount, table.removalCount = progress.GetBirthCount(), progress.GetRemovalCount()
	return run
}

// readVerifiedClocks fails if a key is missing or discarded, since Apply would accept other records than its peers.
func (store *Store) readVerifiedClocks(run *run) (clockTable, error) {
	progress := run.published.progress
	if err := store.verifyKeyCounts(run.makeCoveringRange(world.Step(progress.GetMinStep())+1, progress)); err != nil {
		return clockTable{}, err
	}
	var table clockTable
	var err error
	if run.hasBirths {
		table, err = store.readLives(run)
	} else {
		table, err = run.readClocks(store.database)
	}
	// A bucket that is lost together with its digest shows only in these counts.
	actual := [...]int64{table.countSavedSteps(run.layout), int64(table.birthCount), int64(table.removalCount)}
	expected := [...]int64{progress.GetSavedSteps(), int64(progress.GetBirthCount()), int64(progress.GetRemovalCount())}
	if err == nil && actual != expected {
		err = newGapError(appendRunKey(nil, prefixTotal, run.uid),
			"run %s has %v saved steps, births and removals, expected %v", run.uid, actual, expected)
	}
	return table, err
}

// readClocks reads the keys of the steps above the lowest clock, and none of their values.
func (run *run) readClocks(database *pebble.DB) (clockTable, error) {
	// No batch modifies the run meanwhile, since that would first load its clocks, or replace it.
	progress := run.published.progress
	lowest := world.Step(progress.GetMinStep())
	table := newClockTable(run.layout, lowest)
	err := iterateRange(database, run.makeCoveringRange(lowest+1, progress), func(iterator *pebble.Iterator) error {
		step := decodeRecordKey(iterator.Key())
		last := step.Step + max(decodeSpanLength(iterator.Key())-1, 0)
		if last <= lowest || run.hasAgent(step.Agent) &&
			table.advanceClock(run.getLocalIndex(step.Agent), max(step.Step, lowest+1), last) {
			return nil
		}
		return newMissingRecordError(run.uid, world.AgentStep{Agent: step.Agent, Step: max(step.Step-1, 0)})
	})
	return table, err
}

// makeCoveringRange returns a range with the keys of all records that cover step or a later one.
func (run *run) makeCoveringRange(step world.Step, progress *pb.Progress) pebble.KeyRange {
	if progress.GetIdleSteps() > 0 {
		step = step.GetBlockStart()
	}
	return makeRangeAbove(prefixRecord, run.uid, step-1)
}

func (run *run) setClocks(table clockTable) {
	run.pending.table, run.published.clocks = table, slices.Clone(table.clocks)
	run.published.slots = slices.Clone(table.slots)
	run.clocksLoad.isDone.Store(true)
}
