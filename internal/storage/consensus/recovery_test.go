package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// startCopiedGroup returns copies of three disks, of which the preferred leader's lacks the last entry.
func startCopiedGroup(t *testing.T) *scriptedGroup {
	group := startScriptedGroup(t, 1, 2, 3)
	lagging := group.stopReplica(1)
	require.True(t, group.commitEntry())
	group.restartAsCopy(1, lagging)
	group.restartAsCopy(2, group.stopReplica(2))
	group.restartAsCopy(3, group.stopReplica(3))
	return group
}

func TestQuorumRecoverySurvivesAFaultOfAnyNodeAtAnyPoint(t *testing.T) {
	for name, restart := range map[string]func(*scriptedGroup, uint64, *raftlog.Log){
		"crash": (*scriptedGroup).restartReplica,
		"copy":  (*scriptedGroup).restartAsCopy,
		"empty disk": func(group *scriptedGroup, id uint64, _ *raftlog.Log) {
			group.startEmpty(id)
			// Until they have joined the new epoch, the other logs are copies.
			if !group.runUntil(5*ticksPerSecond, group.isSettled) {
				group.requireWaiting("are copies that may be older")
				group.acceptLoss(2 + (id+1)%2)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for id := uint64(1); id <= 3; id++ {
				require.Greater(t, forEachInterruption(func() *scriptedGroup { return startCopiedGroup(t) },
					func(group *scriptedGroup) {
						restart(group, id, group.stopReplica(id))
						group.requireSettled()
					}), 6)
			}
		})
	}
}

func TestQuorumRecoveryReplacesTheEntryOfAnAbandonedProposer(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.isDropped = func(message *pb.ReplicaMessage) bool { return message.Raft != nil }
	group.replicas[1].proposeRecord()
	group.runTicks(1)
	for id := uint64(1); id <= 3; id++ {
		group.restartAsCopy(id, group.stopReplica(id))
	}
	group.runTicks(heartbeatTicks)
	require.Len(t, group.stopReplica(1).GetContents().History.Epochs, 2)

	clear(group.appliedTerms)
	group.cutLinks()
	group.setPlacement(Placement{Nodes: []uint64{4, 2, 3}, AbandonedNodes: []uint64{1}})
	group.startEmpty(4)
	group.acceptLoss(2)
	group.requireSettled()
	require.Len(t, group.findLeader().self.log.history.Epochs, 2)
}

func TestQuorumRecoveryWaitsUntilEveryRaftIDIsDurablyRetired(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.replicas[3].isDiskStalled = true
	group.restartAsCopy(1, group.stopReplica(1))
	group.restartAsCopy(2, group.stopReplica(2))
	group.runTicks(3 * ticksPerSecond)
	require.Len(t, group.replicas[1].self.log.history.Epochs, 1)
	group.replicas[3].isDiskStalled = false
	group.requireSettled()
}

func TestQuorumRecoveryWaitsForEveryMemberUnlessItIsAbandoned(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.stopReplica(1)
	group.stopReplica(2)
	group.setPlacement(Placement{Nodes: []uint64{4, 2, 3}, AbandonedNodes: []uint64{1}})
	group.startEmpty(4)
	require.False(t, group.commitEntry())
	require.Contains(t, group.replicas[4].GetStatus().WaitReason, "waits for servers [2]")

	group.setPlacement(Placement{Nodes: []uint64{4, 2, 3}, AbandonedNodes: []uint64{1, 2}})
	group.acceptLoss(3)
	require.True(t, group.commitEntry())
	group.setPlacement(Placement{Nodes: []uint64{4, 5, 3}, AbandonedNodes: []uint64{1, 2}})
	group.startEmpty(5)
	group.requireSettled()
}

func TestLastReplicaStartsAGroupOnOtherNodesAndLeaves(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	groupID := group.replicas[3].GetStatus().GroupID
	group.stopReplica(1)
	group.stopReplica(2)
	group.setPlacement(Placement{Nodes: []uint64{4, 5, 6}, AbandonedNodes: []uint64{1, 2}})
	group.startEmpty(4, 5, 6)
	group.acceptLoss(3)
	group.requireSettled()
	require.Equal(t, groupID, group.replicas[4].GetStatus().GroupID)
}

