package scoreboard

import (
	"slices"

	"outstep/internal/world"
)

const maxChecksPerRound = 4096

// DrainReady derives the idle steps that it can, and appends the agents whose next step has become
// ready for a call since the previous DrainReady, lowest step first. Only Delegate and Recall make it repeat a step.
func (board *Scoreboard) DrainReady(buffer []world.AgentIndex) []world.AgentIndex {
	if board.prepareSearches(); board.delegation == nil {
		board.rebuildIndex()
	}
	remainingCount := board.getResultLimit()
	board.checkAgents(board.workLimit)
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
	return !board.isLoaded || len(board.outdated) > 0 || board.ready.count > 0 || board.hasDueChecks() ||
		board.delegation == nil && !board.HasIndex()
}

// IsSettled reports whether every step that the saved steps allow is known to be released or derived.
// It is false while there are regions.
func (board *Scoreboard) IsSettled() bool { return board.delegation == nil && !board.HasWork() }

func (board *Scoreboard) hasDueChecks() bool {
	clock, _ := board.unchecked.peekLowest()
	return clock < board.getThrottledClock() && board.HasIndex()
}

// checkAgents proceeds in rounds, because a derived step makes further agents unchecked. The checks of a round
// do not see the steps that it derives. That only shows agents as slower, and their advance repeats the checks.
func (board *Scoreboard) checkAgents(remainingWork int) {
	for remainingWork > 0 && board.hasDueChecks() {
		initialWork := board.totalWork
		batch := board.takeDueChecks(min(maxChecksPerRound, 1+remainingWork/(2*workPerCheck)))
		board.deriveIdleSteps(board.checkBatch(batch, remainingWork))
		remainingWork -= board.totalWork - initialWork
	}
}

// takeDueChecks dequeues up to limit agents, lowest clock first. It adds the agents of a further clock only if all of
// them fit, because a part of them would mostly be blocked by the rest. The result is valid until the next call.
func (board *Scoreboard) takeDueChecks(limit int) []location {
	batch := board.checkBuffer[:0]
	for board.hasDueChecks() {
		if _, count := board.unchecked.peekLowest(); len(batch) > 0 && len(batch)+count > limit {
			break
		}
		_, agents := board.unchecked.takeLowest(limit)
		batch = append(batch, agents...)
	}
	board.checkBuffer = batch
	return batch
}

// checkBatch overwrites batch with the agents whose next step is idle. It requeues those that exceed workLimit.
func (board *Scoreboard) checkBatch(batch []location, workLimit int) (idleAgents []location) {
	initialWork := board.totalWork
	board.totalWork += len(batch)
	// Stale items are removed in a separate loop, which is so short that its cache misses overlap.
	batch = slices.DeleteFunc(batch, func(queued location) bool {
		status := &board.agents[queued.agent]
		return max(status.clock, status.savedClock) != queued.step // This reads both cache lines.
	})
	idleAgents = batch[:0]
	for index, current := range batch {
		if index > 0 && board.totalWork-initialWork > workLimit {
			board.enqueueCheck(current)
		} else if board.checkAgent(current) {
			idleAgents = append(idleAgents, current)
		}
	}
	return idleAgents
}

// checkAgent applies the readiness rule to the step after current. Unless that step is idle, the agent
// then either waits for another one or is in the ready queue.
func (board *Scoreboard) checkAgent(current location) (isIdle bool) {
	board.totalWork += workPerCheck
	status := &board.agents[current.agent]
	if status.isIdle() && status.neverWakes {
		if status.idlePath != nil {
			board.totalWork += workPerMove * min(len(*status.idlePath)/2, int(board.getThrottledClock()-current.step))
		}
		return true
	}
	blocker, isClear := board.findBlocker(current)
	if blocker != noAgent {
		board.linkWaiter(current.agent, blocker, waitForAdvance)
		return false
	}
	if isClear {
		status.clearStep = current.step
	}
	if status.isIdle() {
		if !board.isWoken(current) {
			return true
		}
		status.endIdlePeriod()
	}
	unsaved := board.requestInput(current)
	if unsaved != noAgent {
		board.linkWaiter(current.agent, unsaved, waitForSave)
	} else {
		board.ready.push(current.step, current.agent)
	}
	return false
}
