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
		return board.findUnindexedBlocker(agent)
	case status.waitReason == waitForAdvance:
		return status.blocker, false, true
	case board.getThrottledClock() <= status.clock && status.clock < board.lastStep:
		return board.frontier.root.findLowest(), true, status.clock > board.lowestClock
	default:
		return noAgent, false, false
	}
}

// WaitCause says why an agent waits for its blocker.
type WaitCause string

const (
	// WaitCauseNearby means that the blocker could come within the agent's radius.
	WaitCauseNearby WaitCause = "nearby"
	// WaitCauseTraveler is WaitCauseNearby for a blocker that has just arrived by a move above MaxSpeed.
	// Its saved position may still be far away.
	WaitCauseTraveler WaitCause = "traveler"
	// WaitCauseFollowed means that the agent follows the blocker.
	WaitCauseFollowed WaitCause = "followed"
	// WaitCauseMaxSkew means that the agent is max_skew steps ahead of the blocker, which is at the lowest clock.
	WaitCauseMaxSkew WaitCause = "max_skew"
	// WaitCauseLookahead replaces WaitCauseMaxSkew if lookahead is at most max_skew.
	WaitCauseLookahead WaitCause = "lookahead"
	// WaitCauseMessageDelay replaces both if message_delay is below lookahead and at most max_skew.
	WaitCauseMessageDelay WaitCause = "message_delay"
)

// GetWaitCause classifies a result of GetBlocker.
func (board *Scoreboard) GetWaitCause(agent, blocker world.AgentIndex, throttled bool) WaitCause {
	switch {
	case throttled && board.rules.MessageDelay == board.rules.MaxSkew:
		return WaitCauseMessageDelay
	case throttled && board.rules.Lookahead == board.rules.MaxSkew:
		return WaitCauseLookahead
	case throttled:
		return WaitCauseMaxSkew
	case board.containsAgent(board.getFollows(board.getLocation(agent)), blocker):
		return WaitCauseFollowed
	case board.getRemoteStatus(blocker).lastFastStep >= max(1, board.GetSavedClock(blocker)):
		return WaitCauseTraveler
	default:
		return WaitCauseNearby
	}
}

// findUnindexedBlocker scans the agents once for a whole chain. A link holds until one of its two agents advances.
func (board *Scoreboard) findUnindexedBlocker(agent world.AgentIndex) (blocker world.AgentIndex, throttled, ok bool) {
	center := board.projectLocation(agent)
	if center.step > board.GetClock(agent) {
		return noAgent, false, false // Its next step only waits to be saved. So clocks fall along every chain.
	}
	followed := (&searcher{board: board}).findFollowedLaggard(center)
	if followed != noAgent && center.step < board.getStepLimit() {
		return followed, false, true
	}
	chain := board.blockerChain[max(0, slices.Index(board.blockerChain, center)):]
	if len(chain) < 2 || chain[0] != center || chain[1] != board.projectLocation(chain[1].agent) {
		chain = board.scanForBlockers(center)
	}
	board.blockerChain = chain
	if len(chain) < 2 || center.step == board.lastStep {
		return noAgent, false, false
	}
	return chain[1].agent, center.step >= board.getThrottledClock(), true
}

// projectLocation returns the location to which a region derives the agent without any check: along a period that
// never wakes, up to the step limit.
func (board *Scoreboard) projectLocation(agent world.AgentIndex) location {
	projected, status := board.getLocation(agent), &board.agents[agent]
	if status.isIdle() && status.wake == world.WakeNever {
		projected.step = max(status.clock, min(status.lastIdleStep, board.getStepLimit()))
		if status.idlePath != nil {
			projected.Position, _ = status.idlePath.Follow(projected.Position, projected.step-status.clock)
		}
	}
	return projected
}

// MayHaveUnknownSteps reports whether a region may have derived steps of the agent that projectLocation cannot.
// If the agent has a blocker at its saved clock, no region has.
func (board *Scoreboard) MayHaveUnknownSteps(agent world.AgentIndex) bool {
	status := &board.agents[agent]
	return !board.HasIndex() && status.isIdle() && status.wake != world.WakeNever
}

// scanForBlockers returns center, and after each agent the slowest laggard within reach of it, which keeps the chain
// short. Under MaxNeighbors it takes the laggard with the least distance bound instead, which blocks if any does.
// Otherwise it prefers a laggard whose clock is certain; see MayHaveUnknownSteps.
func (board *Scoreboard) scanForBlockers(center location) (chain []location) {
	if center.step == board.lowestClock {
		return []location{center}
	}
	rules, isThrottled := &board.rules, center.step >= board.getThrottledClock()
	isInReach := func(waiter, laggard location) bool {
		return rules.Metric.IsWithin(waiter.Position, laggard.Position, rules.GetReach(waiter.step-laggard.step))
	}
	isPreferred := func(waiter, laggard, previous location) bool {
		if rules.MaxNeighbors == 0 || previous == waiter {
			isCertain := !board.MayHaveUnknownSteps(laggard.agent)
			if previous != waiter && isCertain == board.MayHaveUnknownSteps(previous.agent) {
				return isCertain && laggard.step < waiter.step
			}
			return laggard.step < previous.step
		}
		search := blockerSearch{clock: waiter.step, maxSpeed: rules.MaxSpeed}
		getBound := func(other location) distanceBound {
			return search.getDistanceBound(rules.Metric.GetSquaredDistance(waiter.Position, other.Position), other.step)
		}
		return laggard.step < waiter.step && !getBound(previous).isAtMost(getBound(laggard))
	}
	var candidates []location
	for agent := range world.AgentIndex(len(board.agents)) {
		other := board.getLocation(agent)
		if !isThrottled { // The skew limit counts only saved steps.
			other = board.projectLocation(agent)
		}
		// Each link lowers the clock, so a chain covers at most GetReach(1) for each step.
		if lag := int64(center.step - other.step); lag <= 0 ||
			!isThrottled && !rules.Metric.IsWithin(center.Position, other.Position, lag*rules.GetReach(1)) {
			continue
		}
		if other.step == board.lowestClock &&
			(isThrottled || rules.MaxNeighbors == 0 && isInReach(center, other) && !board.MayHaveUnknownSteps(agent)) {
			return []location{center, other}
		}
		candidates = append(candidates, other)
	}
	for blocker := center; len(chain) == 0 || blocker != center; {
		center, chain = blocker, append(chain, blocker)
		for _, other := range candidates {
			if isPreferred(center, other, blocker) && isInReach(center, other) {
				blocker = other
			}
		}
	}
	return chain
}

// IsIdleUntil reports whether every living agent is at step, or in an idle period that reaches it.
func (board *Scoreboard) IsIdleUntil(step world.Step) bool {
	for agent := range world.AgentIndex(len(board.agents)) {
		if status := &board.agents[agent]; max(status.clock, status.lastIdleStep) < step && board.IsLiving(agent) {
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
