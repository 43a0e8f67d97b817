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
		estimator.AddPair(time.Duration(drawLatency()), time.Duration(hitRatio*drawLatency()))
	}
}

func TestGainEstimator_RarelyMistakesNoiseForACache(t *testing.T) {
	var estimator gainEstimator
	random, mistakeCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 1_000_000 {
		addPairs(&estimator, random, 1, 1)
		if estimator.GetGain() > 0 {
			mistakeCount++
		}
	}
	require.Less(t, mistakeCount, 10_000)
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
	require.InDelta(t, 0.29, estimator.GetGain(), 0.01)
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
