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
	if step < previous && run.guesses.step > step {
		run.withdrawGuesses()
	}
	for agent := world.AgentIndex(0); step < previous && int(agent) < len(run.agents); agent++ {
		if state := &run.agents[agent]; state.IsReleased && run.getNextStep(agent) > step &&
			run.FindLastStartedStep(agent) < run.getNextStep(agent) {
			run.ready.Remove(&state.Agent)
			state.IsReleased = false
			run.board.WithdrawRelease(agent)
		}
	}
}

// withdrawGuesses returns the uncertain steps that have not begun to the scoreboard.
func (run *Run) withdrawGuesses() {
	guesses := &run.guesses
	agents, queuedCount := guesses.agents, guesses.queuedCount
	guesses.agents, guesses.queuedCount = nil, 0
	for index, agent := range agents {
		_, hasFailed := guesses.failures[agent]
		if !hasFailed && run.IsLiving(agent) && run.getNextStep(agent) == guesses.step &&
			run.FindLastStartedStep(agent) < guesses.step {
			run.ready.Remove(&run.agents[agent].Agent)
			run.board.WithdrawRelease(agent)
		} else if guesses.agents = append(guesses.agents, agent); index < queuedCount {
			guesses.queuedCount++
		}
	}
	if len(guesses.agents) == 0 {
		guesses.step = 0
	}
}
