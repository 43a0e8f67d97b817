package dispatch

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/budget"
	"outstep/internal/schedule/order"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// callState is the position of a call in its life cycle. It determines three properties:
//
//	             occupies a slot   held by its worker   attached to its step
//	running            yes                yes                  yes
//	succeeded                             yes                  yes
//	disconnected                                               yes
//	canceled           yes                yes
//	saved              yes                yes
//	ended
type callState uint8

const (
	callEnded callState = iota
	callRunning
	// callSucceeded waits for its result to be saved, after any confirmation or recheck.
	callSucceeded
	// callDisconnected waits for the next session of its worker to announce it, or for RequeueCall.
	callDisconnected
	// callCanceled waits for its report. Its result will not be saved.
	callCanceled
	// callSaved waits for its report, which its record is presumed to have overtaken.
	callSaved
)

func (state callState) occupiesSlot() bool {
	return state == callRunning || state == callCanceled || state == callSaved
}

func (state callState) isHeld() bool { return state != callEnded && state != callDisconnected }

func (state callState) isAttached() bool {
	return state == callRunning || state == callSucceeded || state == callDisconnected
}

// callKind says what a call needs before its result may be saved. It becomes ordinary once it has that.
type callKind uint8

const (
	kindOrdinary   callKind = iota
	kindAnnounced           // needs a recheck
	kindGuess               // needs its step to become certain
	kindHedge               // needs to succeed
	kindPrediction          // needs its input to prove true
	kindReplay              // is never saved, and its state is callCanceled from the start
)

func (kind callKind) isSpeculative() bool { return kind >= kindHedge }

// call is one attempt at one step. While it is attached and not speculative, it
// holds the step's lease, which keeps the step out of the ready queue.
type call struct {
	id CallID
	// run is nil for an announced call of a run that has ended.
	run *Run
	world.AgentStep
	worker *worker
	// endpoint is nil for an announced call whose URL is unknown, and for a skip.
	endpoint  *routing.Endpoint
	startTime time.Duration
	snapshot  admission.Snapshot
	// routeIndex is the result of routing.Route.ObserveCall, or 0.
	routeIndex int64
	// isolated is nil unless the call has started under an isolation of its run.
	isolated *isolatedStart
	// isStartTimeKnown is set if startTime is when the call was sent to its endpoint.
	isStartTimeKnown bool
	// isWaiting is set while the call is in worker.waiting.
	isWaiting bool
	// isUrgent is set if the call has overtaken the ordinary ones there.
	isUrgent bool
	// Only setCallState and promoteCall change these two, since counters depend on them.
	state callState
	kind  callKind
	// isAdopted is set if an earlier session of the worker started the call.
	isAdopted bool
	// hasWitness is set if a failure of the call is its step's own.
	hasWitness bool
	// precedesRestart is set by restartChains.
	precedesRestart bool
	// adoptionCount sessions have announced the call's result while its step was released, the first at adoptionTime.
	adoptionCount int32
	adoptionTime  time.Duration
	// announcedAge is the time for which the call had run at startTime. It is only reported.
	announcedAge time.Duration
	// isUndecided is set from MarkUndecided until the confirmation.
	isUndecided bool
	// wasUnsavedAtScan is set by recheckUnsavedResults.
	wasUnsavedAtScan bool
	// These belong to callIndex.
	indexInWorker, indexInRun int32
	nextInBucket              *call
	// prediction is set while kind is kindPrediction.
	prediction *prediction
	// result.Usage is nil while the call's cost is unknown.
	result      budget.Result
	measurement order.Measurement
	// next links the attached calls of one agent.
	next *call
}

func (call *call) getAssignment() Assignment { return Assignment{WorkerID(call.worker.ID), call.id} }

