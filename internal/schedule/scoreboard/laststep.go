package scoreboard

import "outstep/internal/world"

// GetLastStep returns the highest step that is released or derived.
func (board *Scoreboard) GetLastStep() world.Step { return board.lastStep }

// SetLastStep replaces Config.LastStep with a step of at least the highest clock. The caller forgets any release
// above it, which DrainReady repeats once the last step is raised. Regions must have been revoked.
//
// An agent at the last step is in no queue and waits for no blocker, and nothing else depends on that step. So only
// the agents at the lower of the old and the new one change.
func (board *Scoreboard) SetLastStep(step world.Step) {
	previous := board.lastStep
	boundary := min(previous, step)
	if board.mode == modeLoading || step == previous || boundary > board.GetHighestClock() {
		board.lastStep = step
		return
	}
	board.updateFrontier()
	board.lastStep = step
	board.unchecked.clearStep(boundary)
	board.travelers.clearStep(boundary)
	board.ready.clearStep(boundary)
	for agent := range world.AgentIndex(len(board.agents)) {
		if board.GetClock(agent) == boundary {
			board.unlinkWaiter(agent)
			board.enqueueChecks([]location{board.getLocation(agent)})
		}
	}
}
