package coordinator

import (
	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// A step is closed once its request may have been sent, predicted or reused, and its params then never change. Three
// bounds together cover the closed steps, without a write for each call:
//
//   - This coordinator knows what it has sent and reused.
//   - A load bounds what earlier coordinators could have sent from the history that it finds.
//   - Run.ClosedStep is saved before anything lowers the bound of a later load: a pause step, new settings, a rewind
//     or a restore.

// closeInheritedSteps must be called at the end of a load.
func (run *activeRun) closeInheritedSteps() {
	spec, board := run.description.GetSpec(), run.load.board
	if run.hasNoEarlierCalls {
		return
	}
	bound := min(run.schedule.GetLastStep(), board.GetLowestSavedClock()+spec.GetRules().GetCallLimit())
	if spec.GetModel().GetPredictionBudget() == 0 {
		bound = min(bound, board.GetHighestClock()+1) // An ordinary call reads only saved states.
	}
	run.highestSentStep = max(run.highestSentStep, bound)
}

func (core *Core) closeSentSteps(starts []dispatch.Start) {
	var run *activeRun
	for index := range starts {
		if run == nil || run.uid != starts[index].Run {
			run = core.runs[starts[index].Run]
		}
		run.highestSentStep = max(run.highestSentStep, starts[index].Step)
		run.load.highestTaskStep = max(run.load.highestTaskStep, starts[index].Step)
	}
}

// findClosedStep returns the highest closed step of a loaded run.
func (core *Core) findClosedStep(run *activeRun) int32 {
	started := max(run.highestSentStep, run.schedule.FindHighestStartedStep())
	return max(core.catalog.Get(run.uid).GetClosedStep(), int32(started))
}

// checkOpenStep returns a refusal unless the params of step may change.
func (core *Core) checkOpenStep(uid world.RunUID, step int32) error {
	entry := core.catalog.Get(uid)
	closedStep := entry.GetSpec().GetSteps()
	if entry.IsActive() {
		run, err := core.getLoadedRun(uid)
		if err != nil {
			return err
		}
		closedStep = core.findClosedStep(run)
	}
	if step > closedStep {
		return nil
	}
	return catalog.NewRefusal(catalog.WrongState, "param_changes of run %q differs at step %d, whose requests may "+
		"have been sent; the lowest step that is still open is %d", entry.GetName(), step, closedStep+1)
}

// keepStepOpen keeps step and the later ones from starting while their params change. The caller invokes
// onDescribed once the entry is saved and tasks have it.
//
// A rollback of shard 0 alone can lose that entry, while other shards keep steps that were computed with it. So the
// steps also wait until every shard lists a later reopening of shard 0, by which CheckLineages finds that rollback.
func (core *Core) keepStepOpen(run *activeRun, step world.Step) (onDescribed func()) {
	removeLimit := core.limitSteps(run, step-1)
	return func() { core.afterReopening(run, 0, removeLimit) }
}

// findFirstChangedStep returns the lowest step whose entries differ in two lists of param_changes, or 0.
func findFirstChangedStep(before, after []*pb.ParamChange) int32 {
	for ; len(before) > 0 && len(after) > 0; before, after = before[1:], after[1:] {
		if before[0].GetStep() != after[0].GetStep() || before[0].GetParams() != after[0].GetParams() {
			return min(before[0].GetStep(), after[0].GetStep())
		}
	}
	switch {
	case len(before) > 0:
		return before[0].GetStep()
	case len(after) > 0:
		return after[0].GetStep()
	}
	return 0
}

// closePredictedSteps sets the closed step in entry if that turns prediction off, which a later load could not tell.
func (core *Core) closePredictedSteps(run *activeRun, entry *pb.Run) {
	if run != nil && run.load.phase == phaseLoaded && stopsPrediction(core.catalog.Get(run.uid), entry) {
		entry.ClosedStep = core.findClosedStep(run)
	}
}

func stopsPrediction(before, after *pb.Run) bool {
	return before.GetSpec().GetModel().GetPredictionBudget() > 0 &&
		after.GetSpec().GetModel().GetPredictionBudget() == 0
}
