package dispatch

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// A call that a worker announces was built by an earlier session, possibly from a
// history that has since been rolled back. It holds its step's lease, so the step is
// not repeated, but its result is saved only after a recheck: once the scoreboard
// releases the step, the worker receives the true input and compares it with the call's.

// adoptCall takes over an announced call. Its step may lie ahead of the scoreboard.
func (dispatcher *Dispatcher) adoptCall(now time.Duration, worker *worker, announced *pb.AnnouncedCall) {
	adopted := &call{
		id: CallID(announced.GetCallId()), startTime: now, worker: worker, kind: kindAnnounced, isAdopted: true,
		announcedAge: announced.GetAge().AsDuration(),
	}
	adopted.Agent, adopted.Step = world.AgentIndex(announced.GetAgent()), world.Step(announced.GetStep())
	run := dispatcher.findRun(world.RunUID(announced.GetRunUid()))
	if run != nil && run.acceptAnnouncedAgent(adopted.Agent) {
		run.activate()
		adopted.run = run
		adopted.endpoint = run.routes.FindEndpoint(announced.GetUrlIndex(), announced.GetModelAddress(), &worker.Worker)
	}
	if !announced.GetFinished() {
		dispatcher.admitCall(now, adopted)
	}
	isAbandoned := announced.GetFinished() && now < dispatcher.holdEndTimes[WorkerID(worker.ID)]
	if adopted.run == nil || isAbandoned || run.board != nil && adopted.Step <= run.board.GetClock(adopted.Agent) {
		dispatcher.pending.Cancels = append(dispatcher.pending.Cancels, adopted.getAssignment())
		if !announced.GetFinished() {
			dispatcher.setCallState(adopted, callSaved)
		}
		return
	}
	for previous := range run.listCalls(adopted.Agent) {
		if previous.id == adopted.id {
			adopted.startTime, adopted.announcedAge = previous.startTime, previous.announcedAge
			adopted.result = previous.result
			adopted.adoptionCount, adopted.adoptionTime = previous.adoptionCount, previous.adoptionTime
			dispatcher.setCallState(previous, callEnded)
		}
	}
	if announced.GetFinished() && run.isReleased(adopted.AgentStep) {
		if adopted.adoptionCount == 0 {
			adopted.adoptionTime = now
		}
		adopted.adoptionCount++
	}
	if announced.GetFinished() {
		dispatcher.setCallState(adopted, callSucceeded)
	} else {
		dispatcher.setCallState(adopted, callRunning)
	}
	run.enqueueRecheck(adopted)
}

// enqueueRecheck queues the recheck of a call, if it needs one and its step is released.
func (run *Run) enqueueRecheck(call *call) {
	if call.kind == kindAnnounced && run.isReleased(call.AgentStep) {
		run.dispatcher.recheckQueue = append(run.dispatcher.recheckQueue, call)
	}
}

// RepeatRecheck reports that a worker had no memory for the recheck of a call, and has some now.
func (dispatcher *Dispatcher) RepeatRecheck(id WorkerID, callID CallID) {
	// The first recheck has made the call ordinary, so its step is released.
	if call := dispatcher.findCall(id, callID); call != nil && call.kind == kindOrdinary {
		dispatcher.recheckQueue = append(dispatcher.recheckQueue, call)
	}
}

// startRechecks ignores pauses, limits and slots, because a recheck makes no model call.
func (dispatcher *Dispatcher) startRechecks() {
	for len(dispatcher.recheckQueue) > 0 && len(dispatcher.pending.Starts) < maxStartsPerDecision {
		call := dispatcher.recheckQueue[0]
		dispatcher.recheckQueue[0], dispatcher.recheckQueue = nil, dispatcher.recheckQueue[1:]
		switch {
		case !call.state.isAttached() || !call.state.isHeld():
		case call.worker.hasBackpressure:
			call.worker.deferredRechecks = append(call.worker.deferredRechecks, call)
		default:
			call.run.promoteCall(call)
			dispatcher.pending.Starts = append(dispatcher.pending.Starts,
				Start{Assignment: call.getAssignment(), Run: call.run.uid, AgentStep: call.AgentStep, Recheck: true})
		}
	}
}

// isBlockedResult reports whether the call's result may need calls that no worker is left to make. That includes an
// announced result whose step is not released although the scoreboard is current, as after a rollback.
func (call *call) isBlockedResult() bool {
	run := call.run
	return call.awaitsOtherCalls() || call.kind == kindAnnounced && call.state == callSucceeded &&
		run.started && run.isSettled() && !run.isWithheld(call.Agent) && !run.isReleased(call.AgentStep)
}

// DiscardCall reports that a call failed its recheck, and requeues its step. An
// unfinished call keeps its slot until its report arrives.
func (dispatcher *Dispatcher) DiscardCall(_ time.Duration, id WorkerID, callID CallID) {
	switch call := dispatcher.findCall(id, callID); {
	case call == nil:
	case call.state == callSucceeded:
		call.run.reportLostCall(call)
	case call.state == callRunning:
		call.run.callCounters.lostCount++
		call.run.cancelCall(call)
		call.run.enqueueStep(call.Agent)
	}
}
