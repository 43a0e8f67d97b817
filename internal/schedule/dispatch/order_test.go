package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

var lowestStepFirst = &pb.Model{DispatchOrder: pb.DispatchOrder_DISPATCH_ORDER_LOWEST_STEP}

func TestOrder_KeepsACacheWarmThatLowestStepFirstNeverHits(t *testing.T) {
	for _, urlCount := range []int{1, 4} {
		cluster := newCachingCluster(t, 400, 4, 50, &pb.Model{Urls: buildURLs(urlCount)}, 8, 8)
		cluster.runToEnd()
		require.Greater(t, cluster.getHitShare(), 0.85, "%d URLs", urlCount)
		require.Len(t, cluster.starts, 400*50)
	}
	cluster := newCachingCluster(t, 400, 4, 50, lowestStepFirst, 8, 8)
	cluster.runToEnd()
	require.Less(t, cluster.getHitShare(), 0.01)
}

func TestOrder_KeepsSnapshotsFreshWithoutACache(t *testing.T) {
	cluster := newCachingCluster(t, 400, 4, 50, nil, 8, 8)
	cluster.cacheSize = 0
	cluster.runUntil(func() bool { return cluster.getSkew() > 3 })
	require.EqualValues(t, 50, cluster.run.GetLowestClock())
}

func TestOrder_DoesNotMistakeFasterLaterStepsForACache(t *testing.T) {
	cluster := newCachingCluster(t, 1000, 4, 50, nil, 16)
	cluster.cacheSize, cluster.latencyDecay = 0, 0.1
	cluster.runToEnd()
	// One step's decay looks like a gain of 0.05. Blocks must not multiply it by their depth.
	require.Less(t, cluster.run.ready.GetStatistics().CacheGain, 0.08)
	require.False(t, cluster.run.ready.GetStatistics().HasFoundCache)
}

func TestOrder_DoesNotMistakeFasterIsolatedAgentsForACache(t *testing.T) {
	cluster := newCachingCluster(t, 1000, 200, 50, nil, 64)
	cluster.isolateAgents(500)
	cluster.cacheSize = 0
	cluster.runToEnd()
	// Isolated agents are ready sooner, so more warm calls than cold ones are theirs. Blocks must not amplify that.
	require.Less(t, cluster.run.ready.GetStatistics().CacheGain, 0.05)
	require.False(t, cluster.run.ready.GetStatistics().HasFoundCache)
}

func TestOrder_DoesNotMistakeTheFirstCallsOfABatchForACache(t *testing.T) {
	const batchSize = 50
	fixture := newFixture(t, 1000)
	run := fixture.addRun(5000, 200, &pb.Model{CallsPerEndpoint: 1000})
	for running := fixture.takeStarts(0); run.GetLowestClock() < 10; {
		// The latency of a call depends only on its index in the batch.
		for _, start := range running[:batchSize] {
			fixture.now += time.Millisecond
			fixture.saveSteps(start)
		}
		running = append(running[batchSize:], fixture.takeStarts(0)...)
		require.Zero(t, run.ready.GetStatistics().CacheGain)
	}
	require.Greater(t, run.ready.GetStatistics().PairCount, 100)
}

func TestOrder_ReturnsToLowestStepWithinABlock(t *testing.T) {
	cluster := newCachingCluster(t, 400, 1, 50, nil, 16)
	cluster.runUntil(func() bool { return cluster.getSkew() == 16 })
	cluster.run.SetModel(lowestStepFirst)
	lowestClock, lowestAgentCount := cluster.run.GetLowestClock(), 0
	for agent := range world.AgentIndex(400) {
		if cluster.run.GetClock(agent) == lowestClock {
			lowestAgentCount++
		}
	}
	require.Greater(t, lowestAgentCount, 300)
	cluster.starts = nil
	cluster.runUntil(func() bool { return cluster.run.GetLowestClock() > lowestClock })
	// Each of the 16 slots starts at most 2 higher steps during the last call of the lowest.
	require.InDelta(t, lowestAgentCount+16, len(cluster.starts), 16)
}

func TestOrder_SpendsABudgetOnCompleteSnapshots(t *testing.T) {
	cluster := newCachingCluster(t, 400, 4, 1000, &pb.Model{Budget: usageMap{pb.CallsUsage: 400 * 10.5}}, 16)
	cluster.runToEnd()
	require.EqualValues(t, 10, cluster.run.GetLowestClock())
	require.Greater(t, cluster.getHitShare(), 0.5)
}

