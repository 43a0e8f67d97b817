package locality

import (
	"math"
	"time"
)

const (
	// pairWindow is the number of pairs after which a sample's weight has fallen to 1/e.
	pairWindow = 1024
	// A gain counts from startScore standard errors until it falls below stopScore.
	startScore = 3.5
	stopScore  = 2
)

// GainEstimator measures whether a call is faster if its agent was called recently. It compares pairs of a
// warm and a cold call that started together, so the load on the service cancels out. Without a
// cache the two are exchangeable, so each sample is symmetric about 0 under any latency distribution, and a
// sum of such samples exceeds startScore times their norm with probability below exp(-startScore^2 / 2).
// That bounds one test, and each pair repeats it, so a long run has a few brief periods with a small false gain.
type GainEstimator struct {
	// Weighted sums. squareSum has the squares of the weighted samples.
	weight, sum, squareSum float64
	isSignificant          bool
}

// AddPair records the latencies of two successful calls.
func (estimator *GainEstimator) AddPair(cold, warm time.Duration) {
	const decay = 1 - 1.0/pairWindow
	sample := float64(cold-warm) / float64(max(cold+warm, 1))
	estimator.weight = decay*estimator.weight + 1
	estimator.sum = decay*estimator.sum + sample
	estimator.squareSum = decay*decay*estimator.squareSum + sample*sample
	minScore := startScore
	if estimator.isSignificant {
		minScore = stopScore
	}
	estimator.isSignificant = estimator.sum > minScore*math.Sqrt(estimator.squareSum)
}

// GetGain returns the mean of (cold - warm) / (cold + warm), or 0 unless that is significantly positive.
func (estimator *GainEstimator) GetGain() float64 {
	if !estimator.isSignificant {
		return 0
	}
	return estimator.sum / estimator.weight
}

// CountPairs returns the number of pairs that the estimate rests on.
func (estimator *GainEstimator) CountPairs() int { return int(estimator.weight) }
