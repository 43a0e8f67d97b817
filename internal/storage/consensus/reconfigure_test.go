package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func forEachPairOfFive(t *testing.T, test func(t *testing.T, group *scriptedGroup, first, second uint64)) {
	for first := uint64(1); first <= 5; first++ {
		for second := first + 1; second <= 5; second++ {
			t.Run(fmt.Sprint(first, " and ", second), func(t *testing.T) {
				test(t, startScriptedGroup(t, 1, 2, 3, 4, 5), first, second)
			})
		}
	}
}

// forEachInterruption starts an operation anew for each point at which a replica's disk has changed during it, and
// calls interrupt there. It returns the number of points.
func forEachInterruption(startOperation func() *scriptedGroup, interrupt func(*scriptedGroup)) int {
	for pointCount := 0; ; pointCount++ {
		group, writeCount := startOperation(), 0
		states := map[*pb.ReplicaState]bool{}
		for _, replica := range group.listRunning() {
			states[replica.disk.GetContents().State] = true
		}
		require.True(group.t, group.runUntil(5*ticksPerSecond, func() bool {
			for _, replica := range group.listRunning() {
				if state := replica.disk.GetContents().State; !states[state] {
					states[state], writeCount = true, writeCount+1
				}
			}
			return writeCount > pointCount || group.isSettled()
		}))
		if group.isSettled() {
			return pointCount
		}
		interrupt(group)
	}
}

func TestFiveReplicasCommitWithAnyTwoDown(t *testing.T) {
	forEachPairOfFive(t, func(t *testing.T, group *scriptedGroup, first, second uint64) {
		group.stopReplica(first)
		group.stopReplica(second)
		require.True(t, group.commitEntry())
	})
}

// The last entry is only on nodes 1 to 3. The group checks that no applied entry is replaced.
func TestFiveReplicasKeepEveryEntryWithAnyTwoDisksLost(t *testing.T) {
	forEachPairOfFive(t, func(t *testing.T, group *scriptedGroup, first, second uint64) {
		group.isDropped = func(message *pb.ReplicaMessage) bool { return message.To > 3 }
		require.True(t, group.commitEntry())
		group.startEmpty(first, second)
		hasEntry := func(id uint64) bool { return id <= 3 && id != first && id != second }
		group.isDropped = func(message *pb.ReplicaMessage) bool { return hasEntry(message.From) }
		group.runTicks(3 * ticksPerSecond)
		require.Nil(t, group.findLeader())

		group.cutLinks()
		group.requireSettled()
		require.Len(t, group.findLeader().self.log.history.Epochs, 1)
	})
}

func TestNumberOfReplicasChangesBothWays(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.setPlacement(Placement{Nodes: []uint64{1, 2, 3, 4, 5}})
	group.startEmpty(4, 5)
	group.requireSettled()
	group.setPlacement(Placement{Nodes: []uint64{3, 4, 5}})
	group.requireSettled()
}

func TestQuorumStaysThreeWhileTwoOfFiveDisksAreReplaced(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	group.startEmpty(4, 5)
	group.requireSettled()
	var voterCounts []int
	for _, configuration := range group.findLeader().self.log.history.Configurations {
		voterCounts = append(voterCounts, len(makeConfState(configuration).Voters))
	}
	require.Equal(t, []int{5, 5, 5, 4, 5, 4, 5}, voterCounts)
}

func TestLeaderHandsOverBeforeItsReplicaMoves(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	term, leaderlessCount := group.replicas[1].self.term, 0
	group.setPlacement(Placement{Nodes: []uint64{4, 2, 3}})
	group.startEmpty(4)
	require.True(t, group.runUntil(ticksPerSecond, func() bool {
		if group.findLeader() == nil {
			leaderlessCount++
		}
		return group.isSettled()
	}))
	require.Less(t, leaderlessCount, 4*roundsPerTick, "the shard had no leader for a whole tick")
	require.Equal(t, term+1, group.findLeader().self.configuration.Term, "the term of the removal")
}

