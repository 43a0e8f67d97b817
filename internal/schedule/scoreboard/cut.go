package scoreboard

import (
	"cmp"
	"math"
	"slices"

	"outstep/internal/world"
)

// FindMissingDependency returns a saved step and a laggard whose unsaved step it may have read.
// found is false exactly if the saved steps form a consistent cut. It ignores the WorkLimit.
// The saved clocks must be within the skew limit, and NeedsReload must be false.
//
// A step is saved only after its release, and a released step stays released while
// clocks only grow: a laggard's distance bound cannot fall, nor the cutoff rise. So
// a saved step that is blocked now proves that steps were lost. Conversely, if no
// saved step is blocked, no lost step can have been part of a saved step's input.
func (board *Scoreboard) FindMissingDependency() (dependent world.AgentStep, laggard world.AgentIndex, found bool) {
	candidates := board.finishLoad()
	for board.hasDueTravelers() && board.hasDueChecks() {
		board.checkAgents(math.MaxInt)
	}
	if board.keepsHistories {
		candidates = board.listAgents() // A follower may be out of every laggard's reach.
	}
	blocked := board.runBulkPhase(candidates, (*tile).findBlockedStates)
	if len(blocked) > 0 || board.findFormerlyFollowedLaggard() != noAgent {
		// A saved step may depend on idle steps that were only derived.
		for board.hasDueChecks() {
			board.checkAgents(math.MaxInt)
		}
		blocked = board.runBulkPhase(blocked, (*tile).findBlockedStates)
	}
	laggard = board.findFormerlyFollowedLaggard()
	if laggard != noAgent {
		return board.remoteStatuses[laggard].lastReader, laggard, true
	}
	if len(blocked) == 0 {
		return board.findLostBirthDependency()
	}
	latest := slices.MaxFunc(blocked, func(a, b location) int {
		return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(b.agent, a.agent))
	})
	searcher := searcher{board: board}
	laggard = searcher.findFollowedLaggard(latest)
	if laggard == noAgent {
		laggard, _ = searcher.findBlocker(board.getPastLocation(latest.agent, latest.step))
	}
	return world.AgentStep{Agent: latest.agent, Step: latest.step + 1}, laggard, true
}

// findBlockedStates is a search phase. It lowers the step of each pending agent to that of its latest blocked
// state from which a dependent step was saved, or removes the agent.
//
// A laggard that is out of an agent's reach at step t is also out of it at t-1: the agent was at most
// MaxSpeed closer, and the reach is MaxSpeed shorter. So below a step that is out of reach, only follows matter.
func (tile *tile) findBlockedStates() {
	board := tile.board
	for _, candidate := range takeAll(&tile.pending) {
		status, isOutOfReach := &board.agents[candidate.agent], false
		firstStep := max(board.lowestClock+1, board.getFirstStep(candidate.agent))
		for step := min(candidate.step, status.savedClock-1); step >= firstStep; step-- {
			if status.independentSteps>>(status.clock-step-1)&1 == 1 {
				continue
			}
			candidate.step = step
			blocker := tile.findFollowedLaggard(candidate)
			if blocker == noAgent && !isOutOfReach && step > status.outOfReachStep {
				blocker, isOutOfReach = tile.findBlocker(board.getPastLocation(candidate.agent, step))
			}
			if blocker != noAgent {
				tile.pending = append(tile.pending, candidate)
				break
			}
		}
	}
}
