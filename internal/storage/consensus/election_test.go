package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// runWithSlowDisks is runUntil with disks that need at least syncTicks for a write. Each node's is a little slower
// than the previous one's.
func (group *scriptedGroup) runWithSlowDisks(syncTicks, maxTicks int, isDone func() bool) bool {
	lastIdleTicks := map[*scriptedReplica]int{}
	for _, replica := range group.listRunning() {
		lastIdleTicks[replica], replica.isDiskStalled = replica.self.tick, true
	}
	return group.runUntil(maxTicks, func() bool {
		for _, replica := range group.listRunning() {
			if len(replica.unsyncedWrites) == 0 {
				lastIdleTicks[replica] = replica.self.tick
			}
			replica.isDiskStalled = replica.self.tick-lastIdleTicks[replica] < syncTicks+int(replica.self.nodeID)
		}
		return isDone()
	})
}

func TestElectionTakesOneTermIfAllDisksAreSlow(t *testing.T) {
	causes := map[string]func(*scriptedGroup){
		"handover": func(group *scriptedGroup) { group.replicas[1].Drain() },
		"crash":    func(group *scriptedGroup) { group.stopReplica(1) },
	}
	for name, startElection := range causes {
		for _, nodeIDs := range [][]uint64{{1, 2, 3}, {1, 2, 3, 4, 5}} {
			for _, syncTicks := range []int{ticksPerSecond / 4, ticksPerSecond / 2, ticksPerSecond} {
				t.Run(fmt.Sprintf("%s/%d_nodes/%d_ticks", name, len(nodeIDs), syncTicks), func(t *testing.T) {
					group := startScriptedGroup(t, nodeIDs...)
					group.hasClock = true
					previous := group.findLeader()
					expectedTerm := previous.self.term + 1
					for range 3 {
						previous.proposeRecord()
						group.runWithSlowDisks(syncTicks, 3*ticksPerSecond, func() bool { return false })
					}
					startElection(group)
					require.True(t, group.runWithSlowDisks(syncTicks, 30*ticksPerSecond, func() bool {
						return group.findLeader() != nil && group.findLeader() != previous
					}), "no leader after 30 s")
					require.Equal(t, expectedTerm, group.findLeader().self.term)
				})
			}
		}
	}
}

func TestVotersDoNotWaitForASilentCandidate(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.hasClock = true
	previous := group.findLeader()
	// Slow disks lengthen the time that voters leave for an election to more than 2 s.
	for range 5 {
		previous.proposeRecord()
		group.runWithSlowDisks(ticksPerSecond*3/5, 3*ticksPerSecond, func() bool { return false })
	}
	for _, replica := range group.listRunning() {
		replica.isDiskStalled = false
	}
	candidate, term := group.replicas[2], previous.self.term
	previous.self.node.TransferLeader(candidate.self.raftID)
	require.True(t, group.runUntil(ticksPerSecond, func() bool {
		if previous.self.term > term {
			group.isDropped = func(message *pb.ReplicaMessage) bool { return message.To == 2 }
		}
		return previous.self.vote == candidate.self.raftID && group.replicas[3].self.vote == candidate.self.raftID
	}))
	group.cutLinks([2]uint64{1, 2}, [2]uint64{2, 3})
	require.True(t, group.runUntil(ticksPerSecond*5/4, func() bool { return group.findLeader() != nil }),
		"no leader 1.25 s after the candidate became silent")
	require.NotEqual(t, candidate, group.findLeader())
}

func TestAWitnessedCommitDelaysOnlyTheElectionOfARolledBackMajority(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		group := startScriptedGroup(t, 1, 2, 3)
		lagging, snapshot := group.stopReplica(3), group.cloneDisk(group.replicas[2].disk)
		require.True(t, group.commitEntry())
		last := group.replicas[1].self.log.getPosition()
		group.placement.WitnessedCommit = &pb.LogPosition{Term: last.term, Index: last.index}
		leader, follower := group.stopReplica(1), group.stopReplica(2)
		if isRolledBack {
			follower = snapshot
		}
		group.restartReplica(2, follower)
		group.restartReplica(3, lagging)
		require.Equal(t, !isRolledBack, group.commitEntry())
		if isRolledBack {
			require.Contains(t, group.replicas[2].GetStatus().WaitReason, "waits for servers [1]")
		}
		group.restartReplica(1, leader)
		group.requireSettled()
	}
}

func TestARolledBackDiskGivesADeposedLeaderNoQuorum(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	paused, snapshot := group.replicas[1], group.cloneDisk(group.replicas[2].disk)
	group.stopReplica(1)
	require.True(t, group.commitEntry())
	last := group.findLeader().self.log.getPosition()
	intact := group.stopReplica(3)
	group.restartReplica(2, snapshot)
	group.replicas[1] = paused
	paused.proposeRecord()
	group.runTicks(ticksPerSecond / 2) // No worker has connected yet.
	group.placement.WitnessedCommit = &pb.LogPosition{Term: last.term, Index: last.index}
	group.setPlacement(group.placement)
	require.False(t, group.commitEntry())
	group.restartReplica(3, intact)
	group.requireSettled()
}

// Node 4 has replaced node 3 while node 1 was down. Then node 2 returns to its disk from before that.
func TestAnEmptyFormerMemberDoesNotEndTheRollbackCheck(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	earlier, snapshot, lagging := group.placement, group.cloneDisk(group.replicas[2].disk), group.stopReplica(1)
	group.setPlacement(Placement{Nodes: []uint64{1, 2, 4}})
	group.startEmpty(4)
	group.runTicks(5 * ticksPerSecond)
	require.True(t, group.commitEntry())
	later, intact := group.placement, group.stopReplica(4)
	group.setPlacement(earlier)
	group.restartReplica(1, lagging)
	group.restartReplica(2, snapshot)
	group.startEmpty(3)
	require.False(t, group.runUntil(ticksPerSecond, func() bool { return group.findLeader() != nil }))
	group.restartReplica(4, intact)
	group.setPlacement(later)
	group.requireSettled()
}
