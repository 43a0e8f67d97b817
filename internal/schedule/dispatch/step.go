package dispatch

import (
	"iter"

	"outstep/internal/world"
)

// agentState describes an agent's next step.
//
// Invariant: queued == released && not in Run.delayedAgents && no call holds the step's lease.
type agentState struct {
	// calls lists the attached calls, newest first. All are above the agent's clock.
	calls *call
	// retry is nil until an attempt at the step fails.
	retry     *retryState
	released  bool // by the scoreboard, and by the reuseQueue
	queued    bool
	attempted bool

	// The other fields outlast the step. They are here because all of them fill one CPU cache line.

	// fetchesPrivate is set if a worker that lacks the agent's private value must read it from a shard.
	fetchesPrivate bool
	affinity       affinity
}

func (run *Run) getNextStep(agent world.AgentIndex) world.Step { return run.board.GetClock(agent) + 1 }

func (run *Run) isReleased(step world.AgentStep) bool {
	return run.agents[step.Agent].released && step.Step == run.getNextStep(step.Agent)
}

func (run *Run) collectReadySteps() {
	if run.board == nil {
		return
	}
	run.readyBuffer = run.board.DrainReady(run.readyBuffer[:0])
	for index, agent := range run.readyBuffer {
		run.preloadAgents(run.readyBuffer, index)
		isRepeated := run.agents[agent].released || run.isWithheld(agent)
		if !isRepeated && (run.reuse.lastStep == 0 || !run.withholdStep(agent)) {
			run.releaseStep(agent)
		}
	}
}

func (run *Run) releaseStep(agent world.AgentIndex) {
	run.agents[agent].released = true
	for call := range run.listCalls(agent) {
		run.speculation.resolveCall(call)
		run.enqueueRecheck(call)
	}
	run.enqueueStep(agent)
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
	state.attempted = true
	run.attachedCallCount++
	run.updateAffinity(call)
	if state.queued && call.Step == run.getNextStep(call.Agent) {
		run.dequeueStep(call.Agent)
	}
}

func (run *Run) detachCall(call *call) {
	link := &run.agents[call.Agent].calls
	for *link != call {
		link = &(*link).next
	}
	*link, call.next = call.next, nil
	run.attachedCallCount--
}
