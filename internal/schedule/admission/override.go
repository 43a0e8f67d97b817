package admission

import (
	"time"

	"outstep/internal/pb"
)

const (
	// An interval has at least overrideRoundCount latencies and minOverrideSamples results.
	overrideRoundCount, minOverrideSamples = 4, 16
	// An override needs a share of rejections above minOverrideShare, and begins with minOverrideCount calls.
	minOverrideShare, minOverrideCount = 0.6, 8
	// An override must multiply the goodput by minOverrideGain.
	minOverrideGain = 3
	// After failed overrides, the next one waits for up to maxSkippedIntervals intervals.
	maxSkippedIntervals = 32
)

// override replaces a throttle that has nearly stopped an endpoint which still rejects most calls.
//
// Random rejections at such a share come in series that look like outages, and too few calls succeed for background to
// recognize them. So minOverrideCount calls run unpaced as an experiment. A limit then accepts hardly more than before.
// Otherwise the number doubles in each interval, as long as the rejections for each success stay alike.
type override struct {
	// concurrency is 0 while the throttle applies.
	concurrency float64
	// These describe the current interval.
	startTime                  time.Duration
	successCount, failureCount float64
	// These are from the last interval under the throttle.
	baseGoodput, maxFailuresPerSuccess float64
	// excessCount is a cumulative sum of the failures beyond maxFailuresPerSuccess.
	excessCount float64
	// skipCount intervals remain of the backoffCount that precede the next override.
	skipCount, backoffCount int
}

func (override *override) isOn() bool { return override.concurrency > 0 }

// updateOverride takes every report, after the throttle has.
func (controller *Adaptive) updateOverride(now time.Duration, end *End) {
	override := &controller.override
	switch {
	case !controller.throttle.isOn():
		override.beginInterval(now)
		return
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		override.successCount++
		override.excessCount = max(0, override.excessCount-override.maxFailuresPerSuccess)
	case end.Outcome == pb.Outcome_OUTCOME_REJECTED, end.IsStepFailure,
		override.isOn() && end.Outcome == pb.Outcome_OUTCOME_FAILED:
		override.failureCount++
		override.excessCount++
	}
	seconds, latency := convertToSeconds(max(1, now-override.startTime)), controller.meanSeconds.Value
	goodput := override.successCount / seconds
	// Calls that are still running have been accepted.
	isExcessive := override.excessCount > override.maxFailuresPerSuccess*float64(end.RunningCount+1)
	switch {
	case override.isOn() && (isExcessive || end.AcceptsNoCall):
		override.endAndBackOff()
	case override.successCount == 0, end.StepRetryAfter > 0, seconds < overrideRoundCount*(latency+negligibleSeconds),
		override.successCount+override.failureCount < minOverrideSamples:
		return
	case !override.isOn():
		// Under a quota, the accepted calls follow each other.
		if 2*goodput*latency < minOverrideCount &&
			controller.throttle.history.measureFailureShare() > minOverrideShare {
			override.beginUnlessSkipped(goodput)
		}
	case goodput < minOverrideGain*override.baseGoodput || override.successCount < fewCallCount:
		override.endAndBackOff()
	case maxGain*override.failureCount < override.successCount: // The throttle's state is out of date.
		override.concurrency = 0
		controller.throttle.riseFrom(now, level{concurrency: goodput*latency + minWindow, rate: goodput})
	default:
		if override.concurrency == minOverrideCount { // This interval has measured far more calls than the last.
			override.maxFailuresPerSuccess = override.getFailureBound()
			override.baseGoodput = min(override.baseGoodput, 1/latency)
		}
		override.concurrency, override.backoffCount = 2*max(minOverrideCount, goodput*latency), 0
	}
	override.beginInterval(now)
}

func (override *override) beginInterval(now time.Duration) {
	override.startTime, override.successCount, override.failureCount = now, 0, 0
}

func (override *override) beginUnlessSkipped(goodput float64) {
	switch {
	case override.failureCount < 2*override.successCount:
	case override.skipCount > 0:
		override.skipCount--
	default:
		override.concurrency, override.baseGoodput, override.excessCount = minOverrideCount, goodput, 0
		override.maxFailuresPerSuccess = override.getFailureBound()
	}
}

func (override *override) getFailureBound() float64 {
	return minOverrideGain * override.failureCount / override.successCount
}

func (override *override) endAndBackOff() {
	override.backoffCount = min(3*override.backoffCount+1, maxSkippedIntervals)
	override.concurrency, override.skipCount = 0, override.backoffCount
}
