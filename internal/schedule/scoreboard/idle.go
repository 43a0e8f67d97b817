package scoreboard

import (
	"slices"

	"outstep/internal/world"
)

// An idle step is a function of saved calls, so every scoreboard that has those calls derives the same one.
// An agent's clock therefore includes the derived steps, and other idle steps build on them before they are
// saved: two sleeping neighbors need no commit for each step. Two things still count only saved steps. The skew
// limit does, so saved clocks keep it, and a call is released only once every state in its input is saved.

// SetIdlePeriod declares the idle steps that follow the agent's clock. It must directly follow New or Advance.
func (board *Scoreboard) SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod) {
	if status := &board.agents[agent]; period.Covers(status.clock + 1) {
		status.idle = new(period)
	}
}

// IsIdle reports whether the agent's next step is idle unless a neighbor wakes it.
func (board *Scoreboard) IsIdle(agent world.AgentIndex) bool { return board.agents[agent].idle != nil }

// AdvanceIdle records that the agent's idle steps up to saved.Step are saved. They need not have been derived.
// It reports false if the agent's period does not cover them.
func (board *Scoreboard) AdvanceIdle(saved world.AgentStep) bool {
	status := &board.agents[saved.Agent]
	if saved.Step > status.clock && (status.idle == nil || !status.idle.Covers(saved.Step)) {
		return false
	}
	status.requestedClock = max(status.requestedClock, saved.Step)
	for status.clock < saved.Step {
		board.deriveStep(saved.Agent)
	}
	board.setSavedClock(saved.Agent, saved.Step)
	board.uncheckWaiters(saved.Agent)
	return true
}

// HasDeferredSteps reports whether RequestDeferredSteps may have an effect.
func (board *Scoreboard) HasDeferredSteps() bool { return board.deferredCount > 0 }

// RequestDeferredSteps adds every derived step to the next DrainIdleSteps.
func (board *Scoreboard) RequestDeferredSteps() {
	for _, current := range board.layers {
		board.requestDeferredStepsOf(current)
	}
}

// DrainIdleSteps appends the steps up to which the caller must save an agent's idle steps, and then call
// AdvanceIdle. A save is deferred, which lengthens its span, until a call or the lowest clock needs it.
func (board *Scoreboard) DrainIdleSteps(buffer []world.AgentStep) []world.AgentStep {
	for _, agent := range board.saveQueue {
		if status := &board.agents[agent]; status.requestedClock < status.clock {
			status.requestedClock = status.clock
			buffer = append(buffer, world.AgentStep{Agent: agent, Step: status.clock})
		}
		board.agents[agent].isInSaveQueue = false
	}
	board.saveQueue = board.saveQueue[:0]
	return buffer
}

func (board *Scoreboard) deriveStep(agent world.AgentIndex) {
	status := &board.agents[agent]
	if status.requestedClock == status.clock {
		current := board.getLayer(status.clock)
		current.deferred = append(current.deferred, agent)
		board.deferredCount++
	}
	state, period := status.state, status.idle
	state.Position, period.Path = period.Path.Follow(state.Position, 1)
	board.addState(agent, state)
	if period.NeverWakes {
		status.independentSteps |= 1
	}
	if status.clock == period.LastStep {
		status.idle = nil
	}
}

// isWoken reports whether the input of the agent's next step, which no laggard blocks, has a neighbor that the
// previous input lacked or showed with another public value.
func (board *Scoreboard) isWoken(agent world.AgentIndex) bool {
	status := &board.agents[agent]
	if status.clock == board.firstStep {
		return false
	}
	neighbors := board.AppendNeighbors(board.neighbors[:0], agent)
	board.neighbors = neighbors
	hasChanged := func(neighbor world.Neighbor) bool { return neighbor.Public.Step == status.clock }
	if len(neighbors) == 0 || slices.ContainsFunc(neighbors, hasChanged) {
		return len(neighbors) > 0
	}
	previous := entry{world.State{Position: status.previousPosition}, agent, status.clock - 1}
	board.neighbors = board.appendNeighborsOfState(neighbors, previous)
	board.searchCount++
	for _, neighbor := range board.neighbors[len(neighbors):] {
		board.searchMarks[neighbor.Agent] = board.searchCount
	}
	return slices.ContainsFunc(neighbors, func(neighbor world.Neighbor) bool {
		return board.searchMarks[neighbor.Agent] != board.searchCount
	})
}

// requestInput requests the unsaved states in the input of the agent's next step. It returns the agent of one of
// them, or noAgent if there is none.
func (board *Scoreboard) requestInput(agent world.AgentIndex) world.AgentIndex {
	clock, unsaved := board.agents[agent].clock, noAgent
	if board.unsavedStepCount == 0 || clock == board.lowestSavedClock {
		return noAgent
	}
	board.neighbors = append(board.AppendNeighbors(board.neighbors[:0], agent), world.Neighbor{Agent: agent})
	for _, neighbor := range board.neighbors {
		if board.agents[neighbor.Agent].savedClock < clock {
			unsaved = neighbor.Agent
			board.requestStep(unsaved, clock)
		}
	}
	return unsaved
}

func (board *Scoreboard) requestStep(agent world.AgentIndex, step world.Step) {
	if status := &board.agents[agent]; status.requestedClock < step && !status.isInSaveQueue {
		status.isInSaveQueue = true
		board.saveQueue = append(board.saveQueue, agent)
	}
}

func (board *Scoreboard) requestDeferredStepsOf(current *layer) {
	for _, agent := range current.deferred {
		board.requestStep(agent, current.step+1)
	}
	board.deferredCount -= len(current.deferred)
	current.deferred = nil
}
