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
	step, agents := board.firstStep, make([]location, 0, len(states))
	for agent, state := range states {
		if board.IsLiving(world.AgentIndex(agent)) {
			agents = append(agents, location{state.Position, world.AgentIndex(agent), step})
		}
	}
	board.execution.RunRanges(len(states), func(first, end int) {
		for agent := first; agent < end; agent++ {
			board.agents[agent] = newAgentStatus(step, states[agent])
		}
	})
	board.runBulkPhase(agents, func(tile *tile) {
		for _, initial := range tile.pending {
			tile.root.insert(&entry{initial, initial.Position, step, step, step}, tile.level)
		}
	})
}

// runBulkPhase returns the agents that the phase leaves pending. It frees the buffers, which later batches
// would not fill.
func (board *Scoreboard) runBulkPhase(agents []location, runTile func(*tile)) (remaining []location) {
	board.splitIntoTiles(agents)
	board.runPhase(runTile)
	board.mergeUpdates()
	remaining = agents[:0]
	for _, tile := range board.tiles {
		remaining = append(remaining, tile.pending...)
	}
	board.tiles, board.partitionBuffer, board.outdated = nil, nil, nil
	return remaining
}

// TrimHistories keeps the memory of a loading scoreboard independent of the skew. The caller invokes it after
// each batch of steps. Most calls return at once, and the others visit every agent.
func (board *Scoreboard) TrimHistories() {
	if board.mode == modeLoading && board.untrimmedStepCount >= trimInterval*len(board.agents) {
		board.untrimmedStepCount = 0
		board.trimNameUses()
		board.trimOutOfReachAgents(board.listAgents())
	}
}

// finishLoad returns the agents that had a laggard within reach before their latest dependent step.
func (board *Scoreboard) finishLoad() []location {
	agents := board.listAgents()
	if board.mode == modeLoading {
		board.mode = modeLocal
		board.enqueueChecks(agents)
	}
	return board.trimOutOfReachAgents(agents)
}

func (board *Scoreboard) trimOutOfReachAgents(agents []location) (remaining []location) {
	lastBoundedStep := board.getLastBoundedStep()
	return board.runBulkPhase(agents, func(tile *tile) { tile.trimOutOfReachAgents(lastBoundedStep) })
}

// listAgents updates the frontier, and lists nearby agents together.
func (board *Scoreboard) listAgents() []location {
	board.updateFrontier()
	return board.appendRemovedAgents(board.frontier.root.appendLocations(make([]location, 0, len(board.agents))))
}

// trimOutOfReachAgents is a search phase. It tests the state from which each agent's latest dependent step was
// computed. If no laggard is within its reach, it trims the history and removes the agent from tile.pending.
func (tile *tile) trimOutOfReachAgents(lastBoundedStep world.Step) {
	board := tile.board
	tile.pending = slices.DeleteFunc(tile.pending, func(current location) bool {
		if current.step <= board.lowestClock+1 && board.rules.MaxNeighbors == 0 &&
			!board.hasRecentFastMove(current.agent) && board.IsLiving(current.agent) {
			return true // without a cache miss
		}
		status := &board.agents[current.agent]
		step := current.step - world.Step(bits.TrailingZeros64(^status.independentSteps)) - 1
		if step > board.getOutOfReachStep(status) && step <= lastBoundedStep &&
			tile.isOutOfReach(board.getPastLocation(current.agent, step)) {
			status.outOfReachStep = step
			status.trim(board.getRetainedStep(status)) // No search of this phase reads a history.
		}
		if board.mode != modeLoading {
			tile.listIfUnarchived(current.agent)
		}
		return step <= board.getOutOfReachStep(status)
	})
}
