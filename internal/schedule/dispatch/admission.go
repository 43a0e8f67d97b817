package dispatch

import (
	"cmp"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// Slots are only a ceiling. A call starts when three controllers of its endpoint all admit
// it: window for an endpoint that queues, throttle for one that rejects, and health for one
// that fails, hangs or is slow. The other steps stay in the ready queue, where they keep their order.

const (
	// statusConflict concerns one idempotency key, so its Retry-After does not apply to the endpoint.
	statusConflict = 409
	// defaultTimeout applies to a model without one, as in a plan.
	defaultTimeout = time.Minute
	// On its way to the endpoint, a call is assumed to overtake at most maxOvertakenCount others.
	maxOvertakenCount = initialWindow
)

// admission is the state of an endpoint when a call started.
type admission struct {
	delivery deliveryCounts
	// concurrency includes the call.
	concurrency int32
	// burstIndex counts the calls that started before it with no report in between.
	burstIndex  int32
	cycleNumber uint32
	// isKnown is false for an announced call, whose fields describe the time of its announcement.
	isKnown bool
}

// getMinArrivalConcurrency returns a lower bound on the calls that the endpoint held once this one had arrived.
// The calls of a burst take different workers and connections, so a late one may be the first in the endpoint's queue.
// The successCount calls that succeeded during it were not behind it.
func (admission *admission) getMinArrivalConcurrency(successCount float64) float64 {
	overtakenCount := max(0, float64(min(admission.burstIndex, maxOvertakenCount))-successCount)
	return float64(admission.concurrency) - overtakenCount
}

func (run *Run) getTimeout() time.Duration {
	return cmp.Or(run.model.GetTimeout().AsDuration(), defaultTimeout)
}

// admitsCall reports whether the endpoint's limits allow a call to start now.
func (endpoint *endpoint) admitsCall(now time.Duration) bool {
	return float64(endpoint.runningCount) < endpoint.window.limit &&
		endpoint.throttle.admitsCall(now, endpoint.runningCount)
}

// canStartCall also needs a worker. A prefetched call starts at an unknown time, so it cannot be paced.
func (endpoint *endpoint) canStartCall(now time.Duration, isPrefetch bool) bool {
	if isPrefetch {
		return endpoint.throttle.mode == throttleOff && endpoint.admitsCall(now) && endpoint.pool.peekFull() != nil &&
			float64(endpoint.callCount) < endpoint.window.limit
	}
	return endpoint.admitsCall(now) && endpoint.pool.peek() != nil
}

// isSaturated reports whether a further call would probably delay another. A window is held
// at up to margin / decrease times the calls that saturate the endpoint.
func (endpoint *endpoint) isSaturated() bool {
	if endpoint.window.phase == phaseGrowing {
		return endpoint.window.hasQueue()
	}
	saturatingCount := endpoint.window.limit * coarseSteps.decrease / coarseSteps.margin
	return float64(endpoint.runningCount) >= saturatingCount && !endpoint.window.lacksQueue()
}

// hasSpareCapacity reports whether a speculative call would take nothing from ordinary ones.
func (endpoint *endpoint) hasSpareCapacity() bool {
	return endpoint.throttle.mode == throttleOff && float64(endpoint.runningCount) < endpoint.window.limit/2 &&
		!endpoint.isSaturated()
}

// admitCall precedes the moment at which a call is counted as running.
func (dispatcher *Dispatcher) admitCall(now time.Duration, call *call) {
	call.worker.silence.observeStart(now, call.worker.busySlotCount)
	endpoint := call.endpoint
	if endpoint == nil {
		return
	}
	endpoint.window.advanceTime(now, endpoint.runningCount)
	endpoint.silence.observeStart(now, endpoint.runningCount)
	call.admission = admission{
		delivery: endpoint.window.delivery, concurrency: int32(endpoint.runningCount + 1),
		burstIndex: endpoint.burstSize, cycleNumber: endpoint.throttle.cycleNumber, isKnown: call.kind != kindAnnounced,
	}
	endpoint.burstSize++
	call.run.scheduleBatchSearch(now, endpoint)
	if call.admission.isKnown {
		endpoint.throttle.observeStart(now, endpoint.runningCount+1)
		dispatcher.scheduleDecision(now, endpoint.throttle.nextStartTime)
	}
}

func (dispatcher *Dispatcher) scheduleDecision(now, deadline time.Duration) {
	if deadline > now {
		dispatcher.timers.schedule(deadline, func() {})
	}
}

// updateEndpoint processes the report of a call whose state does not reflect it yet.
func (run *Run) updateEndpoint(now time.Duration, call *call, report *pb.CallReport) {
	endpoint, timeout := call.endpoint, run.getTimeout()
	window := &endpoint.window
	window.advanceTime(now, endpoint.runningCount)
	window.timeout, endpoint.burstSize = timeout.Seconds(), 0
	if !window.batch.isOver {
		window.endBatchSearch(now, endpoint.runningCount, report.GetOutcome())
	}
	if run.reliesOnCache() {
		window.observeCache()
	}
	window.current.endedSlotTime += (now - call.startTime).Seconds()
	// The start of a prefetched call is known only to within the delay of a report.
	hasTimedOut := report.GetOutcome() == pb.Outcome_OUTCOME_FAILED && now-call.startTime >= timeout-timeout/16
	switch outcome := report.GetOutcome(); {
	case outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		window.observeSuccess(now, call, endpoint.runningCount)
	case hasTimedOut:
		failureCount := 0
		if retry := run.agents[call.Agent].retry; retry != nil {
			failureCount = retry.billedFailureCount
		}
		window.observeTimeout(call, endpoint.runningCount, failureCount)
	case outcome == pb.Outcome_OUTCOME_REJECTED:
		retryAfter := report.GetRetryAfter().AsDuration()
		if report.GetHttpStatus() == statusConflict {
			retryAfter = 0
		}
		endpoint.throttle.observeRejection(now, call, retryAfter, window.reference.getGoodput())
		run.dispatcher.scheduleDecision(now, endpoint.throttle.nextStartTime)
	}
	if endpoint.observeOutcome(now, call, report, hasTimedOut) {
		run.dispatcher.nextHealthCheckTime = now
	}
}

// endPauses lets an operator who has raised a quota override a long Retry-After.
func (run *Run) endPauses() {
	for _, route := range run.routes {
		route.throttle.nextStartTime = 0
	}
}

// exportLimits returns what a successor needs to neither overload the run's endpoints nor start slowly.
func (run *Run) exportLimits() map[uint64]*pb.EndpointLimits {
	exported := map[uint64]*pb.EndpointLimits{}
	for _, route := range run.routes {
		window, throttle := &route.window, &route.throttle
		if !route.hasLimits() {
			continue
		}
		limits := &pb.EndpointLimits{
			Window: float32(window.limit), SaturatedLatencySeconds: float32(window.heldLatency),
			RejectionTolerance: float32(throttle.tolerance), PauseSeconds: float32(throttle.pauseSeconds),
			RemainingPauseSeconds: float32(max(0, throttle.nextStartTime-run.dispatcher.decisionTime).Seconds()),
		}
		if window.phase == phaseDecreasing || window.phase == phaseIncreasing {
			limits.Window = float32(window.fallbackLimit)
		}
		if throttle.mode != throttleOff {
			// The present rate may be a probe far above the limit.
			limits.CallsPerSecond = float32(max(throttle.baseRate, throttle.getRate()/2))
		}
		if throttle.mode == throttleConcurrency {
			limits.ConcurrentCalls = float32(throttle.level)
		}
		exported[route.hash] = limits
	}
	return exported
}

// hasLimits is false until a call has been reported or limits have been inherited.
func (endpoint *endpoint) hasLimits() bool { return endpoint.window.timeout > 0 }

// inheritLimits applies the predecessor's limits to the endpoints of a worker that made calls under it. Without such
// a worker, the run may be resuming after any time and with another server at the same URL, so it starts slowly.
func (run *Run) inheritLimits(now time.Duration, worker *worker) {
	if len(run.inheritedLimits) == 0 || worker.callCounts[run.uid] == 0 {
		return
	}
	for _, route := range run.routes {
		limits := run.inheritedLimits[route.hash]
		if !(limits.GetWindow() >= 1) || route.hasLimits() {
			continue
		}
		window, throttle := &route.window, &route.throttle
		window.limit, window.timeout = float64(limits.GetWindow()), run.getTimeout().Seconds()
		window.batch.isOver = window.limit != initialWindow // Only a response or a timeout has changed it.
		if window.heldLatency = float64(limits.GetSaturatedLatencySeconds()); window.heldLatency > 0 {
			window.endDecrease(now, window.limit)
		}
		if rate := float64(limits.GetCallsPerSecond()); rate > 0 {
			throttle.throttleLimits = newRateLimits(rate)
			if throttle.level = float64(limits.GetConcurrentCalls()); throttle.level >= 1 {
				throttle.mode = throttleConcurrency
			}
		}
		throttle.tolerance = float64(limits.GetRejectionTolerance())
		throttle.pauseSeconds = float64(limits.GetPauseSeconds())
		throttle.nextStartTime = now + numeric.ConvertSeconds(float64(limits.GetRemainingPauseSeconds()))
		throttle.lastActiveTime, throttle.current.startTime = throttle.nextStartTime, now
		run.dispatcher.scheduleDecision(now, throttle.nextStartTime)
	}
}
