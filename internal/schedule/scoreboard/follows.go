package scoreboard

import "outstep/internal/world"

// A laggard may begin to follow anyone, and then reads a state that no distance rules out. From the first follows on,
// a scoreboard therefore keeps every state down to the lowest clock. Until then it discards them as history.go
// describes, so other runs pay nothing. If one of the first followers needs a discarded state, the caller loads the
// saved steps again with Config.KeepsHistories.

// retention is the state of that decision.
type retention struct {
	keepsHistories, needsReload bool
	// If keepsHistories is set, no state from firstCompleteStep on has been discarded.
	firstCompleteStep world.Step
}

// NeedsReload reports whether an agent follows a state that was discarded. The scoreboard then checks no agent.
func (board *Scoreboard) NeedsReload() bool { return board.needsReload }

// KeepsHistories reports whether Config.KeepsHistories is set, or an agent has followed another.
func (board *Scoreboard) KeepsHistories() bool { return board.keepsHistories }

// getRetainedStep returns the argument of history.trim.
func (board *Scoreboard) getRetainedStep(status *agentStatus) world.Step {
	if board.keepsHistories {
		return board.lowestClock
	}
	return board.getOutOfReachStep(status)
}

func (board *Scoreboard) getFollows(follower location) world.Follows {
	return board.findAttributes(follower.agent, follower.step).follows
}

func (board *Scoreboard) markFollowedAgents(follower location) {
	follows := board.getFollows(follower)
	if follows != nil && !board.keepsHistories {
		board.keepsHistories, board.firstCompleteStep = true, board.GetHighestClock()
	}
	for id := range follows.IDs() {
		board.RequireName(id, world.AgentStep{Agent: follower.agent, Step: follower.step})
	}
	for followed := range board.listFollowed(follows, follower.step) {
		if follower.step < board.firstCompleteStep && board.isDiscarded(followed, follower.step) {
			board.needsReload = true
		}
		if remote := board.editRemoteStatus(followed); !remote.isFollowed {
			remote.isFollowed = true
			board.notifyObserver(changeScope, followed, board.GetState(followed).Position)
		}
	}
}

// discardFollows keeps only what FindMissingDependency needs of version. lastCall is the step that replaced it.
func (board *Scoreboard) discardFollows(version *attributeVersion, lastCall world.AgentStep) {
	for id := range version.follows.IDs() {
		board.addNameUse(id, nameUse{lastCall, lastCall.Step - 1})
	}
	for followed := range board.listFollowed(version.follows, lastCall.Step) {
		if remote := board.editRemoteStatus(followed); remote.lastReader.Step < lastCall.Step {
			remote.lastReader = lastCall
		}
	}
	version.follows = nil
}

// findFormerlyFollowedLaggard returns an agent whose clock is too low for its lastReader, or noAgent.
func (board *Scoreboard) findFormerlyFollowedLaggard() world.AgentIndex {
	for agent, remote := range board.remoteStatuses {
		if remote.lastReader.Step > 0 && board.agents[agent].clock < remote.lastReader.Step-1 &&
			board.IsLiving(world.AgentIndex(agent)) {
			return world.AgentIndex(agent)
		}
	}
	return noAgent
}

// isDiscarded reports whether the agent's history has lost its state at step, or its position one step earlier.
func (board *Scoreboard) isDiscarded(agent world.AgentIndex, step world.Step) bool {
	status := &board.agents[agent]
	return status.findState(max(step-1, board.getFirstStep(agent))) == nil ||
		status.findState(step).Public == nil && status.states[0].Public != nil
}

// findFollowedLaggard returns noAgent if every agent that follower follows has reached its step. It selects one of
// several pseudorandomly, for the reason given at blockerSearch.order.
func (searcher *searcher) findFollowedLaggard(follower location) world.AgentIndex {
	board, laggard, highestPriority := searcher.board, noAgent, uint64(0)
	if board.attributes == nil || follower.step <= board.lowestClock {
		return noAgent
	}
	multiplier, follows := board.drawOrder(follower.agent), board.getFollows(follower)
	for followed := range board.listFollowed(follows, follower.step) {
		searcher.work += workPerFollowedAgent
		priority := uint64(followed+1) * multiplier
		if board.agents[followed].clock < follower.step && priority >= highestPriority {
			laggard, highestPriority = followed, priority
		}
	}
	if laggard == noAgent {
		return board.findUnbornBlocker(follows)
	}
	return laggard
}

// appendFollowedAgents appends, without their public values, the followed
// agents that have reached the step of view and are not nearby.
func (board *Scoreboard) appendFollowedAgents(neighbors []world.Neighbor, view viewpoint) []world.Neighbor {
	for followed := range board.listFollowed(view.follows, view.step) {
		status := &board.agents[followed]
		if status.clock < view.step {
			continue
		}
		if position := status.findState(view.step).Position; !board.isNearby(&view, followed, position) {
			neighbors = append(neighbors, world.Neighbor{Agent: followed, State: world.State{Position: position}})
		}
	}
	return neighbors
}
