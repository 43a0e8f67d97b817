package scoreboard

import "outstep/internal/world"

func (board *Scoreboard) markOutdated(agent world.AgentIndex) {
	if status := &board.agents[agent]; !status.isOutdated && int(agent) < board.indexedCount {
		status.isOutdated = true
		board.outdated = append(board.outdated, board.getLocation(agent))
	}
}

// getFirstIndexedStep returns the first step for which searches find the agent in the frontier. A search for previous
// states must look MaxSpeed farther, which in a crowd would defeat the pruning by the distance of the k-th neighbor.
func (board *Scoreboard) getFirstIndexedStep(status *agentStatus) world.Step {
	if board.rules.MaxNeighbors > 0 {
		return status.firstSteps[0]
	}
	return status.firstSteps[1]
}

func (board *Scoreboard) buildEntry(agent world.AgentIndex) entry {
	status := &board.agents[agent]
	return entry{
		location: board.getLocation(agent), previous: status.states[1].Position,
		firstStep: board.getFirstIndexedStep(status), changeStep: status.firstSteps[0],
	}
}

// prepareSearches brings the frontier, the archives and the queues up to date.
func (board *Scoreboard) prepareSearches() {
	if board.isLoaded {
		board.updateFrontier()
	} else {
		board.finishLoad()
	}
}

func (board *Scoreboard) updateFrontier() {
	// This loop is separate so that its cache misses overlap.
	for _, indexed := range board.outdated {
		board.agents[indexed.agent].isOutdated = false
	}
	for _, indexed := range board.outdated {
		if board.agents[indexed.agent].clock > indexed.step {
			board.updateAgent(indexed)
		} else {
			board.uncheckSaveWaiters(indexed.agent)
		}
	}
	board.outdated = board.outdated[:0]
	board.frontier.root.refresh()
}

// updateAgent replaces the entry of an agent that has advanced from indexed. The frontier then needs a refresh.
func (board *Scoreboard) updateAgent(indexed location) {
	current := board.buildEntry(indexed.agent)
	board.frontier.replace(indexed.Position, &current)
	if board.isLoaded {
		board.enqueueCheck(current.location)
		board.uncheckWaiters(indexed.agent)
		board.archiveStates(indexed.agent)
	}
}

func (board *Scoreboard) enqueueCheck(current location) {
	if current.step < board.lastStep && int(current.agent) < board.indexedCount &&
		board.strip.getDepth(current.Position) >= 0 {
		board.unchecked.push(current.step, current)
	}
}
