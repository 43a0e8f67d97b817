package scoreboard

import "outstep/internal/world"

// dropIndex leaves the lists of waiters, which are stale but stay consistent until rebuildIndex empties them.
func (board *Scoreboard) dropIndex() {
	board.mode = modeDelegated
	for _, indexed := range board.outdated {
		board.agents[indexed.agent].isOutdated = false
	}
	board.indexedCount, board.outdated, board.frontier = 0, nil, newQuadtree(board.rules)
	board.unchecked, board.tiles = stepQueue[location]{firstStep: board.lowestSavedClock}, nil
	board.travelers = stepQueue[location]{firstStep: board.lowestSavedClock}
	board.layers[0].archive = newArchive(board.rules)
	for step := board.lowestSavedClock; step <= board.GetHighestClock(); step++ {
		board.getLayer(step).archive = board.getLayer(step - 1).archive.createNext(step)
	}
}

// rebuildIndex adds a bounded number of the entries that the index lacks.
func (board *Scoreboard) rebuildIndex() {
	for work := 0; work < board.execution.WorkLimit && board.indexedCount < len(board.agents); {
		agent := world.AgentIndex(board.indexedCount)
		board.indexedCount++
		board.unlinkWaiter(agent)
		board.agents[agent].archivedStep = board.firstStep - 1
		work += workPerInsertion * board.indexAgent(agent)
	}
	if board.indexedCount == len(board.agents) {
		board.mode = modeLocal
	}
}

// indexAgent adds an agent that is in neither the frontier nor a queue.
func (board *Scoreboard) indexAgent(agent world.AgentIndex) (entryCount int) {
	added := board.buildEntry(agent)
	board.frontier.insert(&added)
	board.enqueueChecks([]location{added.location})
	return 1 + board.archiveStates(agent)
}
