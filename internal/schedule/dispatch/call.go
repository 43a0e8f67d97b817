package dispatch

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// call is one attempt at one step. It has two independent ties: to its worker
// (a slot until finished, then an unsaved result) and to its step (a lease).
type call struct {
	id CallID
	// run is nil for an announced call of a run that has ended.
	run *Run
	world.AgentStep
	startTime time.Duration
	kind      callKind
	// prediction is set while kind is kindPrediction.
	prediction *prediction

	// worker is nil once the dispatcher expects nothing more from it.
	worker *worker
	// finished is set once the call occupies no slot.
	finished bool
	// canceled is set once the worker is told to abort the call.
	canceled bool
	usage    map[string]float64

	// attached is set while the call is in its agent's list. An attached
	// ordinary call keeps the step out of the ready queue.
	attached bool
	next     *call
	// discarded is set once the call is counted in the run's unsaved usage.
	discarded bool
	// unchecked is set for an announced call until its recheck is sent.
	unchecked bool
}

func (dispatcher *Dispatcher) startCall(now time.Duration, run *Run, step world.AgentStep, kind callKind, worker *worker) *call {
	dispatcher.lastCallID++
	started := &call{id: dispatcher.lastCallID, run: run, AgentStep: step, startTime: now, kind: kind, worker: worker}
	if worker.busySlotCount >= worker.slotCount {
		worker.waiting = append(worker.waiting, started)
	}
	dispatcher.registerCall(started)
	dispatcher.pool.add(worker)
	run.attachCall(started)
	run.recordStart(now, started.id)

	start := Start{Assignment: Assignment{worker.id, started.id}, Run: run.uid, AgentStep: step}
	if retry := run.agents[step.Agent].retry; retry != nil {
		start.KeyVariant, start.PreviousError = retry.keyVariant, retry.previousError
	}
	dispatcher.pending.Starts = append(dispatcher.pending.Starts, start)
	return started
}

func (dispatcher *Dispatcher) registerCall(call *call) {
	call.worker.calls[call.id] = call
	if !call.finished {
		dispatcher.addBusySlots(call, 1)
	}
}

func (dispatcher *Dispatcher) releaseSlot(call *call) {
	if !call.finished {
		call.finished = true
		dispatcher.addBusySlots(call, -1)
		dispatcher.pool.add(call.worker)
	}
}

func (dispatcher *Dispatcher) addBusySlots(call *call, count int) {
	worker := call.worker
	dispatcher.statistics.BusySlotCount += min(worker.busySlotCount+count, worker.announcedSlotCount) - min(worker.busySlotCount, worker.announcedSlotCount)
	worker.busySlotCount += count
	if call.run != nil {
		call.run.runningCallCount += count
		if call.canceled {
			call.run.canceledCallCount += count
		} else if call.kind != kindOrdinary {
			call.run.extra.runningCount += count
		}
	}
}

// forgetCall ends the tie between a finished call and its worker.
func (dispatcher *Dispatcher) forgetCall(call *call) {
	if call.worker != nil {
		delete(call.worker.calls, call.id)
		call.worker = nil
	}
}

// cancelCall ends a detached call. A running one keeps its slot until its report arrives.
func (dispatcher *Dispatcher) cancelCall(call *call) {
	if call.worker != nil && (!call.finished || call.kind == kindPrediction || call.unchecked) {
		dispatcher.pending.Cancels = append(dispatcher.pending.Cancels, Assignment{call.worker.id, call.id})
	}
	if call.finished {
		dispatcher.forgetCall(call)
		return
	}
	dispatcher.addBusySlots(call, -1)
	call.canceled = true
	dispatcher.addBusySlots(call, 1)
}

// FinishCall processes a worker's report. The slot is free at once; a successful
// call keeps its lease until the step is saved.
func (dispatcher *Dispatcher) FinishCall(now time.Duration, id WorkerID, report *pb.CallReport) {
	worker := dispatcher.workers[id]
	if worker == nil {
		return
	}
	call := worker.calls[CallID(report.GetCallId())]
	if call == nil || call.finished {
		return
	}
	call.usage = report.GetUsage()
	dispatcher.updateWorkerHealth(now, call, report.GetOutcome())
	worker.startWaitingCall(now, call)
	dispatcher.releaseSlot(call)
	if call.run != nil && report.GetOutcome() == pb.Outcome_OUTCOME_REJECTED {
		call.run.extra.nextScanTime = now + max(rejectionCooldown, report.GetRetryAfter().AsDuration())
	}
	switch {
	case !call.attached:
		if call.discarded {
			call.run.addUnsavedUsage(call.usage)
		}
		dispatcher.forgetCall(call)
	case report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED:
		call.run.acceptResult(now, call)
	case call.kind != kindOrdinary:
		call.run.dropExtraCall(call)
	default:
		dispatcher.forgetCall(call)
		call.run.detachCall(call)
		call.run.retryStep(now, call, report)
	}
}

func (run *Run) acceptResult(now time.Duration, succeeded *call) {
	run.consecutiveRejectionCount = 0
	run.recordHedgeOutcome(now, succeeded)
	if succeeded.kind == kindHedge {
		run.promoteCall(succeeded)
	} else {
		run.extra.meanLatency.addSample(float64(now-succeeded.startTime), latencyWindow)
	}
}
