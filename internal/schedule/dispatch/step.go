package dispatch

import (
	"iter"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/order"
	"outstep/internal/world"
)

// agentState describes an agent's next step.
//
// Invariant: IsQueued == IsReleased && the step is in no backoff && no call holds its lease. The exception
// is a step that is queued for a guess.
//
// The struct fills exactly one CPU cache line.
type agentState struct {
	order.Agent
	// calls lists the attached calls, newest first. All are above the agent's clock.
	calls *call
	// retry is nil until an attempt at the step fails.
	retry *retryState
}

// adoptCachedValues learns from an announcement what an earlier coordinator knew.
func (dispatcher *Dispatcher) adoptCachedValues(holder *worker) {
	holder.cachedValues = slices.DeleteFunc(holder.cachedValues, func(values *pb.CachedValues) bool {
		run := dispatcher.findRun(world.RunUID(values.GetRunUid()))
		if run == nil {
			return false
		}
		for index, agent := range values.GetAgents() {
			if run.acceptAnnouncedAgent(world.AgentIndex(agent)) && index < len(values.GetSteps()) {
				run.agents[agent].AddHolder(&holder.Worker, world.Step(values.GetSteps()[index]))
			}
		}
		return true
	})
}

// SetFetchesPrivate says whether the agent's tasks carry only a reference to its private value.
func (run *Run) SetFetchesPrivate(agent world.AgentIndex, fetchesPrivate bool) {
	run.agents[agent].FetchesPrivate = fetchesPrivate
}

func (run *Run) getNextStep(agent world.AgentIndex) world.Step { return run.board.GetClock(agent) + 1 }

func (run *Run) isReleased(step world.AgentStep) bool {
	return run.agents[step.Agent].IsReleased && step.Step == run.getNextStep(step.Agent)
}

// drainScoreboard fills readyBuffer. It changes nothing of the dispatcher or of another run.
func (run *Run) drainScoreboard() {
	defer run.ContainPanic()
	run.readyBuffer = run.readyBuffer[:0]
	if run.board != nil && run.abortCause == nil {
		run.readyBuffer = run.board.DrainReady(run.readyBuffer)
		run.acceptPlainSteps()
	}
}

// acceptPlainSteps does the first part of collectReadySteps, as far as that writes only to the run.
func (run *Run) acceptPlainSteps() {
	if run.capExcess > 0 || run.guesses.isUsed || len(run.retries.states) > 0 {
		return
	}
	count := 0
	for ; count < len(run.readyBuffer); count++ {
		run.preloadAgents(run.readyBuffer, count)
		if run.agents[run.readyBuffer[count]].calls != nil {
			break
		}
		run.acceptReadyStep(run.readyBuffer[count])
	}
	run.readyBuffer = slices.Delete(run.readyBuffer, 0, count)
}

// collectReadySteps follows drainScoreboard.
func (run *Run) collectReadySteps() {
	run.releaseCertainSteps()
	for index, agent := range run.readyBuffer {
		run.preloadAgents(run.readyBuffer, index)
		switch {
		case run.capExcess > 0 && run.getNextStep(agent) > run.getStepCap():
			run.cappedSteps = append(run.cappedSteps, world.AgentStep{Agent: agent, Step: run.getNextStep(agent)})
		case run.guesses.isUsed && run.isUncertain(run.getNextStep(agent)):
			run.guesses.agents, run.guesses.step = append(run.guesses.agents, agent), run.getNextStep(agent)
		default:
			run.acceptReadyStep(agent)
		}
	}
	run.queueGuesses()
}

func (run *Run) acceptReadyStep(agent world.AgentIndex) {
	isRepeated := run.agents[agent].IsReleased || run.isWithheld(agent)
	if !isRepeated && (run.reuse.lastStep == 0 || !run.withholdStep(agent)) {
		run.releaseStep(agent)
	}
}

func (run *Run) releaseStep(agent world.AgentIndex) {
	run.agents[agent].IsReleased = true
	for call := range run.listCalls(agent) {
		if call.kind == kindGuess {
			run.confirmGuess(call)
		}
		run.speculation.resolveCall(call)
		run.enqueueRecheck(call)
	}
	run.enqueueStep(agent)
}

// enqueueStep restores the invariant of agentState after a change that may have
// made the agent's next step startable.
func (run *Run) enqueueStep(agent world.AgentIndex) {
	state := &run.agents[agent]
	isInBackoff := state.retry != nil && run.retries.delayedAgents[agent]
	if !state.IsQueued() && state.IsReleased && !isInBackoff && run.findLeaseHolder(agent) == nil {
		run.activate()
		run.ready.Push(agent)
	}
}

// listCalls yields the agent's attached calls. The loop body may detach the current one.
func (run *Run) listCalls(agent world.AgentIndex) iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for current := run.agents[agent].calls; current != nil; {
			next := current.next
			if !yield(current) {
				return
			}
			current = next
		}
	}
}

// findLeaseHolder returns the oldest call that holds the lease of the agent's next step, or nil.
func (run *Run) findLeaseHolder(agent world.AgentIndex) (oldest *call) {
	for call := range run.listCalls(agent) {
		if !call.kind.isSpeculative() && call.Step == run.getNextStep(agent) {
			oldest = call
		}
	}
	return oldest
}

func (run *Run) attachCall(call *call) {
	state := &run.agents[call.Agent]
	call.next, state.calls = state.calls, call
	run.callCounts.attached++
	endpoint := call.endpoint
	if call.kind == kindHedge { // The agent stays with the original call's endpoint and worker.
		endpoint = nil
	}
	run.ready.ObserveAttempt(call.AgentStep, endpoint, &call.worker.Worker)
}

func (run *Run) detachCall(call *call) {
	link := &run.agents[call.Agent].calls
	for *link != call {
		link = &(*link).next
	}
	*link, call.next = call.next, nil
	run.callCounts.attached--
}
