package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedReplicaLeadsOnlyIfAllAreDamaged(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	for _, test := range []struct{ damaged, expectedLeader uint64 }{{2, 1}, {1, 3}, {3, 3}} {
		group.replicas[test.damaged].SetDamaged(true)
		group.runTicks(ticksPerSecond)
		require.Equal(t, test.expectedLeader, group.findLeader().self.nodeID)
		require.True(t, group.commitEntry())
	}
}

func TestNoCopyIsRemovedWhileARemainingReplicaIsDamaged(t *testing.T) {
	for _, damaged := range []uint64{2, 4} {
		group := startScriptedGroup(t, 1, 2, 3)
		group.startEmpty(4)
		group.replicas[damaged].SetDamaged(true)
		group.setPlacement(Placement{Nodes: []uint64{1, 2, 4}})
		group.runTicks(3 * ticksPerSecond)
		require.Contains(t, group.findLeader().GetStatus().Voters, uint64(3))
		group.replicas[damaged].SetDamaged(false)
		group.requireSettled()
	}
}

func TestReplicaWithoutAStateMachineKeepsTheQuorumButServesNothing(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.stopReplica(3)
	lost := group.replicas[1]
	lost.HandleStateMachineLoss()
	require.True(t, group.commitEntry())
	require.EqualValues(t, 2, group.findLeader().self.nodeID)
	var readErr error
	lost.RequestRead(func(err error) { readErr = err })
	group.runTicks(ticksPerSecond)
	require.ErrorIs(t, readErr, ErrUnavailable)
	require.False(t, lost.GetStatus().IsServing)
}

// Otherwise the log could drop entries that the new state machine has not flushed, and a crash would lose it again.
func TestOlderCheckpointLowersTheFlushedIndex(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.stopReplica(3) // The logs now retain flushed entries, so a checkpoint below the flushed index is usable.
	lost := group.replicas[2]
	term, history := lost.DescribeLog()
	checkpoint := &Checkpoint{AppliedIndex: lost.applier.appliedIndex, SourceTerm: term, History: history}
	require.True(t, group.commitEntry())
	group.runTicks(ticksPerSecond)
	flushedIndex := lost.applier.appliedIndex
	lost.HandleFlushed(flushedIndex)
	lost.HandleStateMachineLoss()
	lost.HandleFetched(checkpoint)
	group.runTicks(ticksPerSecond)
	require.True(t, lost.GetStatus().IsServing)
	lost.TruncateLog(flushedIndex)
	require.LessOrEqual(t, lost.self.log.truncatedIndex, checkpoint.AppliedIndex)
}
