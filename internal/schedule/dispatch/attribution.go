package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// A failed call has five possible causes. Each is acted on from routing.FailureThreshold consecutive failures, and
// the action reaches no further than the cause (journal/failure-attribution.md).
//
//	cause     evidence                                      action
//	step      it keeps failing while new steps succeed      it alone backs off, and finally pauses its run
//	run       its calls are rejected or fail, and another   it alone backs off, and then makes one call at a time
//	          run's calls to that endpoint do not
//	path      one worker's calls to one endpoint fail       that worker gets no calls to that endpoint
//	route     one endpoint serves no call of one run        that run avoids it while another one works
//	endpoint  all its calls fail                            routing avoids it, its Retry-After applies to
//	                                                        all steps, and its run yields slots to other runs

const (
	// recentResponseAge is less than the time in which a worker finds that a path is lost.
	recentResponseAge = 3 * time.Second
	// A run without a working endpoint may always use one of every slotsPerProbe slots.
	slotsPerProbe = 64
)

// failureCause has a field set if the failure is attributed to its step, run or worker, and not to its endpoint.
type failureCause struct{ isStep, isRun, isWorker bool }

// attributeOutcome processes the report of a call whose state does not reflect it yet.
func (run *Run) attributeOutcome(now time.Duration, call *call, report *pb.CallReport) (cause failureCause) {
	if call.kind == kindReplay {
		run.finishReplay(now, call, report)
		return cause
	}
	attempts, retry := &call.endpoint.FirstAttempts, run.agents[call.Agent].retry
	switch outcome := report.GetOutcome(); outcome {
	case pb.Outcome_OUTCOME_SUCCEEDED:
		if retry == nil {
			attempts.AddSuccess(now, call.startTime, uint64(call.id))
			run.retries.newestSuccessStartTime = max(run.retries.newestSuccessStartTime, call.startTime)
		}
		run.observeSuccess(now, call)
	case pb.Outcome_OUTCOME_INVALID, pb.Outcome_OUTCOME_FATAL:
		cause.isWorker = isRefusal(report) && run.countRefusal(now, call, report)
		if !cause.isWorker && !report.GetIsTruncationProbe() && !retry.continuesChain(report) {
			run.countRouteFailure(now, call, report)
		}
	case pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_FAILED:
		cause.isStep = retry != nil && outcome != pb.Outcome_OUTCOME_UNREACHABLE &&
			retry.failureCount+1 >= routing.FailureThreshold && attempts.HaveSucceededSince(retry.firstStartTime) &&
			run.retries.newestSuccessStartTime >= retry.firstStartTime
		if outcome == pb.Outcome_OUTCOME_REJECTED && report.GetHttpStatus() != statusConflict {
			run.countRejection(now, call, report, cause.isStep)
			// The controller of an endpoint that rejects all calls would take a hidden rejection for an accepted poll.
			cause.isRun = run.rejections.isCausedByRun && !call.endpoint.IsRejecting()
		} else if !cause.isStep && run.isErrorOfAnyPath(now, call, outcome) {
			run.countRejection(now, call, report, false)
			cause.isRun = run.rejections.isCausedByRun
		} else { // A server that answers only batches lets every single call time out.
			run.rejections.isCausedByRun = false
			// Only other runs were answered in the second half of the call.
			halfTime := call.startTime + run.timeout/2
			cause.isRun = run.hasTimedOut(now, call, outcome) && call.endpoint.ProgressTime > halfTime &&
				run.retries.lastSuccessTime < halfTime
		}
		if !cause.isStep {
			run.countRouteFailure(now, call, report)
		}
		if cause.isStep && retry.lastWorkerID == WorkerID(call.worker.ID) && call.state.isAttached() &&
			call.endpoint.HasFailedPath() && call.endpoint.CanUseWorker(&call.worker.Worker) {
			call.endpoint.CountPathFailure(&call.worker.Worker) // The paths that have failed before get a turn too.
		}
		if cause.isStep || cause.isRun {
			return cause
		}
		if retry == nil {
			attempts.AddFailure(call.startTime, uint64(call.id))
		}
		// A rejection has crossed the path. The failure of a speculative call must not take a path from ordinary calls.
		if outcome != pb.Outcome_OUTCOME_REJECTED && !call.kind.isSpeculative() {
			run.countPathFailure(now, call, report)
			// Only other workers have succeeded at the endpoint since this one last succeeded.
			cause.isWorker = !call.endpoint.HasWorkingPath(&call.worker.Worker) &&
				call.endpoint.ProgressTime > call.worker.lastSuccess.time && run.hasOtherWorker(call.getPathKey(), true)
		} else if !call.kind.isSpeculative() && report.GetHttpStatus() != statusConflict {
			cause.isWorker = run.countPathRejection(now, call)
		}
	}
	return cause
}

