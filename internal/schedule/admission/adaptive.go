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
//	calls wait, and finally time out       window, or hangLimit if the others stay fast
//	calls are rejected, or fail at once    throttle
//	calls evict cached prefixes            batchLimit
//
// All three measure intervals in calls and latencies, so the speed of the model changes nothing.
type Adaptive struct {
	window   window
	throttle throttle
	override override
	hangs    hangLimit
	batch    *batchLimit
	search   batchSearch
	// meanSeconds is the latency of the successes that were not instant.
	meanSeconds numeric.RunningMean
	// instantCount counts the consecutive instant responses.
	instantCount int
	// fixedCount, unless 0, replaces window and batch.
	fixedCount float64
	// hasMeasurements is set once a call has ended or a state has been imported.
	hasMeasurements bool
}

// Snapshot is the state of a controller when a call started.
type Snapshot struct {
	delivery
	index int64
	// concurrency includes the call.
	concurrency int32
}

// NewAdaptive returns the controller of an endpoint about which nothing is known. peer, unless nil, is
// the Adaptive of another endpoint of the same run.
func NewAdaptive(peer Controller) Controller {
	controller := &Adaptive{
		window: window{limit: InitialWindow, queueTargetSeconds: math.Inf(1)}, batch: newBatchLimit(),
	}
	if peer != nil {
		controller.batch = peer.(*Adaptive).batch
	}
	controller.batch.endpointCount++
	return controller
}

// SetWindow replaces the current limit on concurrent calls, which then continues to adapt.
func (controller *Adaptive) SetWindow(callCount float64) {
	controller.window.limit, controller.window.isMeasured = callCount, callCount > InitialWindow
}

func (controller *Adaptive) getWindow() float64 {
	window := min(controller.window.getLimit(), controller.batch.getWindow())
	return max(min(window, cmp.Or(controller.hangs.limit, window)), controller.search.getMinWindow())
}

// GetLimits implements Controller.
func (controller *Adaptive) GetLimits() Limits {
	window := cmp.Or(controller.fixedCount, controller.getWindow())
	limits := Limits{
		MaxRunningCount: window, MaxAssignedCount: window, CallsPerSecond: math.Inf(1),
		HasQueue: controller.window.hasQueue, IsFixed: controller.fixedCount > 0,
		MeanSeconds: controller.meanSeconds.Value, NextStartTime: controller.throttle.pauseEndTime,
		SaturatingCount: controller.batch.getWindow() / maxGain,
	}
	if controller.window.isSaturated && !limits.IsFixed {
		limits.SaturatingCount = window / maxGain
	} else if limits.HasQueue && controller.window.queueTargetSeconds < minGain*limits.MeanSeconds {
		limits.SaturatingCount = 0
	}
	limits.SpareCount = min(window/2, limits.SaturatingCount)
	if controller.override.isOn() {
		limits.MaxRunningCount = min(window, controller.override.concurrency)
		limits.MaxAssignedCount, limits.SpareCount, limits.ToleratesRejections = 0, 0, true
	} else if controller.throttle.isOn() {
		controller.throttle.restrictLimits(&limits)
	}
	return limits
}

// ObserveStart implements Controller.
func (controller *Adaptive) ObserveStart(now time.Duration, start Start) Snapshot {
	throttle := &controller.throttle
	if !start.IsAdopted {
		controller.window.current.startCount++
		if controller.override.isOn() {
			throttle.history.addStart()
		} else {
			throttle.observeStart(now, controller.window.eventTime, start.RunningCount)
		}
	}
	controller.window.advanceTime(now, start.RunningCount)
	return Snapshot{controller.window.delivery, throttle.history.startCount, int32(start.RunningCount + 1)}
}

// isInstant reports whether a response was so fast that the service has not called its model.
func isInstant(seconds, meanSeconds float64) bool {
	return 4*seconds < negligibleSeconds && 32*seconds < meanSeconds
}

