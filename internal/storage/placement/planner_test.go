package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestPlaceShard_BalancesReplicasAndLeaders(t *testing.T) {
	for _, replicaCount := range []int{MinReplicaCount, MaxReplicaCount} {
		for nodeCount := replicaCount; nodeCount <= 15; nodeCount++ {
			layout := &pb.ClusterLayout{NodeIds: listNodeIDs(nodeCount), ReplicaCount: int32(replicaCount)}
			replicaCounts, leaderCounts := make([]int, nodeCount), make([]int, nodeCount)
			for shard := range 40 {
				nodeIDs := PlaceShard(layout, shard)
				require.Len(t, sortUnion(nodeIDs), replicaCount)
				leaderCounts[nodeIDs[0]-1]++
				for _, id := range nodeIDs {
					replicaCounts[id-1]++
				}
				for _, counts := range [][]int{replicaCounts, leaderCounts} {
					require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, "shard %d: %v", shard, counts)
				}
			}
		}
	}
}

func TestPlanner_SurvivesThreeSuccessiveLosses(t *testing.T) {
	c := startCluster(t, 6, 6, 3)
	for _, id := range []uint64{1, 2, 3} {
		c.stopNodes(id)
		c.advanceTime(2 * testHealingDelay)
		require.NotContains(t, c.countVoters(), id)
	}
	require.Equal(t, map[uint64]int{4: 6, 5: 6, 6: 6}, c.countVoters())

	c.startNodes(1, 2, 3)
	c.advanceTime(time.Minute)
	require.Equal(t, map[uint64]int{1: 3, 2: 3, 3: 3, 4: 3, 5: 3, 6: 3}, c.countVoters())
}

func TestPlanner_MovesNothingWithoutAFailure(t *testing.T) {
	for name, disturb := range map[string]func(*testCluster){
		"repeated brief outages": func(c *testCluster) {
			for range 3 {
				c.stopNodes(5)
				c.advanceTime(testHealingDelay - time.Second)
				c.startNodes(5)
				c.advanceTime(stableUptime + time.Second)
			}
		},
		"broken link to the controller": func(c *testCluster) {
			c.isCut = func(from, to uint64) bool { return from == 5 && to == 1 }
		},
		"long outage of shard 0": func(c *testCluster) {
			c.stopNodes(2, 3)
			c.advanceTime(3 * testHealingDelay)
			c.startNodes(2)
			c.advanceTime(testHealingDelay / 2)
			c.startNodes(3)
		},
		"healing disabled": func(c *testCluster) {
			c.nodes[1].core.config.HealingDelay = 0
			c.stopNodes(5)
		},
	} {
		c := startCluster(t, 6, 6, 3)
		disturb(c)
		c.advanceTime(3 * testHealingDelay)
		require.EqualValues(t, 1, c.stored.Version, name)
	}
}

func TestPlanner_HealsAroundAServerThatKeepsCrashing(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	for range 5 {
		c.stopNodes(3)
		c.advanceTime(testHealingDelay / 2)
		c.startNodes(3)
		c.advanceTime(time.Second)
	}
	require.Equal(t, []uint64{1, 2, 4}, c.groups[0].voters)
}

func TestPlanner_CancelsHealingWhenTheServerReturns(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.copyDuration = time.Minute
	c.stopNodes(3)
	c.advanceTime(2 * testHealingDelay)
	require.EqualValues(t, 4, c.groups[0].learner)
	require.True(t, c.nodes[4].state.Report.Server.IsReady, "a move's target must stay ready")
	c.startNodes(3)
	c.advanceTime(5 * time.Second)
	require.Equal(t, map[uint64]int{1: 1, 2: 1, 3: 1}, c.countVoters())
}

func TestPlanner_ReplacesATargetThatFails(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	c.copyDuration = testHealingDelay
	c.stopNodes(3)
	c.advanceTime(testHealingDelay + 3*time.Second)
	c.stopNodes(c.groups[0].learner)
	c.advanceTime(3 * testHealingDelay)
	require.Equal(t, map[uint64]int{1: 1, 2: 1, 5: 1}, c.countVoters())
}

func TestPlanner_WaitsForATargetWithFreeSpace(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	c.nodes[4].input.FreeDiskBytes, c.nodes[5].input.MaxReplicaCount = 14<<30, 0
	c.stopNodes(3)
	c.advanceTime(3 * testHealingDelay)
	require.Equal(t, map[uint64]int{1: 1, 2: 1, 3: 1}, c.countVoters())
	c.nodes[4].input.FreeDiskBytes = 15 << 30
	c.advanceTime(5 * time.Second)
	require.Equal(t, map[uint64]int{1: 1, 2: 1, 4: 1}, c.countVoters())
}

func TestHealth_NamesWhatEachTargetOfABlockedMoveLacks(t *testing.T) {
	for name, change := range map[string]*pb.MembershipChange{
		"decommission": {DecommissionedIds: []uint64{3}}, "growth": {ReplicaCount: 5}, "healing": nil,
	} {
		c := startCluster(t, 5, 1, 3)
		listProblems := func() []string {
			c.advanceTime(2 * testHealingDelay)
			return c.nodes[2].core.GetHealth().CapacityProblems
		}
		c.nodes[4].input.FreeDiskBytes, c.nodes[5].input.MaxReplicaCount = 3<<30, 0
		require.Empty(t, listProblems(), "no move is needed")
		require.NoError(t, c.commitMap(change))
		if change == nil {
			c.stopNodes(3)
		}
		require.Equal(t, []string{
			"server 4 has no room for a replica: it needs 14.5 GiB of free disk space and has 3.00 GiB",
			"server 5 has no room for a replica: its limit on open files (ulimit -Hn) is too low",
		}, listProblems(), name)
		c.nodes[4].input.FreeDiskBytes = 15 << 30
		require.Equal(t, name == "growth", len(listProblems()) > 0, "only growth needs both servers")
	}
}

