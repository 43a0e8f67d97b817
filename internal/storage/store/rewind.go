package store

import (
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
		deletedCount := table.rewindClocks(keptStep)

		stored := abandoned.buildStoredRun()
		stored.OpenTerm, stored.RewindGeneration = 0, generation.GetId()
		stored.Progress.SavedSteps -= deletedCount
		stored.Progress.RewoundSteps += deletedCount
		run := newRun(update.store.config, stored, appendGeneration(abandoned.pending.lineage, generation))
		run.clocksOnce.Do(func() { run.setClocks(*table) })
		update.runs[run.uid].run = run

		return update.deleteRanges(run.uid,
			makeRangeAbove(prefixRecord, run.uid, keptStep), makeRangeAbove(prefixSummary, run.uid, keptStep))
	})
}