func TestOrder_StartsEveryRepeatedStepFirst(t *testing.T) {
	fixture := newFixture(t, 4)
	fixture.addIsolatedAgents(20, nil)
	getSteps := func(starts []Start) (steps []world.AgentStep) {
		for _, start := range starts {
			steps = append(steps, start.AgentStep)
		}
		return steps
	}
	lost := fixture.takeStarts(0)
	fixture.RemoveWorker(fixture.now, 1)
	require.Empty(t, fixture.takeStarts(MaxReconnectTimeout))
	fixture.addWorker(2, 4)
	require.Equal(t, getSteps(lost), getSteps(fixture.takeStarts(0)))
}

func TestAffinity_IsLearnedFromAnnouncedCalls(t *testing.T) {
	fixture := newFixture(t, 4, 4)
	run := fixture.addIsolatedAgents(1, &pb.Model{Urls: buildURLs(5)})
	announced := announceCall(Start{Assignment: Assignment{Call: 1}, Run: run.uid}, false)
	announced.Step, announced.UrlIndex = 1, 2
	fixture.AddWorker(fixture.now, &pb.Announcement{WorkerId: 3, SlotCount: 4, Calls: []*pb.AnnouncedCall{announced}})
	fixture.saveSteps(Start{Assignment: Assignment{3, 1}, Run: run.uid})
	require.EqualValues(t, 3, fixture.takeOneStart(0).Worker)
}

func TestAffinity_FindsCachesThatHoldTheTownOnlyTogether(t *testing.T) {
	for _, slotCount := range []int32{40, 400} {
		cluster := newCachingCluster(t, 400, 4, 60, &pb.Model{Urls: buildURLs(4)}, slotCount)
		cluster.cacheSize = 150
		cluster.runToEnd()
		require.Greater(t, cluster.getHitShare(), 0.85, "%d slots", slotCount)
	}
}

// checkQueue verifies, after a decision, that no queued step is lost and that none waits beside a usable slot.
func (cluster *cachingCluster) checkQueue() {
	run := cluster.run
	listed := map[world.AgentStep]bool{}
	for step := range run.ready.ListSteps() {
		listed[step] = true
	}
	require.Len(cluster.t, listed, run.ready.Len())
	require.LessOrEqual(cluster.t, cluster.getSkew(), run.rules.MaxSkew)
	require.Nil(cluster.t, cluster.selectRun(cluster.now, false))
	for _, worker := range cluster.workers {
		require.LessOrEqual(cluster.t, len(worker.waiting), 1+worker.SlotCount/routing.SlotsPerPrefetchedTask)
	}
}

func TestReadyQueue_StartsEveryStepUnderAnyClusterAndOrder(t *testing.T) {
	var blockCount, waitingCount int
	rapid.Check(t, func(t *rapid.T) {
		agentCount, urls := rapid.Int32Range(1, 120).Draw(t, "agent_count"), buildURLs(4)
		model := &pb.Model{Urls: urls[:rapid.IntRange(1, 4).Draw(t, "url_count")]}
		cluster := newCachingCluster(t, agentCount, rapid.Int32Range(1, 10).Draw(t, "group_size"), 24, model,
			rapid.SliceOfN(rapid.SampledFrom([]int32{1, 2, 8}), 1, 3).Draw(t, "slot_counts")...)
		cluster.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		cluster.failureShare = rapid.SampledFrom([]float64{0, 0.02}).Draw(t, "failure_share")
		run, random := cluster.run, cluster.random
		cluster.runUntil(func() bool {
			if random.IntN(8) == 0 {
				cluster.checkQueue()
			}
			blockCount += int(run.ready.GetStatistics().LastBlockStep)
			waitingCount += run.ready.GetStatistics().WaitListLength
			run.SetFetchesPrivate(world.AgentIndex(random.Int32N(agentCount)), true)
			if random.IntN(500) == 0 {
				run.SetModel(&pb.Model{Urls: urls[random.IntN(4):], DispatchOrder: pb.DispatchOrder(random.IntN(2))})
			}
			return false
		})
		require.EqualValues(t, 24, run.GetLowestClock())
		require.Zero(t, run.ready.Len())
		if cluster.failureShare == 0 {
			require.Len(t, cluster.starts, int(24*agentCount))
		}
	})
	require.Positive(t, min(blockCount, waitingCount))
}

func TestOrder_FillsALargeBlockGradually(t *testing.T) {
	const agentCount, stepCount = 1<<15 + 4000, 4 // A new block takes 1<<15 steps at once.
	cluster := newCachingCluster(t, agentCount, 150, stepCount, nil, 1024)
	cluster.runUntil(func() bool { return cluster.run.ready.GetStatistics().IsFillingBlock })
	require.True(t, cluster.run.ready.GetStatistics().IsFillingBlock)
	cluster.runToEnd()
	require.Len(t, cluster.starts, agentCount*stepCount)
	require.Greater(t, cluster.getHitShare(), 0.4)
}