// startCall returns the call and its Start, which is valid until the next one is added.
func (run *Run) startCall(
	now time.Duration, step world.AgentStep, kind callKind, target routing.Placement,
) (*call, *Start) {
	defer run.uid.TagPanic()
	dispatcher, worker := run.dispatcher, target.Worker.Session.(*worker)
	dispatcher.lastCallID++
	if kind == kindOrdinary && !run.agents[step.Agent].IsReleased {
		kind = kindGuess
	}
	started := &call{
		id: dispatcher.lastCallID, run: run, AgentStep: step, startTime: now, kind: kind,
		worker: worker, endpoint: target.Endpoint,
	}
	retry := run.findRetry(started)
	if retry != nil && retry.skipError != "" {
		started.endpoint = nil
	}
	if worker.BusySlotCount >= worker.SlotCount {
		worker.addWaitingCall(started)
	} else {
		dispatcher.admitCall(now, started)
	}
	if kind == kindReplay {
		dispatcher.setCallState(started, callCanceled)
	} else {
		dispatcher.setCallState(started, callRunning)
	}
	dispatcher.offerWorker(worker)
	if !run.agents[step.Agent].HasSucceeded {
		shiftRotation(target)
	}
	run.recordStart(now, started)

	start := Start{Assignment: started.getAssignment(), Run: run.uid, AgentStep: step, URLIndex: target.URLIndex}
	start.ModelAddress, start.IsUrgent = target.GetIPAddress(), started.isUrgent
	start.KeptInput = run.addCandidate(started)
	if retry != nil {
		started.hasWitness, start.SkipError = run.hasWitness(retry, started.getPathKey()), retry.skipError
		if kind == kindOrdinary && retry.chain.endpoint != target.Endpoint {
			retry.restartChain()
		}
		start.KeyVariant, start.PreviousError = retry.keyVariant, retry.previousError
	} else if kind == kindOrdinary {
		run.retries.firstAttemptTime = now
	}
	start.KeyVariant += run.inheritedVariants[step]
	if kind == kindGuess {
		start.Guessed, start.KeyVariant = true, uint64(started.id)
		run.statistics.PredictionCount++
	}
	dispatcher.pending.Starts = append(dispatcher.pending.Starts, start)
	return started, &dispatcher.pending.Starts[len(dispatcher.pending.Starts)-1]
}

// setCallState updates every list and counter that depends on the call's state.
func (dispatcher *Dispatcher) setCallState(call *call, state callState) {
	if call.run != nil {
		defer call.run.uid.TagPanic()
	}
	previous := call.state
	if state.occupiesSlot() && !previous.occupiesSlot() {
		dispatcher.countSlot(call, 1)
	} else if previous.occupiesSlot() && !state.occupiesSlot() {
		dispatcher.countSlot(call, -1)
		dispatcher.offerWorker(call.worker)
	}
	dispatcher.countCall(call, -1)
	call.state = state
	dispatcher.countCall(call, 1)
	if call.run != nil {
		call.run.activate()
		call.run.ready.SetRunningCount(call.run.callCounts.running)
	}

	switch isReleased := previous.isHeld() && !state.isHeld(); {
	case isReleased && call.defersSharedEffects():
		call.run.effects.releasedCalls = append(call.run.effects.releasedCalls, call)
	case isReleased:
		dispatcher.heldCalls.removeCall(call)
	case state.isHeld() && !previous.isHeld():
		dispatcher.heldCalls.addCall(call)
	}
	if state == callDisconnected {
		call.run.disconnectedCalls[call] = struct{}{}
	} else if previous == callDisconnected {
		delete(call.run.disconnectedCalls, call)
	}
	if state.isAttached() && !previous.isAttached() {
		call.run.attachCall(call)
	} else if previous.isAttached() && !state.isAttached() {
		call.run.detachCall(call)
	}
}

