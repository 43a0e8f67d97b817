package order

import "math"

const (
	// pairWindow is the number of pairs after which a sample's weight has fallen to 1/e.
	pairWindow = 1024
	// A gain counts from startScore standard errors until it falls below stopScore, if it suffices for a block.
	startScore = 3.5
	stopScore  = 2

	// cachedTokenCost is the assumed cost of a cached prompt token, in time or in money, relative to an uncached one.
	cachedTokenCost = 0.2
	// Token counts have no noise, so two clear pairs reach minTokenGainSum. Prompts of
	// different lengths that share a prefix stay below minTokenGain.
	minTokenGainSum, minTokenGain = 0.9, 0.08
)

// gainEstimator measures whether a call is faster if its agent was called recently. It compares pairs of a
// warm and a cold call that started together, so the load on the service cancels out. Without a
// cache the two are exchangeable, so each sample is symmetric about 0 under any latency distribution, and a
// sum of such samples exceeds startScore times their norm with probability below exp(-startScore^2 / 2).
// That bounds one test. The test is repeated as the window moves, so the threshold rises until the probability in the
// nth window is lower by a factor of n^2. Their sum over a run of any length is then below twice that of one test.
type gainEstimator struct {
	// Weighted sums. squareSum has the squares of the weighted samples.
	weight, sum, squareSum float64
	isSignificant          bool
	totalPairCount         int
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

// AddPair compares the time for each output token, which removes most of the variance. The difference is relative to
// the time in a slot, because a faster model gains nothing for calls that spend their time elsewhere.
func (estimator *gainEstimator) AddPair(cold, warm callResult) {
	coldScale := max(1, warm.outputTokenCount) / max(1, cold.outputTokenCount)
	sample := (coldScale*float64(cold.latency) - float64(warm.latency)) /
		(coldScale*float64(cold.slotTime) + float64(warm.slotTime))
	estimator.totalPairCount++
	estimator.weight = pairDecay*estimator.weight + 1
	estimator.sum = pairDecay*estimator.sum + sample
	estimator.squareSum = pairDecay*pairDecay*estimator.squareSum + sample*sample
	minScore := math.Sqrt(startScore*startScore + 4*math.Log1p(float64(estimator.totalPairCount)/pairWindow))
	if estimator.isSignificant {
		minScore = stopScore
	}
	estimator.isSignificant = estimator.sum >
		max(minScore*math.Sqrt(estimator.squareSum), estimator.weight/depthPerGain)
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

// HasCachedTokens reports whether the server has reported cached tokens.
func (estimator *gainEstimator) HasCachedTokens() bool { return estimator.tokenSum != 0 }

// CountPairs returns the number of pairs that the estimate rests on.
func (estimator *gainEstimator) CountPairs() int { return int(estimator.weight) }
