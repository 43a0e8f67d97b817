package admission

import (
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// On its way to the endpoint, a call is assumed to overtake at most maxOvertakenCount others.
const maxOvertakenCount = InitialWindow

// Adaptive is the Controller that needs no configuration. It combines
// a window, for an endpoint that queues, and a throttle, for one that rejects.
type Adaptive struct {
	window   window
	throttle throttle
	// burstSize counts the calls that have started since the latest End.
	burstSize int32
}

// Snapshot is the state of a controller when a call started.
type Snapshot struct {
	delivery deliveryCounts
	// concurrency includes the call.
	concurrency int32
	// burstIndex counts the calls that started before it with no End in between.
	burstIndex  int32
	cycleNumber uint32
}

// getMinArrivalConcurrency returns a lower bound on the calls that the endpoint held once this one had arrived.
// The calls of a burst take different workers and connections, so a late one may be the first in the endpoint's queue.
// The successCount calls that succeeded during it were not behind it.
func (snapshot *Snapshot) getMinArrivalConcurrency(successCount float64) float64 {
	overtakenCount := max(0, float64(min(snapshot.burstIndex, maxOvertakenCount))-successCount)
	return float64(snapshot.concurrency) - overtakenCount
}

// NewAdaptive returns the controller of an endpoint about which nothing is known.
func NewAdaptive() *Adaptive { return &Adaptive{window: window{limit: InitialWindow}} }

// SetWindow replaces the current limit on concurrent calls, which then continues to adapt.
func (controller *Adaptive) SetWindow(callCount float64) { controller.window.limit = callCount }

// GetLimits implements Controller.
func (controller *Adaptive) GetLimits() Limits {
	window, throttle := &controller.window, &controller.throttle
	limits := Limits{
		MaxRunningCount: window.limit, NextStartTime: throttle.nextStartTime, TimerDeadline: window.batch.deadline,
		SaturatingCount: math.Inf(1), CallsPerSecond: math.Inf(1), HasQueue: window.hasQueue(),
	}
	if window.phase == phaseGrowing && limits.HasQueue {
		limits.SaturatingCount = 0
	} else if window.phase != phaseGrowing && !window.lacksQueue() {
		// A window is held at up to margin / decrease times the calls that saturate the endpoint.
		limits.SaturatingCount = window.limit * coarseSteps.decrease / coarseSteps.margin
	}
	switch throttle.mode {
	case throttleOff:
		limits.MaxAssignedCount, limits.SpareCount = window.limit, min(window.limit/2, limits.SaturatingCount)
	case throttleConcurrency:
		limits.MaxRunningCount = min(limits.MaxRunningCount, throttle.getConcurrencyLimit())
	case throttleSlowStart, throttleRate:
		limits.CallsPerSecond = throttle.getRate()
	}
	return limits
}

// ObserveStart implements Controller.
func (controller *Adaptive) ObserveStart(now time.Duration, start Start) Snapshot {
	window, throttle, runningCount := &controller.window, &controller.throttle, start.RunningCount+1
	window.advanceTime(now, start.RunningCount)
	snapshot := Snapshot{
		delivery: window.delivery, concurrency: int32(runningCount),
		burstIndex: controller.burstSize, cycleNumber: throttle.cycleNumber,
	}
	controller.burstSize++
	if start.MayAwaitBatch && !window.batch.isOver {
		window.scheduleBatchSearch(now, runningCount, start.Timeout.Seconds())
	}
	if !start.IsAdopted {
		throttle.observeStart(now, runningCount)
	}
	return snapshot
}

// ObserveEnd implements Controller.
func (controller *Adaptive) ObserveEnd(now time.Duration, end End) {
	window := &controller.window
	window.advanceTime(now, end.RunningCount)
	window.timeout = end.Timeout.Seconds()
	controller.burstSize = 0
	if !window.batch.isOver {
		window.endBatchSearch(now, end.RunningCount, end.Outcome)
	}
	if end.HasPrefixCache {
		window.observeCache()
	}
	window.current.endedSlotTime += (now - end.StartTime).Seconds()
	switch {
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		window.observeSuccess(now, &end)
	case end.HasTimedOut:
		window.observeTimeout(&end)
	case end.Outcome == pb.Outcome_OUTCOME_REJECTED:
		controller.throttle.observeRejection(now, &end, window.reference.getGoodput())
	}
}

// ObserveTimer implements Controller.
func (controller *Adaptive) ObserveTimer(deadline time.Duration) {
	controller.window.continueBatchSearch(deadline)
}

// AssumeCapacity implements Controller. Any measurement overrides the assumption.
func (controller *Adaptive) AssumeCapacity(callCount float64) {
	if !controller.hasMeasurements() {
		controller.SetWindow(max(controller.window.limit, callCount))
	}
}

// CancelRetryAfter implements Controller.
func (controller *Adaptive) CancelRetryAfter() { controller.throttle.nextStartTime = 0 }

// hasMeasurements is false until a call has ended or a state has been imported.
func (controller *Adaptive) hasMeasurements() bool { return controller.window.timeout > 0 }

// Export implements Controller.
func (controller *Adaptive) Export(now time.Duration) *pb.EndpointLimits {
	if !controller.hasMeasurements() {
		return nil
	}
	window, throttle := &controller.window, &controller.throttle
	state := &pb.EndpointLimits{
		Window: float32(window.limit), SaturatedLatencySeconds: float32(window.heldLatency),
		RejectionTolerance: float32(throttle.tolerance), PauseSeconds: float32(throttle.pauseSeconds),
		RemainingPauseSeconds: float32(max(0, throttle.nextStartTime-now).Seconds()),
	}
	if window.phase == phaseDecreasing || window.phase == phaseIncreasing {
		state.Window = float32(window.fallbackLimit)
	}
	if throttle.mode != throttleOff {
		// The present rate may be a probe far above the limit.
		state.CallsPerSecond = float32(max(throttle.baseRate, throttle.getRate()/2))
	}
	if throttle.mode == throttleConcurrency {
		state.ConcurrentCalls = float32(throttle.level)
	}
	return state
}

// Import implements Controller.
func (controller *Adaptive) Import(now time.Duration, state *pb.EndpointLimits, timeout time.Duration) bool {
	if isValid := state.GetWindow() >= 1; !isValid || controller.hasMeasurements() {
		return false
	}
	window, throttle := &controller.window, &controller.throttle
	window.limit, window.timeout = float64(state.GetWindow()), timeout.Seconds()
	window.batch.isOver = window.limit != InitialWindow // Only a response or a timeout has changed it.
	window.heldLatency = float64(state.GetSaturatedLatencySeconds())
	if window.heldLatency > 0 {
		window.endDecrease(now, window.limit)
	}
	if rate := float64(state.GetCallsPerSecond()); rate > 0 {
		throttle.throttleLimits = newRateLimits(rate)
		throttle.level = float64(state.GetConcurrentCalls())
		if throttle.level >= 1 {
			throttle.mode = throttleConcurrency
		}
	}
	throttle.tolerance = float64(state.GetRejectionTolerance())
	throttle.pauseSeconds = float64(state.GetPauseSeconds())
	throttle.nextStartTime = now + numeric.ConvertSeconds(float64(state.GetRemainingPauseSeconds()))
	throttle.lastActiveTime, throttle.current.startTime = throttle.nextStartTime, now
	return true
}
