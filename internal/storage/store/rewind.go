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
		if err := update.store.commitBuffer(); err != nil { // The steps to delete are counted in the database.
			return err
		}
		abandoned.invalidate(ErrRewound)
		generation, table := command.GetGeneration(), &abandoned.pending.table
		// Nothing could recompute the initial records.
		keptStep := max(world.Step(generation.GetMinStep()), abandoned.firstStep)
		stored := abandoned.buildStoredRun()
		stored.OpenTerm, stored.RewindGeneration = 0, generation.GetId()
		if err := update.cutSpans(abandoned, keptStep, stored.GetProgress()); err != nil {
			return err
		}
		err := abandoned.subtractStepsAbove(update.store.database, keptStep, table.clocks, stored.GetProgress())
		if err != nil {
			return err
		}
		table.rewindClocks(keptStep)

		run := newRun(update.store.config, stored, appendGeneration(abandoned.pending.lineage, generation))
		run.setClocks(*table)
		update.runs[run.uid].run = run

		messageRanges, err := listMessageRangesAbove(update.store.database, run.uid, keptStep)
		if err != nil {
			return err
		}
		return update.deleteRanges(run.uid, append(messageRanges,
			makeRangeAbove(prefixRecord, run.uid, keptStep), makeRangeAbove(prefixSummary, run.uid, keptStep))...)
	})
}

func decodeCurrentRecord(iterator *pebble.Iterator, record *world.Record) error {
	encoded, err := readValue(iterator)
	if err == nil {
		_, err = world.DecodeRecord(encoded, record)
	}
	return err
}

// cutSpans ends the spans that continue past keptStep there.
// It reads the database, so the batch must have no record yet.
func (update *update) cutSpans(run *run, keptStep world.Step, progress *pb.Progress) error {
	if progress.GetIdleSteps() == 0 {
		return nil
	}
	var span world.Record
	keys := run.makeCoveringRange(keptStep+1, progress)
	return iterateRange(update.store.database, keys, func(iterator *pebble.Iterator) error {
		first, length := decodeRecordKey(iterator.Key()).Step, decodeSpanLength(iterator.Key())
		if deletedCount := countSpanStepsAbove(first, length, keptStep); deletedCount == 0 || deletedCount == length {
			return nil
		}
		if err := decodeCurrentRecord(iterator, &span); err != nil {
			return err
		}
		span.ClipSpan(first, keptStep)
		key := appendSpanLength(appendRecordKey(nil, prefixRecord, run.uid, span.AgentStep), span.IdleStepCount)
		return errors.Join(update.batch.Delete(iterator.Key(), nil),
			writeValue(update.batch, key, world.AppendRecord(nil, &span)))
	})
}
