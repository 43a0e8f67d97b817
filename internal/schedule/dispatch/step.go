package dispatch

import (
	"iter"

	"outstep/internal/world"
)

// agentState describes an agent's next step.
//
// Invariant: queued == released && not in Run.delayedAgents && the step has no attached ordinary call.
type agentState struct {
	// calls lists the attached calls, newest first. All are above the agent's clock.
	calls *call
	// retry is nil until an attempt at the step fails.
	retry     *retryState
	released  bool // by the scoreboard
	queued    bool
	attempted bool
	hedged    bool // and no call has succeeded yet
}

func (run *Run) getNextStep(agent world.AgentIndex) world.Step { return run.board.GetClock(agent) + 1 }

func (run *Run) collectReadySteps() {
	if run.board == nil {
		return
	}
	run.readyBuffer = run.board.DrainReady(run.readyBuffer[:0])
	for _, agent := range run.readyBuffer {
		run.agents[agent].released = true
		run.resolvePrediction(agent)
		for call := range run.listCalls(agent) {
			run.enqueueRecheck(call)
		}
		run.enqueueStep(agent)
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

// findOldestCall returns the oldest attached ordinary call of the agent's next step, or nil.
func (run *Run) findOldestCall(agent world.AgentIndex) (oldest *call) {
	for call := range run.listCalls(agent) {
		if call.kind == kindOrdinary && call.Step == run.getNextStep(agent) {
			oldest = call
		}
	}
	return oldest
}

func (run *Run) attachCall(call *call) {
	state := &run.agents[call.Agent]
	call.attached, call.next, state.calls = true, state.calls, call
	run.attachedCallCount++
	state.attempted = true
	if state.queued && call.Step == run.getNextStep(call.Agent) {
		run.dequeueStep(call.Agent)
	}
}

func (run *Run) detachCall(call *call) {
	link := &run.agents[call.Agent].calls
	for *link != call {
		link = &(*link).next
	}
	*link, call.next, call.attached = call.next, nil, false
	run.attachedCallCount--
}
