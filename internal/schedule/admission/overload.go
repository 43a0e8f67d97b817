package admission

import "math"

// The latest backgroundCallCount calls below the limit determine the share of failures that load does not cause.
const backgroundCallCount, maxBackgroundShare = 128, 0.75

// overloadDetector tells the failures that load causes from the background of those that occur at any load.
//
// A cut must prove itself: failures that continue after it, below a load that the endpoint has
// accepted, are background. Only an excess over the background is overload.
type overloadDetector struct {
	// sampleCount calls have started below the limit since the last measurement expired.
	backgroundShare, sampleCount float64
	// excess is a cumulative sum (CUSUM) of the failures beyond the background, up to the call of lastIndex.
	excess    float64
	lastIndex int64
	// failureCount covers the current cycle. skippedCount calls after lastIndex do not count.
	failureCount, skippedCount float64
	// descent totals the consecutive cycles with many failures. maxRate is its highest goodput so far.
	descent cycle
	maxRate float64
}

// cycle describes the calls between two cuts.
type cycle struct{ acceptedCount, failureCount, seconds float64 }

// addCycle reports whether the cuts have failed: they have lowered goodput to rate, but failures continue as before.
// Above a true limit, goodput stays constant while the load falls.
func (detector *overloadDetector) addCycle(acceptedCount, seconds, rate float64) (isFutile bool) {
	descent := &detector.descent
	descent.acceptedCount += acceptedCount
	descent.failureCount += detector.failureCount
	descent.seconds += seconds
	hasManyFailures := priorCallCount*detector.failureCount > acceptedCount
	detector.failureCount = 0
	if descent.acceptedCount >= priorCallCount {
		detector.maxRate = max(detector.maxRate, descent.acceptedCount/descent.seconds)
	}
	isFutile = hasManyFailures && rate*fineStep*coarseStep < detector.maxRate
	if isFutile {
		share := descent.failureCount / (descent.failureCount + descent.acceptedCount)
		detector.backgroundShare = min(max(detector.backgroundShare, share), maxBackgroundShare)
	}
	if isFutile || !hasManyFailures {
		detector.descent, detector.maxRate = cycle{}, 0
	}
	return isFutile
}

func (detector *overloadDetector) countCallBelowLimit() {
	detector.sampleCount++
	detector.backgroundShare -= detector.backgroundShare * detector.getWeight()
}

// getWeight returns that of one call in backgroundShare.
func (detector *overloadDetector) getWeight() float64 {
	return 1 / min(backgroundCallCount, backgroundCallCount/4+detector.sampleCount)
}

// addFailure takes the index of the call in order of start. It returns the failures that chance does not explain.
func (detector *overloadDetector) addFailure(index int64, isBelowLimit bool) (excess float64) {
	callCount := float64(max(0, index-detector.lastIndex))
	skippedCount := min(detector.skippedCount, max(0, callCount-1))
	callCount, detector.skippedCount = callCount-skippedCount, detector.skippedCount-skippedCount
	share := detector.backgroundShare * math.Exp(-callCount/trustedResponseCount) // an unconfirmed share expires
	detector.excess = 1 + max(0, detector.excess-callCount*(2*share+1.0/cycleCallCount)/(1+share))
	detector.backgroundShare, detector.lastIndex = share, max(index, detector.lastIndex)
	detector.failureCount++
	if isBelowLimit {
		// The share is that among the calls that follow an accepted one. Independent
		// failures are as frequent there, whereas those of a limit follow each other.
		increase := (share + min(1, max(0, callCount-1))) * detector.getWeight()
		detector.backgroundShare = min(share+increase, maxBackgroundShare)
	}
	// The background reaches this threshold less than once in 500 calls.
	return detector.excess - min(12*math.Sqrt(share), 3.5+8*share)
}

func (detector *overloadDetector) resetExcess(index int64) {
	detector.excess, detector.skippedCount, detector.lastIndex = 0, 0, index
}
