package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// startFetch restarts node 3 on disk, behind the leader's log, and returns the checkpoint that it begins to fetch.
func (group *scriptedGroup) startFetch(disk *raftlog.Log) *Checkpoint {
	leader := group.replicas[1]
	for range 20 {
		require.True(group.t, group.commitEntry())
	}
	leader.HandleFlushed(leader.applier.appliedIndex)
	leader.TruncateLog(leader.applier.appliedIndex)
	group.restartReplica(3, disk)
	fetcher := group.replicas[3].fetcher
	require.True(group.t, group.runUntil(5*ticksPerSecond, func() bool { return fetcher.isFetching }))
	term, history := leader.DescribeLog()
	return &Checkpoint{AppliedIndex: leader.applier.appliedIndex, SourceTerm: term, History: history}
}

func TestQuorumRecoveryKeepsTheEntriesOfAFetchedCheckpoint(t *testing.T) {
	for _, condition := range []string{"lagging", "empty", "lost state machine"} {
		t.Run(condition, func(t *testing.T) {
			group := startScriptedGroup(t, 1, 2, 3)
			disk := group.stopReplica(3)
			if condition == "empty" {
				disk = group.createDisk()
			}
			checkpoint := group.startFetch(disk)
			checkpoint.SourceTerm += 5
			follower := group.replicas[3]
			if condition == "lost state machine" {
				follower.HandleStateMachineLoss()
			}
			follower.HandleFetched(checkpoint)
			group.startEmpty(1, 2)
			require.True(t, group.runUntil(5*ticksPerSecond, func() bool {
				return follower.GetStatus().LastIndex == checkpoint.AppliedIndex
			}))
			group.acceptLoss(3)
			hasNewEpoch := func() bool { return len(follower.self.log.history.Epochs) == 2 }
			require.True(t, group.runUntil(5*ticksPerSecond, hasNewEpoch))
			epoch := getLast(follower.self.log.history.Epochs)
			require.Equal(t, checkpoint.AppliedIndex+1, epoch.Index)
			require.Greater(t, epoch.Term, checkpoint.SourceTerm)

			fetchers := []*checkpointFetcher{group.replicas[1].fetcher, group.replicas[2].fetcher}
			require.True(t, group.runUntil(5*ticksPerSecond, func() bool {
				return fetchers[0].isFetching && fetchers[1].isFetching
			}))
			term, history := follower.DescribeLog()
			for _, id := range []uint64{1, 2} {
				group.replicas[id].HandleFetched(&Checkpoint{follower.applier.appliedIndex, term, history})
			}
			group.requireSettled()
		})
	}
}

// The proposer may already have appended its entry, which the installed checkpoint would contradict.
func TestCheckpointThatArrivesDuringAQuorumRecoveryDoesNotStopTheShard(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	olderDisk := group.cloneDisk(group.replicas[1].disk)
	checkpoint := group.startFetch(group.stopReplica(3))
	follower := group.replicas[3]
	clear(group.appliedTerms)
	group.restartAsCopy(1, olderDisk)
	group.startEmpty(2)
	group.acceptLoss(1)
	require.True(t, group.runUntil(5*ticksPerSecond, func() bool {
		return follower.describeReplica().AcceptedEpochId != 0
	}))
	group.isDropped = func(message *pb.ReplicaMessage) bool { return message.To == 3 }
	follower.HandleFetched(checkpoint)
	group.runTicks(heartbeatTicks)
	group.cutLinks()
	group.requireSettled()
	group.runTicks(2 * haltTicks)
}

func TestAReplicaThatForgetsItsCheckpointInARestartWaitsForTheMissingLogs(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	checkpoint := group.startFetch(group.stopReplica(3))
	group.replicas[3].HandleFetched(checkpoint)
	group.startEmpty(1, 2)
	group.restartReplica(3, group.stopReplica(3))
	group.requireWaiting("the logs of servers [1 2] are missing")
}

func TestCheckpointIsNotInstalledBeforeASecondQuorumRecoveryIfTheFirstReplacedItsEntries(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	olderDisk := group.cloneDisk(group.replicas[1].disk)
	checkpoint := group.startFetch(group.stopReplica(3))
	// The checkpoint ends in a term that no participant has seen.
	checkpoint.SourceTerm += 9
	checkpoint.History = checkpoint.History.CopyUpTo(checkpoint.AppliedIndex - 1)
	checkpoint.History.Terms = append(checkpoint.History.Terms, checkpoint.SourceTerm)
	checkpoint.History.FirstIndexes = append(checkpoint.History.FirstIndexes, checkpoint.AppliedIndex)
	clear(group.appliedTerms)
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		return message.To == 3 && message.Raft.GetType() == int32(raftpb.MsgApp)
	}
	group.restartAsCopy(1, olderDisk)
	group.startEmpty(2)
	group.acceptLoss(1)
	require.True(t, group.commitEntry())
	group.runTicks(ticksPerSecond)

	group.replicas[3].HandleFetched(checkpoint)
	group.restartAsCopy(1, group.stopReplica(1))
	group.startEmpty(2)
	group.acceptLoss(1)
	group.cutLinks()
	group.requireSettled()
	group.runTicks(2 * haltTicks)
	require.Len(t, group.findLeader().self.log.history.Epochs, 3)
}