// Nodes 1 to 4 have left, and are cut off with outdated placements.
func TestStaleReplicaStartsNoEpochWithItsFormerPeers(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	stale := group.stopReplica(1)
	for i, nodeIDs := range [][]uint64{{4, 2, 3}, {4, 5, 3}, {4, 5, 6}, {7, 5, 6}} {
		group.setPlacement(Placement{Nodes: nodeIDs})
		group.startEmpty(nodeIDs[i%3])
		group.requireSettled()
	}
	group.isDropped = func(message *pb.ReplicaMessage) bool { return message.From <= 4 != (message.To <= 4) }
	group.startEmpty(2, 3, 4)
	group.restartReplica(1, stale)
	for id, nodeIDs := range map[uint64][]uint64{1: {1, 2, 3}, 2: {4, 2, 3}, 3: {4, 2, 3}} {
		group.replicas[id].SetPlacement(Placement{Nodes: nodeIDs})
	}
	group.runTicks(5 * ticksPerSecond)
	require.Len(t, stale.GetContents().History.Epochs, 1)

	group.cutLinks()
	group.setPlacement(group.placement)
	group.requireSettled()
}

func TestDisksThatReturnAfterAQuorumRecoveryElectNoLeaderOfTheOldEpoch(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	disks := []*raftlog.Log{group.stopReplica(3), group.stopReplica(4), group.stopReplica(5)}
	group.startEmpty(3, 4, 5)
	group.acceptLoss(1)
	group.requireSettled()

	absent := group.stopReplica(2)
	for i, disk := range disks {
		group.restartReplica(uint64(3+i), disk)
	}
	require.False(t, group.commitEntry())
	group.restartReplica(2, absent)
	group.requireWaiting("the logs of servers [3 4 5] are missing")
	group.acceptLoss(1)
	group.requireSettled()
}

func TestAbandonedDiskWithLaterEntriesStopsOnlyItself(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.cutLinks([2]uint64{1, 3})
	require.True(t, group.commitEntry())
	group.runTicks(ticksPerSecond)
	abandoned := group.stopReplica(1)
	clear(group.appliedTerms)
	group.cutLinks()
	group.startEmpty(1, 2)
	group.acceptLoss(3)
	group.requireSettled()

	group.restartReplica(1, abandoned)
	group.runTicks(haltTicks / 2)
	require.ErrorContains(t, group.replicas[1].haltError, "the saved history has diverged")
	group.stopReplica(1)
	group.runTicks(haltTicks)
	require.True(t, group.commitEntry())
}

// createLegacyDisk returns a log of data directory 2, in a shard of the nodes 1 to 3.
func (group *scriptedGroup) createLegacyDisk(id, lastIndex uint64, isVoter bool) *raftlog.Log {
	const term = 20462995439617
	write := raftlog.Write{
		History: &pb.LogHistory{Terms: []uint64{term}, FirstIndexes: []uint64{1}},
		State: &pb.ReplicaState{
			Term: term, Vote: 1, Commit: 1, LastIndex: lastIndex, LegacyIsVoter: isVoter,
			LegacyPeers: []*pb.PeerWatermark{{RaftId: id%3 + 1}, {RaftId: (id+1)%3 + 1}},
		},
	}
	for index := uint64(1); index <= lastIndex; index++ {
		write.Entries = append(write.Entries, &raftpb.Entry{Index: &index, Term: new(uint64(term))})
		group.appliedTerms[index] = term
	}
	disk := group.createDisk()
	require.NoError(group.t, disk.Save(write))
	return disk
}

func TestMigratedVotersNeedOnlyAMajorityAndRebuildAnEmptyDisk(t *testing.T) {
	group := newScriptedGroup(t, 1, 2, 3)
	group.restartReplica(1, group.createLegacyDisk(1, 3, true))
	group.restartReplica(2, group.createLegacyDisk(2, 5, true))
	require.True(t, group.commitEntry())
	group.restartReplica(1, group.stopReplica(1))
	group.startEmpty(3)
	group.requireSettled()
	require.Empty(t, group.replicas[3].self.log.history.Epochs)
	require.Equal(t, group.replicas[1].GetStatus().GroupID, group.replicas[3].GetStatus().GroupID)
}

func TestMigratedReplicaThatWasRecoveringDoesNotVote(t *testing.T) {
	group := newScriptedGroup(t, 1, 2, 3)
	complete := group.createLegacyDisk(3, 5, true)
	group.restartReplica(1, group.createLegacyDisk(1, 3, true))
	group.restartReplica(2, group.createLegacyDisk(2, 3, false))
	require.False(t, group.commitEntry())
	group.restartReplica(3, complete)
	group.requireSettled()
}
