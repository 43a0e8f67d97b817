package order

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeRunThatWaitsForOutstepIgnoresItsCacheGain(t *testing.T) {
	reliesOnCache := func(agentCount int, isMostlyOverhead bool) bool {
		queue := NewQueue(Config{AgentCount: agentCount})
		for range 100 {
			queue.sampler.estimator.AddPair(2*time.Second, time.Second)
		}
		queue.SetMostlyOverhead(isMostlyOverhead)
		return queue.ReliesOnCache()
	}
	require.False(t, reliesOnCache(minCostlyBlockAgentCount, true))
	require.True(t, reliesOnCache(minCostlyBlockAgentCount, false))
	require.True(t, reliesOnCache(minCostlyBlockAgentCount-1, true))
}
