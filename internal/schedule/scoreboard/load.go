package scoreboard

import (
	"math/bits"
	"slices"

	"outstep/internal/world"
)

// A scoreboard is loading from New until its first search. In that time Advance only appends to a history, so
// a load costs one index update and at most one search for each agent, however many steps it replays.

// trimInterval is the number of saved records for each agent after which TrimHistories has an effect.
const trimInterval = 8

func (board *Scoreboard) insertAgents(states []world.State) {
	step := board.firstStep
	for agent, state := range states {
		board.agents[agent] = agentStatus{
			history: newHistory(step, state), requestedClock: step, savedClock: step,
			archivedStep: step - 1, firstWaiter: noAgent,
		}
		board.frontier.insert(new(board.buildEntry(world.AgentIndex(agent))))
	}
}

// TrimHistories keeps the memory of a loading scoreboard independent of the skew. The caller invokes it after
// each batch of steps. Most calls return at once, and the others visit every agent.
func (board *Scoreboard) TrimHistories() {
	if !board.isLoaded && board.untrimmedStepCount >= trimInterval*len(board.agents) {
		board.untrimmedStepCount = 0
		board.removeClearAgents(board.listAgents())
	}
}

// finishLoad returns the agents that were not clear before their latest dependent step.
func (board *Scoreboard) finishLoad() []location {
	agents := board.listAgents()
	if !board.isLoaded {
		board.isLoaded = true
		for _, current := range agents {
			board.enqueueCheck(current)
		}
	}
	return board.removeClearAgents(agents)
}

// listAgents updates the frontier, and lists nearby agents together.
func (board *Scoreboard) listAgents() []location {
	board.updateFrontier()
	board.outdated = nil // Later batches are far smaller.
	return board.frontier.root.appendLocations(make([]location, 0, len(board.agents)))
}

// removeClearAgents tests the state from which each agent's latest dependent step was computed.
func (board *Scoreboard) removeClearAgents(agents []location) []location {
	return slices.DeleteFunc(agents, func(current location) bool {
		if current.step <= board.lowestClock+1 && board.rules.MaxNeighbors == 0 {
			return true // without a cache miss
		}
		status := &board.agents[current.agent]
		step := current.step - world.Step(bits.TrailingZeros64(^status.independentSteps)) - 1
		if step > board.getClearStep(status) && board.isClear(board.getPastLocation(current.agent, step)) {
			status.clearStep = step
			status.trim(step)
		}
		if board.isLoaded {
			board.archiveStates(current.agent)
		}
		return step <= board.getClearStep(status)
	})
}