// countSlot adds delta to each counter that includes a call that occupies a slot, except those of its run.
func (dispatcher *Dispatcher) countSlot(call *call, delta int) {
	worker := call.worker
	dispatcher.statistics.BusySlotCount -= min(worker.BusySlotCount, worker.announcedSlotCount)
	worker.BusySlotCount += delta
	dispatcher.statistics.BusySlotCount += min(worker.BusySlotCount, worker.announcedSlotCount)
	if call.endpoint != nil {
		call.endpoint.CallCount += delta
		if !call.isWaiting {
			call.endpoint.RunningCount += delta
		}
		if call.isolated != nil {
			call.isolated.RunningCount += delta
		}
	}
}

// countCall adds delta to each counter of the call's run that includes it.
func (dispatcher *Dispatcher) countCall(call *call, delta int) {
	if call.run == nil {
		return
	}
	switch counts := &call.run.callCounts; {
	case call.state == callRunning:
		counts.running += delta
		if call.kind.isSpeculative() {
			counts.speculative += delta
		}
		if call.kind.isSpeculative() && !call.defersSharedEffects() {
			dispatcher.speculativeCount += delta
		}
	case call.state.occupiesSlot():
		counts.running += delta
		counts.canceled += delta
	case call.awaitsOtherCalls():
		call.run.ledger.CountWaitingResult(call.result, delta)
	case call.state == callDisconnected, call.state == callSucceeded && call.kind == kindOrdinary:
		counts.saving += delta
	}
}

// promoteCall makes an attached call of a released step ordinary.
func (run *Run) promoteCall(call *call) {
	run.activate()
	run.dispatcher.countCall(call, -1)
	call.kind, call.prediction = kindOrdinary, nil
	run.dispatcher.countCall(call, 1)
	run.ready.Remove(&run.agents[call.Agent].Agent)
}

// cancelCall ends an attached call whose result is not expected to be saved.
func (run *Run) cancelCall(call *call) {
	run.recordAbandonedResult(call)
	run.dispatcher.abortCall(call, callCanceled)
}

// abortCall detaches a call, and tells the worker unless it is already saving the
// result. A running call keeps its slot in unreportedState until its report arrives.
func (dispatcher *Dispatcher) abortCall(call *call, unreportedState callState) {
	needsCancel := call.state == callRunning || call.state == callSucceeded && call.kind != kindOrdinary ||
		call.awaitsOtherCalls()
	if call.state == callRunning {
		dispatcher.setCallState(call, unreportedState)
	} else {
		dispatcher.setCallState(call, callEnded)
	}
	if needsCancel && call.defersSharedEffects() {
		call.run.effects.abortedCalls = append(call.run.effects.abortedCalls, call)
	} else if needsCancel {
		dispatcher.requestCancel(call)
	}
}

// findCall returns the call if the worker's current session holds it, or else nil.
func (dispatcher *Dispatcher) findCall(id WorkerID, callID CallID) *call {
	return dispatcher.heldCalls.findCall(dispatcher.workers[id], callID)
}

// FinishCall processes a worker's report. The slot is free at once; a successful
// call keeps its lease until the step is saved.
func (dispatcher *Dispatcher) FinishCall(now time.Duration, id WorkerID, report *pb.CallReport) {
	dispatcher.finishCall(now, dispatcher.findCall(id, CallID(report.GetCallId())), report)
}

