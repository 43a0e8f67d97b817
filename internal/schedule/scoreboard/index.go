package scoreboard

import "outstep/internal/world"

// derivation reports that a tile has derived an agent's idle steps above from.
type derivation struct {
	agent    world.AgentIndex
	from, to world.Step
	// isFirstUnrequested is set if every step up to from has been requested.
	isFirstUnrequested bool
}

func (board *Scoreboard) markOutdated(agent world.AgentIndex) {
	if status := &board.agents[agent]; !status.isOutdated && int(agent) < board.indexedCount {
		status.isOutdated = true
		board.outdated = append(board.outdated, board.getLocation(agent))
	}
}

// getFirstIndexedStep returns the first step for which searches find the agent in the frontier. A search for previous
// states must look MaxSpeed farther, which in a crowd would defeat the pruning by the distance of the k-th neighbor.
// It would not find the state before a fast move.
func (board *Scoreboard) getFirstIndexedStep(agent world.AgentIndex) world.Step {
	status := &board.agents[agent]
	if !board.IsLiving(agent) {
		return status.clock + 1
	}
	if board.rules.MaxNeighbors > 0 ||
		board.rules.Lookahead > 0 && board.isFastMove(status.states[1].Position, status.states[0].Position) {
		return status.firstSteps[0]
	}
	return status.firstSteps[1]
}

func (board *Scoreboard) buildEntry(agent world.AgentIndex) entry {
	status := &board.agents[agent]
	return entry{
		location: board.getLocation(agent), previous: status.states[1].Position,
		firstStep: board.getFirstIndexedStep(agent), changeStep: status.firstSteps[0],
		appearanceStep: status.firstSteps[0],
	}
}

// prepareSearches brings the frontier, the archives and the queues up to date. If they are, it writes nothing.
func (board *Scoreboard) prepareSearches() {
	if board.mode == modeLoading {
		board.finishLoad()
	} else {
		board.updateFrontier()
	}
}

func (board *Scoreboard) updateFrontier() {
	if len(board.outdated) > 0 {
		board.splitIntoTiles(takeAll(&board.outdated))
		board.runPhase((*tile).updateOutdatedAgents)
		board.mergeUpdates()
	}
}

func (tile *tile) updateOutdatedAgents() {
	// The cache misses of this short loop overlap.
	for _, indexed := range tile.pending {
		tile.board.agents[indexed.agent].isOutdated = false
	}
	for _, indexed := range tile.pending {
		switch {
		case !tile.board.IsLiving(indexed.agent):
			tile.removeAgent(indexed)
		case tile.board.agents[indexed.agent].clock > indexed.step:
			tile.updateAgent(indexed)
		default:
			tile.requeueSaveWaiters(indexed.agent)
		}
	}
	tile.root.refresh()
}

// updateAgent replaces the entry of an agent that has advanced from indexed.
func (tile *tile) updateAgent(indexed location) {
	board := tile.board
	current := board.buildEntry(indexed.agent)
	board.refineAppearanceStep(&current)
	switch {
	case tile.root.replaceInLeaf(indexed.Position, &current, tile.level):
	case tile.contains(current.Position):
		tile.root.insert(&current, tile.level)
	default:
		tile.outsideEntries = append(tile.outsideEntries, current)
	}
	if board.mode != modeLoading {
		tile.unchecked = append(tile.unchecked, current.location)
		tile.requeueWaiters(indexed.agent)
		tile.listIfUnarchived(indexed.agent)
	}
}

// removeAgent is updateAgent for an agent that has saved its last step.
func (tile *tile) removeAgent(removed location) {
	tile.root.removeEntry(removed, tile.level)
	if tile.board.mode != modeLoading {
		tile.requeueWaiters(removed.agent)
		tile.listIfUnarchived(removed.agent)
	}
}

// mergeUpdates ends the work of the current tiles.
func (board *Scoreboard) mergeUpdates() {
	for _, tile := range board.tiles {
		for _, derived := range takeAll(&tile.derivations) {
			board.moveClock(derived.from, derived.to)
			if derived.isFirstUnrequested {
				board.deferred.push(derived.from, derived.agent)
			}
		}
		for _, outside := range takeAll(&tile.outsideEntries) {
			board.frontier.insert(&outside)
		}
		board.enqueueChecks(takeAll(&tile.unchecked))
		for _, agent := range takeAll(&tile.unarchived) {
			board.archiveStates(agent)
		}
		for _, agent := range takeAll(&tile.neededSaves) {
			board.enqueueSave(agent)
		}
	}
	board.frontier.root.refresh()
}

func (board *Scoreboard) enqueueChecks(agents []location) {
	for _, current := range agents {
		switch {
		case current.step >= board.lastStep || int(current.agent) >= board.indexedCount ||
			!board.IsLiving(current.agent):
		case board.isTraveler(current): // It may arrive in any strip.
			board.travelers.push(current.step, current)
		case board.strip.getDepth(current.Position) >= 0:
			board.unchecked.push(current.step, current)
		}
	}
}
