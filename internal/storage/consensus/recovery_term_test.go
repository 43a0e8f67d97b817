package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// Node 3 leads a term of which node 1, the proposer, has not heard. Only the vote of node 2 records that term. If the
// epoch entry reused it, Raft would take the leader's unreplicated entry for the epoch entry.
func TestEpochEntryHasATermAboveThoseOfAllParticipants(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	proposerDisk := group.stopReplica(1)
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		kind := raftpb.MessageType(message.Raft.GetType())
		return kind == raftpb.MsgApp || kind == raftpb.MsgPreVote && message.From == 2
	}
	require.True(t, group.runUntil(5*ticksPerSecond, group.replicas[3].self.isLeader))
	group.runTicks(1)
	unreplicated := group.replicas[3].self.log.getPosition()

	group.cutLinks()
	group.restartAsCopy(1, proposerDisk)
	group.restartAsCopy(2, group.stopReplica(2))
	group.startEmpty(3)
	group.acceptLoss(1)
	group.requireSettled()
	epoch := getLast(group.replicas[1].self.log.history.Epochs)
	require.Equal(t, unreplicated.index, epoch.Index)
	require.Greater(t, epoch.Term, unreplicated.term)
}