func (dispatcher *Dispatcher) finishCall(now time.Duration, call *call, report *pb.CallReport) {
	if call == nil || !call.state.occupiesSlot() {
		return
	}
	if call.run != nil {
		defer call.run.uid.TagPanic()
	}
	call.worker.counters.observeReport(report)
	wasWaiting := call.isWaiting
	if call.isWaiting && report.GetOutcome() != pb.Outcome_OUTCOME_CANCELED {
		// Its report has overtaken that of the call whose slot it took, so its latency is unknown.
		startTime := call.startTime
		dispatcher.endWait(now, call)
		call.startTime, call.isStartTimeKnown = startTime, false
	}
	var cause failureCause
	if call.endpoint != nil && !call.isWaiting {
		call.run.callWithContainment(func(run *Run) { cause = run.updateEndpoint(now, call, report) })
	}
	if report.GetOutcome() != pb.Outcome_OUTCOME_CANCELED {
		call.worker.ResponseGap = routing.ResponseGap{StartTime: now}
	} else if call.worker.BusySlotCount == 1 {
		call.worker.ResponseGap.AbandonedCount = 0 // The gap begins again after the suspension.
	}
	run := call.run
	if run != nil {
		run.recordCost(now, call, report)
		run.observeReport(now, call, report)
		call.worker.NeedsDeepPrefetch = run.needsDeepPrefetch() ||
			run.isDistant(call.worker.roundTripTime, minDeepIdleShare)
		call.worker.TakesBatches = dispatcher.statistics.ReportInterval > 0
	}
	wasAttached, nextState := call.state.isAttached(), callEnded
	if wasAttached && report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED {
		nextState = callSucceeded
	}
	dispatcher.setCallState(call, nextState)
	if wasAttached {
		run.continueStep(now, call, report, cause)
	}
	if run != nil && run.abortCause != nil {
		run.activate()
	}
	if wasWaiting {
		call.worker.removeWaitingCall(call)
	} else {
		dispatcher.startWaitingCall(now, call.worker)
	}
	dispatcher.closeWorkerIfDrained(call.worker)
}

func (run *Run) observeReport(now time.Duration, call *call, report *pb.CallReport) {
	defer run.ContainPanic()
	run.callCounters.observeReport(report)
	run.bottleneckMeter.observeReport(now-call.startTime, report)
	run.speculation.observeReport(now, call, report)
	run.ready.ObserveReport(call.AgentStep, call.measurement, report, now-call.startTime, call.isStartTimeKnown)
}

// continueStep follows the report of a call that was attached.
func (run *Run) continueStep(now time.Duration, call *call, report *pb.CallReport, cause failureCause) {
	defer run.ContainPanic()
	switch {
	case run.abortCause != nil:
	case call.state == callSucceeded:
		run.speculation.resolveCall(call)
	case call.kind == kindGuess || call.kind == kindAnnounced && run.isUncertain(call.Step):
		run.deferFailure(now, call, report, cause)
	case !call.kind.isSpeculative():
		run.retryStep(now, call, report, cause)
	}
}

// identifyRecord ends the calls of a saved step that has had several, and counts the usage of all but the record's.
func (run *Run) identifyRecord(saved world.AgentStep, latency time.Duration) {
	newest := run.agents[saved.Agent].calls
	if (newest == nil || newest.next == nil) && !run.ledger.HasAbandonedCall(saved) {
		return
	}
	for call := range run.listCalls(saved.Agent) {
		if call.AgentStep == saved {
			run.ledger.AddAbandonedUsage(saved, call.result, true)
			run.dispatcher.abortCall(call, callCanceled)
		}
	}
	run.ledger.IdentifyRecord(saved, latency)
}

// settleCalls ends the agent's calls up to its clock. Without identifyRecord,
// a call with a reported result, or else one that is no longer running, is presumed to have produced it.
func (run *Run) settleCalls(agent world.AgentIndex) {
	var winner *call
	clock := run.board.GetClock(agent)
	for call := range run.listCalls(agent) {
		isLikelier := winner == nil || call.state != callRunning && winner.result.Usage == nil
		if call.Step == clock && call.kind != kindPrediction && call.kind != kindGuess && isLikelier {
			winner = call
		}
	}
	saved := world.AgentStep{Agent: agent, Step: clock}
	isAbandonedRecord := run.ledger.ResolveAbandonedUsage(saved, winner != nil && winner.result.Usage != nil)
	if isAbandonedRecord {
		winner = nil
	}
	for call := range run.listCalls(agent) {
		if call == winner || call.Step < clock {
			run.dispatcher.abortCall(call, callSaved)
		} else if call.Step == clock {
			run.cancelCall(call)
		}
	}
}
