package scoreboard

import "outstep/internal/world"

// A *fast move* exceeds MaxSpeed. One at step u was declared by step u+1-Lookahead, so the skew limit admits step t+1
// only once every fast move up to t is declared in a saved record. Its period never wakes, so it can be derived at
// once. A *traveler* has a declared fast move ahead of its clock, and all travelers are derived up to the skew limit
// before any other agent is checked. Every laggard of a check is thus bounded by MaxSpeed again.

// remoteStatus holds the reasons for which an agent matters at any distance.
type remoteStatus struct {
	// lastFastStep is the step of the agent's last declared fast move, or 0.
	lastFastStep world.Step
	// lastReader is the highest saved step whose input had the agent through follows that are now discarded.
	lastReader world.AgentStep
	// isFollowed stays set once any agent has followed this one.
	isFollowed bool
	// isGlobal is set while every region has the agent (delegation.go).
	isGlobal bool
}

func (board *Scoreboard) getRemoteStatus(agent world.AgentIndex) remoteStatus {
	if board.remoteStatuses == nil {
		return remoteStatus{}
	}
	return board.remoteStatuses[agent]
}

func (board *Scoreboard) editRemoteStatus(agent world.AgentIndex) *remoteStatus {
	if board.remoteStatuses == nil {
		board.remoteStatuses = make([]remoteStatus, len(board.agents))
	}
	return &board.remoteStatuses[agent]
}

func (board *Scoreboard) isFastMove(from, to world.Position) bool {
	return !board.rules.Metric.IsWithin(from, to, board.rules.MaxSpeed)
}

// recordFastMoves takes the path that begins at start.
func (board *Scoreboard) recordFastMoves(start location, path world.Path) {
	for current := start; len(path) > 0 && current.step < start.step+world.MaxIdleSteps; {
		previous := current.Position
		current.Position, path = path.Follow(previous, 1)
		current.step++
		if board.isFastMove(previous, current.Position) {
			board.editRemoteStatus(start.agent).lastFastStep = current.step
		}
	}
}

func (board *Scoreboard) isTraveler(current location) bool {
	return current.step < board.getRemoteStatus(current.agent).lastFastStep
}

// hasRecentFastMove reports whether a search may still need a state from before a fast move of the agent.
func (board *Scoreboard) hasRecentFastMove(agent world.AgentIndex) bool {
	return board.getRemoteStatus(agent).lastFastStep >= max(1, board.lowestSavedClock)
}

func (board *Scoreboard) hasDueTravelers() bool {
	clock, _ := board.travelers.peekLowest()
	return clock < board.getThrottledClock()
}

// getLastBoundedStep returns the highest step up to which no laggard has a fast move ahead.
func (board *Scoreboard) getLastBoundedStep() world.Step {
	switch {
	case board.rules.Lookahead == 0:
		return noStep
	case board.mode == modeLoading: // The travelers are not queued yet.
		return board.lowestClock
	default:
		clock, _ := board.travelers.peekLowest()
		return min(clock, board.getThrottledClock()-1)
	}
}
