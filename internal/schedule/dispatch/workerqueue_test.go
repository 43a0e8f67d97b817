package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// measureAffinity returns the share of calls after step 1 that ran on the agent's previous worker, and the wall time.
func measureAffinity(
	t *testing.T, agentCount, workerCount, slotCount int32, fetchesPrivate bool, cacheSize int,
) (float64, time.Duration) {
	cluster := newCachingCluster(t, agentCount, 1, 40, nil, slices.Repeat([]int32{slotCount}, int(workerCount))...)
	for agent := range world.AgentIndex(agentCount) {
		cluster.run.SetFetchesPrivate(agent, fetchesPrivate)
	}
	cluster.cacheSize = cacheSize
	cluster.runToEnd()
	return 1 - float64(cluster.moveCount)/float64(len(cluster.starts)-int(agentCount)), cluster.now
}

func TestAffinity_KeepsAnAgentOnItsWorker(t *testing.T) {
	share, _ := measureAffinity(t, 48, 6, 16, false, 12)
	require.Greater(t, share, 0.9, "with free slots")
	share, _ = measureAffinity(t, 1000, 6, 16, true, 250)
	require.Greater(t, share, 0.85, "with a private value that is fetched, in blocks")

	for _, workerCount := range []int32{2, 50} {
		share, wallTime := measureAffinity(t, 1000, workerCount, 50/workerCount, true, 0)
		_, wallTimeWithout := measureAffinity(t, 1000, workerCount, 50/workerCount, false, 0)
		require.Greater(t, share, 0.9, "%d workers", workerCount)
		require.InEpsilon(t, wallTimeWithout.Seconds(), wallTime.Seconds(), 0.01)
	}
}

func TestAffinity_ContinuesFromAnnouncedValues(t *testing.T) {
	for _, isRunAddedFirst := range []bool{true, false} {
		cluster := newCachingCluster(t, 3, 1, 1, nil)
		for id, values := range []*pb.CachedValues{
			{Agents: []int32{0, 2, -1, 3}, Steps: []int32{4, 9, 1, 1}},
			{Agents: []int32{0, 1}, Steps: []int32{9, 4}},
			{Agents: []int32{1, 2}, Steps: []int32{9, 4}},
		} {
			values.RunUid = uint64(cluster.run.uid)
			cluster.AddWorker(0,
				&pb.Announcement{WorkerId: uint64(id), SlotCount: 1, CachedValues: []*pb.CachedValues{values}})
			if id == 0 && !isRunAddedFirst {
				cluster.RemoveRun(cluster.run)
				cluster.AddWorker(0,
					&pb.Announcement{WorkerId: uint64(id), SlotCount: 1, CachedValues: []*pb.CachedValues{values}})
			}
		}
		if !isRunAddedFirst {
			cluster.isolateAgents(0)
		}
		cluster.runToEnd()
		for _, start := range cluster.starts {
			require.EqualValues(t, (start.Agent+1)%3, start.Worker)
		}
	}
}
