package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCacheMonitorReportsOnlyALastingCollapse(t *testing.T) {
	const agentCount = 100
	var monitor cacheMonitor
	progress := &pb.Progress{}
	saveSteps := func(cachedShares ...float64) string {
		monitor.observeProgress(progress, agentCount)
		for _, share := range cachedShares {
			progress = pb.SumProgress([]*pb.Progress{progress, {
				SavedSteps: agentCount, Usage: map[string]float64{"prompt_tokens": 1e5, "cached_tokens": 1e5 * share},
			}})
			monitor.observeProgress(progress, agentCount)
		}
		return monitor.describeCollapse()
	}
	require.Empty(t, saveSteps(0.2, 0.2, 0.2, 0.2, 0, 0, 0, 0), "the cache was never useful")
	for range 4 {
		require.Empty(t, saveSteps(0.8, 0.8, 0.8, 0.8, 0.8, 0, 0.8, 0.8), "all agents miss in one step")
	}
	require.Contains(t, saveSteps(0.02, 0.02, 0.02, 0.02), "from 80% to 2%")
	monitor = cacheMonitor{}
	require.Contains(t, saveSteps(0.02, 0.02, 0.02, 0.02), "from 53% to 2%", "after a failover")
	require.Empty(t, saveSteps(0.7, 0.7, 0.7, 0.7))
}
