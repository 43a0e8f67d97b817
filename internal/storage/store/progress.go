package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// GetProgress returns the run's progress on this shard, with its lineage.
// The caller must not modify the usage totals or the lineage.
func (store *Store) GetProgress(uid world.RunUID) (progress *pb.Progress, err error) {
	err = store.inspectRun(uid, func(run *run) error {
		progress = run.buildProgress(store.appliedTerm)
		progress.IsUsageIncomplete = run.definition.GetMaxUsageNames() == 0 && len(progress.GetUsage()) >= MaxUsageNames
		if progress.GetGeneration() != 0 {
			progress.Lineage = run.published.lineage
		}
		return nil
	})
	return progress, err
}

// GetProgressUpTo returns the progress that a rewind to keptStep would leave, without a lineage.
func (store *Store) GetProgressUpTo(uid world.RunUID, keptStep world.Step) (progress *pb.Progress, err error) {
	err = store.useRunWithClocks(uid, func(run *run) error {
		store.mutex.Lock()
		progress = run.buildProgress(store.appliedTerm)
		clocks, slots := slices.Clone(run.published.clocks), slices.Clone(run.published.slots)
		store.mutex.Unlock()
		if clocks == nil {
			clocks = slices.Repeat([]world.Step{world.Step(progress.GetMinStep())}, run.getLocalAgentCount())
		}
		return store.readRun(run, allSteps, func(database *pebble.DB) error {
			if err := store.verifyRewoundKeys(run, keptStep, progress); err != nil {
				return err
			}
			return run.subtractStepsAbove(database, max(keptStep, run.firstStep), clocks, slots, progress)
		})
	})
	return progress, err
}

// subtractStepsAbove lowers progress, which must describe clocks and slots, to keptStep. The
// subtracted calls keep their usage. Records that were saved after clocks are ignored.
func (run *run) subtractStepsAbove(
	database *pebble.DB, keptStep world.Step, clocks []world.Step, slots []slot, progress *pb.Progress,
) error {
	if world.Step(progress.GetMaxStep()) <= keptStep {
		return nil
	}
	progress.MinStep, progress.MaxStep = min(progress.GetMinStep(), int32(keptStep)), int32(keptStep)
	var stepCount int64
	if run.hasBirths {
		stepCount = run.subtractLivesAbove(keptStep, clocks, slots, progress)
	}
	for index := 0; !run.hasBirths && index < len(clocks); index++ {
		stepCount += int64(max(clocks[index]-keptStep, 0))
	}
	progress.SavedSteps -= stepCount
	progress.RewoundSteps += stepCount
	if progress.GetIdleSteps()+progress.GetReusedSteps()+progress.GetSkippedSteps() == 0 {
		return nil
	}
	var record world.Record
	return iterateRange(database, run.makeCoveringRange(keptStep+1, progress), func(iterator *pebble.Iterator) error {
		first, spanLength := decodeRecordKey(iterator.Key()), decodeSpanLength(iterator.Key())
		switch {
		case run.getLocalIndex(first.Agent) >= len(clocks) || first.Step > clocks[run.getLocalIndex(first.Agent)]:
		case spanLength > 0:
			idleCount := int64(countSpanStepsAbove(first.Step, spanLength, keptStep))
			progress.IdleSteps -= idleCount
			progress.RewoundSteps -= idleCount
		case first.Step > keptStep && progress.GetReusedSteps()+progress.GetSkippedSteps() > 0:
			switch err := decodeCurrentRecord(iterator, &record); {
			case err == nil && record.ReusedFrom != nil:
				progress.ReusedSteps--
			case err == nil && record.IsSkipped():
				progress.SkippedSteps--
			default:
				return err
			}
			progress.RewoundSteps--
		}
		return nil
	})
}

func countSpanStepsAbove(firstStep, spanLength, keptStep world.Step) world.Step {
	return max(min(spanLength, firstStep+spanLength-1-keptStep), 0)
}
