package order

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

	// cachedTokenCost is the assumed cost of a cached prompt token, in time or in money, relative to an uncached one.
	cachedTokenCost = 0.5
	// Token counts have no noise, so two clear pairs reach minTokenGainSum. Prompts of
	// different lengths that share a prefix stay below minTokenGain.
	minTokenGainSum, minTokenGain = 0.5, 0.05
)

// gainEstimator measures whether a call is faster if its agent was called recently. It compares pairs of a
// warm and a cold call that started together, so the load on the service cancels out. Without a
// cache the two are exchangeable, so each sample is symmetric about 0 under any latency distribution, and a
// sum of such samples exceeds startScore times their norm with probability below exp(-startScore^2 / 2).
// That bounds one test, and each pair repeats it, so a long run has a few brief periods with a small false gain.
type gainEstimator struct {
	// Weighted sums. squareSum has the squares of the weighted samples.
	weight, sum, squareSum float64
	isSignificant          bool
	// The weighted sums of the pairs that report cached tokens.
	tokenWeight, tokenSum float64
}

const pairDecay = 1 - 1.0/pairWindow

// AddCachedShares records the share of each prompt of a pair that the server reports as cached.
// Unlike a latency, it shows a hit even if the call spent most of its time in the server's queue.
func (estimator *gainEstimator) AddCachedShares(cold, warm float64) {
	coldCost, warmCost := 1-(1-cachedTokenCost)*cold, 1-(1-cachedTokenCost)*warm
	estimator.tokenWeight = pairDecay*estimator.tokenWeight + 1
	estimator.tokenSum = pairDecay*estimator.tokenSum + (coldCost-warmCost)/(coldCost+warmCost)
}

// AddPair records the latencies of two successful calls.
func (estimator *gainEstimator) AddPair(cold, warm time.Duration) {
	sample := float64(cold-warm) / float64(max(cold+warm, 1))
	estimator.weight = pairDecay*estimator.weight + 1
	estimator.sum = pairDecay*estimator.sum + sample
	estimator.squareSum = pairDecay*pairDecay*estimator.squareSum + sample*sample
	minScore := startScore
	if estimator.isSignificant {
		minScore = stopScore
	}
	estimator.isSignificant = estimator.sum > minScore*math.Sqrt(estimator.squareSum)
}

// GetGain returns the mean of (cold - warm) / (cold + warm), or 0 unless that is significantly positive.
// It takes the larger of the gains in latency and in the cost of prompt tokens.
func (estimator *gainEstimator) GetGain() (gain float64) {
	if estimator.isSignificant {
		gain = estimator.sum / estimator.weight
	}
	if estimator.tokenSum >= max(minTokenGainSum, minTokenGain*estimator.tokenWeight) {
		gain = max(gain, estimator.tokenSum/estimator.tokenWeight)
	}
	return gain
}

// CountPairs returns the number of pairs that the estimate rests on.
func (estimator *gainEstimator) CountPairs() int { return int(estimator.weight) }
