package scoreboard

import "outstep/internal/world"

// An idle step is a function of saved calls, so every scoreboard that has those calls derives the same one.
// An agent's clock therefore includes the derived steps, and other idle steps build on them before they are
// saved: two sleeping neighbors need no commit for each step. Two things still count only saved steps. The skew
// limit does, so saved clocks keep it, and a call is released only once every state in its input is saved.

// SetIdlePeriod declares the idle steps that follow the agent's clock. It must directly follow New or Advance.
func (board *Scoreboard) SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod) {
	if status := &board.agents[agent]; period.Covers(status.clock + 1) {
		status.lastIdleStep, status.neverWakes = period.LastStep, period.NeverWakes()
		if len(period.Path) > 0 {
			status.idlePath = new(period.Path)
		}
		board.notifyObserver(changePeriod, agent, status.states[0].Position)
	}
}

// IsIdle reports whether the agent's next step is idle unless a neighbor wakes it.
func (board *Scoreboard) IsIdle(agent world.AgentIndex) bool { return board.agents[agent].isIdle() }

func (status *agentStatus) isIdle() bool { return status.clock < status.lastIdleStep }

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
		status.followIdlePeriod(saved.Step, board.getOutOfReachStep(status))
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
	if status.neverWakes {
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
		if status.neverWakes {
			lastStep = min(status.lastIdleStep, board.getStepLimit())
		}
		tile.derivations = append(tile.derivations,
			derivation{current.agent, current.step, lastStep, status.requestedClock == current.step})
		status.followIdlePeriod(lastStep, board.getOutOfReachStep(status))
		tile.updateAgent(current)
		if board.mayBlockOtherRegion(status) {
			tile.neededSaves = append(tile.neededSaves, current.agent)
		}
	}
	tile.root.refresh()
}

// isWoken reports whether the input of the agent's next step, which no laggard blocks, has a neighbor that the
// previous input lacked or showed with another public value.
func (searcher *searcher) isWoken(current location) bool {
	board := searcher.board
	if current.step == board.firstStep || current.step > board.frontier.root.highestChangeStep {
		return false
	}
	previous := board.getPastLocation(current.agent, current.step-1)
	// Between two agents that have not changed, only the cutoff can make a difference.
	var minChangeStep world.Step
	if previous.Position == current.Position && board.rules.MaxNeighbors == 0 {
		minChangeStep = current.step
	}
	previousCutoff := searcher.findCutoff(previous)
	for _, neighbor := range searcher.findNeighbors(current, minChangeStep) {
		other := &board.agents[neighbor.Agent]
		position := other.findState(previous.step).Position
		previousRank := rank{board.rules.Metric.GetSquaredDistance(previous.Position, position), neighbor.Agent}
		if previousCutoff.isNearer(previousRank) || other.findState(current.step).Public.Step == current.step {
			return true
		}
	}
	return false
}