func TestHealth_ReportsNoProblemForMovesThatAreQueuedBehindOthers(t *testing.T) {
	c := startCluster(t, 3, 6, 3)
	c.copyDuration = time.Hour
	c.addNodes(4, 5)
	c.nodes[5].input.FreeDiskBytes = 0
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{3}}))
	c.advanceTime(testHealingDelay)
	require.Empty(t, c.nodes[2].core.GetHealth().CapacityProblems)
}

func TestPlanner_GrowsAndRetiresWithTheFewestCopies(t *testing.T) {
	c := startCluster(t, 3, 12, 0)
	c.copyDuration = 2 * time.Second
	c.addNodes(4, 5, 6)
	for range time.Minute / UpdateInterval {
		c.advanceTime(UpdateInterval)
		learnerCounts := map[uint64]int{}
		for _, group := range c.groups {
			learnerCounts[group.learner]++
		}
		require.LessOrEqual(t, max(learnerCounts[4], learnerCounts[5], learnerCounts[6]), maxIncomingCount)
	}
	require.Equal(t, map[uint64]int{1: 6, 2: 6, 3: 6, 4: 6, 5: 6, 6: 6}, c.countVoters())
	require.Equal(t, 1, c.groups[0].electionCount, "balancing moved the coordinator")

	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{1, 2, 3}}))
	c.advanceTime(time.Minute)
	require.Equal(t, map[uint64]int{4: 12, 5: 12, 6: 12}, c.countVoters())
	require.Equal(t, 36, c.copyCount)
	require.Equal(t, 2, c.groups[0].electionCount)
	leaderCounts := map[uint64]int{}
	for _, shard := range c.stored.Shards {
		leaderCounts[shard.NodeIds[0]]++
	}
	require.Equal(t, map[uint64]int{4: 4, 5: 4, 6: 4}, leaderCounts)

	retired := c.nodes[2]
	require.ErrorIs(t, retired.refusal, ErrRemoved)
	retired.core.AdoptMap(c.stored)
	c.advanceTime(UpdateInterval)
	require.ErrorIs(t, retired.state.Err, ErrDecommissioned)
	_, err := New(retired.config, retired.record)
	require.ErrorIs(t, err, ErrRemoved)
}

func TestPlanner_ChangesTheReplicaCount(t *testing.T) {
	c := startCluster(t, 5, 5, 3)
	for _, count := range []int{5, 3} {
		require.NoError(t, c.commitMap(&pb.MembershipChange{ReplicaCount: int32(count)}))
		c.advanceTime(time.Minute)
		require.Equal(t, map[uint64]int{1: count, 2: count, 3: count, 4: count, 5: count}, c.countVoters())
		c.startNodes(2)
	}
}

func TestPlanner_KeepsZonesApartWherePossible(t *testing.T) {
	c := startCluster(t, 6, 6, 3, "a", "a", "b", "b", "c", "c")
	requireZoneCount := func(expected int) {
		t.Helper()
		for _, group := range c.groups {
			var zones []string
			for _, id := range c.listRunningIDs(group.voters) {
				zones = append(zones, c.nodes[id].config.Zone)
			}
			require.Len(t, zones, 3)
			require.Len(t, sortUnion(zones), expected)
		}
	}
	requireZoneCount(3)
	require.Equal(t, map[uint64]int{1: 3, 2: 3, 3: 3, 4: 3, 5: 3, 6: 3}, c.countVoters())
	require.Zero(t, c.copyCount)
	for index, id := range []uint64{5, 6} {
		c.stopNodes(id)
		c.advanceTime(time.Minute)
		requireZoneCount(3 - index)
	}
	c.startNodes(6)
	c.advanceTime(time.Minute)
	requireZoneCount(3)
}

func TestPlanner_RemovesAServerDespiteABrokenLinkToAnother(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	c.isCut = func(from, to uint64) bool { return min(from, to) == 1 && max(from, to) == 5 }
	c.advanceTime(5 * time.Second)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(5 * time.Minute)
	require.Equal(t, pb.ServerState_SERVER_STATE_REMOVED, findServer(c.stored, 4).GetState())
}

func TestPlanner_RemovesAServerThatReceivesNothing(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.nodes[3].input.Replicas = map[int]Replica{0: {}}
	c.isCut = func(_, to uint64) bool { return to == 3 }
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{3}}))
	c.advanceTime(time.Minute)
	require.True(t, isRemoved(findServer(c.stored, 3)))
}

func TestPlanner_HealsTwoServersThatHearOnlyEachOther(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	isFirewalled := func(id uint64) bool { return id == 3 || id == 4 }
	c.isCut = func(from, to uint64) bool { return isFirewalled(to) && !isFirewalled(from) }
	c.advanceTime(2 * testHealingDelay)
	require.ElementsMatch(t, []uint64{1, 2, 5}, c.stored.Shards[0].NodeIds)
}
