package admission

import (
	"math"

	"outstep/internal/schedule/numeric"
)

const (
	// A log likelihood ratio of alarmEvidence is odds of about 100 to 1.
	alarmEvidence = 4.7
	// The probes of a true limit cause a smaller share of failures than minBackgroundShare.
	minBackgroundShare = 0.04
	// A verdict needs minCutCount cuts, which have cost farShare of the best load or two standard deviations of it.
	minCutCount, farShare = 5, 0.375
	// The first drop follows firstPeriod failures, or starts at once if their share exceeds suspiciousShare.
	firstPeriod, suspiciousShare = 24, 0.3
	// A drop refutes the verdict if failures become dropGapRatio times as rare. The share at
	// the full level counts as at most maxShareRatio times that in the drops.
	dropGapRatio, maxShareRatio = 2.5, 1.75
)

// background recognizes failures that occur at any load, and filters them out.
//
// If cuts have brought the level far below the best one and failures continue, their share there is presumed to be
// background. Two experiments test that verdict. The level returns to the best one, where load would raise the share
// and cause an alarm, which is a cut. And at growing intervals the level drops, where load would lower the share.
type background struct {
	verdict
	// excess is a cumulative sum (CUSUM): the log likelihood ratio of three times the odds of failure.
	excess float64
	// cutCount counts the recent cuts. After a wrong verdict, the next one needs backoffCount more of them.
	cutCount, backoffCount float64
	// hasLimit is set if the best level is known to be a true limit.
	hasLimit bool
	// A drop starts from the rate that was accepted since start.
	start mark
	// excess covers the calls up to index, of which the last gap were accepted.
	index int64
	gap   float64
}

// verdict is the hypothesis that a share of calls fails at any load. It is zero unless isActive is set.
type verdict struct {
	// isRestoring is set until the level is back at the best one.
	isActive, isRestoring bool
	// These are the accepted calls for each failure, at any level and at a low one.
	meanGap, lowGap numeric.RunningMean
	// The verdict began at startLoad and the rateEvidence startEvidence. An excess above threshold is an alarm.
	startLoad, startEvidence, threshold float64
	// After remainingCount failures, the level drops from saved, or returns to it. period is that count between drops.
	remainingCount, period float64
	saved                  level
	// The drop refutes the verdict if it lasts for testCount more accepted calls.
	testCount float64
}

// getShare returns the share of calls that may fail by chance.
func (verdict *verdict) getShare() float64 {
	if !verdict.isActive {
		return probeShare
	}
	return 1 / (1 + max(verdict.lowGap.Value/maxShareRatio, verdict.meanGap.Value, 1.0/fewCallCount))
}

// getEvidence returns what a failure adds to excess, and what an accepted call takes from it.
func (verdict *verdict) getEvidence() (failure, success float64) {
	success = math.Log(1 + 2*verdict.getShare())
	return math.Log(3) - success, success
}

// getProbeCost returns the number of consecutive failures that cause a cut. Probes are that many times rarer.
func (verdict *verdict) getProbeCost() float64 {
	if !verdict.isActive {
		return 1
	}
	failure, _ := verdict.getEvidence()
	return verdict.threshold / failure
}

// refuteVerdict ends a verdict, and the drop that has refuted it.
func (throttle *throttle) refuteVerdict() {
	background := &throttle.background
	if background.saved.isOn() {
		throttle.level = background.saved
		throttle.rateEvidence, throttle.isRising = background.startEvidence, false
		throttle.cutLoad = throttle.getLoad()
	}
	background.verdict, background.cutCount = verdict{}, 0
	background.backoffCount = min(2*background.backoffCount+minCutCount, 1/rateStep)
}

// checkQuietCalls follows a success, and ends the verdict if too many calls since the last failure contradict it.
func (throttle *throttle) checkQuietCalls(count float64) {
	switch background := &throttle.background; {
	case background.saved.isOn() && count*background.getShare() > alarmEvidence:
		throttle.refuteVerdict()
	case background.isActive && count*background.getShare() > maxGain*alarmEvidence:
		background.verdict = verdict{}
	}
}

// tolerateFailure takes a failure that follows about gap accepted calls, and reports whether it is background.
// isNew is the result of history.addFailure. Isolated failures do not turn the throttle on.
func (throttle *throttle) tolerateFailure(gap float64, isNew bool) bool {
	background, history := &throttle.background, &throttle.history
	failure, success := background.getEvidence()
	switch {
	case !throttle.isOn():
		background.excess = max(0, background.excess-gap*success) + failure
		return minGain*background.excess <= alarmEvidence
	case !background.isActive, background.excess > background.threshold && (gap <= 0 || !isNew):
		return false
	case background.excess > background.threshold:
		background.excess = 0
	}
	// Only settled calls count, since a burst is reported in any order.
	for background.isActive && max(background.index, throttle.cutIndex) < history.settledIndex {
		background.index = max(background.index, throttle.cutIndex, history.startCount-historySize) + 1
		switch history.results[background.index%historySize] {
		case resultAccepted:
			background.excess, background.gap = max(0, background.excess-success), background.gap+1
		case resultFailed:
			background.excess += failure
			if background.excess > background.threshold {
				return false
			}
			throttle.retestVerdict(background.gap)
			background.gap = 0
		case resultUnused:
		}
	}
	return true
}