func (run *Run) countRouteFailure(now time.Duration, call *call, report *pb.CallReport) {
	if call.kind.isSpeculative() || report.GetHttpStatus() == statusConflict {
		return
	}
	if needsHealthCheck := run.routes.ObserveFailure(now, call.startTime, call.endpoint, report); needsHealthCheck {
		run.dispatcher.nextHealthCheckTime = now
	}
}

// runRejections describes the rejections and errors of a run's calls since its latest success.
type runRejections struct {
	count int
	// isCausedByRun applies to the latest one. The run then starts no call before retryTime.
	isCausedByRun bool
	retryTime     time.Duration
	// countsByEndpoint, which may be nil, has those since the run's latest success at each endpoint.
	countsByEndpoint map[*routing.Endpoint]int
	// errorWorkerID, unless 0, had the first error. hasSeveralWorkers is set once another has had one.
	errorWorkerID     WorkerID
	hasSeveralWorkers bool
}

// isErrorOfAnyPath reports whether a call has ended in an error that is no timeout, and that no worker explains.
func (run *Run) isErrorOfAnyPath(now time.Duration, call *call, outcome pb.Outcome) bool {
	if outcome != pb.Outcome_OUTCOME_FAILED || run.hasTimedOut(now, call, outcome) {
		return false
	}
	rejections, id := &run.rejections, WorkerID(call.worker.ID)
	rejections.errorWorkerID = cmp.Or(rejections.errorWorkerID, id)
	rejections.hasSeveralWorkers = rejections.hasSeveralWorkers || id != rejections.errorWorkerID
	return rejections.hasSeveralWorkers || len(run.dispatcher.workers) == 1
}

// countRejection presumes that the run is the cause, as with a key that is over its quota, while another run has
// calls for the endpoint that are not rejected. If the endpoint is the cause, that run is soon rejected too.
// The action stops all of the run's calls, so none of its other endpoints may still be serving it.
func (run *Run) countRejection(now time.Duration, call *call, report *pb.CallReport, isCausedByStep bool) {
	rejections := &run.rejections
	if !isCausedByStep {
		if rejections.countsByEndpoint == nil {
			rejections.countsByEndpoint = map[*routing.Endpoint]int{}
		}
		rejections.count++
		rejections.countsByEndpoint[call.endpoint]++
	}
	mayServeRun := func(route routing.Route) bool {
		return rejections.countsByEndpoint[route.Endpoint] == 0 && !route.IsFailing()
	}
	rejections.isCausedByRun = rejections.count >= routing.FailureThreshold &&
		!slices.ContainsFunc(run.routes.List(), mayServeRun) &&
		slices.ContainsFunc(run.dispatcher.activeRuns, func(other *Run) bool {
			return other.rejections.countsByEndpoint[call.endpoint] < routing.FailureThreshold && other.isRunning() &&
				(other.countCallsInFlight() > 0 || other.ready.Len() > 0) && other.routes.Contains(call.endpoint)
		})
	if rejections.isCausedByRun {
		retryAfter := routing.GetSharedRetryAfter(report.GetRetryAfter().AsDuration(), rejections.count)
		backoff := run.dispatcher.drawBackoff(rejections.count)
		if report.GetOutcome() == pb.Outcome_OUTCOME_FAILED {
			// This is the rate at which suspended paths would allow calls. A lower one would delay the run's pause.
			backoff /= time.Duration(max(1, run.dispatcher.statistics.SlotCount))
		}
		rejections.retryTime = now + retryAfter + backoff
		run.dispatcher.scheduleDecision(now, rejections.retryTime)
	}
}

