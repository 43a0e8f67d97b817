package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// Raft charges a task's entries to a quota, and refunds them when the task is done.
func TestReplayFromDiskOutlastsTheQuotaForApplying(t *testing.T) {
	group := startScriptedGroup(t)
	leader := group.replicas[0]
	for range 1000 {
		leader.Propose(Proposal{Term: leader.term, Data: []byte("record"), Done: func(error) {}})
	}
	group.runTicks(2 * ticksPerSecond)

	group.restartReplica(2, group.replicas[1].disk)
	restarted := group.replicas[1]
	restarted.config.Limits.InflightBytes, restarted.config.Limits.MessageBytes = 1000, 1000
	restarted.startRaft()
	var applied []string
	for tasks := restarted.TakeOutput().Tasks; len(tasks) > 0; tasks = restarted.TakeOutput().Tasks {
		for _, task := range tasks {
			require.NoError(t, task.LoadEntries(restarted.disk.ReadEntries))
			for _, entry := range task.Entries {
				applied = append(applied, string(entry.Data))
			}
		}
		restarted.HandleTasksDone(len(tasks), 0)
	}
	require.Equal(t, slices.Repeat([]string{"record"}, 1000), applied[1:])
}

func TestDeposedLeaderSendsNoEntryThatReplacedItsOwnDuringARead(t *testing.T) {
	group := startScriptedGroup(t)
	leader := group.replicas[0]
	leader.config.Limits.CacheBytes, leader.areReadsStalled = 0, true
	group.cutLinks([2]uint64{1, 2}, [2]uint64{1, 3})
	leader.Propose(Proposal{Term: leader.term, Data: []byte("record"), Done: func(error) {}})
	group.runTicks(1)
	group.cutLinks()
	group.runTicks(ticksPerSecond)
	require.Len(t, leader.logReads, 2)

	group.cutLinks([2]uint64{1, 2}, [2]uint64{1, 3})
	group.runTicks(3 * ticksPerSecond)
	group.cutLinks()
	group.runTicks(ticksPerSecond)
	require.False(t, leader.isLeader())

	group.isDropped = func(message *pb.ReplicaMessage) bool {
		require.False(t, message.From == 1 && len(message.Raft.GetEntryData()) > 0, "node 1 sent %v", message)
		return false
	}
	leader.areReadsStalled = false
	group.runTicks(1)
	require.Empty(t, leader.logReads)
}
