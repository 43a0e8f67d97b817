package scoreboard

import (
	"slices"

	"outstep/internal/world"
)

// The methods of this file serve the prediction of a step within the skew limit, while IsSettled.

// VisitLaggards calls visit once for each of a superset of the laggards that block
// the agent, until visit returns false. Without MaxNeighbors the set is exact.
func (board *Scoreboard) VisitLaggards(agent world.AgentIndex, visit func(laggard world.AgentIndex) bool) {
	board.prepareSearches()
	center, searcher, ceiling := board.getLocation(agent), searcher{board: board}, board.rules.Radius
	follows := board.getFollows(center)
	for followed := range board.listFollowed(follows, center.step) {
		if board.GetClock(followed) < center.step && !visit(followed) {
			return
		}
	}
	if board.rules.MaxNeighbors > 0 {
		ceiling = min(ceiling, getRootCeiling(searcher.findCutoff(center).squaredDistance))
	}
	visitUnfollowed := func(laggard world.AgentIndex) bool {
		return board.containsAgent(follows, laggard) || visit(laggard)
	}
	searcher.searchLaggards(center, &blockerSearch{ceiling: ceiling, visitLaggard: visitUnfollowed})
}

// IsVisible reports whether the agent's next input would have a laggard that
// reaches position and stays in its room, if there were no MaxNeighbors.
func (board *Scoreboard) IsVisible(agent, laggard world.AgentIndex, position world.Position) bool {
	view := board.getViewpoint(board.getLocation(agent), getRadiusRank(&board.rules))
	return board.isNearby(&view, laggard, position) || board.containsAgent(view.follows, laggard)
}

// ApplyMaxNeighbors sorts the visible agents by distance, and deletes those that a positive MaxNeighbors excludes.
func (board *Scoreboard) ApplyMaxNeighbors(agent world.AgentIndex, visible []world.Neighbor) []world.Neighbor {
	view := board.getViewpoint(board.getLocation(agent), getRadiusRank(&board.rules))
	getRank := func(other world.Neighbor) rank {
		return rank{board.rules.Metric.GetSquaredDistance(view.Position, other.Position), other.Agent}
	}
	slices.SortFunc(visible, func(a, b world.Neighbor) int {
		if board.isNearer(getRank(a), getRank(b)) {
			return -1
		}
		return 1 // The agents are distinct.
	})
	neighbors, nearbyCount := visible[:0], 0
	for _, other := range visible {
		if nearbyCount < board.rules.MaxNeighbors && board.isNearby(&view, other.Agent, other.Position) {
			nearbyCount++
		} else if !board.containsAgent(view.follows, other.Agent) {
			continue
		}
		neighbors = append(neighbors, other)
	}
	return neighbors
}

// HasState reports whether neighbor is the state that its agent has reached at step.
// It must be visible to an agent whose clock is step.
func (board *Scoreboard) HasState(step world.Step, neighbor world.Neighbor) bool {
	status := &board.agents[neighbor.Agent]
	if step < board.getRetainedStep(status) || step > status.clock || board.isDiscarded(neighbor.Agent, step) {
		return false
	}
	state := status.findState(step)
	return state.Position == neighbor.Position && state.Public.Step == neighbor.Public.Step
}
