package coordinator

import (
	"cmp"
	"fmt"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

// A pause step is the last step of the scoreboard and the dispatcher, so they release, derive and predict nothing
// above it. Invariant: that last step is at most the pause step of the saved entry and of each proposed one, any of
// which the next coordinator may find. So it is lowered before an entry is proposed, and raised once all are saved.

// getFinalStep returns the step at which the run completes, unless it was extended after its load began.
func (run *activeRun) getFinalStep() world.Step { return world.Step(run.load.spec.GetSteps()) }

func (event PauseStepRequested) applyTo(core *Core) {
	request := &controlRequest{event.Request, event.Run, pauseStepControl, event.Condition}
	if !core.admitControl(request) {
		return
	}
	core.afterLoad(event.Run, func() {
		if core.continueControl(request) {
			core.finishControl(request, Reply{Err: core.setPauseStep(event.Run, event.Step)})
		}
	})
}

func (core *Core) setPauseStep(uid world.RunUID, step world.Step) error {
	entry := core.catalog.Get(uid)
	if _, err := catalog.CheckTransition(entry, pb.RunState_RUN_STATE_PAUSED); err != nil {
		return err
	}
	newRefusal := func(format string, arguments ...any) error {
		return catalog.NewRefusal(catalog.WrongState, "run %q cannot pause at step %d: %s",
			entry.GetName(), step, fmt.Sprintf(format, arguments...))
	}
	switch finalStep := world.Step(entry.GetSpec().GetSteps()); {
	case step < 0 || step > finalStep:
		return newRefusal("its last step is %d", finalStep)
	case entry.IsActive():
	case step == 0 || step == finalStep:
		return nil
	default:
		return newRefusal("it has completed at step %d", finalStep)
	}
	run, err := core.getLoadedRun(uid)
	if err != nil || step == world.Step(entry.GetPauseStep()) {
		return err
	}
	if !core.haveWorkersAnnounced() {
		return catalog.NewRefusal(catalog.Unavailable, "the coordinator is waiting for workers to announce their calls")
	}
	if highest := run.schedule.FindHighestStartedStep(); step != 0 && step < highest {
		return newRefusal("an agent has saved or begun step %d, so that is the lowest possible step", highest)
	}
	core.savePauseStep(run, step)
	return nil
}

const pauseStepReasonPrefix = "paused at step"

func (core *Core) savePauseStep(run *activeRun, step world.Step) {
	closedStep := core.findClosedStep(run)
	removeLimit := core.limitSteps(run, cmp.Or(step, world.MaxStep))
	core.editEntry(run.uid, func(entry *pb.Run) {
		// A paused run saves the results that workers hold. After a rollback, some can be above the former pause step.
		if strings.HasPrefix(entry.Reason, pauseStepReasonPrefix) {
			entry.Reason = requestedPauseReason
		}
		entry.PauseStep, entry.ClosedStep = int32(step), closedStep
	})
	core.afterCommands(removeLimit)
}

// limitSteps lowers the last step to at most step, which must be at least FindHighestStartedStep. It returns to the
// pause step once every limit is removed. Unlike a hold, that also stops rechecks and lookups.
func (core *Core) limitSteps(run *activeRun, step world.Step) (removeLimit func()) {
	core.setLastStep(run, min(step, run.schedule.GetLastStep()))
	run.stepLimitCount++
	return func() {
		run.stepLimitCount--
		if run.stepLimitCount > 0 || run.load.phase != phaseLoaded {
			return
		}
		pauseStep := cmp.Or(world.Step(core.catalog.Get(run.uid).GetPauseStep()), world.MaxStep)
		// The last step exceeds the pause step only after a rollback of the catalog.
		core.setLastStep(run, max(min(pauseStep, run.getFinalStep()), run.schedule.GetLastStep()))
		core.stopAtLastStep(run)
	}
}

func (core *Core) setLastStep(run *activeRun, step world.Step) {
	core.revokeRegions(run, "the last step has changed")
	run.schedule.SetLastStep(step)
}

func (core *Core) isAtPauseStep(run *activeRun) bool {
	step, lowestClock := world.Step(core.catalog.Get(run.uid).GetPauseStep()), run.schedule.GetLowestSavedClock()
	return 0 < step && step <= lowestClock && lowestClock == run.schedule.GetLastStep()
}

// findStopState returns the state that a loaded run must enter at its current lowest clock.
func (core *Core) findStopState(run *activeRun) (state pb.RunState, isChange bool) {
	entry := core.catalog.Get(run.uid)
	if run.schedule.GetLowestSavedClock() == world.Step(entry.GetSpec().GetSteps()) ||
		run.load.board.CountLiving() == 0 {
		return pb.RunState_RUN_STATE_COMPLETED, true
	}
	return pb.RunState_RUN_STATE_PAUSED, entry.GetState() == pb.RunState_RUN_STATE_RUNNING && core.isAtPauseStep(run)
}

// stopAtLastStep completes or pauses the run. It decides again after the barrier, because either step may be raised.
func (core *Core) stopAtLastStep(run *activeRun) {
	state, isChange := core.findStopState(run)
	if !isChange {
		return
	}
	core.afterCallsStop(run.uid, state, ignoreResult, func() {
		if run.load.phase != phaseLoaded { // The run has ended, or its next load decides.
			return
		}
		switch current, isChange := core.findStopState(run); {
		case !isChange || current != state:
		case state == pb.RunState_RUN_STATE_COMPLETED:
			core.saveEnd(run.uid, state)
		default:
			reason := fmt.Sprintf("%s %d on request", pauseStepReasonPrefix, run.schedule.GetLastStep())
			core.savePause(run.uid, reason, nil)
		}
	})
}
