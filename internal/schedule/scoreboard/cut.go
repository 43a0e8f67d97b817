package scoreboard

import (
	"cmp"
	"math"
	"slices"

	"outstep/internal/world"
)

// FindMissingDependency returns a saved step and a laggard whose unsaved step it may have read.
// found is false exactly if the saved steps form a consistent cut. It ignores the WorkLimit.
//
// A step is saved only after its release, and a released step stays released while
// clocks only grow: a laggard's distance bound cannot fall, nor the cutoff rise. So
// a saved step that is blocked now proves that steps were lost. Conversely, if no
// saved step is blocked, no lost step can have been part of a saved step's input.
func (board *Scoreboard) FindMissingDependency() (dependent world.AgentStep, laggard world.AgentIndex, found bool) {
	blocked := board.findBlockedStates(board.finishLoad())
	if len(blocked) > 0 {
		// A saved step may depend on idle steps that were only derived.
		for board.hasDueChecks() {
			board.checkAgents(math.MaxInt)
		}
		blocked = board.findBlockedStates(blocked)
	}
	if len(blocked) == 0 {
		return world.AgentStep{}, noAgent, false
	}
	latest := slices.MaxFunc(blocked, func(a, b location) int {
		return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(b.agent, a.agent))
	})
	laggard, _ = board.findBlocker(latest)
	return world.AgentStep{Agent: latest.agent, Step: latest.step + 1}, laggard, true
}

// findBlockedStates returns each agent's latest blocked state from which a dependent step was computed, if any.
//
// A laggard that is out of an agent's reach at step t is also out of it at t-1: the agent was at most
// MaxSpeed closer, and the reach is MaxSpeed shorter. So the steps are visited downward until one is clear.
func (board *Scoreboard) findBlockedStates(agents []location) (blocked []location) {
	for _, candidate := range agents {
		status := &board.agents[candidate.agent]
		for step := min(candidate.step, status.clock-1); step > board.getClearStep(status); step-- {
			if status.independentSteps>>(status.clock-step-1)&1 == 1 {
				continue
			}
			state := board.getPastLocation(candidate.agent, step)
			blocker, isClear := board.findBlocker(state)
			if blocker != noAgent {
				blocked = append(blocked, state)
			}
			if blocker != noAgent || isClear {
				break
			}
		}
	}
	return blocked
}
