package planner

import (
	"container/heap"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/analysis/backend"
	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

type simulatedCall struct {
	dispatch.Assignment
	world.AgentStep
	worker *simulatedWorker
	// arrivalTime is when the task reaches the worker.
	arrivalTime                   time.Duration
	request                       backend.Call
	endpointIndex                 int
	unconfirmed, isSent, finished bool
	// deadline is 0 until the request is sent.
	deadline time.Duration
}

type simulatedWorker struct {
	freeSlotCount int
	waiting       []*simulatedCall
}

func (simulation *simulation) assignCall(start *dispatch.Start) {
	call := &simulatedCall{
		Assignment: start.Assignment, AgentStep: start.AgentStep, unconfirmed: start.Predicted || start.Guessed,
		endpointIndex: int(start.URLIndex),
		worker:        &simulation.workers[start.Worker], arrivalTime: simulation.now + simulation.CallOverhead,
	}
	if simulation.Backend.HasGPU() {
		call.request = simulation.trace.BuildGPUCall(start.AgentStep, start.KeyVariant, simulation.RedrawShare)
	} else {
		call.request.PrefixKey = uint64(start.Agent)
		call.request.Latency = simulation.GetLatency(start.AgentStep, start.KeyVariant, simulation.RedrawShare)
	}
	call.request.Owner = call
	simulation.calls[call.Call] = call
	call.worker.waiting = append(call.worker.waiting, call)
	simulation.startWaitingCall(call.worker)
}

func (simulation *simulation) startWaitingCall(worker *simulatedWorker) {
	if worker.freeSlotCount > 0 && len(worker.waiting) > 0 {
		call := worker.waiting[0]
		worker.waiting = slices.Delete(worker.waiting, 0, 1)
		worker.freeSlotCount--
		simulation.requests.add(event{max(simulation.now, call.arrivalTime), call})
	}
}

// exchangeCalls delivers the responses, timeouts and requests that are due.
func (simulation *simulation) exchangeCalls() {
	answered := simulation.answered[:0]
	simulation.endpoints.AdvanceTime(simulation.now, func(request *backend.Call) {
		answered = append(answered, request.Owner.(*simulatedCall))
	})
	simulation.answered = answered
	for _, call := range answered {
		simulation.finishCall(call, pb.Outcome_OUTCOME_SUCCEEDED)
	}
	for ; len(simulation.timeouts) > 0; simulation.timeouts = simulation.timeouts[1:] {
		if timeout := simulation.timeouts[0]; !timeout.call.finished && timeout.time == timeout.call.deadline {
			if timeout.time > simulation.now {
				break
			}
			simulation.finishCall(timeout.call, pb.Outcome_OUTCOME_FAILED)
		}
	}
	for len(simulation.requests) > 0 && simulation.requests[0].time <= simulation.now {
		call := simulation.requests[0].call
		heap.Pop(&simulation.requests)
		if !call.finished {
			simulation.sendRequest(call)
		}
	}
}

func (simulation *simulation) sendRequest(call *simulatedCall) {
	call.isSent = true
	if !simulation.endpoints[call.endpointIndex].SubmitCall(&call.request) {
		simulation.finishCall(call, pb.Outcome_OUTCOME_REJECTED)
		return
	}
	simulation.acceptedCallCount++
	simulation.startTimeout(call)
}

// finishCall frees the slot of an unfinished call and reports its outcome.
func (simulation *simulation) finishCall(call *simulatedCall, outcome pb.Outcome) {
	call.finished = true
	worker, report := call.worker, simulation.buildReport(call, outcome)
	if call.isSent {
		simulation.endpoints[call.endpointIndex].AbandonCall(&call.request)
	}
	if index := slices.Index(worker.waiting, call); index >= 0 {
		worker.waiting = slices.Delete(worker.waiting, index, index+1)
	} else {
		worker.freeSlotCount++
	}
	simulation.dispatcher.FinishCall(simulation.now, call.Worker, report)
	if outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		simulation.saveIfPossible(call)
	} else {
		delete(simulation.calls, call.Call)
		// A worker returns its waiting tasks when a call fails.
		for outcome != pb.Outcome_OUTCOME_CANCELED && len(worker.waiting) > 0 {
			simulation.finishCall(worker.waiting[0], pb.Outcome_OUTCOME_CANCELED)
		}
	}
	simulation.startWaitingCall(worker)
}

// buildReport returns a report that is valid until its next invocation.
func (simulation *simulation) buildReport(call *simulatedCall, outcome pb.Outcome) *pb.CallReport {
	simulation.report = pb.CallReport{CallId: uint64(call.Call), Outcome: outcome, Unbilled: !call.isSent}
	report := &simulation.report
	switch outcome {
	case pb.Outcome_OUTCOME_SUCCEEDED:
		report.Usage = simulation.endpoints[call.endpointIndex].GetUsage(&call.request)
	case pb.Outcome_OUTCOME_FAILED:
		report.Error = "no response within model.timeout"
	case pb.Outcome_OUTCOME_REJECTED:
		report.Error = "status 429"
		if seconds := simulation.Backend.Limits.RetryAfterSeconds; seconds > 0 {
			report.RetryAfter = &durationpb.Duration{Seconds: int64(seconds)}
		}
	}
	return report
}

func (simulation *simulation) startTimeout(call *simulatedCall) {
	call.deadline = simulation.now + simulation.Model.GetTimeout().AsDuration()
	simulation.timeouts = append(simulation.timeouts, event{call.deadline, call})
}
