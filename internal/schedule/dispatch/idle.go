package dispatch

import (
	"time"

	"outstep/internal/world"
)

// Idle steps that nothing waits for are saved at an interval that bounds their spans to 100,000 a second.
const (
	minIdleSaveInterval      = 100 * time.Millisecond
	idleSaveIntervalPerAgent = 10 * time.Microsecond
)

// IdleSave asks the caller to save each agent's idle steps up to the given one, and to report them to AdvanceIdle.
type IdleSave struct {
	Run   world.RunUID
	Steps []world.AgentStep
}

// idleSaves is the state of requestIdleSave.
type idleSaves struct {
	// steps is the buffer of the latest IdleSave.
	steps []world.AgentStep
	// nextTime is the earliest save of the steps that nothing waits for.
	nextTime time.Duration
}

// SetIdlePeriod declares the idle steps that follow the agent's clock. It must directly follow Advance.
func (run *Run) SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod) {
	run.board.SetIdlePeriod(agent, period)
}

// AdvanceIdle reports that the agent's idle steps up to saved.Step were saved. It returns false if they are not idle.
func (run *Run) AdvanceIdle(saved world.AgentStep) bool {
	run.activate()
	previousClock := run.board.GetSavedClock(saved.Agent)
	if !run.board.AdvanceIdle(saved) {
		return false
	}
	run.savedStepCount += int64(saved.Step - previousClock)
	// Only a call that was announced after a rollback can belong to an idle step.
	for call := range run.listCalls(saved.Agent) {
		if call.Step <= saved.Step {
			run.cancelCall(call)
		}
	}
	return true
}

// IsIdleUntil reports whether every unsaved step up to step is idle unless its agent wakes. It requires Load.
func (run *Run) IsIdleUntil(step world.Step) bool { return run.board.IsIdleUntil(step) }

// estimateCallShare returns the expected share of the remaining steps that take a call. It is 1 without idle steps.
// It divides all saved calls by only the complete world steps, because idle agents run ahead of the others.
func (run *Run) estimateCallShare() float64 {
	const margin = 1.1
	completeStepCount := float64(run.board.GetLowestSavedClock()-run.firstStep) * float64(len(run.agents))
	savedStepCount := run.savedStepCount
	if run.hasBirths { // Neither count has the removed agents.
		savedStepCount = run.ledger.GetProgress().GetSavedSteps()
		completeStepCount = float64(savedStepCount)
	}
	if completeStepCount == 0 {
		return 1
	}
	return min(1, margin*float64(savedStepCount-run.ledger.GetProgress().GetIdleSteps())/completeStepCount)
}

func (run *Run) hasDeferredIdleSteps() bool {
	return run.savesIdleSteps() && run.board.HasDeferredSteps()
}

// hasScoreboardWork reports whether the latest Decide stopped at the scoreboard's work limit.
func (run *Run) hasScoreboardWork() bool {
	return run.board != nil && (run.board.HasWork() || run.savesIdleSteps() && run.board.HasRequestedSteps())
}

func (run *Run) savesIdleSteps() bool { return run.board != nil && !run.paused }

func (run *Run) requestIdleSave(now time.Duration) {
	if !run.savesIdleSteps() {
		return
	}
	if run.board.HasDeferredSteps() && now >= run.idleSaves.nextTime {
		run.board.RequestDeferredSteps()
		run.idleSaves.nextTime = now + max(minIdleSaveInterval, time.Duration(len(run.agents))*idleSaveIntervalPerAgent)
	}
	run.idleSaves.steps = run.board.DrainIdleSteps(run.idleSaves.steps[:0])
	if len(run.idleSaves.steps) > 0 {
		run.dispatcher.pending.IdleSaves = append(run.dispatcher.pending.IdleSaves,
			IdleSave{run.uid, run.idleSaves.steps})
	}
}
