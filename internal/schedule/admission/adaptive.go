package admission

import (
	"cmp"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// Adaptive is the Controller that needs no configuration. Too many calls do harm in three ways, and
// each has a limit of its own:
//
//	calls time out                         ceiling, or hangLimit if the others stay fast
//	calls only wait, or evict a cache      search, or batching on a GPU
//	calls are rejected, or fail at once    throttle
//
// All three measure intervals in calls and latencies, so the speed of the model changes nothing.
type Adaptive struct {
	ceiling  ceiling
	hangs    hangLimit
	search   *search
	throttle throttle
	// meanSeconds is the latency of the successes that were not instant.
	meanSeconds numeric.RunningMean
	// fixedCount, unless 0, replaces the ceiling and the search.
	fixedCount float64
	// hasMeasurements is set once a call has ended or a state has been imported.
	hasMeasurements bool

	// weight multiplies the window of the search. successGap is the mean increase of
	// search.successCount between two successes of this endpoint, at the last of which it was successIndex.
	weight, successIndex float64
	successGap           numeric.RunningMean
}

// Snapshot is the state of a controller when a call started.
type Snapshot struct {
	delivery
	// concurrency includes the call.
	concurrency int32
	index       int64
}

// NewAdaptive returns the controller of an endpoint about which nothing is known. peer, unless nil, is
// the Adaptive of another endpoint of the same run. They share one search: their calls together
// measure a window sooner, and separate trials would move agents away from their cached prefixes.
func NewAdaptive(peer Controller) Controller {
	controller := &Adaptive{ceiling: ceiling{limit: InitialWindow}, search: newSearch(), weight: 1}
	if peer != nil {
		controller.search = peer.(*Adaptive).search
		controller.successIndex = controller.search.successCount
	}
	return controller
}

// SetWindow replaces the current limit on concurrent calls, which then continues to adapt.
func (controller *Adaptive) SetWindow(callCount float64) { controller.ceiling.limit = callCount }

func (controller *Adaptive) getWindow() float64 {
	window := min(controller.ceiling.limit, math.Floor(controller.weight*math.Ceil(controller.search.window)))
	return min(window, cmp.Or(controller.hangs.limit, window))
}

// GetLimits implements Controller.
func (controller *Adaptive) GetLimits() Limits {
	search, window := controller.search, cmp.Or(controller.fixedCount, controller.getWindow())
	limits := Limits{
		MaxRunningCount: window, MaxAssignedCount: window, CallsPerSecond: math.Inf(1),
		HasQueue: search.hasQueue, IsFixed: controller.fixedCount > 0, MeanSeconds: controller.meanSeconds.Value,
		// The margin of the search leaves a window of up to 3 times the calls that saturate the endpoint.
		SaturatingCount: controller.weight * search.window / 3,
	}
	if search.hasQueue && !search.isSaturated() {
		limits.SaturatingCount = 0
	}
	limits.SpareCount = min(window/2, limits.SaturatingCount)
	limits.NextStartTime = controller.throttle.pauseEndTime
	if controller.throttle.isOn() {
		controller.throttle.restrictLimits(&limits)
	}
	return limits
}

// ObserveStart implements Controller.
func (controller *Adaptive) ObserveStart(now time.Duration, start Start) Snapshot {
	if !start.IsAdopted {
		controller.search.current.startCount++
		controller.throttle.observeStart(now, controller.search.meanSeconds.Value)
	}
	return Snapshot{controller.ceiling.delivery, int32(start.RunningCount + 1), controller.throttle.startCount}
}

// ObserveEnd implements Controller.
func (controller *Adaptive) ObserveEnd(now time.Duration, end End) {
	search, seconds := controller.search, convertToSeconds(now-end.StartTime)
	isFull := float64(end.RunningCount)*fineStep > controller.getWindow()
	controller.hasMeasurements = true
	switch {
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && isInstant(seconds, controller.meanSeconds.Value):
		controller.meanSeconds.Value *= 1 - 1.0/trustedResponseCount
		controller.throttle.skipCall(end.Snapshot.index)
		return
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		controller.meanSeconds.AddSample(seconds, minRoundSize)
		controller.ceiling.observeSuccess(now, &end, seconds, search)
		controller.hangs.observeSuccess(now, seconds, controller.meanSeconds.Value)
		controller.throttle.observeSuccess(end.Snapshot.index)
		controller.updateWeight()
	case end.HasTimedOut:
		if controller.ceiling.isHung(&end) {
			controller.hangs.observeHang(now, &end, controller.meanSeconds.Value)
		}
		mayBeOverload := controller.ceiling.observeTimeout(&end, controller.getWindow())
		if !mayBeOverload {
			return
		}
	case end.Outcome == pb.Outcome_OUTCOME_REJECTED, end.Outcome == pb.Outcome_OUTCOME_FAILED,
		// Under overload, a step also fails repeatedly by chance.
		end.IsStepFailure && controller.throttle.isOn() && end.RunningCount > 1:
		successCount := controller.ceiling.successCount - end.Snapshot.successCount
		controller.throttle.observeFailure(now, &end, search.meanSeconds.Value, successCount)
		return
	default:
		controller.throttle.skipCall(end.Snapshot.index)
		return
	}
	if !end.IsStartTimeKnown {
		return
	}
	if controller.fixedCount > 0 {
		search.meanSeconds = controller.meanSeconds // The throttle needs it, although the search gets no samples.
		return
	}
	search.observeCache(end.HasPrefixCache)
	search.timeoutSeconds = convertToSeconds(end.Timeout)
	search.observeCall(now, &sample{
		startTime: end.StartTime, seconds: cmp.Or(convertToSeconds(end.ModelLatency), seconds),
		startConcurrency: float64(end.Snapshot.concurrency) / controller.weight,
		concurrency:      float64(end.RunningCount) / controller.weight,
		hasTimedOut:      end.HasTimedOut, isFull: isFull,
		outputTokenCount: end.OutputTokenCount, evictedShare: end.estimateEvictedShare(),
		isThrottled: controller.throttle.isOn() && controller.throttle.factor < coarseStep,
	})
}

// updateWeight gives a larger window to an endpoint whose goodput is clearly above the mean, and the same one to all
// others. An endpoint with a share s of the goodput has a mean gap of 1/s, so the mean of all gaps is their number.
func (controller *Adaptive) updateWeight() {
	search := controller.search
	search.successCount++
	maxGap := 8 * max(1, controller.successGap.Value, search.endpointCount.Value) // longer ones are outages
	gap := min(search.successCount-controller.successIndex, maxGap)
	controller.successIndex = search.successCount
	controller.successGap.AddSample(gap, fullRoundSize/4)
	search.endpointCount.AddSample(gap, fullRoundSize)
	if controller.successGap.SampleCount >= minRoundSize {
		controller.weight = max(1, search.endpointCount.Value/controller.successGap.Value/fineStep)
	}
}

// AssumeCapacity implements Controller. Any measurement overrides the assumption.
func (controller *Adaptive) AssumeCapacity(callCount float64) {
	if !controller.hasMeasurements {
		controller.SetWindow(max(controller.ceiling.limit, callCount))
	}
}

// FixConcurrency implements Controller.
func (controller *Adaptive) FixConcurrency(callCount int) { controller.fixedCount = float64(callCount) }

// CancelRetryAfter implements Controller.
func (controller *Adaptive) CancelRetryAfter() {
	controller.throttle.pauseEndTime, controller.throttle.paceTime = 0, 0
}

// Export implements Controller.
func (controller *Adaptive) Export(now time.Duration) *pb.EndpointLimits {
	if !controller.hasMeasurements {
		return nil
	}
	search, throttle := controller.search, &controller.throttle
	state := &pb.EndpointLimits{
		Window:                float32(min(controller.ceiling.limit, search.acceptedWindow)),
		RejectionTolerance:    float32(throttle.detector.backgroundShare),
		PauseSeconds:          float32(throttle.retryAfterSeconds),
		RemainingPauseSeconds: float32(max(0, throttle.pauseEndTime-now).Seconds()),
	}
	if search.acceptedWindow <= controller.ceiling.limit {
		state.SaturatedLatencySeconds = float32(search.meanSeconds.Value)
	}
	if throttle.isPacing() {
		state.CallsPerSecond = float32(throttle.rate * max(1, throttle.factor/coarseStep))
	} else if throttle.isOn() {
		state.ConcurrentCalls = float32(throttle.concurrency * max(1, throttle.factor/coarseStep))
	}
	return state
}

// Import implements Controller.
func (controller *Adaptive) Import(now time.Duration, state *pb.EndpointLimits) bool {
	if isValid := state.GetWindow() >= 1; !isValid || controller.hasMeasurements {
		return false
	}
	search, window := controller.search, float64(state.GetWindow())
	controller.hasMeasurements, controller.ceiling.limit = true, window
	if latency := float64(state.GetSaturatedLatencySeconds()); latency > 0 && !search.isSaturated() {
		search.window, search.acceptedWindow = window, window
		search.nextDecreaseTime = now + numeric.ConvertSeconds(latency/trialCostShare)
	}
	throttle := &controller.throttle
	throttle.rate = float64(state.GetCallsPerSecond())
	throttle.concurrency = max(1, float64(state.GetConcurrentCalls()))
	throttle.detector.sampleCount = backgroundCallCount
	throttle.detector.backgroundShare = min(float64(state.GetRejectionTolerance()), maxBackgroundShare)
	throttle.retryAfterSeconds, throttle.cycleTime = float64(state.GetPauseSeconds()), now
	throttle.cutTime, throttle.depth, throttle.cycleSize = now, 2.0/cycleCallCount, cycleCallCount
	throttle.pauseEndTime = now + numeric.ConvertSeconds(float64(state.GetRemainingPauseSeconds()))
	if state.GetConcurrentCalls() > 0 {
		throttle.factor = 1
	} else if throttle.rate > 0 {
		throttle.factor, throttle.rateEvidence = 1, 1
	}
	return true
}
