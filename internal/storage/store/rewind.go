package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// rewindRun replaces the run, which ends every read, wait and subscription of the
// abandoned history. The tombstones share a batch with the new progress and lineage,
// so a crash leaves the rewind complete or not begun.
func (update *update) rewindRun(command *pb.RewindRun) error {
	return update.modifyRun(command.GetRunUid(), func(run *run) bool {
		return run.pending.getGeneration() == command.GetPreviousGeneration()
	}, func(abandoned *run) error {
		abandoned.invalidate(ErrRewound)
		generation, table := command.GetGeneration(), &abandoned.pending.table
		// Nothing could recompute the initial records.
		keptStep := max(world.Step(generation.GetMinStep()), abandoned.firstStep)
		deletedIdleCount, err := update.cutSpans(abandoned, keptStep)
		if err != nil {
			return err
		}
		deletedReusedCount, err := update.countReusedSteps(abandoned, keptStep)
		if err != nil {
			return err
		}
		deletedCount := table.rewindClocks(keptStep)

		stored := abandoned.buildStoredRun()
		stored.OpenTerm, stored.RewindGeneration = 0, generation.GetId()
		stored.Progress.SavedSteps -= deletedCount
		stored.Progress.IdleSteps -= deletedIdleCount
		stored.Progress.ReusedSteps -= deletedReusedCount
		stored.Progress.RewoundSteps += deletedCount - deletedIdleCount - deletedReusedCount
		run := newRun(update.store.config, stored, appendGeneration(abandoned.pending.lineage, generation))
		run.clocksOnce.Do(func() { run.setClocks(*table) })
		update.runs[run.uid].run = run

		return update.deleteRanges(run.uid,
			makeRangeAbove(prefixRecord, run.uid, keptStep), makeRangeAbove(prefixSummary, run.uid, keptStep))
	})
}

// countReusedSteps counts those above keptStep. It reads the database, as cutSpans does.
func (update *update) countReusedSteps(run *run, keptStep world.Step) (count int64, err error) {
	if run.pending.reusedSteps == 0 {
		return 0, nil
	}
	var record world.Record
	keys := makeRangeAbove(prefixRecord, run.uid, keptStep)
	err = iterateRange(update.store.database, keys, func(iterator *pebble.Iterator) error {
		err := decodeCurrentRecord(iterator, &record)
		if record.ReusedFrom != nil {
			count++
		}
		return err
	})
	return count, err
}

func decodeCurrentRecord(iterator *pebble.Iterator, record *world.Record) error {
	encoded, err := iterator.ValueAndErr()
	if err == nil {
		_, err = world.DecodeRecord(encoded, record)
	}
	return err
}

// cutSpans ends the spans that continue past keptStep there, and returns the number of idle steps above it.
// It reads the database, so the batch must have no record yet.
func (update *update) cutSpans(run *run, keptStep world.Step) (idleCount int64, err error) {
	if run.pending.idleSteps == 0 {
		return 0, nil
	}
	var span world.Record
	err = iterateRange(update.store.database, run.makeCoveringRange(keptStep+1), func(iterator *pebble.Iterator) error {
		first, length := decodeRecordKey(iterator.Key()).Step, decodeSpanLength(iterator.Key())
		deletedCount := max(min(length, first+length-1-keptStep), 0)
		if idleCount += int64(deletedCount); deletedCount == 0 || deletedCount == length {
			return nil
		}
		if err := decodeCurrentRecord(iterator, &span); err != nil {
			return err
		}
		span.ClipSpan(first, keptStep)
		key := appendSpanLength(appendRecordKey(nil, prefixRecord, run.uid, span.AgentStep), span.IdleStepCount)
		return errors.Join(update.batch.Delete(iterator.Key(), nil),
			update.batch.Set(key, world.AppendRecord(nil, &span), nil))
	})
	return idleCount, err
}
