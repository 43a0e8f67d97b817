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
	blocked := board.runBulkPhase(board.finishLoad(), (*tile).findBlockedStates)
	if len(blocked) > 0 {
		// A saved step may depend on idle steps that were only derived.
		for board.hasDueChecks() {
			board.checkAgents(math.MaxInt)
		}
		blocked = board.runBulkPhase(blocked, (*tile).findBlockedStates)
	}
	if len(blocked) == 0 {
		return world.AgentStep{}, noAgent, false
	}
	latest := slices.MaxFunc(blocked, func(a, b location) int {
		return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(b.agent, a.agent))
	})
	laggard, _ = (&searcher{board: board}).findBlocker(latest)
	return world.AgentStep{Agent: latest.agent, Step: latest.step + 1}, laggard, true
}

// findBlockedStates is a search phase. It replaces each pending agent by its latest blocked state from
// which a dependent step was computed, or removes it.
//
// A laggard that is out of an agent's reach at step t is also out of it at t-1: the agent was at most
// MaxSpeed closer, and the reach is MaxSpeed shorter. So the search goes downward until a step is out of reach.
func (tile *tile) findBlockedStates() {
	for _, candidate := range takeAll(&tile.pending) {
		status := &tile.board.agents[candidate.agent]
		for step := min(candidate.step, status.clock-1); step > tile.board.getOutOfReachStep(status); step-- {
			if status.independentSteps>>(status.clock-step-1)&1 == 1 {
				continue
			}
			state := tile.board.getPastLocation(candidate.agent, step)
			blocker, isOutOfReach := tile.findBlocker(state)
			if blocker != noAgent {
				tile.pending = append(tile.pending, state)
			}
			if blocker != noAgent || isOutOfReach {
				break
			}
		}
	}
}
