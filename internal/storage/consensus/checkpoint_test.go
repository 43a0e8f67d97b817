package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// Node 2 had begun an election when it served the checkpoint, and failed before any peer saw its term.
// The leader needs node 3 for a quorum, and its term never reaches that of the checkpoint.
func TestCheckpointFromATermWithoutALeaderIsReplacedByTheLeaders(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	leader, disk := group.replicas[1], group.stopReplica(3)
	require.True(t, group.commitEntry())
	group.runTicks(ticksPerSecond)
	leader.HandleFlushed(leader.applier.appliedIndex)
	leader.TruncateLog(leader.applier.appliedIndex)
	group.restartReplica(3, disk)
	follower := group.replicas[3]
	require.True(t, group.runUntil(ticksPerSecond, func() bool { return follower.fetcher.isFetching }))
	follower.fetcher.source = follower.sessions.findByNodeID(2)

	term, history := leader.DescribeLog()
	checkpoint := Checkpoint{AppliedIndex: leader.applier.appliedIndex, SourceTerm: term + 1, History: history}
	group.stopReplica(2)
	follower.HandleFetched(new(checkpoint))
	isRepeated := func() bool { return follower.fetcher.fetched == nil && follower.fetcher.isFetching }
	require.True(t, group.runUntil(ticksPerSecond, isRepeated))
	require.EqualValues(t, 1, follower.fetcher.source.nodeID)

	checkpoint.SourceTerm = term
	follower.HandleFetched(&checkpoint)
	require.True(t, group.commitEntry())
}

// fetchBeforeQuorumRecovery gives node 3 a checkpoint with entries that a quorum recovery from older disks lost during
// the fetch.
func fetchBeforeQuorumRecovery(t *testing.T, isStateLost bool) (*scriptedGroup, *Checkpoint) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.cutLinks([2]uint64{1, 3}, [2]uint64{2, 3})
	require.True(t, group.commitEntry())
	leader, follower := group.replicas[1], group.replicas[3]
	olderDisk := group.cloneDisk(leader.disk)
	for range 20 {
		require.True(t, group.commitEntry())
	}
	term, history := leader.DescribeLog()
	checkpoint := &Checkpoint{AppliedIndex: leader.applier.appliedIndex, SourceTerm: term, History: history}
	if isStateLost {
		follower.HandleStateMachineLoss()
	}

	clear(group.appliedTerms)
	group.isDropped = func(message *pb.ReplicaMessage) bool { return message.To == 3 && message.Raft != nil }
	group.restartAsCopy(1, olderDisk)
	group.startEmpty(2)
	group.acceptLoss(1)
	require.True(t, group.commitEntry())
	follower.HandleFetched(checkpoint)
	return group, checkpoint
}

func TestCheckpointFromBeforeAQuorumRecoveryIsNotInstalledAfterIt(t *testing.T) {
	group, checkpoint := fetchBeforeQuorumRecovery(t, false)
	leader, follower := group.findLeader(), group.replicas[3]
	leader.HandleFlushed(leader.applier.appliedIndex)
	leader.TruncateLog(leader.applier.appliedIndex)
	group.cutLinks()
	require.True(t, group.runUntil(5*ticksPerSecond, func() bool { return follower.fetcher.fetched == nil }))
	require.Less(t, follower.self.commit, checkpoint.AppliedIndex)
}

func TestCheckpointBeyondAQuorumRecoveryDoesNotBlockTheReplacementOfALostStateMachine(t *testing.T) {
	group, _ := fetchBeforeQuorumRecovery(t, true)
	group.cutLinks()
	fetcher := group.replicas[3].fetcher
	require.True(t, group.runUntil(ticksPerSecond, func() bool { return fetcher.fetched == nil && fetcher.isFetching }))
}