// pathOutcome names a path of a worker, and the time at which a call on it ended.
type pathOutcome struct {
	endpoint *routing.Endpoint
	time     time.Duration
}

func (run *Run) observeSuccess(now time.Duration, call *call) {
	// An outage has ended, so the steps that failed in it need no backoff.
	if run.retries.lastSuccessTime < call.startTime && !run.routes.HasWorkingRoute(true) {
		run.retries.backoffTimers.fireExpired(math.MaxInt64)
	}
	call.endpoint.ResetPath(&call.worker.Worker)
	run.routes.ObserveSuccess(call.endpoint)
	run.replay.observeSuccess(call.AgentStep, now-call.startTime)
	run.forgetRefusals(call.getPathKey())
	delete(run.retries.rejectionsByPath, call.getPathKey())
	call.worker.lastSuccess, call.worker.lastSuccessStartTime = pathOutcome{call.endpoint, now}, call.startTime
	run.retries.lastSuccessTime, run.retries.quotaErrors = now, failureSeries{}
	delete(run.rejections.countsByEndpoint, call.endpoint)
	run.rejections = runRejections{countsByEndpoint: run.rejections.countsByEndpoint}
	run.agents[call.Agent].HasSucceeded = true
}

// countPathFailure suspends a path whose calls keep failing. Its worker always
// has a free slot, so it would otherwise attract and delay the lowest steps.
func (run *Run) countPathFailure(now time.Duration, call *call, report *pb.CallReport) {
	worker, endpoint := call.worker, call.endpoint
	if !call.state.isAttached() || run.paused || !run.routes.Contains(endpoint) ||
		endpoint.GetCondition() == routing.ConditionDown && run.routes.HasHealthyRoute() {
		return
	}
	// The endpoints of other runs are no evidence, since they may be in other networks.
	var workerSuccessTime time.Duration
	if run.routes.Contains(worker.lastSuccess.endpoint) {
		workerSuccessTime = worker.lastSuccess.time
	}
	// After consecutive failures at two endpoints, trying each of the others would delay one step for each.
	previous := worker.lastFailure
	worker.lastFailure = pathOutcome{endpoint, now}
	affected := []*routing.Endpoint{endpoint}
	if previous.endpoint != endpoint && previous.time > workerSuccessTime && run.routes.Contains(previous.endpoint) &&
		!previous.endpoint.IsFailing() {
		affected = run.routes.ListEndpointsFrom(&worker.Worker)
	}
	failureCount := 0
	for _, other := range affected {
		failureCount = max(failureCount, other.CountPathFailure(&worker.Worker))
	}

	// A step that has failed before is a likelier cause than the path, unless its request was not sent.
	mayBeCausedByStep := report.GetOutcome() == pb.Outcome_OUTCOME_FAILED && run.agents[call.Agent].retry != nil
	switch recentTime := now - recentResponseAge; {
	case report.GetIsPathLost() && endpoint.ResponseGap.StartTime > recentTime && workerSuccessTime < recentTime:
		// Other workers reach the endpoint, and each further attempt would stall a step for seconds.
		run.suspendPaths(now, worker, affected, routing.GetSuspensionAfter(min(now-call.startTime, minStallDuration)))
	case failureCount >= routing.FailureThreshold && !mayBeCausedByStep:
		suspension := run.dispatcher.drawBackoff(1 + failureCount/max(1, worker.SlotCount))
		if run.retries.lastSuccessTime > call.startTime && workerSuccessTime < call.startTime {
			// Only other workers succeeded meanwhile.
			suspension += routing.GetSuspensionAfter(now - call.startTime)
		}
		run.suspendPaths(now, worker, affected, suspension)
	}
}

