package scoreboard

import (
	"math"
	"slices"

	"outstep/internal/world"
)

const maxChecksPerRound = 4096

// DrainReady derives the idle steps that it can, and appends the agents whose next step has become
// ready for a call since the previous DrainReady, lowest step first. Only Delegate and Revoke make it repeat a step.
func (board *Scoreboard) DrainReady(buffer []world.AgentIndex) []world.AgentIndex {
	board.prepareSearches()
	if board.mode == modeRebuilding {
		board.rebuildIndex()
	}
	// While one region is late, the others release steps. Each adds an entry to unchecked, which no check removes.
	if board.mode == modeDelegating && board.unchecked.count > 2*len(board.agents) {
		board.unchecked.deleteItems(board.isStaleCheck)
	}
	if board.mode == modeLocal && board.listedBytes == 0 {
		board.lists = nil
	}
	remainingCount := board.getResultLimit()
	board.checkAgents(board.execution.WorkLimit)
	for remainingCount > 0 && board.ready.count > 0 {
		clock, agents := board.ready.takeLowest(remainingCount)
		for _, agent := range agents {
			if board.agents[agent].clock == clock {
				buffer = append(buffer, agent)
			}
		}
		remainingCount -= len(agents)
	}
	return buffer
}

// HasWork reports whether DrainReady has anything to do. Without a WorkLimit, that is false after each call of it.
func (board *Scoreboard) HasWork() bool {
	return board.mode == modeLoading || board.mode == modeRebuilding ||
		len(board.outdated) > 0 || board.ready.count > 0 || board.hasDueChecks()
}

// IsSettled reports whether every step that the saved steps allow is known to be released or derived.
// It is false while there are regions, and if NeedsReload.
func (board *Scoreboard) IsSettled() bool {
	return !board.mode.hasRegions() && !board.needsReload && !board.HasWork()
}

func (board *Scoreboard) hasDueChecks() bool {
	clock, _ := board.unchecked.peekLowest()
	return (clock < board.getUncheckedClock() || board.hasDueTravelers()) && board.HasIndex() && !board.needsReload
}

// checkAgents proceeds in rounds, because a derived step makes further agents unchecked. The checks of a round
// do not see the steps that it derives. That only shows agents as slower, and their advance repeats the checks.
func (board *Scoreboard) checkAgents(remainingWork int) {
	for remainingWork > 0 && board.hasDueChecks() {
		batch := board.takeDueChecks(min(maxChecksPerRound, 1+remainingWork/(2*workPerCheck)))
		board.splitIntoTiles(batch)
		for _, tile := range board.tiles {
			// Most tiles use far less than their share, so a crowded one may have twice that.
			tile.workLimit = min(remainingWork/len(batch), math.MaxInt/2/len(batch)) * 2 * len(tile.pending)
		}
		board.runPhase((*tile).checkAgents)
		idleCount := 0
		for _, tile := range board.tiles {
			board.mergeChecks(tile)
			remainingWork -= tile.work
			idleCount += len(tile.pending)
		}
		if idleCount > 0 {
			board.runPhase((*tile).deriveIdleSteps)
		}
		board.mergeUpdates()
		if remainingWork < board.execution.WorkLimit/4 {
			return // Ever smaller rounds would not repay their forks.
		}
	}
}

// takeDueChecks begins a further clock only if all of it fits. Its agents would mostly wait for the rest.
// Travelers precede all other agents, in rounds of their own.
func (board *Scoreboard) takeDueChecks(limit int) []location {
	board.batch = board.batch[:0]
	if board.hasDueTravelers() {
		_, agents := board.travelers.takeLowest(limit)
		board.batch = append(board.batch, agents...)
		return board.batch
	}
	for board.hasDueChecks() {
		if _, count := board.unchecked.peekLowest(); len(board.batch) > 0 && len(board.batch)+count > limit {
			break
		}
		_, agents := board.unchecked.takeLowest(limit)
		board.batch = append(board.batch, agents...)
	}
	return board.batch
}

// isStaleCheck reports whether the agent has advanced since its check was queued.
func (board *Scoreboard) isStaleCheck(queued location) bool {
	status := &board.agents[queued.agent]
	return max(status.clock, status.savedClock) != queued.step // This reads both cache lines.
}

// checkAgents is a search phase. It leaves the agents whose next step is idle in tile.pending.
func (tile *tile) checkAgents() {
	tile.work = len(tile.pending)
	// The cache misses of this short loop overlap.
	agents := slices.DeleteFunc(takeAll(&tile.pending), func(queued location) bool {
		return tile.board.isStaleCheck(queued)
	})
	lastCertainStep := tile.board.GetLastCertainStep()
	for index, current := range agents {
		switch isIdle := tile.checkAgent(current); {
		case isIdle && current.step >= lastCertainStep:
			tile.parkAgent(current.agent)
		case isIdle:
			tile.pending = append(tile.pending, current)
		}
		tile.work += workPerCheck
		if tile.work > tile.workLimit {
			tile.unchecked = append(tile.unchecked, agents[index+1:]...)
			return
		}
	}
}

func (tile *tile) checkAgent(current location) (isIdle bool) {
	status := &tile.board.agents[current.agent]
	if status.isIdle() && status.wake != world.WakeNever &&
		tile.board.dueMessages.contains(current.agent, current.step+1) {
		status.endIdlePeriod()
	}
	if status.isIdle() && status.ignoresNeighbors() {
		if status.idlePath != nil {
			tile.work += workPerMove * min(len(*status.idlePath)/2, int(tile.board.getThrottledClock()-current.step))
		}
		return true
	}
	blocker, isOutOfReach := tile.findBlocker(current)
	if isOutOfReach {
		status.outOfReachStep = current.step
	} else if blocker == noAgent && status.isIdle() && tile.board.rules.MaxNeighbors > 0 {
		// The wake test needs the previous input's cutoff, which may be higher. Another
		// scoreboard may have derived a state in that input that this one still lacks.
		blocker, _ = tile.findBlocker(tile.board.getPastLocation(current.agent, current.step-1))
	}
	if blocker == noAgent {
		blocker = tile.findFollowedLaggard(current)
	}
	if blocker != noAgent {
		tile.addWait(wait{current.agent, blocker, waitForAdvance})
		return false
	}
	if status.isIdle() {
		if !tile.isWoken(current) {
			return true
		}
		status.endIdlePeriod()
	}
	if unsaved := tile.requestInput(current); unsaved != noAgent {
		tile.addWait(wait{current.agent, unsaved, waitForSave})
	} else {
		tile.ready = append(tile.ready, current)
	}
	return false
}

func (board *Scoreboard) mergeChecks(tile *tile) {
	board.totalWork += tile.work
	for _, current := range takeAll(&tile.ready) {
		board.ready.push(current.step, current.agent)
	}
	board.parked = append(board.parked, takeAll(&tile.parked)...)
	for _, added := range takeAll(&tile.crossTileWaits) {
		board.linkWaiter(added)
	}
}
