package scoreboard

import "outstep/internal/world"

// idleSaves decides when derived steps are saved. A save is deferred, which lengthens its span,
// until a call or the lowest clock needs it.
type idleSaves struct {
	unsavedStepCount int
	// saveQueue lists the agents whose derived states are in the input of a call.
	saveQueue []world.AgentIndex
	// deferred lists each agent with unrequested steps under its requestedClock. An item is stale once that has risen.
	deferred stepQueue[world.AgentIndex]
	// The items of deferred are due if they are below dueClock, or among the first dueCount.
	dueClock world.Step
	dueCount int
	// reportedSaves lists the last steps of the spans that regions have requested.
	reportedSaves []world.AgentStep
}

// isSavingLowestClock is true while the steps that the lowest clock has requested are in flight. Further deferred
// steps wait for them, as in Nagle's algorithm. Otherwise each partial save would admit a few more steps under the
// skew limit and request them at once, and spans would only ever get shorter.
func (board *Scoreboard) isSavingLowestClock() bool { return board.lowestSavedClock < board.dueClock }

// HasDeferredSteps reports whether RequestDeferredSteps is worthwhile.
func (board *Scoreboard) HasDeferredSteps() bool {
	return board.deferred.count > board.dueCount && !board.isSavingLowestClock()
}

// RequestDeferredSteps makes DrainIdleSteps return every step that has been derived.
func (board *Scoreboard) RequestDeferredSteps() { board.dueCount = board.deferred.count }

// HasRequestedSteps reports whether the latest DrainIdleSteps stopped at the WorkLimit.
func (board *Scoreboard) HasRequestedSteps() bool {
	return len(board.saveQueue) > 0 || board.hasDueDeferredSteps() || len(board.reportedSaves) > 0
}

func (board *Scoreboard) hasDueDeferredSteps() bool {
	clock, count := board.deferred.peekLowest()
	return clock < board.dueClock || min(count, board.dueCount) > 0
}

// DrainIdleSteps appends the steps up to which the caller must save an agent's idle steps, and then call
// AdvanceIdle. It follows DrainReady. With regions, it may repeat steps, also saved ones.
func (board *Scoreboard) DrainIdleSteps(buffer []world.AgentStep) []world.AgentStep {
	// While checks remain, they may lengthen the spans. The skew limit ends that wait.
	if !board.hasDueChecks() && !board.isSavingLowestClock() {
		board.dueClock = board.lowestClock
		// A region cannot know the lowest clock, so it saves what the lowest saved clock needs in order to rise.
		if board.mode == modeRegion {
			board.dueClock++
		}
	}
	requestSteps := func(agent world.AgentIndex, neededStep world.Step) {
		if status := &board.agents[agent]; status.requestedClock < neededStep {
			status.requestedClock = status.clock
			buffer = append(buffer, world.AgentStep{Agent: agent, Step: status.clock})
		}
	}
	remainingCount := board.getResultLimit()
	for ; remainingCount > 0 && len(board.saveQueue) > 0; remainingCount-- {
		agent := board.saveQueue[0]
		board.saveQueue, board.agents[agent].isInSaveQueue = board.saveQueue[1:], false
		requestSteps(agent, board.agents[agent].clock)
	}
	for remainingCount > 0 && board.hasDueDeferredSteps() {
		clock, agents := board.deferred.takeLowest(remainingCount)
		for _, agent := range agents {
			requestSteps(agent, clock+1)
		}
		remainingCount -= len(agents)
		board.dueCount = max(0, board.dueCount-len(agents))
	}
	board.dueCount = min(board.dueCount, board.deferred.count)
	count := min(remainingCount, len(board.reportedSaves))
	buffer = append(buffer, board.reportedSaves[:count]...)
	board.reportedSaves = board.reportedSaves[count:]
	return buffer
}

// requestInput requests the unsaved states in the input of the agent's next step. It returns the agent of one of
// them, or noAgent if there is none.
func (tile *tile) requestInput(current location) world.AgentIndex {
	board, unsaved := tile.board, noAgent
	if board.unsavedStepCount == 0 || current.step == board.lowestSavedClock {
		return noAgent
	}
	requestState := func(agent world.AgentIndex) {
		if status := &board.agents[agent]; status.savedClock < current.step {
			unsaved = agent
			if status.requestedClock < current.step && !status.isInSaveQueue {
				tile.neededSaves = append(tile.neededSaves, agent)
			}
		}
	}
	for _, neighbor := range tile.findNeighbors(current, wakeFilter{}) {
		requestState(neighbor.Agent)
	}
	for followed := range board.listFollowed(board.getFollows(current), current.step) {
		requestState(followed)
	}
	requestState(current.agent)
	return unsaved
}

func (board *Scoreboard) enqueueSave(agent world.AgentIndex) {
	if status := &board.agents[agent]; !status.isInSaveQueue {
		status.isInSaveQueue = true
		board.saveQueue = append(board.saveQueue, agent)
	}
}