func TestMoveSurvivesTheLossOfAnyNodeAtAnyPoint(t *testing.T) {
	for _, desired := range [][]uint64{{1, 2, 4}, {4, 2, 3}} {
		for lost := uint64(1); lost <= 4; lost++ {
			require.Greater(t, forEachInterruption(func() *scriptedGroup {
				group := startScriptedGroup(t, 1, 2, 3)
				group.setPlacement(Placement{Nodes: desired})
				group.startEmpty(4)
				return group
			}, func(group *scriptedGroup) {
				disk := group.stopReplica(lost)
				require.True(t, group.commitEntry(), "a move to %v without node %d", desired, lost)
				group.restartReplica(lost, disk)
				group.requireSettled()
			}), 15)
		}
	}
}

// Nodes 2 and 3 need the vote of node 4, whose log is greater. Node 4 takes itself for a learner.
func TestPromotedLearnerIsElectedAlthoughNoLeaderToldIt(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	leader := group.replicas[1]
	promotionIndex := leader.self.log.lastIndex + 2
	group.setPlacement(Placement{Nodes: []uint64{1, 2, 4}})
	group.startEmpty(4)
	require.True(t, group.runUntil(ticksPerSecond, func() bool { return leader.self.log.lastIndex == promotionIndex }))
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		if message.To == 4 {
			return message.Raft.GetCommit() >= promotionIndex
		}
		return len(message.Raft.GetEntryData()) > 0
	}
	leader.proposeRecord()
	group.performOutput(leader)
	group.runTicks(2 * heartbeatTicks)
	require.Equal(t, promotionIndex, group.replicas[2].self.configuration.Index)
	require.Equal(t, promotionIndex, group.replicas[3].self.configuration.Index)
	require.Greater(t, group.replicas[4].self.log.lastIndex, promotionIndex)
	require.False(t, group.replicas[4].self.isVoter())

	group.stopReplica(1)
	group.cutLinks()
	require.True(t, group.commitEntry())
}

func TestReplicaThatMissedItsRemovalRejoinsUnderANewRaftID(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	disk := group.stopReplica(3)
	raftID := disk.GetContents().State.RaftId
	group.setPlacement(Placement{Nodes: []uint64{1, 2, 4}})
	group.startEmpty(4)
	group.requireSettled()

	group.setPlacement(Placement{Nodes: []uint64{3, 2, 4}})
	group.restartReplica(3, disk)
	group.requireSettled()
	require.NotEqual(t, raftID, disk.GetContents().State.RaftId)
}

// No leader overwrites the last configuration of node 1, which lists it and has a higher index than its removal.
func TestRemovedLeaderIsDeletedDespiteItsUncommittedChange(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	former := group.replicas[1]
	group.cutLinks([2]uint64{1, 2}, [2]uint64{1, 3})
	for range 10 {
		former.proposeRecord()
		group.performOutput(former)
	}
	group.setPlacement(Placement{Nodes: []uint64{2, 3, 4}})
	group.startEmpty(4)
	group.runTicks(3 * ticksPerSecond)
	status := group.findLeader().GetStatus()
	require.Equal(t, []uint64{2, 3, 4}, status.Members)
	require.Greater(t, former.self.log.getLastConfiguration().Index, status.ConfigurationIndex)

	group.cutLinks()
	group.requireSettled()
}

// Nodes 1 and 3 commit the removal of node 3. Node 2 learns of that, but has saved none of the latest entries.
func TestRemovedReplicaIsKeptUntilAQuorumHasSavedItsRemoval(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	leader, stalled, removed := group.replicas[1], group.replicas[2], group.replicas[3]
	group.cutLinks([2]uint64{1, 3})
	group.runTicks(peerTimeoutTicks / 2) // A voter that is down is removed before the learner is promoted.
	group.setPlacement(Placement{Nodes: []uint64{1, 2, 4}})
	group.startEmpty(4)
	require.True(t, group.runUntil(ticksPerSecond, func() bool {
		return findMember(leader.self.log.getLastConfiguration(), removed.self.raftID) == nil
	}))
	stalled.isDiskStalled = true
	group.cutLinks()
	group.runTicks(ticksPerSecond / 2)
	require.Nil(t, findMember(stalled.self.getCommittedConfiguration(), removed.self.raftID))
	require.False(t, removed.GetStatus().IsRemoved)

	stalled.isDiskStalled = false
	group.requireSettled()
}
