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

// SetStepCap is scoreboard.Scoreboard.SetStepCap. It also applies to predictions, and to released steps that have not
// begun. Only a lower cap costs a visit of every agent.
func (run *Run) SetStepCap(step world.Step) {
	previous := run.board.GetStepCap()
	if step == previous {
		return
	}
	run.activate()
	run.board.SetStepCap(step)
	for agent := world.AgentIndex(0); step < previous && int(agent) < len(run.agents); agent++ {
		if state := &run.agents[agent]; state.IsReleased && !state.WasAttempted() && state.calls == nil &&
			run.getNextStep(agent) > step {
			run.ready.Remove(&state.Agent)
			state.IsReleased = false
			run.board.WithdrawRelease(agent)
		}
	}
}
