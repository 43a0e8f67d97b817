package scoreboard

import (
	"math"

	"outstep/internal/world"
)

// GetBlocker reports what kept the agent from being ready at the last
// DrainReady; ok is false if nothing did, or only the save of idle steps. The blocker of a
// throttled agent is one of the agents at the lowest clock.
func (board *Scoreboard) GetBlocker(agent world.AgentIndex) (blocker world.AgentIndex, throttled, ok bool) {
	switch status := &board.agents[agent]; status.phase {
	case phaseBlocked:
		return status.blocker, false, true
	case phaseThrottled:
		return board.frontier.root.findLowest(), true, status.clock > board.lowestClock
	default:
		return noAgent, false, false
	}
}

// CountWaiters returns the number of agents whose blocker is the given agent,
// plus an equal share of the throttled agents if it is at the lowest clock.
func (board *Scoreboard) CountWaiters(agent world.AgentIndex) float64 {
	status := &board.agents[agent]
	count := float64(status.waiterCount)
	if limit := board.lowestClock + board.rules.MaxSkew; status.clock == board.lowestClock &&
		limit <= board.GetHighestClock() {
		count += float64(len(board.getLayer(limit).throttled)) / float64(board.getLayer(status.clock).clockCount)
	}
	return count
}

// VisitLaggards calls visit for a superset of the laggards that block the
// agent, until visit returns false. Without MaxNeighbors the set is exact.
func (board *Scoreboard) VisitLaggards(agent world.AgentIndex, visit func(laggard world.AgentIndex) bool) {
	state := board.getLatestEntry(agent)
	search := board.newBlockerSearch(state)
	search.visitLaggard = visit
	if board.rules.MaxNeighbors > 0 {
		if nearest := board.findNearest(state); len(nearest) == board.rules.MaxNeighbors {
			search.ceiling = min(search.ceiling, getRootCeiling(nearest[0].squaredDistance))
		}
	}
	search.visit(&board.frontier.root, board.frontier.getRootSquare(search.center))
}

// HasState reports whether a state was saved for step, which lies between the lowest clock and the highest.
func (board *Scoreboard) HasState(step world.Step, neighbor world.Neighbor) bool {
	states := &board.getLayer(step).states
	current := &states.root
	for level := states.level; current.children != nil; level-- {
		current = &current.children[getQuadrant(neighbor.Position, neighbor.Agent, level)]
	}
	for index := range current.entries {
		if saved := &current.entries[index]; saved.agent == neighbor.Agent {
			return saved.Position == neighbor.Position && saved.Public.Step == neighbor.Public.Step
		}
	}
	return false
}

// getRootCeiling returns an upper bound of the root. Adding 2 covers truncation and rounding errors.
func getRootCeiling(square int64) int64 { return int64(math.Sqrt(float64(square))) + 2 }
