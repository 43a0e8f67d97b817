package admission

import (
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// An interval has at least one latency and minOverrideSamples results.
	minOverrideSamples = 16
	// An override begins with minOverrideCount calls, once a failure has followed minIsolatedShare of the successes.
	minOverrideCount, minIsolatedShare = 8, 0.5
	// An override must multiply the goodput by minOverrideGain.
	minOverrideGain = 3
	// After failed overrides, the next one waits for up to maxSkippedIntervals intervals of fewCallCount successes.
	maxSkippedIntervals = 32
	// Up to maxBackgroundOdds failures for each success, background can take over.
	// More than maxRandomOdds count as a limit.
	maxBackgroundOdds, maxRandomOdds = 1.5, 13
)

// override replaces a throttle that has nearly stopped an endpoint which still fails most calls.
//
// Random failures at such a share come in series that look like outages, and too few calls succeed for background to
// recognize them. So minOverrideCount calls run unpaced as an experiment. A limit then accepts hardly more than before.
// Otherwise the number doubles in each interval, as long as the failures for each success stay alike.
type override struct {
	// concurrency is 0 while the throttle applies.
	concurrency float64
	// These describe the current interval.
	startTime                  time.Duration
	successCount, failureCount float64
	// isolatedShare is the share of the recent successes whose next call failed.
	isolatedShare numeric.RunningMean
	// successIndex, unless 0, is a success that isolatedShare does not include yet.
	successIndex int64
	// The calls up to onIndex began before the throttle was on. A limit accepts those of a burst in any order, so
	// an isolated one counts only if the polls after it fail too.
	onIndex          int64
	hasIsolatedBurst bool
	// acceptedCount calls were accepted before the override.
	acceptedCount float64
	// These are from the last interval under the throttle. baseGoodput is 0 once the experiment has succeeded.
	baseGoodput, baseSeconds, maxFailuresPerSuccess float64
	// These are from the first interval of the override.
	baseSuccessCount, baseFailureCount float64
	// excessCount is a cumulative sum of the failures beyond maxFailuresPerSuccess.
	excessCount float64
	// skipCount intervals remain of the backoffCount that precede the next override.
	skipCount, backoffCount int
}

func (override *override) isOn() bool { return override.concurrency > 0 }

// updateOverride takes every report, after the throttle has.
func (controller *Adaptive) updateOverride(now time.Duration, end *End) {
	override, throttle := &controller.override, &controller.throttle
	switch {
	case !throttle.isOn():
		override.beginInterval(now)
		override.isolatedShare, override.hasIsolatedBurst = numeric.RunningMean{}, false
		override.onIndex = throttle.history.startCount
		return
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && override.isOn() &&
		fewCallCount*convertToSeconds(now-end.StartTime) < override.baseSeconds: // It may have passed no limit.
	case end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		override.successCount++
		override.excessCount = max(0, override.excessCount-override.maxFailuresPerSuccess)
	case end.Outcome == pb.Outcome_OUTCOME_REJECTED, end.IsStepFailure,
		end.Outcome == pb.Outcome_OUTCOME_FAILED && !end.HasTimedOut:
		override.failureCount++
		override.excessCount++
	}
	if override.isOn() {
		controller.continueOverride(now, end)
	} else {
		controller.beginOverrideIfStopped(now, end)
	}
}

func (override *override) beginInterval(now time.Duration) {
	override.startTime, override.successCount, override.failureCount = now, 0, 0
}

func (override *override) getGoodput(now time.Duration) float64 {
	return override.successCount / convertToSeconds(max(1, now-override.startTime))
}

func (override *override) getFailureBound() float64 {
	share := min(override.isolatedShare.Value+1.0/fewCallCount, restoredShare)
	odds := min(override.failureCount/max(1, override.successCount), 2*fewCallCount)
	return minOverrideGain * max(share/(1-share), odds)
}

func (controller *Adaptive) beginOverrideIfStopped(now time.Duration, end *End) {
	override, throttle := &controller.override, &controller.throttle
	if override.sampleSuccess(&throttle.history); end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		override.successIndex = end.Snapshot.index
	}
	if override.hasIsolatedBurst && throttle.outage.isActive && override.isolatedShare.SampleCount == 0 {
		override.isolatedShare = numeric.RunningMean{Value: 1, SampleCount: chanceCount + 1}
		override.hasIsolatedBurst = false
	}
	// Under a quota, the accepted calls follow each other. Under a limit on concurrency, many run at a failure.
	isStopped := override.isolatedShare.Value > minIsolatedShare && override.isolatedShare.SampleCount > chanceCount &&
		override.failureCount >= max(chanceCount, override.successCount/2) &&
		end.RunningCount <= minWindow && end.Outcome != pb.Outcome_OUTCOME_SUCCEEDED && throttle.retryAfter == 0
	if isStopped && override.skipCount == 0 {
		override.baseGoodput = max(min(override.getGoodput(now), throttle.rate), throttle.getMinRate())
		override.excessCount, override.baseSeconds = 0, controller.meanSeconds.Value
		override.concurrency = max(minOverrideCount,
			2*minOverrideGain*min(override.baseGoodput*controller.meanSeconds.Value, minOverrideCount/2))
		override.maxFailuresPerSuccess = override.getFailureBound()
		override.acceptedCount = throttle.history.countAccepted(throttle.history.startCount)
		override.beginInterval(now)
	} else if override.successCount >= fewCallCount ||
		override.skipCount > 0 && throttle.outage.isActive && override.failureCount >= fewCallCount {
		override.skipCount = max(0, override.skipCount-1)
		override.beginInterval(now)
	}
}

