package dispatch

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/routing"
)

// Slots are only a ceiling. A call starts when the admission.Controller of its endpoint admits it. This file
// reports calls to the controllers, and sets the timers at which their limits can next admit one.

const (
	// statusConflict concerns one idempotency key, so its Retry-After does not apply to the endpoint.
	statusConflict = 409
	// defaultTimeout applies to a model without one, as in a plan.
	defaultTimeout = time.Minute
)

// isolatedStart is the start of a call, as the controller of an isolation has seen it.
type isolatedStart struct {
	*routing.Isolation
	snapshot admission.Snapshot
}

// admitCall precedes the moment at which a call is counted as running.
func (dispatcher *Dispatcher) admitCall(now time.Duration, call *call) {
	call.worker.ResponseGap.ObserveStart(now, call.worker.BusySlotCount)
	endpoint := call.endpoint
	if endpoint == nil {
		return
	}
	call.isStartTimeKnown = call.kind != kindAnnounced
	call.snapshot = endpoint.ObserveStart(now, admission.Start{
		RunningCount: endpoint.RunningCount, IsAdopted: !call.isStartTimeKnown,
	})
	route, ok := call.run.routes.FindRoute(endpoint)
	if !call.isStartTimeKnown || !ok {
		return
	}
	call.run.observeCall(now, call, route)
	dispatcher.scheduleDecision(now, endpoint.GetLimits().NextStartTime)
	if isolation := route.GetIsolation(); isolation != nil && !call.isWaiting {
		snapshot := isolation.ObserveStart(now, admission.Start{RunningCount: isolation.RunningCount})
		call.isolated = &isolatedStart{isolation, snapshot}
		dispatcher.scheduleDecision(now, isolation.GetLimits().NextStartTime)
	}
}

func (dispatcher *Dispatcher) scheduleDecision(now, deadline time.Duration) {
	if deadline > now {
		dispatcher.timers.schedule(deadline, func() {})
	}
}

func (run *Run) hasTimedOut(now time.Duration, call *call, outcome pb.Outcome) bool {
	// The start of a prefetched call is known only to within the delay of a report.
	return outcome == pb.Outcome_OUTCOME_FAILED && now-call.startTime >= run.timeout-run.timeout/16
}

// getEndpointRetryAfter returns the Retry-After of a rejection, if it may concern other steps.
func getEndpointRetryAfter(report *pb.CallReport) time.Duration {
	if report.GetOutcome() != pb.Outcome_OUTCOME_REJECTED || report.GetHttpStatus() == statusConflict {
		return 0
	}
	return report.GetRetryAfter().AsDuration()
}

