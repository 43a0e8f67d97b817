package dispatch

import "outstep/internal/world"

// The methods of this file require Load.

// GetLastStep returns the highest step for which a call, a prediction or a recheck may start.
func (run *Run) GetLastStep() world.Step { return run.lastStep }

// FindHighestStartedStep returns the highest step that can be saved without a further decision of the dispatcher.
// A call that was given up counts too, because its worker may only be cut off from the coordinator.
func (run *Run) FindHighestStartedStep() world.Step {
	highest := max(run.board.GetHighestClock(), run.reuse.highestTakenStep)
	for agent := range world.AgentIndex(len(run.agents)) {
		if run.agents[agent].WasAttempted() {
			highest = max(highest, run.getNextStep(agent))
		}
		for call := range run.listCalls(agent) {
			highest = max(highest, call.Step)
		}
	}
	return min(highest, run.lastStep) // An announced call above lastStep gets no recheck.
}

// SetLastStep requires a step of at least FindHighestStartedStep.
func (run *Run) SetLastStep(step world.Step) {
	run.activate()
	run.board.SetLastStep(step)
	run.reuse.forgetStepsAbove(step)
	run.forgetGuessesAbove(step)
	for agent := range world.AgentIndex(len(run.agents)) {
		if run.agents[agent].IsReleased && run.getNextStep(agent) > step {
			run.ready.Remove(&run.agents[agent].Agent)
			run.agents[agent].IsReleased = false
		}
	}
	run.lastStep = step
}