// ObserveEnd implements Controller.
func (controller *Adaptive) ObserveEnd(now time.Duration, end End) {
	window, throttle, mean := &controller.window, &controller.throttle, &controller.meanSeconds
	// A late report postpones the start time of the call that waited behind it.
	seconds := convertToSeconds(max(now-end.StartTime, end.ModelLatency))
	if !end.IsStartTimeKnown && throttle.isPacing() { // Little's law gives the latency of an adopted call.
		seconds = max(seconds, float64(end.RunningCount)/throttle.rate)
	}
	controller.hasMeasurements = true
	window.advanceTime(now, end.RunningCount)
	if end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		controller.search.observeSuccess(now, &end)
	} else if end.HasTimedOut {
		controller.search.observeTimeout(now, &end, window.successCount-end.Snapshot.successCount)
	}
	switch {
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && isInstant(seconds, mean.Value):
		controller.instantCount++
		if controller.instantCount > fastResponsesPerCall+end.RunningCount { // They are now the typical ones.
			*mean, window.provisionalLimit = numeric.RunningMean{}, 0
		}
		throttle.observeUnusedCall(&end)
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		if mean.SampleCount > 0 && isInstant(mean.Value, seconds) {
			// The responses so far were instant ones.
			*mean = numeric.RunningMean{}
			if throttle.isOn() {
				throttle.riseFrom(now, level{concurrency: float64(end.RunningCount), rate: throttle.getMinRate()})
			}
			window.forgetInstantResponses(seconds)
		}
		controller.instantCount = 0
		concurrency := float64(max(end.RunningCount, int(end.Snapshot.concurrency), InitialWindow/2))
		if throttle.isPacing() { // At a low rate, a few old slow calls would otherwise keep the rate low for hours.
			concurrency = min(concurrency, max(0.5, maxGain*throttle.rate*throttle.peakSeconds))
		}
		if !window.spansOutage(now, &end, mean.Value) || mean.SampleCount == 0 {
			mean.AddSample(seconds, maxGain*concurrency)
		}
		window.observeSuccess(now, &end, seconds, mean.Value)
		controller.hangs.observeSuccess(now, seconds, mean.Value)
		if !controller.override.isOn() {
			throttle.observeSuccess(now, &end, mean.Value, controller.hangs.answeredCount)
		}
		if end.IsStartTimeKnown && controller.fixedCount == 0 {
			controller.batch.observeSuccess(now, &end, seconds, window.hasQueue && window.isSaturated)
			window.followProbe(controller.batch.isProbing, seconds-end.getOwnDelay(seconds), end.RunningCount)
		}
	case end.HasTimedOut:
		isHung := window.isHung(&end, mean.Value)
		if isHung {
			controller.hangs.observeHang(now, &end, mean.Value)
		}
		window.observeTimeout(&end, isHung)
	case controller.override.isOn():
		throttle.history.addFailure(end.Snapshot.index)
	case end.Outcome == pb.Outcome_OUTCOME_REJECTED, end.Outcome == pb.Outcome_OUTCOME_FAILED,
		// Among background failures, a step also fails repeatedly by chance.
		end.IsStepFailure && throttle.background.isActive:
		throttle.observeFailure(now, &end, window.successCount-end.Snapshot.successCount)
	default:
		throttle.observeUnusedCall(&end)
	}
	controller.updateOverride(now, &end)
	if end.AcceptsNoCall {
		throttle.waitForRetryAfter(now, &end)
	}
}

// AssumeCapacity implements Controller. Any measurement overrides the assumption.
func (controller *Adaptive) AssumeCapacity(callCount float64) {
	if !controller.hasMeasurements {
		controller.SetWindow(max(controller.window.limit, callCount))
	}
}

// FixConcurrency implements Controller.
func (controller *Adaptive) FixConcurrency(callCount int) { controller.fixedCount = float64(callCount) }

// CancelRetryAfter implements Controller.
func (controller *Adaptive) CancelRetryAfter() {
	controller.throttle.pauseEndTime, controller.throttle.paceTime = 0, 0
}

// DiscardFailures implements Controller. The level rises from the current load, since the endpoint may have a limit.
func (controller *Adaptive) DiscardFailures(now time.Duration) {
	if throttle := &controller.throttle; throttle.isOn() {
		throttle.riseFrom(now, level{concurrency: throttle.getLoad() + minWindow, rate: throttle.rate})
		controller.override = override{}
	}
}

// Export implements Controller.
func (controller *Adaptive) Export(now time.Duration) *pb.EndpointLimits {
	if !controller.hasMeasurements {
		return nil
	}
	window, throttle := &controller.window, &controller.throttle
	state := &pb.EndpointLimits{
		Window:                float32(controller.getWindow()),
		PauseSeconds:          float32(throttle.retryAfter.Seconds()),
		RemainingPauseSeconds: float32(max(0, throttle.pauseEndTime-now).Seconds()),
	}
	if window.isSaturated || controller.batch.getWindow() < window.getLimit() {
		state.SaturatedLatencySeconds = float32(controller.meanSeconds.Value)
	}
	if throttle.isPacing() {
		state.CallsPerSecond = float32(throttle.rate)
	} else if throttle.isOn() {
		state.ConcurrentCalls = float32(throttle.concurrency)
	}
	return state
}

// Import implements Controller.
func (controller *Adaptive) Import(now time.Duration, state *pb.EndpointLimits) bool {
	if isValid := state.GetWindow() >= 1; !isValid || controller.hasMeasurements {
		return false
	}
	window, throttle := &controller.window, &controller.throttle
	controller.hasMeasurements = true
	controller.SetWindow(float64(state.GetWindow()))
	window.isSaturated = state.GetSaturatedLatencySeconds() > 0
	inherited := level{concurrency: float64(state.GetConcurrentCalls()), rate: float64(state.GetCallsPerSecond())}
	if inherited.rate > 0 && !inherited.isOn() {
		inherited.concurrency, inherited.rateEvidence = 1, maxRateEvidence
	}
	throttle.restartAt(now, inherited)
	throttle.retryAfter = numeric.ConvertSeconds(float64(state.GetPauseSeconds()))
	throttle.pauseEndTime = now + numeric.ConvertSeconds(float64(state.GetRemainingPauseSeconds()))
	return true
}