// sampleSuccess updates isolatedShare once the call after the latest success has started.
func (override *override) sampleSuccess(history *history) {
	index := override.successIndex
	if index <= max(0, history.startCount-historySize+fewCallCount) || index >= history.startCount {
		return
	}
	override.successIndex = 0
	hasFailed := func(index int64) bool { return index > 0 && history.results[index%historySize] == resultFailed }
	switch {
	case index <= override.onIndex:
		override.hasIsolatedBurst = override.hasIsolatedBurst || hasFailed(index-1) && hasFailed(index+1)
	case !hasFailed(index + 1):
		override.isolatedShare.AddSample(0, fewCallCount)
	default: // Polls give few successes, so each counts again for each of the failures before it.
		override.isolatedShare.AddSample(1, fewCallCount)
		for earlier := index - 1; earlier >= index-chanceCount && hasFailed(earlier); earlier-- {
			override.isolatedShare.AddSample(1, fewCallCount)
		}
	}
}

func (controller *Adaptive) continueOverride(now time.Duration, end *End) {
	override, throttle, latency := &controller.override, &controller.throttle, controller.meanSeconds.Value
	goodput, seconds := override.getGoodput(now), convertToSeconds(now-override.startTime)
	load := goodput * latency
	// Calls that are still running have been accepted.
	isExcessive := override.excessCount > override.maxFailuresPerSuccess*float64(end.RunningCount+chanceCount)
	if override.baseGoodput > 0 { // Under a limit, most running calls are about to fail.
		acceptedCount := throttle.history.countAccepted(throttle.history.settledIndex) - override.acceptedCount
		isExcessive = override.failureCount > override.maxFailuresPerSuccess*(max(0, acceptedCount)+1)
	}
	switch {
	case isExcessive || end.AcceptsNoCall:
		override.endAndBackOff()
	case seconds < 2*(latency+negligibleSeconds) || override.successCount < fewCallCount ||
		override.successCount+override.failureCount < minOverrideSamples:
		return
	case goodput < minOverrideGain*override.baseGoodput:
		// The backoffs of the steps may have bounded the goodput. The next override then begins from a lower one.
		override.endAndBackOff()
		if minGain*override.failureCount < override.maxFailuresPerSuccess*override.successCount {
			override.skipCount /= maxGain
		}
	case override.showsLimit():
		override.backoffCount = max(override.backoffCount, fewCallCount)
		override.endAndBackOff()
	case override.failureCount < maxBackgroundOdds*override.successCount:
		share := override.failureCount / (override.failureCount + override.successCount)
		override.concurrency, override.isolatedShare = 0, numeric.RunningMean{}
		throttle.riseFrom(now, level{concurrency: load + minWindow, rate: goodput})
		if throttle.cutIndex = throttle.history.startCount; share > minBackgroundShare {
			throttle.beginVerdict(share)
		}
	default:
		if override.baseGoodput > 0 { // This interval has measured far more calls than the last.
			override.maxFailuresPerSuccess, override.baseGoodput = override.getFailureBound(), 0
			override.baseSuccessCount, override.baseFailureCount = override.successCount, override.failureCount
		}
		override.concurrency, override.backoffCount = 2*max(minOverrideCount, load), max(0, override.backoffCount-1)
	}
	override.beginInterval(now)
}

// showsLimit reports whether the interval has too many failures for each success to be random. A limit can pass the
// first interval, since it accepts more than the polls before it, but further calls then only fail.
func (override *override) showsLimit() bool {
	odds := override.failureCount / override.successCount
	maxOdds := maxRandomOdds * (1 + 2/math.Sqrt(override.successCount))
	if override.baseGoodput == 0 {
		deviation := math.Sqrt(1/override.successCount + 1/override.baseSuccessCount)
		maxOdds = min(maxOdds, override.baseFailureCount/override.baseSuccessCount*(minGain+chanceCount*deviation))
	}
	return odds > maxOdds
}

func (override *override) endAndBackOff() {
	override.concurrency, override.skipCount = 0, override.backoffCount
	override.backoffCount = min(3*override.backoffCount+2, maxSkippedIntervals)
	if override.skipCount > 0 { // The first failure may be chance.
		override.isolatedShare = numeric.RunningMean{}
	}
}
