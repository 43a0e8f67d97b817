package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// Raft charges a task's entries to a quota, and refunds them when the task is done.
func TestReplayFromDiskOutlastsTheQuotaForApplying(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	leader := group.replicas[1]
	firstIndex := leader.self.log.lastIndex
	for range 1000 {
		leader.proposeRecord()
	}
	group.runTicks(2 * ticksPerSecond)

	group.limits.InflightBytes, group.limits.MessageBytes = 1000, 1000
	group.restartReplica(2, group.replicas[2].disk)
	restarted := group.replicas[2]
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
	require.Equal(t, slices.Repeat([]string{"record"}, 1000), applied[firstIndex:])
}

func TestDeposedLeaderSendsNoEntryThatReplacedItsOwnDuringARead(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	leader := group.replicas[1]
	leader.self.limits.CacheBytes, leader.areReadsStalled = 0, true
	group.cutLinks([2]uint64{1, 2}, [2]uint64{1, 3})
	leader.proposeRecord()
	group.runTicks(1)
	group.cutLinks()
	group.runTicks(ticksPerSecond)
	require.Len(t, leader.logReads, 2)

	group.cutLinks([2]uint64{1, 2}, [2]uint64{1, 3})
	group.runTicks(3 * ticksPerSecond)
	group.cutLinks()
	group.runTicks(ticksPerSecond)
	require.False(t, leader.self.isLeader())

	group.isDropped = func(message *pb.ReplicaMessage) bool {
		require.False(t, message.From == 1 && len(message.Raft.GetEntryData()) > 0, "node 1 sent %v", message)
		return false
	}
	leader.areReadsStalled = false
	group.runTicks(1)
	require.Empty(t, leader.logReads)
}