// updateEndpoint processes the report of a call whose state does not reflect it yet.
func (run *Run) updateEndpoint(now time.Duration, call *call, report *pb.CallReport) (cause failureCause) {
	endpoint, retry := call.endpoint, run.findRetry(call)
	route, hasRoute := run.routes.FindRoute(endpoint)
	if hasRoute {
		cause = run.updateBreakers(now, call, route, report)
	}
	end := admission.End{
		Snapshot: call.snapshot, StartTime: call.startTime, IsStartTimeKnown: call.isStartTimeKnown,
		RunningCount: endpoint.RunningCount, Timeout: run.timeout, Outcome: report.GetOutcome(),
		HasPrefixCache: run.ready.ReliesOnCache(), ModelLatency: report.GetModelLatency(),
		OutputTokenCount: report.GetUsage()[pb.CompletionTokensUsage], MayHavePrefixCache: run.ready.MayHaveCache(),
	}
	if call.kind == kindReplay && end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && run.replay.cachedDelay > 0 {
		end.Outcome = pb.Outcome_OUTCOME_CANCELED // The latency is that of a cache.
	}
	end.HasCachedTokens = report.GetUsage()[pb.CachedTokensUsage] > 0
	end.ExcludesEviction = call.measurement.ExcludesEviction(report)
	if end.HasPrefixCache {
		end.WasEvicted = run.ready.WasEvicted(call.measurement, report)
	}
	isStep := cause.isStep && retry.FailureCount+1 >= routing.FailureThreshold &&
		(route.GetBreaker().FailureCount == 0 || retry.isExpectedToFail(call))
	if (isStep || cause.isRun) && !isPermanent(report) { // It says nothing about the endpoint.
		end.IsStepFailure = !cause.isRun && (end.Outcome == pb.Outcome_OUTCOME_REJECTED ||
			report.GetHttpStatus() != 0 && !retry.isExpectedToFail(call))
		end.Outcome = pb.Outcome_OUTCOME_CANCELED
	}
	end.HasTimedOut = run.hasTimedOut(now, call, end.Outcome)
	isRejected := end.Outcome == pb.Outcome_OUTCOME_REJECTED
	if isRejected {
		end.StepRetryAfter = getEndpointRetryAfter(report)
	}
	if isolated := call.isolated; isolated != nil && hasRoute {
		run.updateIsolation(now, isolated, end, route.GetBreaker().FailureCount)
	}
	isFastFailure := isRejected || end.Outcome == pb.Outcome_OUTCOME_FAILED && !end.HasTimedOut || end.IsStepFailure
	if isFastFailure && hasRoute && route.GetIsolation() != nil {
		end.Outcome, end.IsStepFailure, end.StepRetryAfter = pb.Outcome_OUTCOME_CANCELED, false, 0
	}

	if report.GetOutcome() != pb.Outcome_OUTCOME_SUCCEEDED {
		run.bypass.isActive, run.bypass.startCount = false, 0
	} else if !run.bypass.hasCall(call) {
		endpoint.ProgressTime = now
	}

	previousStartTime := endpoint.GetLimits().NextStartTime
	needsHealthCheck := endpoint.ObserveEnd(now, &end, uint64(call.id), report.GetModelLatency())
	if startTime := endpoint.GetLimits().NextStartTime; startTime != previousStartTime {
		run.dispatcher.scheduleDecision(now, startTime)
	}
	if end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && call.isStartTimeKnown {
		run.extendQueuedCalls(now, now-call.startTime, endpoint)
	}
	if needsHealthCheck {
		run.dispatcher.nextHealthCheckTime = now
	}
	return cause
}

func (run *Run) updateIsolation(now time.Duration, isolated *isolatedStart, end admission.End, failureCount int) {
	end.Snapshot, end.RunningCount = isolated.snapshot, isolated.RunningCount
	end.RetryAfter = routing.GetSharedRetryAfter(end.StepRetryAfter, failureCount)
	isolated.ObserveEnd(now, end)
	run.dispatcher.scheduleDecision(now, isolated.GetLimits().NextStartTime)
}

// cancelRetryAfter lets an operator who has raised a quota override a long Retry-After.
func (run *Run) cancelRetryAfter() {
	run.routes.CloseBreakers()
	for _, route := range run.routes.List() {
		route.UpdateController(admission.Controller.CancelRetryAfter)
		if isolation := route.GetIsolation(); isolation != nil {
			isolation.CancelRetryAfter()
		}
	}
}

// exportLimits returns the states of the controllers by endpoint hash.
func (run *Run) exportLimits() map[uint64]*pb.EndpointLimits {
	exported := map[uint64]*pb.EndpointLimits{}
	for _, route := range run.routes.List() {
		if state := route.ExportLimits(run.dispatcher.decisionTime); state != nil {
			exported[route.Hash] = state
		}
	}
	return exported
}

// inheritLimits applies the predecessor's limits to the endpoints of a worker that made calls under it. Without such
// a worker, the run may be resuming after any time and with another server at the same URL, so it starts slowly.
func (run *Run) inheritLimits(now time.Duration, callCounts map[uint64]int64) {
	version := run.routes.GetVersion()
	if len(run.inheritedLimits) == 0 || run.inheritedRouteVersion == version || callCounts[uint64(run.uid)] == 0 {
		return
	}
	run.inheritedRouteVersion = version
	for _, route := range run.routes.List() {
		isAdopted := route.ImportLimits(now, run.inheritedLimits[route.Hash])
		if isAdopted {
			run.dispatcher.scheduleDecision(now, route.GetLimits().NextStartTime)
		}
	}
}
