package admission

import (
	"math"

	"outstep/internal/schedule/numeric"
)

// At most about maxTrust failures for each concurrent call are tolerated before the cuts test them again.
const maxTrust = 32

// background recognizes failures that occur at any load.
//
// Above a true limit, goodput stays constant while the level falls. So if failures continue below a goodput that
// was reached in spite of them, the cuts are futile. They are undone, and a number of failures is tolerated. That
// number is small at first, so that a wrong verdict costs little, and grows with each verdict that confirms it.
type background struct {
	toleratedCount, trust float64
	// The cuts since descent have left a goodput of at least provenRate.
	descent    mark
	provenRate float64
	// cutCount decays with accepted calls. clusterCount counts the consecutive cuts with few of those between them.
	cutCount, clusterCount float64
	// meanGap is the number of accepted calls between the failures before a verdict.
	// excess is a cumulative sum (CUSUM) of the later failures beyond three times that frequency.
	meanGap numeric.RunningMean
	excess  float64
	// hasLimit is set if the endpoint also has a true limit. rateEvidence is from before the failures were frequent.
	hasLimit     bool
	rateEvidence float64
}

// observeQuietCalls ends the tolerance once failures have ended. Isolated ones do not turn the throttle on.
func (background *background) observeQuietCalls(quietCount float64, runningCount int, isOn bool) {
	minCount := float64(quietCallCount + runningCount)
	if quietCount > 2*minCount {
		background.trust = 0
	}
	if quietCount > minCount && isOn {
		background.toleratedCount = 0
	} else if quietCount > minCount {
		background.toleratedCount = math.Ceil(probeShare / 2 * float64(runningCount))
	}
}

// tolerateFailure takes a failure that follows acceptedCount calls, and reports whether it is background.
func (throttle *throttle) tolerateFailure(acceptedCount float64) bool {
	background := &throttle.background
	if background.toleratedCount > 0 && background.trust > 0 {
		odds := min(maxGain, 1/background.meanGap.Value)
		background.excess = 1 + max(0, background.excess-3*odds*acceptedCount)
		if background.excess > fewCallCount*(1+2*odds) {
			background.toleratedCount, background.trust = 0, background.trust/maxGain
			if throttle.outage.pollCount < fewCallCount {
				throttle.bestLoad, background.hasLimit = throttle.getLoad(throttle.latency)*(1-2*rateStep), true
			}
		}
	} else {
		background.excess = 0
		background.meanGap.AddSample(min(acceptedCount, maxGain*background.meanGap.Value+fewCallCount), fewCallCount)
	}
	isTolerated := background.toleratedCount > 0
	background.toleratedCount = max(0, background.toleratedCount-1)
	return isTolerated
}

// checkDescent follows a cut from the level before, and undoes the cuts if they are futile.
func (throttle *throttle) checkDescent(before level, failure mark, acceptedCount float64, wasSearching bool) {
	background, latency := &throttle.background, throttle.latency
	background.clusterCount++
	if acceptedCount >= fewCallCount || wasSearching && throttle.failedLoad > 0 {
		background.clusterCount = 0
	}
	if !before.isOn() || background.descent == (mark{}) || latency == 0 {
		background.descent, background.provenRate, background.cutCount = failure, 0, 0
		return
	}
	count, seconds := background.descent.measureUntil(failure)
	if count*rateStep > 2*fewCallCount+throttle.cutLoad { // Futile cuts would have been noticed by now.
		background.trust, background.hasLimit = background.trust/2, background.trust < rateStep
	}
	if acceptedCount*probeShare > 1 && background.trust < rateStep {
		background.rateEvidence = throttle.rateEvidence
	}
	background.cutCount = 1 + max(0, background.cutCount-probeShare*acceptedCount)
	if seconds > latency {
		background.provenRate = max(background.provenRate, (count-math.Sqrt(count))/seconds)
	}
	isBelowGoodput := background.cutCount >= fewCallCount/2 &&
		minGain*before.getLoad(latency) < background.provenRate*latency
	// Frequent failures lower the level faster than its goodput can be measured.
	hasCollapsed := background.clusterCount >= fewCallCount &&
		(throttle.failedLoad == 0 || 2*throttle.cutLoad < throttle.bestLoad)
	if hasCollapsed {
		throttle.rate = max(throttle.rate, throttle.bestLoad/fewCallCount/latency)
	}
	if isBelowGoodput || hasCollapsed {
		throttle.undoCuts()
	}
}

func (throttle *throttle) undoCuts() {
	background := &throttle.background
	background.trust = min(max(0.5, maxGain*background.trust), maxTrust)
	throttle.rate = max(throttle.rate, (1+3*rateStep)*background.provenRate) // That is a lower bound.
	if background.trust > 1 {
		throttle.rateEvidence = background.rateEvidence
	}
	if background.trust > maxGain {
		throttle.rate = max(throttle.rate, throttle.bestLoad/minGain/throttle.latency)
	}
	throttle.concurrency = max(throttle.concurrency, math.Ceil(throttle.rate*throttle.latency))
	throttle.cutLoad, throttle.outage.quotaSize = throttle.getLoad(throttle.latency), 0
	load := max(throttle.concurrency, throttle.bestLoad) * min(1, maxGain*background.trust/maxTrust)
	background.toleratedCount = background.trust * (fewCallCount + load)
	background.descent, background.clusterCount = mark{}, min(background.clusterCount, fewCallCount/2)
}
