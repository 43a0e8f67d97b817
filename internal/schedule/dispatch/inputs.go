package dispatch

import "outstep/internal/world"

// The methods of this file require Load.

// FindLastStartedStep is FindHighestStartedStep for one agent.
func (run *Run) FindLastStartedStep(agent world.AgentIndex) world.Step {
	last := run.board.GetClock(agent)
	if run.agents[agent].WasAttempted() || run.isWithheld(agent) && last < run.reuse.highestTakenStep {
		last++
	}
	for call := range run.listCalls(agent) {
		last = max(last, call.Step)
	}
	return last
}

// SetStepCap is scoreboard.Scoreboard.SetStepCap. It also applies to predictions.
func (run *Run) SetStepCap(step world.Step) {
	if step != run.board.GetStepCap() {
		run.activate()
		run.board.SetStepCap(step)
	}
}
