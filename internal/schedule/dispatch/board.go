package dispatch

import "outstep/internal/world"

// The methods of this file read the run's scoreboard, so they require Load.

// isSettled reports whether every step that the saved steps allow has been released or derived.
func (run *Run) isSettled() bool { return run.board.IsSettled() }

// ObserveScoreboardWork follows a change that the caller has made through a scoreboard.Delegation.
func (run *Run) ObserveScoreboardWork() { run.activate() }

// GetClock returns the agent's highest step that is saved or derived.
func (run *Run) GetClock(agent world.AgentIndex) world.Step { return run.board.GetClock(agent) }

// GetState returns the agent's state at its clock.
func (run *Run) GetState(agent world.AgentIndex) world.State { return run.board.GetState(agent) }

// AppendNeighbors appends the neighbors that the agent's next step sees. The step must be released.
// Between Decide and the next event, it may be called concurrently with itself and GetState.
func (run *Run) AppendNeighbors(buffer []world.Neighbor, agent world.AgentIndex) []world.Neighbor {
	return run.board.AppendNeighbors(buffer, agent)
}

// GetLowestClock returns the lowest clock of any agent.
func (run *Run) GetLowestClock() world.Step { return run.board.GetLowestClock() }

// GetLowestSavedClock returns the highest step that is saved for every agent.
func (run *Run) GetLowestSavedClock() world.Step { return run.board.GetLowestSavedClock() }

// GetHighestClock returns the highest clock of any agent.
func (run *Run) GetHighestClock() world.Step { return run.board.GetHighestClock() }

// SetAttributes declares the room and follows of the agent's state at its clock. It must directly follow Advance.
func (run *Run) SetAttributes(agent world.AgentIndex, attributes world.Attributes) {
	run.board.SetAttributes(agent, attributes)
}
