package scoreboard

import "outstep/internal/world"

// GetBlocker reports what kept the agent from being ready at its last check; ok is false if nothing did, or
// only the save of idle steps. The blocker of a throttled agent is one of the agents at the lowest clock.
func (board *Scoreboard) GetBlocker(agent world.AgentIndex) (blocker world.AgentIndex, throttled, ok bool) {
	board.prepareSearches()
	switch status := &board.agents[agent]; {
	case !board.HasIndex():
		return board.scanForBlocker(board.getLocation(agent))
	case status.waitReason == waitForAdvance:
		return status.blocker, false, true
	case board.getThrottledClock() <= status.clock && status.clock < board.lastStep:
		return board.frontier.root.findLowest(), true, status.clock > board.lowestClock
	default:
		return noAgent, false, false
	}
}

// scanForBlocker visits every agent, and returns the slowest laggard within reach, which keeps chains short.
// It knows neither the cutoff under MaxNeighbors nor the steps that a region has derived.
func (board *Scoreboard) scanForBlocker(center location) (blocker world.AgentIndex, throttled, ok bool) {
	search := blockerSearch{ceiling: board.rules.Radius, maxSpeed: board.rules.MaxSpeed, clock: center.step}
	slowest, throttled := location{agent: noAgent, step: center.step}, center.step >= board.getThrottledClock()
	for agent := 0; agent < len(board.agents) && slowest.step > board.lowestClock; agent++ {
		other := board.getLocation(world.AgentIndex(agent))
		squaredDistance := board.rules.Metric.GetSquaredDistance(center.Position, other.Position)
		if other.step < slowest.step && (throttled || search.testReach(squaredDistance, other.step) == 1) {
			slowest = other
		}
	}
	return slowest.agent, throttled, slowest.agent != noAgent && center.step < board.lastStep
}

// IsIdleUntil reports whether every agent is at step, or in an idle period that reaches it.
func (board *Scoreboard) IsIdleUntil(step world.Step) bool {
	for agent := range board.agents {
		if status := &board.agents[agent]; max(status.clock, status.lastIdleStep) < step {
			return false
		}
	}
	return true
}

// CountWaiters returns the number of agents whose blocker is the given agent,
// plus an equal share of the throttled agents if it is at the lowest clock.
func (board *Scoreboard) CountWaiters(agent world.AgentIndex) (count float64) {
	board.prepareSearches()
	status := &board.agents[agent]
	for waiter := status.firstWaiter; waiter != noAgent; waiter = board.agents[waiter].nextWaiter {
		count++
	}
	if limit := board.lowestClock + board.rules.MaxSkew; status.clock == board.lowestClock &&
		limit <= board.GetHighestClock() && limit < board.lastStep {
		count += float64(board.getLayer(limit).clockCount) / float64(board.getLayer(status.clock).clockCount)
	}
	return count
}

// VisitLaggards calls visit for a superset of the laggards that block the
// agent, until visit returns false. Without MaxNeighbors the set is exact.
func (board *Scoreboard) VisitLaggards(agent world.AgentIndex, visit func(laggard world.AgentIndex) bool) {
	board.prepareSearches()
	center, searcher, ceiling := board.getLocation(agent), searcher{board: board}, board.rules.Radius
	if board.rules.MaxNeighbors > 0 {
		ceiling = min(ceiling, getRootCeiling(searcher.findCutoff(center).squaredDistance))
	}
	searcher.searchLaggards(center, &blockerSearch{ceiling: ceiling, visitLaggard: visit})
}

// HasState reports whether neighbor is the state that its agent has reached at step.
// It must lie within Radius of an agent whose clock is step.
func (board *Scoreboard) HasState(step world.Step, neighbor world.Neighbor) bool {
	status := &board.agents[neighbor.Agent]
	if step < board.getClearStep(status) || step > status.clock {
		return false
	}
	state := status.findState(step)
	return state.Position == neighbor.Position && state.Public.Step == neighbor.Public.Step
}
