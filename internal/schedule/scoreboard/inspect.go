package scoreboard

import (
	"slices"

	"outstep/internal/world"
)

// GetBlocker reports what kept the agent from being ready at its last check; ok is false if nothing did, or
// only the save of idle steps. The blocker of a throttled agent is one of the agents at the lowest clock.
func (board *Scoreboard) GetBlocker(agent world.AgentIndex) (blocker world.AgentIndex, throttled, ok bool) {
	board.prepareSearches()
	switch status := &board.agents[agent]; {
	case !board.HasIndex():
		return board.findUnindexedBlocker(board.getLocation(agent))
	case status.waitReason == waitForAdvance:
		return status.blocker, false, true
	case board.getThrottledClock() <= status.clock && status.clock < board.lastStep:
		return board.frontier.root.findLowest(), true, status.clock > board.lowestClock
	default:
		return noAgent, false, false
	}
}

// findUnindexedBlocker scans the agents once for a whole chain. A link holds until one of its two agents advances.
func (board *Scoreboard) findUnindexedBlocker(center location) (blocker world.AgentIndex, throttled, ok bool) {
	chain := board.blockerChain[max(0, slices.Index(board.blockerChain, center)):]
	if len(chain) < 2 || chain[0] != center || chain[1] != board.getLocation(chain[1].agent) {
		chain = board.scanForBlockers(center)
	}
	board.blockerChain = chain
	if len(chain) < 2 || center.step == board.lastStep {
		return noAgent, false, false
	}
	return chain[1].agent, center.step >= board.getThrottledClock(), true
}

// scanForBlockers returns center, and after each agent the slowest laggard within reach of it, which keeps the chain
// short. It knows neither the cutoff under MaxNeighbors nor the steps that a region has derived.
func (board *Scoreboard) scanForBlockers(center location) (chain []location) {
	if center.step == board.lowestClock {
		return []location{center}
	}
	rules, isThrottled := &board.rules, center.step >= board.getThrottledClock()
	isInReach := func(waiter, laggard location) bool {
		return rules.Metric.IsWithin(waiter.Position, laggard.Position, rules.GetReach(waiter.step-laggard.step))
	}
	var candidates []location
	for agent := range world.AgentIndex(len(board.agents)) {
		other := board.getLocation(agent)
		// Each link lowers the clock, so a chain covers at most GetReach(1) for each step.
		if lag := int64(center.step - other.step); lag <= 0 ||
			!isThrottled && !rules.Metric.IsWithin(center.Position, other.Position, lag*rules.GetReach(1)) {
			continue
		}
		if other.step == board.lowestClock && (isThrottled || isInReach(center, other)) {
			return []location{center, other}
		}
		candidates = append(candidates, other)
	}
	for slowest := center; len(chain) == 0 || slowest != center; {
		center, chain = slowest, append(chain, slowest)
		for _, other := range candidates {
			if other.step < slowest.step && isInReach(center, other) {
				slowest = other
			}
		}
	}
	return chain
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
	if step < board.getOutOfReachStep(status) || step > status.clock {
		return false
	}
	state := status.findState(step)
	return state.Position == neighbor.Position && state.Public.Step == neighbor.Public.Step
}