// countPathRejection reports whether the worker is blamed, whose key or proxy may have a limit of its own. From
// routing.FailureThreshold rejections in a row, its path has no priority over those that have failed before.
func (run *Run) countPathRejection(now time.Duration, rejected *call) bool {
	worker, endpoint, key := rejected.worker, rejected.endpoint, rejected.getPathKey()
	isAccepted := func(other *call) bool {
		return other.endpoint == endpoint && other.state == callRunning && other.startTime < rejected.startTime
	}
	if !rejected.state.isAttached() || run.paused || len(run.dispatcher.workers) < 2 || run.isRouteExcluded(endpoint) ||
		slices.ContainsFunc(worker.calls, isAccepted) {
		return false
	}
	series := run.retries.rejectionsByPath[key]
	series.addFailure(now)
	run.retries.rejectionsByPath[key] = series
	duration := now - series.firstTime
	if series.count < routing.FailureThreshold || duration < routing.MinOverdueTime { // It may be one burst.
		return false
	}
	endpoint.CountPathFailure(&worker.Worker)
	isBlamed := series.count >= maxFailureCount && run.retries.lastSuccessTime > now-duration/2 &&
		!endpoint.IsRejecting()
	if isBlamed {
		run.suspendPaths(now, worker, []*routing.Endpoint{endpoint}, min(duration, maxRefusalSuspension))
	}
	return isBlamed
}

func (run *Run) suspendPaths(now time.Duration, worker *worker, endpoints []*routing.Endpoint, duration time.Duration) {
	for _, endpoint := range endpoints {
		isNew := endpoint.SuspendPath(&worker.Worker, now+duration)
		if isNew {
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

func (run *Run) isAnswered(now time.Duration) bool {
	return now >= run.hangEndTime && run.routes.HasAnsweredRoute()
}

func (run *Run) countUsableSlots() int {
	return int(min(int64(run.agentCount), run.getRemainingStepCount()))
}

// getFairShare divides the slots among the running runs, after those that cannot use an equal share.
func (dispatcher *Dispatcher) getFairShare(runningCount int) int {
	slotCount, largeCount := dispatcher.statistics.SlotCount, runningCount
	for _, run := range dispatcher.activeRuns {
		if run.isRunning() && run.countUsableSlots()*runningCount < dispatcher.statistics.SlotCount {
			slotCount, largeCount = slotCount-run.countUsableSlots(), largeCount-1
		}
	}
	if largeCount == 0 {
		return dispatcher.statistics.SlotCount
	}
	return (slotCount + largeCount - 1) / largeCount
}

// limitSlots sets each Run.maxSlotCount. A call to an endpoint that is failing, or has never answered, may hold
// its slot until model.timeout. So a run with only such endpoints leaves the other runs all slots that they can use.
func (dispatcher *Dispatcher) limitSlots(now time.Duration) {
	slotCount, neededCount, runCount := dispatcher.statistics.SlotCount, 0, 0
	for _, run := range dispatcher.activeRuns {
		if run.isRunning() {
			runCount++
		}
		if run.isRunning() && run.isAnswered(now) {
			neededCount += run.countUsableSlots()
		}
	}
	fairShare := dispatcher.getFairShare(runCount)
	for _, run := range dispatcher.activeRuns {
		// Runs that start together, as after a failover, get equal shares whichever model answers first.
		run.wasUncontended = run.isRunning() && (run.wasUncontended || neededCount == 0)
		// A run that fits in its equal share cannot take more when a neighbor frees slots, so it may be only slow.
		switch fitsInShare := int(run.agentCount)*len(dispatcher.activeRuns) <= slotCount; {
		case neededCount == 0 && now < run.hangEndTime && runCount > 1:
			run.maxSlotCount = fairShare
		case neededCount == 0 || run.isAnswered(now):
			run.maxSlotCount = math.MaxInt
		case run.routes.HasWorkingRoute(run.wasUncontended || fitsInShare):
			// It would keep any further slot that it took while a neighbor waited briefly, as for its ledger.
			run.maxSlotCount = max(fairShare, slotCount-neededCount)
		default:
			run.maxSlotCount = max(1, slotCount/slotsPerProbe, slotCount-neededCount)
		}
		if rejections := &run.rejections; rejections.isCausedByRun {
			run.maxSlotCount = 1
			if now < rejections.retryTime {
				run.maxSlotCount = 0
			}
		}
	}
}
