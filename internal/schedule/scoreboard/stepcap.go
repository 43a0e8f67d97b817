package scoreboard

import (
	"math"

	"outstep/internal/world"
)

// SetStepCap throttles every agent at step, as the skew limit does at its own. Derived steps stay so, and so do those
// that DrainReady has returned, except for WithdrawRelease. world.MaxStep removes the cap, and Delegate needs that.
func (board *Scoreboard) SetStepCap(step world.Step) {
	if step < board.stepCap {
		var kept stepQueue[world.AgentIndex]
		kept.firstStep = board.ready.firstStep
		for board.ready.count > 0 {
			clock, agents := board.ready.takeLowest(math.MaxInt)
			for _, agent := range agents {
				if clock < step {
					kept.push(clock, agent)
				} else if clock == board.GetClock(agent) {
					board.WithdrawRelease(agent)
				}
			}
		}
		board.ready = kept
	}
	board.stepCap = step
}

// GetStepCap returns the argument of the latest SetStepCap, or world.MaxStep.
func (board *Scoreboard) GetStepCap() world.Step { return board.stepCap }

// WithdrawRelease makes DrainReady return the agent's next step again, once the cap allows that.
func (board *Scoreboard) WithdrawRelease(agent world.AgentIndex) {
	board.enqueueChecks([]location{board.getLocation(agent)})
}

// DeriveIdleSteps derives all that the saved steps allow. It follows FindMissingDependency, and ignores the WorkLimit.
func (board *Scoreboard) DeriveIdleSteps() {
	for board.hasDueChecks() {
		board.checkAgents(math.MaxInt)
	}
}
