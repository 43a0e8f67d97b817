package dispatch

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// newFetchingCluster runs agents with large private values against a model without a cache on each worker's loopback.
func newFetchingCluster(t *testing.T, agentCount, stepCount int32, meanLatency time.Duration) *cachingCluster {
	cluster := newCachingCluster(t, agentCount, 10, stepCount, &pb.Model{Urls: []string{"http://127.0.0.1:9000"}})
	cluster.cacheSize, cluster.meanLatency, cluster.fetchTime = 0, meanLatency, 5*time.Millisecond
	for agent := range world.AgentIndex(agentCount) {
		cluster.run.SetFetchesPrivate(agent, true)
	}
	return cluster
}

func (cluster *cachingCluster) addMachines(count int, slotCount int32) {
	for range count {
		id := len(cluster.workers)
		cluster.AddWorker(cluster.now,
			&pb.Announcement{WorkerId: uint64(id), Machine: strconv.Itoa(id), SlotCount: slotCount})
	}
	setWindows(cluster.run, 1e6)
}

func TestHolders_KeepAnAgentOnItsMachine(t *testing.T) {
	cluster := newFetchingCluster(t, 300, 40, time.Second)
	cluster.addMachines(6, 128)
	cluster.runToEnd()
	require.Less(t, cluster.moveCount, len(cluster.starts)/20)
}

func TestHolders_PaceMovesWhileCallsAreShort(t *testing.T) {
	cluster := newFetchingCluster(t, 600, 100, 2*time.Millisecond)
	cluster.addMachines(6, 64)
	cluster.runToEnd()
	require.Less(t, cluster.moveCount, len(cluster.starts)/100)
	require.Zero(t, cluster.run.ready.GetStatistics().CacheGain)
}

func TestHolders_LeaveNoSlotIdleWhileCallsAreLong(t *testing.T) {
	cluster := newFetchingCluster(t, 3000, 8, time.Second)
	cluster.addMachines(300, 4)
	cluster.runUntil(func() bool {
		require.False(t, cluster.run.ready.Len() > 0 && cluster.run.routes.HasOpenRoute(cluster.now, false))
		return false
	})
}

func TestHolders_PaceMovesOnlyIfFetchesAreSlow(t *testing.T) {
	for fetchTime, expected := range map[time.Duration]bool{time.Millisecond: false, 30 * time.Millisecond: true} {
		cluster := newFetchingCluster(t, 1000, 8, 100*time.Millisecond)
		cluster.fetchTime = fetchTime
		cluster.addMachines(100, 4)
		hasIdledSlot := false
		cluster.runUntil(func() bool {
			hasIdledSlot = cluster.run.ready.Len() > 0 && cluster.run.routes.HasOpenRoute(cluster.now, false)
			return hasIdledSlot
		})
		require.Equal(t, expected, hasIdledSlot, "fetchTime %v", fetchTime)
	}
}

func TestHolders_MoveAgentsToNewWorkers(t *testing.T) {
	measureWallTime := func(initialCount int) float64 {
		cluster := newFetchingCluster(t, 2000, 30, 2*time.Millisecond)
		cluster.addMachines(initialCount, 16)
		cluster.runUntil(func() bool { return cluster.run.GetLowestClock() >= 2 })
		startTime := cluster.now
		cluster.addMachines(8-initialCount, 16)
		cluster.runToEnd()
		return (cluster.now - startTime).Seconds()
	}
	require.Less(t, measureWallTime(1), 1.25*measureWallTime(8))
}

func TestHolders_DoNotStallWhenCallsFailAndAHolderLeaves(t *testing.T) {
	for _, slotCount := range []int32{1, 8, 64} {
		cluster := newFetchingCluster(t, 600, 30, 2*time.Millisecond)
		cluster.failureShare = 0.002
		cluster.addMachines(int(256/slotCount), slotCount)
		cluster.runUntil(func() bool { return cluster.now < cluster.run.ready.GetNextMoveTime() })
		require.Less(t, cluster.run.GetLowestClock(), cluster.run.lastStep, "moves were never paced")
		cluster.RemoveWorker(cluster.now, 0)
		cluster.DrainWorker(1)
		cluster.runToEnd()
		require.Equal(t, cluster.run.lastStep, cluster.run.GetLowestClock())
	}
}
