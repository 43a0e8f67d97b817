package scoreboard

import "outstep/internal/world"

// An idle step is a function of saved calls, so every scoreboard that has those calls derives the same one.
// An agent's clock therefore includes the derived steps, and other idle steps build on them before they are
// saved: two sleeping neighbors need no commit for each step. Two things still count only saved steps. The skew
// limit does, so saved clocks keep it, and a call is released only once every state in its input is saved.

// SetIdlePeriod declares the idle steps that follow the agent's clock. It must directly follow New, Advance
// or SetAttributes.
func (board *Scoreboard) SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod) {
	if status := &board.agents[agent]; period.Covers(status.clock + 1) {
		status.lastIdleStep, status.wake = period.LastStep, period.Wake
		if len(period.Path) > 0 {
			status.idlePath = new(period.Path)
		}
		if board.rules.Lookahead > 0 && period.NeverWakes() {
			board.recordFastMoves(board.getLocation(agent), period.Path)
		}
		board.notifyObserver(changePeriod, agent, status.states[0].Position)
	}
}

// IsIdle reports whether the agent's next step is idle unless a neighbor or a message wakes it.
func (board *Scoreboard) IsIdle(agent world.AgentIndex) bool { return board.agents[agent].isIdle() }

func (status *agentStatus) isIdle() bool { return status.clock < status.lastIdleStep }

func (status *agentStatus) ignoresNeighbors() bool { return status.wake != world.WakeOnChange }

func (status *agentStatus) endIdlePeriod() { status.lastIdleStep, status.idlePath = 0, nil }

// AdvanceIdle records that the agent's idle steps up to saved.Step are saved. They need not have been derived.
// It reports false if the agent's period does not cover them.
func (board *Scoreboard) AdvanceIdle(saved world.AgentStep) bool {
	status := &board.agents[saved.Agent]
	previous := status.states[0].Position
	switch {
	case saved.Step > max(status.clock, status.lastIdleStep):
		return false
	case saved.Step > status.clock:
		board.markOutdated(saved.Agent)
		board.unlinkWaiter(saved.Agent)
		board.moveClock(status.clock, saved.Step)
		status.followIdlePeriod(saved.Step, board.getRetainedStep(status))
	case status.firstWaiter != noAgent:
		board.markOutdated(saved.Agent)
	}
	if status.requestedClock < saved.Step && saved.Step < status.clock {
		board.deferred.push(saved.Step, saved.Agent) // Another scoreboard requested these steps.
	}
	board.setSavedClock(status, saved.Step)
	board.notifyObserver(changeSpan, saved.Agent, previous)
	return true
}

// followIdlePeriod advances the clock to lastStep. The steps after the end of the path take constant time.
func (status *agentStatus) followIdlePeriod(lastStep, outOfReachStep world.Step) {
	stepCount := lastStep - status.clock
	status.independentSteps <<= stepCount
	if status.ignoresNeighbors() {
		status.independentSteps |= 1<<stepCount - 1
	}
	for state := status.states[0]; status.idlePath != nil && status.clock < lastStep; {
		state.Position, *status.idlePath = status.idlePath.Follow(state.Position, 1)
		if *status.idlePath == nil {
			status.idlePath = nil
		}
		status.addStep(state, outOfReachStep)
	}
	status.clock = lastStep
	status.trim(outOfReachStep)
}

// deriveIdleSteps is an update phase. The next step of each pending agent must be idle.
func (tile *tile) deriveIdleSteps() {
	board := tile.board
	for _, current := range tile.pending {
		status, lastStep := &board.agents[current.agent], current.step+1
		if status.ignoresNeighbors() {
			lastStep = min(status.lastIdleStep, board.getStepLimit())
		}
		if status.wake == world.WakeOnMessage {
			lastStep = board.dueMessages.findLastUnwokenStep(current, lastStep)
		}
		tile.derivations = append(tile.derivations,
			derivation{current.agent, current.step, lastStep, status.requestedClock == current.step})
		status.followIdlePeriod(lastStep, board.getRetainedStep(status))
		tile.updateAgent(current)
		if board.mayBlockOtherRegion(current.agent) {
			tile.neededSaves = append(tile.neededSaves, current.agent)
		}
	}
	tile.root.refresh()
}

// isWoken reports whether the input of the agent's next step, which no laggard blocks, has a neighbor that the
// previous input lacked or showed with another public value.
func (searcher *searcher) isWoken(current location) bool {
	board := searcher.board
	if current.step == board.firstStep || current.step > board.getLastChangeStep() {
		return false
	}
	previous := board.getPastLocation(current.agent, current.step-1)
	previousView := board.getViewpoint(previous, searcher.findCutoff(previous))
	attributes := board.findAttributes(current.agent, current.step)
	var filter wakeFilter
	if board.rules.MaxNeighbors == 0 && previousView.room == attributes.room {
		filter = newWakeFilter(previous, current)
	}
	for _, neighbor := range searcher.findNeighbors(current, filter) {
		if !board.isNeighbor(&previousView, neighbor.Agent) || board.hasNewPublic(neighbor.Agent, current.step) {
			return true
		}
	}
	for followed := range board.listFollowed(attributes.follows, current.step) {
		searcher.work += workPerFollowedAgent
		isNew := attributes.firstStep == current.step && !board.isNeighbor(&previousView, followed)
		if isNew || board.hasNewPublic(followed, current.step) {
			return true
		}
	}
	return false
}

// isNeighbor requires that the history of other has the step of view, unless other was born later.
func (board *Scoreboard) isNeighbor(view *viewpoint, other world.AgentIndex) bool {
	if view.step < board.getFirstStep(other) {
		return false
	}
	return board.isNearby(view, other, board.agents[other].findState(view.step).Position) ||
		board.containsAgent(view.follows, other)
}

func (board *Scoreboard) hasNewPublic(agent world.AgentIndex, step world.Step) bool {
	return board.agents[agent].findState(step).Public.Step == step
}
