package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

func TestFiveReplicasElectALeaderIfOnlyALaggingOneReachesAMajority(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	require.True(t, group.replicas[1].isLeading())
	group.cutLinks([2]uint64{1, 4})
	require.True(t, group.commitEntry())
	group.stopReplica(1)
	group.stopReplica(2)
	group.cutLinks([2]uint64{3, 5})
	hasLeader := group.runUntil(3*rebalanceTimeoutTicks, func() bool { return group.findLeader() != nil })
	require.True(t, hasLeader)
	require.True(t, group.commitEntry())
}

func TestALaggingCenterRelaysAlthoughItHearsAVoterThatCannotHearIt(t *testing.T) {
	const longest, center, linked, unreachable = 2, 3, 4, 5
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	require.True(t, group.commitEntry())
	group.runTicks(peerTimeoutTicks)
	group.cutLinks([2]uint64{1, center}, [2]uint64{1, linked}, [2]uint64{1, unreachable})
	group.replicas[1].proposeRecord()
	group.runTicks(2)
	group.stopReplica(1)
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		return message.From != center && message.To != center || message.To == unreachable
	}
	require.Less(t, group.replicas[center].self.log.lastIndex, group.replicas[longest].self.log.lastIndex)
	require.True(t, group.runUntil(3*rebalanceTimeoutTicks, group.replicas[center].isLeading))
	require.True(t, group.commitEntry())
}

// startWithDivergedCenter returns a group in which only node 1 reaches a quorum, through nodes 4 and 5. It has entries
// of its own term in place of a committed one.
func startWithDivergedCenter(t *testing.T) *scriptedGroup {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	group.isDropped = func(message *pb.ReplicaMessage) bool { return message.From == 1 || message.To == 1 }
	for range 10 {
		group.replicas[1].proposeRecord()
	}
	group.runTicks(2 * peerTimeoutTicks)
	require.True(t, group.commitEntry())
	group.stopReplica(2)
	group.stopReplica(3)
	group.cutLinks([2]uint64{4, 5})
	return group
}

func TestARelayWithADivergedLogBecomesTheLeader(t *testing.T) {
	for _, syncTicks := range []int{0, ticksPerSecond / 2, 2 * ticksPerSecond} {
		group := startWithDivergedCenter(t)
		group.hasClock = true
		committed := group.replicas[4].self.log.getPosition()
		require.True(t, group.runWithSlowDisks(syncTicks, 60*ticksPerSecond, group.replicas[1].isLeading))
		require.Equal(t, committed.term, group.replicas[1].self.log.getTerm(committed.index))
	}
}

func TestARelayBecomesTheLeaderIfEachAppendTakesSecondsToReachIt(t *testing.T) {
	const transferRoundCount = 4 * roundsPerSecond
	group := startWithDivergedCenter(t)
	isCut, delayed := group.isDropped, map[int][]*pb.ReplicaMessage{}
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		if message.To != 1 || len(message.GetRaft().GetEntryData()) == 0 {
			return isCut(message)
		}
		arrivalRound := group.roundCount + transferRoundCount
		delayed[arrivalRound] = append(delayed[arrivalRound], message)
		return true
	}
	isLeading := group.runUntil(60*ticksPerSecond, func() bool {
		for _, message := range delayed[group.roundCount] {
			group.replicas[1].HandleMessage(message)
		}
		delete(delayed, group.roundCount)
		return group.replicas[1].isLeading()
	})
	require.True(t, isLeading)
}

func TestAnInterimLeaderDoesNotRepeatEntriesThatAreInTransitToItsRelay(t *testing.T) {
	group := startWithDivergedCenter(t)
	isCut, countsByTerm := group.isDropped, map[uint64]int{}
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		if message.To != 1 || raftpb.MessageType(message.Raft.GetType()) != raftpb.MsgApp {
			return isCut(message)
		}
		if len(message.Raft.EntryData) > 0 {
			countsByTerm[message.Raft.Term]++
		}
		return countsByTerm[message.Raft.Term] > 0 // Later appends queue behind the entries.
	}
	group.runTicks(3 * relayDelayTicks)
	require.NotEmpty(t, countsByTerm)
	for term, count := range countsByTerm {
		require.Equal(t, 1, count, "appends with entries in term %d", term)
	}
}

func TestALeaderRebuildsItsFormerRelayOnAnEmptyDisk(t *testing.T) {
	group := startWithDivergedCenter(t)
	require.True(t, group.runUntil(5*ticksPerSecond, func() bool { return group.replicas[1].self.leaderNodeID > 1 }))
	group.cutLinks()
	group.startEmpty(2, 3)
	group.requireSettled()
	require.False(t, group.replicas[1].isLeading())
	group.startEmpty(1)
	group.requireSettled()
}

func TestARelayLeavesTimeForADirectElectionAfterARestart(t *testing.T) {
	const center, longest = 2, 3
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	group.cutLinks([2]uint64{1, center}, [2]uint64{1, 4}, [2]uint64{1, 5})
	group.replicas[1].proposeRecord()
	group.runTicks(2)
	group.stopReplica(1)
	for id := uint64(2); id <= 5; id++ {
		group.restartReplica(id, group.stopReplica(id))
	}
	group.cutLinks([2]uint64{longest, 4}, [2]uint64{longest, 5})
	require.True(t, group.runUntil(5*ticksPerSecond, func() bool { return group.replicas[center].self.leader != 0 }))
	require.NotEqualValues(t, longest, group.replicas[center].self.leaderNodeID)
}

func TestRelayingEndsWithTheElection(t *testing.T) {
	group := startWithDivergedCenter(t)
	require.True(t, group.commitEntry())
	isCut := group.isDropped
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		require.Nil(t, message.Relayed)
		return isCut(message)
	}
	group.runTicks(3 * relayDelayTicks)
	require.True(t, group.replicas[1].isLeading())
}

func TestARelayedMessageOfARemovedServerIsIgnored(t *testing.T) {
	group := startWithDivergedCenter(t)
	placement := group.placement
	placement.AbandonedNodes = []uint64{5}
	group.replicas[4].SetPlacement(placement)
	require.False(t, group.commitEntry())
}
