package dispatch

import "outstep/internal/world"

// LocateCall returns the run and the step of a call that the worker's current session holds.
func (dispatcher *Dispatcher) LocateCall(id WorkerID, callID CallID) (uid world.RunUID, step world.AgentStep, ok bool) {
	call := dispatcher.findCall(id, callID)
	if call == nil || call.run == nil {
		return 0, step, false
	}
	return call.run.uid, call.AgentStep, true
}

// HasCall reports whether a call of the agent is running, or has a result that may be saved.
func (run *Run) HasCall(agent world.AgentIndex) bool { return run.agents[agent].calls != nil }

// IsUnsaved reports whether step is above its agent's clock.
func (run *Run) IsUnsaved(step world.AgentStep) bool {
	return step.Step > run.board.GetClock(step.Agent)
}

// WithholdStep undoes ReleaseWithheldStep, and ends the step's calls. Their workers must not be able to save them.
func (run *Run) WithholdStep(step world.AgentStep) {
	if !run.isReleased(step) {
		return
	}
	for call := range run.listCalls(step.Agent) {
		run.cancelCall(call)
	}
	run.ready.Remove(&run.agents[step.Agent].Agent)
	run.agents[step.Agent].IsReleased = false
	run.RequeueLookup(step.Agent)
}
