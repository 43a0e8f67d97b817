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

// stepCapState lets the scoreboard derive idle steps above the cap on calls.
type stepCapState struct {
	// capExcess is the scoreboard's cap minus that on calls.
	capExcess world.Step
	// cappedSteps are ready, but above the cap on calls.
	cappedSteps []world.AgentStep
}

func (run *Run) getStepCap() world.Step { return run.board.GetStepCap() - run.capExcess }

// SetStepCaps limits the steps that begin with a call to step, and idle ones to idleStep, which is at least step. It
// reports whether that is a change. Only a lower step costs a visit of every agent.
func (run *Run) SetStepCaps(step, idleStep world.Step) bool {
	previous := run.getStepCap()
	if step == previous && idleStep == run.board.GetStepCap() {
		return false
	}
	run.activate()
	run.board.SetStepCap(idleStep)
	for _, capped := range run.cappedSteps {
		if run.IsLiving(capped.Agent) && run.getNextStep(capped.Agent) == capped.Step {
			run.board.WithdrawRelease(capped.Agent)
		}
	}
	run.stepCapState = stepCapState{capExcess: idleStep - step}
	if step < previous && run.guesses.step > step {
		run.withdrawGuesses()
	}
	for agent := world.AgentIndex(0); step < previous && int(agent) < len(run.agents); agent++ {
		if state := &run.agents[agent]; state.IsReleased && run.getNextStep(agent) > step && run.isWaiting(agent) {
			run.ready.Remove(&state.Agent)
			state.IsReleased = false
			run.board.WithdrawRelease(agent)
		}
	}
	return true
}

// isWaiting reports whether the agent's next step has no call and no failure. WasAttempted can be of an earlier step.
func (run *Run) isWaiting(agent world.AgentIndex) bool {
	for call := range run.listCalls(agent) {
		if call.Step >= run.getNextStep(agent) {
			return false
		}
	}
	return run.agents[agent].retry == nil
}

// withdrawGuesses returns the uncertain steps that have not begun to the scoreboard.
func (run *Run) withdrawGuesses() {
	guesses := &run.guesses
	agents, queuedCount := guesses.agents, guesses.queuedCount
	guesses.agents, guesses.queuedCount = nil, 0
	for index, agent := range agents {
		_, hasFailed := guesses.failures[agent]
		if !hasFailed && run.IsLiving(agent) && run.getNextStep(agent) == guesses.step && run.isWaiting(agent) {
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