// retestVerdict takes a tolerated failure after gap accepted calls, and starts or ends a drop when that is due.
func (throttle *throttle) retestVerdict(gap float64) {
	background := &throttle.background
	background.meanGap.AddSample(gap, 2/rateStep)
	if background.saved.isOn() {
		background.lowGap.AddSample(gap, 1/rateStep)
		background.testCount -= gap
	}
	background.remainingCount--
	switch {
	case background.remainingCount > 0:
	case !background.saved.isOn():
		throttle.dropLevel()
	case background.testCount < 0:
		throttle.refuteVerdict()
	default:
		throttle.level, background.saved, background.backoffCount = background.saved, level{}, 0
		background.period, background.start = min(maxGain*background.period, historySize), throttle.meter.latest
		background.remainingCount = background.period + throttle.getBestLoad()
		throttle.cutIndex = throttle.history.startCount
	}
}

// dropLevel limits both the rate and the concurrency to less than the endpoint has accepted.
func (throttle *throttle) dropLevel() {
	background, share := &throttle.background, throttle.background.getShare()
	background.gap = 0
	background.saved, throttle.cutIndex = throttle.level, throttle.history.startCount
	background.remainingCount = failureSampleCount
	background.testCount = failureSampleCount * dropGapRatio * (1/share - 0.75)
	count, seconds := background.start.measureUntil(throttle.meter.latest)
	factor := 1 - min(0.5, 2*share+2*rateStep)
	// An outage since start would leave so few calls that the drop lasted for minutes.
	minRate := max(throttle.getMinRate(), (1-share)*throttle.getLoad()/throttle.getRoundSeconds()/2)
	throttle.level = level{
		concurrency: max(1, factor*min(throttle.concurrency, throttle.kind.meanLoad.Value+1)),
		rate:        factor * max(count/seconds, minRate), rateEvidence: maxRateEvidence,
	}
}

// testBackground follows the cut for a failure after gap accepted calls, and may begin or refute a verdict.
func (throttle *throttle) testBackground(gap float64, wasSearching bool) {
	background, share := &throttle.background, throttle.history.measureFailureShare()
	if background.cutCount == 0 && !background.isActive {
		background.start = throttle.meter.latest
	}
	if gap*rateStep > 1 {
		background.cutCount = max(0, background.cutCount-1)
	} else if !wasSearching || gap <= chanceCount {
		background.cutCount++
	}
	bestLoad := throttle.getBestLoad()
	isFarBelow := bestLoad-throttle.cutLoad > min(farShare*bestLoad, 2*math.Sqrt(bestLoad)) ||
		throttle.failedLoad == 0 && !background.hasLimit
	hasDescended := throttle.latency > 0 && background.cutCount >= minCutCount+background.backoffCount
	switch {
	case background.isActive:
		background.isRestoring, background.cutCount, background.remainingCount = false, 0, background.remainingCount/2
		isNearStart := 2*throttle.cutLoad <= background.startLoad+min(bestLoad, 2*background.startLoad)
		if isNearStart && !background.saved.isOn() {
			throttle.refuteVerdict()
		}
	case !isFarBelow && gap*minBackgroundShare > 1 && share < minBackgroundShare:
		background.cutCount, background.backoffCount, background.hasLimit = 0, 0, true
		throttle.best.rateEvidence = throttle.rateEvidence
	case isFarBelow && hasDescended && share > probeShare:
		if throttle.beginVerdict(share); share > suspiciousShare {
			throttle.dropLevel()
		}
	}
}

// beginVerdict presumes that share of the calls fails at any load.
func (throttle *throttle) beginVerdict(share float64) {
	background, bestLoad := &throttle.background, throttle.getBestLoad()
	meanGap := numeric.RunningMean{Value: 1/share - 1, SampleCount: failureSampleCount}
	background.excess, background.gap, background.verdict = 0, 0, verdict{
		isActive: true, isRestoring: true, meanGap: meanGap, lowGap: meanGap,
		// A large endpoint has more calls in which a false alarm can occur.
		threshold: alarmEvidence + math.Log(1+bestLoad/maxGain),
		startLoad: throttle.cutLoad, startEvidence: throttle.rateEvidence,
		remainingCount: firstPeriod + bestLoad, period: firstPeriod,
	}
	throttle.concurrency = max(throttle.concurrency, throttle.cutLoad)
	throttle.rateEvidence = throttle.best.rateEvidence
	throttle.isRising, throttle.outage.quotaSize, throttle.meter.anchor = !background.hasLimit, 0, throttle.meter.latest
}
