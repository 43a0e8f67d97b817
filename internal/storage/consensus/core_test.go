package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

func TestVoteRequestWaitsForTheFsyncOfItsTerm(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	candidate, requestCount := group.replicas[2], 0
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		if message.From == 2 && message.Raft.GetType() == int32(raftpb.MsgVote) {
			requestCount++
			require.LessOrEqual(t, message.Raft.Term, candidate.disk.GetContents().State.Term,
				"the term of the vote request is not durable")
		}
		return false
	}
	candidate.isDiskStalled = true
	group.replicas[1].Drain()
	group.runTicks(heartbeatTicks)
	require.Greater(t, candidate.self.term, candidate.disk.GetContents().State.Term, "node 2 did not campaign")

	candidate.isDiskStalled = false
	group.runTicks(heartbeatTicks)
	require.Equal(t, 2, requestCount)
	require.True(t, candidate.isLeading())
}

// Nodes 2 and 3 commit an entry. Node 3 loses it, and so does node 1, in a crash that precedes its own fsync.
func TestAppliedEntrySurvivesARestoredFollowerAndALeaderCrash(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	leader, backup := group.replicas[1], group.cloneDisk(group.replicas[3].disk)

	leader.isDiskStalled = true
	group.cutLinks([2]uint64{1, 2})
	leader.proposeRecord()
	group.runTicks(1)

	group.cutLinks([2]uint64{1, 2}, [2]uint64{1, 3})
	group.restartAsCopy(3, backup)
	group.runTicks(heartbeatTicks)

	group.cutLinks([2]uint64{1, 3})
	group.runTicks(4 * heartbeatTicks)
	require.Greater(t, leader.self.commit, leader.disk.GetContents().State.LastIndex,
		"the followers alone did not commit the entry")

	group.cutLinks([2]uint64{1, 2}, [2]uint64{2, 3})
	group.restartReplica(1, leader.disk)
	group.runTicks(4 * ticksPerSecond)

	group.cutLinks()
	group.requireSettled()
}

func TestSimultaneousCampaignsOfThreeSurvivorsSplitNoVote(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	term := group.replicas[1].self.term
	group.stopReplica(1)
	group.stopReplica(2)
	var requests []*pb.ReplicaMessage
	for _, replica := range group.listRunning() {
		replica.HandleDisconnect(1)
		group.performOutput(replica)
		replica.election.campaignNow()
		requests = append(requests, replica.TakeOutput().Messages...)
	}
	for _, request := range requests {
		if recipient := group.replicas[request.To]; recipient != nil {
			recipient.HandleMessage(request)
		}
	}
	require.True(t, group.commitEntry())
	require.Equal(t, term+1, group.findLeader().self.term)
}
