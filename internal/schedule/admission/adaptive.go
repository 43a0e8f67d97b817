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
	hangs    hangLimit
	batch    *batchLimit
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
	controller.throttle.background.toleratedCount = chanceCount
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
	return min(controller.window.getLimit(), controller.batch.getWindow(), cmp.Or(controller.hangs.limit, math.Inf(1)))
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
	if controller.throttle.isOn() {
		controller.throttle.restrictLimits(&limits)
	}
	return limits
}

// ObserveStart implements Controller.
func (controller *Adaptive) ObserveStart(now time.Duration, start Start) Snapshot {
	throttle := &controller.throttle
	controller.window.advanceTime(now, start.RunningCount)
	if !start.IsAdopted {
		controller.window.current.startCount++
		throttle.observeStart(now)
	}
	return Snapshot{controller.window.delivery, throttle.startCount, int32(start.RunningCount + 1)}
}

// isInstant reports whether a response was so fast that the service has not called its model.
func isInstant(seconds, meanSeconds float64) bool {
	return 4*seconds < negligibleSeconds && 32*seconds < meanSeconds
}

// ObserveEnd implements Controller.
func (controller *Adaptive) ObserveEnd(now time.Duration, end End) {
	window, throttle, mean := &controller.window, &controller.throttle, &controller.meanSeconds
	seconds := convertToSeconds(now - end.StartTime)
	controller.hasMeasurements = true
	window.advanceTime(now, end.RunningCount)
	switch {
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && isInstant(seconds, mean.Value):
		controller.instantCount++
		if controller.instantCount > fastResponsesPerCall+end.RunningCount { // They are now the typical ones.
			*mean, window.provisionalLimit = numeric.RunningMean{}, 0
		}
		throttle.refundCall()
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		if mean.SampleCount > 0 && isInstant(mean.Value, seconds) {
			// The responses so far were instant ones.
			*mean = numeric.RunningMean{}
			if throttle.isOn() {
				throttle.restartAt(now, float64(end.RunningCount))
			}
			window.forgetInstantResponses(seconds)
		}
		controller.instantCount = 0
		concurrency := max(end.RunningCount, int(end.Snapshot.concurrency), InitialWindow/2)
		mean.AddSample(seconds, maxGain*float64(concurrency))
		window.observeSuccess(now, &end, seconds, mean.Value)
		controller.hangs.observeSuccess(now, seconds, mean.Value)
		throttle.observeSuccess(now, &end, mean.Value, controller.hangs.answeredCount)
		if end.IsStartTimeKnown && controller.fixedCount == 0 {
			controller.batch.observeSuccess(now, &end, seconds, window.hasQueue && window.isSaturated)
			// A probe lowers goodput, for which the window would blame its own cut.
			if controller.batch.isProbing && window.restoredLimit > 0 {
				window.restoredLimit, window.settlingCount = 0, float64(end.RunningCount)
			}
		}
	case end.HasTimedOut:
		isHung := window.isHung(&end, mean.Value)
		if isHung {
			controller.hangs.observeHang(now, &end, mean.Value)
		}
		window.observeTimeout(&end, isHung)
	case end.Outcome == pb.Outcome_OUTCOME_REJECTED, end.Outcome == pb.Outcome_OUTCOME_FAILED,
		// Under overload, a step also fails repeatedly by chance.
		end.IsStepFailure && throttle.isOn() && end.RunningCount > 1:
		throttle.observeFailure(now, &end, window.successCount-end.Snapshot.successCount)
	default:
		throttle.refundCall()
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
	throttle.rate = float64(state.GetCallsPerSecond())
	throttle.concurrency = float64(state.GetConcurrentCalls())
	throttle.retryAfter = numeric.ConvertSeconds(float64(state.GetPauseSeconds()))
	throttle.lastFailure.time, throttle.anchor.time, throttle.background.toleratedCount = now, now, 0
	throttle.pauseEndTime = now + numeric.ConvertSeconds(float64(state.GetRemainingPauseSeconds()))
	if throttle.rate > 0 && !throttle.isOn() {
		throttle.concurrency, throttle.rateEvidence = 1, maxRateEvidence
	}
	return true
}
