package order

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// addPairs draws heavy-tailed latencies under a load that varies 100-fold between pairs.
func addPairs(estimator *gainEstimator, random *rand.Rand, count int, hitRatio float64) {
	for range count {
		load := float64(time.Second) * (1 + 99*random.Float64())
		drawLatency := func() float64 { return load * (0.3 + math.Exp(1.1*random.NormFloat64()-0.95)) }
		cold, warm := time.Duration(drawLatency()), time.Duration(hitRatio*drawLatency())
		estimator.AddPair(callResult{latency: cold, slotTime: cold}, callResult{latency: warm, slotTime: warm})
	}
}

// A million agents yield 100,000 pairs in about 6 steps.
func TestGainEstimator_DoesNotMistakeNoiseForACacheInLongRuns(t *testing.T) {
	mistakeCount := 0
	for seed := range uint64(20) {
		var estimator gainEstimator
		random := rand.New(rand.NewPCG(seed, 1))
		for range 100_000 {
			addPairs(&estimator, random, 1, 1)
			if estimator.GetGain() > 0 {
				mistakeCount++
				break
			}
		}
	}
	require.Zero(t, mistakeCount)
}

func TestGainEstimator_ComparesTheTimePerTokenWithTheTimeInASlot(t *testing.T) {
	measureGain := func(cold, warm callResult) float64 {
		var estimator gainEstimator
		for range 100 {
			estimator.AddPair(cold, warm)
		}
		return estimator.GetGain()
	}
	require.InDelta(t, 0.5, measureGain(callResult{latency: 3, slotTime: 3}, callResult{latency: 1, slotTime: 1}), 1e-9)
	require.Zero(t, measureGain(callResult{latency: 3, slotTime: 500}, callResult{latency: 1, slotTime: 500}))
	require.Zero(t, measureGain(callResult{latency: 3, slotTime: 3, outputTokenCount: 30},
		callResult{latency: 1, slotTime: 1, outputTokenCount: 10}))
}

func TestGainEstimator_FollowsACacheThatComesAndGoes(t *testing.T) {
	for seed := range uint64(20) {
		var estimator gainEstimator
		random := rand.New(rand.NewPCG(seed, 0))
		addPairs(&estimator, random, 50, 0.35)
		require.InDelta(t, 0.43, estimator.GetGain(), 0.15)
		addPairs(&estimator, random, 8*pairWindow, 1.05)
		require.Zero(t, estimator.GetGain())
		addPairs(&estimator, random, 4*pairWindow, 0.85)
		require.InDelta(t, 0.07, estimator.GetGain(), 0.03)
	}
}

func TestGainEstimator_TrustsReportedCachedTokensAfterTwoPairs(t *testing.T) {
	var estimator gainEstimator
	for range 2 {
		require.Zero(t, estimator.GetGain())
		estimator.AddCachedShares(0, 0.9)
	}
	require.InDelta(t, 0.56, estimator.GetGain(), 0.01)
	for range 20 {
		estimator.AddCachedShares(0.9, 0.9)
	}
	require.Zero(t, estimator.GetGain(), "the cache holds the whole town")
}

func TestGainEstimator_IgnoresAPrefixThatAllAgentsShare(t *testing.T) {
	var estimator gainEstimator
	for range 10_000 {
		estimator.AddCachedShares(0.5, 0.6)
	}
	require.Zero(t, estimator.GetGain())
}
