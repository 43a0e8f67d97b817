package dispatch

import (
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// Each failure is counted by the routing.Breaker of its step, of its path and of its route. A success closes each of
// them, so none needs a proof. Only a pause and a skip do (ownfailures.go). docs/internals/failures.md has the rules.

const (
	// recentResponseAge is less than the time in which a worker finds that a path is lost.
	recentResponseAge = 3 * time.Second
	// maxPathSuspension bounds the suspension of a path whose calls fail at once.
	maxPathSuspension = time.Minute
)

// failureCause has a field set if the failure is presumably due to its step, run or worker, and not to its endpoint.
type failureCause struct{ isStep, isRun, isWorker bool }

// pathKey names a worker process and an endpoint.
type pathKey struct {
	workerID WorkerID
	endpoint *routing.Endpoint
}

func (call *call) getPathKey() pathKey { return pathKey{WorkerID(call.worker.ID), call.endpoint} }

// pathOutcome names a path of a worker, and the times at which a call on it began and ended.
type pathOutcome struct {
	endpoint        *routing.Endpoint
	startTime, time time.Duration
}

// observeCall numbers a call that starts at route. If it is a probe, it may close the breaker by lasting.
func (run *Run) observeCall(now time.Duration, started *call, route routing.Route) {
	index, acceptanceTime := route.ObserveCall(now)
	started.routeIndex = index
	started.worker.ObserveAssignment()
	if acceptanceTime > 0 {
		run.dispatcher.scheduleDecision(now, route.GetBreaker().RetryTime)
		run.retries.probeTimers.schedule(acceptanceTime, func() { run.endOutageIf(route.AcceptProbe(index), route) })
	}
}

// updateBreakers processes the report of a call whose state does not reflect it yet.
func (run *Run) updateBreakers(now time.Duration, call *call, route routing.Route, report *pb.CallReport) failureCause {
	retry := run.findRetry(call)
	ended := routing.Call{
		Index: call.routeIndex, StartTime: call.startTime, Worker: &call.worker.Worker, IsFirstAttempt: retry == nil,
	}
	outcome := report.GetOutcome()
	if call.kind == kindReplay {
		outcome = run.finishReplay(now, call, report)
	}
	switch {
	case outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		run.endOutageIf(route.ObserveSuccess(ended), route)
		run.observeSuccess(now, call, route, report.GetModelDigest())
		if route.ObserveLatency(ended.Worker, report.GetModelLatency()) {
			run.dispatcher.scheduleWorkerProbe(now, ended.Worker)
		}
		return failureCause{}
	case outcome == pb.Outcome_OUTCOME_CANCELED, outcome == pb.Outcome_OUTCOME_INPUT_UNAVAILABLE,
		report.GetIsTruncationProbe():
		route.ObserveFailure(now, &routing.Failure{Call: ended, Outcome: pb.Outcome_OUTCOME_CANCELED})
		return failureCause{}
	}

	breaker, hasTimedOut := route.GetBreaker(), run.hasTimedOut(now, call, outcome)
	wasOpen, hasOtherWorker := breaker.IsOpen, run.hasOtherWorker(call)
	cause := failureCause{
		isStep: !wasOpen && outcome != pb.Outcome_OUTCOME_UNREACHABLE && !report.GetIsEndpointFault() &&
			run.isCausedByStep(retry, call),
		isWorker: hasOtherWorker && !wasOpen && !call.endpoint.HasWorkingPath(ended.Worker),
		isRun:    run.isCausedByRun(call, route, outcome, hasTimedOut),
	}
	isRepeated := retry != nil && breaker.FailureCount > 0 && retry.failureTimes[call.endpoint] >= breaker.FirstTime
	failure := routing.Failure{
		Call: ended, Outcome: outcome, RetryAfter: getEndpointRetryAfter(report), IsOnlyPath: !hasOtherWorker,
		IsCertain: report.GetIsEndpointFault(), IsLimitedByController: outcome == pb.Outcome_OUTCOME_REJECTED,
		// The window limits calls that time out. A run that has never been served must soon pause.
		KeepsCalling: hasTimedOut || isPermanent(report) && !run.wasServedBy(route) || report.GetLacksSetting(),
	}
	failure.IsCounted = failure.IsCertain || !cause.isStep && !cause.isWorker && !isRepeated &&
		(call.kind == kindReplay || !call.kind.isSpeculative())
	failure.IsLimitedByController = failure.IsLimitedByController && !cause.isRun
	route.ObserveFailure(now, &failure)
	run.dispatcher.scheduleDecision(now, breaker.RetryTime)
	if !cause.isStep && (outcome == pb.Outcome_OUTCOME_REJECTED || outcome == pb.Outcome_OUTCOME_FAILED) {
		route.CountLoadFailure()
	}
	if breaker.IsOpen && !wasOpen {
		run.dispatcher.nextHealthCheckTime = now
	}
	// The failure of a speculative call must not take a path from ordinary calls.
	isOrdinary := call.state.isAttached() && !call.kind.isSpeculative() || call.kind == kindReplay
	if len(run.dispatcher.workers) > 1 && isOrdinary && !call.hasWitness && !route.IsAvoided() && !run.paused {
		run.countPathFailure(now, call, report, hasOtherWorker && !wasOpen)
	}
	call.worker.lastFailure = pathOutcome{call.endpoint, call.startTime, now}
	return cause
}

// isCausedByStep reports whether the endpoint has served a call since the step first failed. That explains the failures
// of only a few steps between two successes, since retries go first and could otherwise hide an outage.
func (run *Run) isCausedByStep(retry *retryState, failed *call) bool {
	table := &run.retries
	if retry == nil || table.latestWitnesses[getEndpointKey(failed.endpoint, 0)].id <= retry.firstFailureID {
		return false
	}
	if retry.isExpectedToFail(failed) {
		return true
	} else if retry.failureTimes[failed.endpoint] <= table.lastSuccessTime {
		table.explainedCount++
	}
	return table.explainedCount < 2*routing.FailureThreshold
}

// isCausedByRun reports whether the endpoint fails the run's calls and not those of another, as when one key is over
// its quota. Its controller must not see them. If the endpoint is the cause, the other runs soon fail too.
func (run *Run) isCausedByRun(failed *call, route routing.Route, outcome pb.Outcome, hasTimedOut bool) bool {
	if halfTime := failed.startTime + run.timeout/2; hasTimedOut {
		return route.ProgressTime > halfTime && run.retries.lastSuccessTime < halfTime
	}
	// The controller of an endpoint that rejects all calls would take a hidden rejection for an accepted poll.
	return route.GetBreaker().FailureCount+1 >= routing.FailureThreshold &&
		run.retries.lastSuccessTime <= route.GetBreaker().FirstTime &&
		(outcome != pb.Outcome_OUTCOME_REJECTED || !route.IsRejecting()) &&
		slices.ContainsFunc(run.dispatcher.activeRuns, func(other *Run) bool {
			shared, ok := other.routes.FindRoute(route.Endpoint)
			return ok && other != run && other.isRunning() && other.retries.lastSuccessTime > 0 &&
				other.countCallsInFlight()+other.ready.Len() > 0 &&
				shared.GetBreaker().FailureCount < routing.FailureThreshold
		})
}

func (run *Run) observeSuccess(now time.Duration, call *call, route routing.Route, modelDigest uint64) {
	call.worker.lastSuccess = pathOutcome{call.endpoint, call.startTime, now}
	if run.addWitness(call, 0); modelDigest != 0 {
		run.addWitness(call, modelDigest)
	}
	run.retries.explainedCount = 0
	run.servedURLs[route.URLHash] = true
	if call.kind != kindReplay {
		run.keepInput(call.AgentStep, now-call.startTime)
		run.retries.lastSuccessTime, run.retries.quotaErrors = now, routing.Breaker{}
		run.agents[call.Agent].HasSucceeded, run.replay.inconclusiveCount = true, 0
	}
}

// endOutageIf closes the breakers of the steps after an outage of route. It may have caused one own failure of each.
func (run *Run) endOutageIf(hasEnded bool, route routing.Route) {
	if !hasEnded {
		return
	}
	for retry := range run.retries.states {
		if retry.own.endpoint == route.Endpoint {
			retry.own.subtract(1)
		}
		if retry.chain.endpoint == route.Endpoint {
			retry.restartChain()
		}
	}
	run.retries.backoffTimers.fireExpired(math.MaxInt64)
}

func (run *Run) hasOpenBreaker(endpoint *routing.Endpoint) bool {
	route, ok := run.routes.FindRoute(endpoint)
	return ok && route.GetBreaker().IsOpen
}

// hasOtherWorker reports whether another worker than the call's may serve its endpoint.
func (run *Run) hasOtherWorker(call *call) bool {
	for _, other := range run.dispatcher.workers {
		if other != call.worker && call.endpoint.HasWorkingPath(&other.Worker) {
			return true
		}
	}
	return false
}

// countPathFailure suspends a path whose calls keep failing. Its worker always
// has a free slot, so it would otherwise attract and delay the lowest steps.
func (run *Run) countPathFailure(now time.Duration, failed *call, report *pb.CallReport, maySuspend bool) {
	worker, endpoint := failed.worker, failed.endpoint
	isRejected := report.GetOutcome() == pb.Outcome_OUTCOME_REJECTED
	isAccepted := func(other *call) bool {
		return other.endpoint == endpoint && other.state == callRunning && other.startTime < failed.startTime
	}
	hasLaterSuccess := worker.lastSuccess.endpoint == endpoint && worker.lastSuccess.startTime > failed.startTime
	if hasLaterSuccess || isRejected && slices.ContainsFunc(worker.calls, isAccepted) {
		return
	}
	// The endpoints of other runs may be in other networks.
	var workerSuccessTime time.Duration
	if run.routes.Contains(worker.lastSuccess.endpoint) {
		workerSuccessTime = worker.lastSuccess.time
	}
	// After consecutive failures at two endpoints, trying each of the others would delay one step for each.
	affected := []*routing.Endpoint{endpoint}
	if previous, ok := run.routes.FindRoute(worker.lastFailure.endpoint); ok && previous.Endpoint != endpoint &&
		worker.lastFailure.time > workerSuccessTime && previous.IsWorking() && !isRejected {
		affected = run.routes.ListEndpointsFrom(&worker.Worker)
	}
	breaker, duration := endpoint.GetPathBreaker(&worker.Worker), now-failed.startTime
	for _, other := range affected {
		counted := other.GetPathBreaker(&worker.Worker)
		if counted.AddFailure(now); counted.FailureCount > breaker.FailureCount {
			breaker = counted
		}
	}
	suspension := run.dispatcher.drawBackoff(1 + breaker.FailureCount/max(1, worker.SlotCount))
	isAlone := run.retries.lastSuccessTime > min(failed.startTime, breaker.FirstTime) &&
		workerSuccessTime < min(failed.startTime, breaker.FirstTime)
	// A step that has failed before is a likelier cause than the path, unless its request was not sent.
	mayBeCausedByStep := report.MayBeBilled() && run.findRetry(failed) != nil &&
		(!breaker.IsOpen || !isPermanent(report))
	switch recentTime := now - recentResponseAge; {
	case !maySuspend: // The failure still lets the other paths go first.
		return
	case report.GetIsPathLost() && endpoint.ResponseGap.StartTime > recentTime && workerSuccessTime < recentTime:
		// Other workers reach the endpoint, and each further attempt would stall a step for seconds.
		suspension = routing.GetSuspensionAfter(min(duration, minStallDuration))
	case breaker.FailureCount < routing.FailureThreshold || mayBeCausedByStep,
		// If calls hang at random, the last few of a full worker have no later success.
		run.hasTimedOut(now, failed, report.GetOutcome()) && breaker.FailureCount < worker.SlotCount,
		isRejected && (!isAlone || breaker.FailureCount < maxFailureCount || endpoint.GetLimits().ToleratesRejections):
		return
	case isAlone && report.GetOutcome() == pb.Outcome_OUTCOME_UNREACHABLE: // Such an attempt costs only its time.
		suspension += routing.GetSuspensionAfter(duration)
	case isAlone:
		suspension += max(routing.GetSuspensionAfter(duration), min(now-breaker.FirstTime, maxPathSuspension))
	}
	run.suspendPaths(now, worker, affected, suspension)
}

func (run *Run) suspendPaths(now time.Duration, worker *worker, endpoints []*routing.Endpoint, duration time.Duration) {
	for _, endpoint := range endpoints {
		if breaker := endpoint.GetPathBreaker(&worker.Worker); breaker.RetryTime < now+duration {
			breaker.Open(now + duration)
			run.dispatcher.awaitResumption(now, pathSuspension{run.routes, worker, endpoint, now + duration})
		}
	}
}

// pathSuspension has the routes of the run that caused it, since a timer must not retain a removed run.
type pathSuspension struct {
	routes   *routing.Table
	worker   *worker
	endpoint *routing.Endpoint
	endTime  time.Duration
}

// awaitResumption ends a suspension at its endTime, or within maxBackoff once the run has no other path.
func (dispatcher *Dispatcher) awaitResumption(now time.Duration, suspension pathSuspension) {
	deadline := min(suspension.endTime, now+maxBackoff)
	dispatcher.timers.schedule(deadline, func() {
		if deadline < suspension.endTime && dispatcher.hasAlternativePath(suspension) {
			dispatcher.awaitResumption(deadline, suspension)
		} else {
			suspension.endpoint.ResumePath(&suspension.worker.Worker, suspension.endTime)
		}
	})
}

func (dispatcher *Dispatcher) hasAlternativePath(suspension pathSuspension) bool {
	for _, route := range suspension.routes.List() {
		if route.Endpoint != suspension.endpoint && !route.IsWorking() {
			continue
		}
		for _, other := range dispatcher.workers {
			if route.HasWorkingPath(&other.Worker) {
				return true
			}
		}
	}
	return false
}
