package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestOnlyALargeRunThatWaitsForOutstepIgnoresItsCacheGain(t *testing.T) {
	reliesOnCache := func(agentCount int, modelLatency time.Duration) bool {
		run := &Run{agents: make([]agentState, agentCount)}
		for range 100 {
			run.sampler.estimator.AddPair(2*time.Second, time.Second)
		}
		run.bottleneckMeter.observeReport(time.Second, &pb.CallReport{LatencyMicroseconds: modelLatency.Microseconds()})
		return run.reliesOnCache()
	}
	require.False(t, reliesOnCache(minCostlyBlockAgentCount, 400*time.Millisecond))
	require.True(t, reliesOnCache(minCostlyBlockAgentCount, 600*time.Millisecond))
	require.True(t, reliesOnCache(minCostlyBlockAgentCount-1, 400*time.Millisecond))
}
