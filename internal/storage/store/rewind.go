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
		if count := command.GetInputCount(); count < abandoned.pending.inputs.GetRequiredCount() {
			abandoned.editInputProgress().RequiredCount = count
		}
		stored := abandoned.buildStoredRun()
		stored.OpenTerm, stored.RewindGeneration = 0, generation.GetId()
		stored.DiscardedSteps = abandoned.extendDiscardedSteps(keptStep, table.highest)
		if err := update.store.verifyRewoundKeys(abandoned, keptStep, stored.GetProgress()); err != nil {
			return err
		}
		if err := update.cutSpans(abandoned, keptStep, stored.GetProgress()); err != nil {
			return err
		}
		err := abandoned.subtractStepsAbove(update.store.database, keptStep, table.clocks, table.slots,
			stored.GetProgress())
		if err != nil {
			return err
		}
		if abandoned.hasBirths {
			table.rewindLives(abandoned.layout, keptStep)
		} else {
			table.rewindClocks(keptStep)
		}

		run := newRun(update.store.config, stored, appendGeneration(abandoned.pending.lineage, generation))
		run.setClocks(*table)
		run.pending.digests.changes = abandoned.pending.digests.changes // those of cutSpans
		update.runs[run.uid].run = run

		messageRanges, err := listMessageRangesAbove(update.store.database, run.uid, keptStep)
		if err != nil {
			return err
		}
		ranges := append(messageRanges, makeRangeAbove(prefixLife, run.uid, keptStep),
			makeRangeAbove(prefixRecord, run.uid, keptStep), makeRangeAbove(prefixSummary, run.uid, keptStep))
		return errors.Join(update.subtractFromTotal(run, ranges), update.deleteRanges(run.uid, ranges...))
	})
}

// extendDiscardedSteps returns pb.StoredRun.DiscardedSteps after a rewind from highestStep to keptStep.
func (run *run) extendDiscardedSteps(keptStep, highestStep world.Step) *pb.StepRange {
	added := &pb.StepRange{First: int32(keptStep.GetBlockStart()), Last: int32(highestStep)} // A span may be cut.
	switch previous := run.discardedSteps; {
	case previous != nil:
		return &pb.StepRange{First: min(previous.First, added.First), Last: max(previous.Last, added.Last)}
	case run.rewindGeneration != 0:
		return nil
	}
	return added
}

// mayHaveDiscardedKeys reports whether a lost tombstone would leave a key of step, whose checksum would be valid.
func (run *run) mayHaveDiscardedKeys(step world.Step) bool {
	steps := run.discardedSteps
	return run.rewindGeneration != 0 && (steps == nil || steps.First <= int32(step) && int32(step) <= steps.Last)
}

// verifyRewoundKeys checks the keys from which a rewind to keptStep computes its spans and its progress.
func (store *Store) verifyRewoundKeys(run *run, keptStep world.Step, progress *pb.Progress) error {
	if progress.GetIdleSteps()+progress.GetReusedSteps()+progress.GetSkippedSteps() == 0 {
		return nil
	}
	return store.verifyKeyCounts(run.makeCoveringRange(keptStep+1, progress))
}

func decodeCurrentRecord(iterator *pebble.Iterator, record *world.Record) error {
	encoded, err := readValue(iterator)
	if err == nil {
		_, err = world.DecodeStoredRecord(encoded, record)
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
		replaced, err := readValue(iterator)
		if err != nil {
			return err
		}
		if _, err := world.DecodeStoredRecord(replaced, &span); err != nil {
			return err
		}
		changes, bucket := run.pending.digests.changes, bucketID{run.uid, first, recordBucket}
		changes[bucket] = changes[bucket].subtract(hashEntry(iterator.Key(), replaced))
		span.ClipSpan(first, keptStep)
		encoded := world.AppendRecord(nil, &span)
		changes.addRecord(run.uid, &span, encoded, nil)
		key := appendSpanLength(appendRecordKey(nil, prefixRecord, run.uid, span.AgentStep), span.IdleStepCount)
		return errors.Join(update.batch.Delete(iterator.Key(), nil), writeValue(update.batch, key, encoded))
	})
}
