package admission

const (
	spanCycleCount = 8
	// Rejections seem independent of load once the accepted rate has fallen to
	// minAcceptedShare, or after minExcessCount spans with too many of them.
	minAcceptedShare, minExcessCount = 0.65, 3
	// A guess was right if its tolerance has lasted for this many calls.
	confirmingCallCount = 1000
)

// rejectionTrend detects rejections that a lower rate does not prevent, such as those of an overloaded
// provider. At a true limit, the accepted rate stays the same while the offered one falls.
//
// A limit that has fallen, or a small token bucket, can look the same. Slow start then soon
// exceeds the tolerance, and the next guess waits twice as long as the last.
type rejectionTrend struct {
	span struct {
		cycleCount                         int
		callCount, rejectionCount, seconds float64
	}
	// maxRate is the highest accepted rate of the spanCount spans since the last guess.
	maxRate   float64
	spanCount int
	// excessCount counts those with more rejections than a true limit causes, less those with fewer.
	excessCount int
	guessCount  int
}

// addCycle returns the share of calls that is rejected, if that seems independent of the rate.
func (trend *rejectionTrend) addCycle(callCount, seconds float64, hasPause bool) (share float64, isIndependent bool) {
	if callCount >= confirmingCallCount {
		trend.guessCount = 0
	}
	span := &trend.span
	span.callCount += callCount
	span.seconds += seconds
	span.cycleCount++
	if span.cycleCount < spanCycleCount {
		return 0, false
	}
	share = min(1, span.rejectionCount/span.callCount)
	rate, minRate := (1-share)*span.callCount/span.seconds, minAcceptedShare*trend.maxRate
	switch {
	case hasPause: // a wrong guess would cost many pauses
		minRate /= 2
	case share > 1.25*minRejectionTolerance:
		trend.excessCount++
	default:
		trend.excessCount = max(0, trend.excessCount-1)
	}
	trend.span, trend.maxRate = rejectionTrend{}.span, max(trend.maxRate, rate)
	trend.spanCount++
	isIndependent = (rate < minRate || trend.excessCount >= minExcessCount) &&
		trend.spanCount >= 2<<min(trend.guessCount, 7)
	if isIndependent {
		*trend = rejectionTrend{guessCount: trend.guessCount + 1}
	}
	return share, isIndependent
}
