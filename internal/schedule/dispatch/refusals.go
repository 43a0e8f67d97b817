package dispatch

import (
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// A refusal is an attempt that would end alike if it were repeated unchanged: an invalid response, or a fatal error
// before any response. A few refusals of a step pause its run. But one worker without a key or a certificate, or one
// URL that answers 404, refuses every step at once, and so attracts the retries. Such refusals do not count.
const (
	statusUnauthorized = 401
	// maxRefusalSuspension bounds the time in which a refusing path gets no call.
	maxRefusalSuspension = time.Minute
)

// pathKey names a worker process and an endpoint, which may be nil.
type pathKey struct {
	workerID WorkerID
	endpoint *routing.Endpoint
}

func (call *call) getPathKey() pathKey { return pathKey{WorkerID(call.worker.ID), call.endpoint} }

// pathRefusals counts the refusals of a run's calls on one path, since its latest success there.
type pathRefusals struct {
	count int
	// thresholdTime is when count reached routing.FailureThreshold.
	thresholdTime, lastTime time.Duration
}

func isRefusal(report *pb.CallReport) bool {
	return report.GetOutcome() == pb.Outcome_OUTCOME_INVALID && !report.GetIsTruncationProbe() ||
		report.GetOutcome() == pb.Outcome_OUTCOME_FATAL && report.GetHttpStatus() == 0 && !report.MayBeBilled()
}

// isReplyToStep reports whether a refusal concerns the request's body, and not its credentials, address or connection.
func isReplyToStep(report *pb.CallReport) bool {
	const statusBadRequest, statusTooLarge, statusUnprocessable = 400, 413, 422
	status := report.GetHttpStatus()
	return status/100 == statusOK/100 || status >= minServerErrorStatus ||
		status == statusBadRequest || status == statusTooLarge || status == statusUnprocessable
}

// countRefusal suspends a path that is blamed, and reports whether it is.
func (run *Run) countRefusal(now time.Duration, call *call, report *pb.CallReport) bool {
	key, retry := call.getPathKey(), run.agents[call.Agent].retry
	if !call.state.isAttached() || call.kind.isSpeculative() || run.paused || run.isRouteExcluded(call.endpoint) {
		return false
	}
	refusals := run.retries.refusalsByPath[key]
	refusals.lastTime = now
	if refusals.count < routing.FailureThreshold {
		refusals.thresholdTime = now
	}
	// A step that another path has refused is no evidence against this one.
	isAtOtherPath := func(other pathKey) bool { return other != key }
	if retry == nil || refusals.count >= routing.FailureThreshold ||
		!slices.ContainsFunc(retry.refusals, isAtOtherPath) {
		refusals.count++
	}
	lacksSettings := report.GetOutcome() == pb.Outcome_OUTCOME_FATAL || report.GetHttpStatus() == statusUnauthorized
	if hasNeverSucceeded := call.worker.lastSuccess.endpoint == nil; hasNeverSucceeded && lacksSettings {
		refusals.count = max(refusals.count, routing.FailureThreshold)
	}
	run.retries.refusalsByPath[key] = refusals
	if !run.isPathBlamed(key) {
		return false
	}
	call.endpoint.CountPathFailure(&call.worker.Worker)
	suspension := run.dispatcher.drawBackoff(1) + min(now-refusals.thresholdTime, maxRefusalSuspension)
	run.suspendPaths(now, call.worker, []*routing.Endpoint{call.endpoint}, suspension)
	return true
}

// forgetRefusals follows a success on the path. A series of refusals there no longer counts toward a pause.
func (run *Run) forgetRefusals(key pathKey) {
	if run.retries.refusalsByPath[key].count >= routing.FailureThreshold && len(run.dispatcher.workers) > 1 {
		for retry := range run.retries.states {
			retry.refusals = slices.DeleteFunc(retry.refusals, func(other pathKey) bool { return other == key })
		}
	}
	delete(run.retries.refusalsByPath, key)
}

// isRouteExcluded reports whether the run's steps are now retried at other endpoints than this one.
func (run *Run) isRouteExcluded(endpoint *routing.Endpoint) bool {
	route, ok := run.routes.FindRoute(endpoint)
	return endpoint != nil && (!ok || route.IsAvoided())
}

// isPathBlamed ignores idle workers until the run has had a success, since the fault is then likely common to all.
func (run *Run) isPathBlamed(key pathKey) bool {
	return run.retries.refusalsByPath[key].count >= routing.FailureThreshold &&
		run.hasOtherWorker(key, run.retries.lastSuccessTime > 0)
}

// hasOtherWorker reports whether another worker may serve the run at the path's endpoint.
// Unless includesIdle is set, it must be making a first attempt.
func (run *Run) hasOtherWorker(key pathKey, includesIdle bool) bool {
	isFirstAttempt := func(call *call) bool {
		return call.run == run && call.state == callRunning && run.agents[call.Agent].retry == nil
	}
	for id, other := range run.dispatcher.workers {
		if id != key.workerID && key.endpoint != nil && key.endpoint.CanUseWorker(&other.Worker) &&
			run.retries.refusalsByPath[pathKey{id, key.endpoint}].count < routing.FailureThreshold &&
			(includesIdle || slices.ContainsFunc(other.calls, isFirstAttempt)) {
			return true
		}
	}
	return false
}

// hasServingWorkerExcept reports whether another worker's latest success was at any of the run's URLs,
// and its path there has not failed since.
func (run *Run) hasServingWorkerExcept(excludedIDs map[WorkerID]bool) bool {
	for id, other := range run.dispatcher.workers {
		endpoint := other.lastSuccess.endpoint
		if !excludedIDs[id] && run.retries.lastSuccessTime > 0 && run.routes.Contains(endpoint) &&
			endpoint.CanUseWorker(&other.Worker) && run.retries.refusalsByPath[pathKey{id, endpoint}].count == 0 {
			return true
		}
	}
	return false
}

// areAllWorkersRefusing reports whether every worker, or at least maxFailureCount of them, has had a refusal since
// both minTime and the run's latest success, and no other is making a call of the run.
func (run *Run) areAllWorkersRefusing(minTime time.Duration) bool {
	minTime = max(minTime, run.retries.lastSuccessTime)
	isRefusing := map[WorkerID]bool{}
	for key, refusals := range run.retries.refusalsByPath {
		if refusals.lastTime > minTime && run.dispatcher.workers[key.workerID] != nil {
			isRefusing[key.workerID] = true
		}
	}
	isRunning := func(call *call) bool { return call.run == run && call.state == callRunning }
	for id, other := range run.dispatcher.workers {
		if !isRefusing[id] && slices.ContainsFunc(other.calls, isRunning) {
			return false
		}
	}
	return len(isRefusing) >= min(len(run.dispatcher.workers), maxFailureCount)
}

// isInvalidEverywhere decides whether an invalid response pauses the run. Each further attempt at a reply is paid for,
// and so are those of all other steps meanwhile. So it tries no more workers once the run's other calls exclude them.
func (run *Run) isInvalidEverywhere(now time.Duration, failed *call, report *pb.CallReport) bool {
	retry, isReply := run.agents[failed.Agent].retry, isReplyToStep(report)
	workerIDs, hasServingWorker := map[WorkerID]bool{}, false
	var replies []pathKey
	for _, key := range retry.replies {
		if !run.isRouteExcluded(key.endpoint) {
			replies, workerIDs[key.workerID] = append(replies, key), true
			worker := run.dispatcher.workers[key.workerID]
			hasServingWorker = hasServingWorker || worker != nil && worker.hasSucceededAt(key, retry.refused.firstTime)
		}
	}
	if isReply && len(replies) >= maxInvalidCount && !run.hasUntriedRequest(now, retry) &&
		!run.mayBeCausedByOneURL(retry, replies) &&
		(len(workerIDs) >= maxInvalidCount && hasServingWorker || run.areAllWorkersRefusing(retry.refused.firstTime)) {
		return true
	}
	isPathServing := isReply && failed.worker.lastSuccess.time > failed.startTime &&
		failed.worker.hasSucceededAt(failed.getPathKey(), retry.refused.firstTime)
	return run.isRefusedEverywhere(now, retry, maxInvalidCount) &&
		(isPathServing || !run.requestRetest(now, retry, failed))
}

// hasSucceededAt reports whether the worker's latest success was at the path's endpoint, and started after minTime.
// The calls in flight when a fault begins still succeed.
func (worker *worker) hasSucceededAt(key pathKey, minTime time.Duration) bool {
	return worker.lastSuccess.endpoint == key.endpoint && worker.lastSuccessStartTime > minTime
}

// hasUntriedRequest reports whether the step's replyChain is incomplete, or another URL may serve it.
func (run *Run) hasUntriedRequest(now time.Duration, retry *retryState) bool {
	return 0 < retry.chain.length && retry.chain.length < retry.getMaxChainLength() ||
		!run.servesOtherSteps(retry) && len(run.listUntriedRoutes(now, retry)) > 0
}

// isRefusedEverywhere reports whether a step has had minCount refusals that no worker or URL explains. They must
// come from every URL that works, and from two workers and two endpoints, if the run has that many that work.
// A replyChain must also have its full length. One URL suffices for it if that serves other steps.
func (run *Run) isRefusedEverywhere(now time.Duration, retry *retryState, minCount int) bool {
	workerIDs := map[WorkerID]bool{}
	var unexplained []pathKey
	for _, key := range retry.refusals {
		workerIDs[key.workerID] = true
		if !run.isRouteExcluded(key.endpoint) && !run.isPathBlamed(key) {
			unexplained = append(unexplained, key)
		}
	}
	// The limits on time and on workers bound the attempts at a step if the explanations are wrong.
	switch {
	case retry.refused.hasLasted(now, run.model.GetRetryTimeout().AsDuration()):
		return true
	case run.hasUntriedRequest(now, retry):
		return false
	case len(workerIDs) >= maxFailureCount:
		return true
	case len(unexplained) < minCount,
		len(retry.replies) == 0 && len(workerIDs) < maxInvalidCount && run.hasServingWorkerExcept(workerIDs):
		return false
	}
	first := unexplained[0]
	hasTwoWorkers := slices.ContainsFunc(unexplained, func(key pathKey) bool { return key.workerID != first.workerID })
	return (hasTwoWorkers || !run.hasOtherWorker(first, true)) && !run.mayBeCausedByOneURL(retry, unexplained)
}

// mayBeCausedByOneURL takes at least one refusal of the step.
func (run *Run) mayBeCausedByOneURL(retry *retryState, refusals []pathKey) bool {
	first := refusals[0]
	hasTwoURLs := slices.ContainsFunc(refusals, func(key pathKey) bool { return key.endpoint != first.endpoint })
	hasOtherRoute := slices.ContainsFunc(run.routes.List(), func(route routing.Route) bool {
		return route.Endpoint != first.endpoint && route.IsWorking()
	})
	return !hasTwoURLs && hasOtherRoute && !run.servesOtherSteps(retry)
}

// markURLTried reports whether this is the step's first attempt at that entry of Model.Urls since its first refusal.
func (run *Run) markURLTried(retry *retryState, endpoint *routing.Endpoint) bool {
	route, ok := run.routes.FindRoute(endpoint)
	isNew := ok && !slices.Contains(retry.triedURLIndexes, route.URLIndex)
	if isNew {
		retry.triedURLIndexes = append(retry.triedURLIndexes, route.URLIndex)
	}
	return isNew
}

// listUntriedRoutes returns the working routes that are not in retry.triedURLIndexes. Without
// any, it returns the others that can take the step now, since they may have recovered.
func (run *Run) listUntriedRoutes(now time.Duration, retry *retryState) []routing.Route {
	var working, failed []routing.Route
	for _, route := range run.routes.List() {
		switch {
		case slices.Contains(retry.triedURLIndexes, route.URLIndex):
		case route.IsWorking():
			working = append(working, route)
		case now < retry.retryTimes[route.Endpoint]:
		case route.CanStartCall(now, false), retry.keyVariant == 0: // Without a response, waiting costs nothing.
			failed = append(failed, route)
		}
	}
	if len(working) > 0 {
		return working
	}
	return failed
}

// selectUntriedRoute replaces preferred if it has refused the step, and a URL that has not is open.
// A URL that refuses at once has the fewest calls, so several of them would pass a step among themselves.
func (run *Run) selectUntriedRoute(
	now time.Duration, retry *retryState, preferred routing.Route, isPrefetch bool,
) routing.Route {
	untried := run.listUntriedRoutes(now, retry)
	index := slices.IndexFunc(untried, func(route routing.Route) bool { return route.CanStartCall(now, isPrefetch) })
	if index < 0 || slices.Contains(untried, preferred) {
		return preferred
	}
	return untried[index]
}

// requestRetest postpones a pause for refusals if another worker's path has failed before. Such
// a path gets no call while a healthy one is free, so it may have recovered unnoticed.
func (run *Run) requestRetest(now time.Duration, retry *retryState, failed *call) bool {
	if failed.endpoint == nil || len(retry.retestedIDs) >= routing.FailureThreshold ||
		retry.refused.hasLasted(now, run.model.GetRetryTimeout().AsDuration()) {
		return false
	}
	for _, id := range slices.Sorted(maps.Keys(run.dispatcher.workers)) {
		other := &run.dispatcher.workers[id].Worker
		hasFailed := !failed.endpoint.CanUseWorker(other) ||
			run.retries.refusalsByPath[pathKey{id, failed.endpoint}].count >= routing.FailureThreshold
		if id != retry.lastWorkerID && failed.endpoint.CanTryWorker(other) && hasFailed &&
			!slices.Contains(retry.retestedIDs, id) {
			retry.retestID = id
			return true
		}
	}
	return false
}

// findRetestTarget returns the placement that requestRetest has chosen, if it has a free slot.
func (run *Run) findRetestTarget(retry *retryState) (routing.Placement, bool) {
	if retry.retestID != 0 {
		worker := run.dispatcher.workers[retry.retestID]
		route, ok := run.routes.FindRoute(retry.endpoint)
		if ok && worker != nil && route.CanTryWorker(&worker.Worker) && worker.CanTakeTask(false) {
			return routing.Placement{Route: route, Worker: &worker.Worker}, true
		}
	}
	return routing.Placement{}, false
}
