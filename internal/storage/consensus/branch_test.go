package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/raftlog"
)

// foundFromLaggingLog replaces the disks of nodes 1 and 2, which it returns. They have an entry that node 3 lacks.
func foundFromLaggingLog(t *testing.T) (*scriptedGroup, []*raftlog.Log) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.cutLinks([2]uint64{1, 3})
	require.True(t, group.commitEntry())
	group.runTicks(ticksPerSecond)
	newerDisks := []*raftlog.Log{group.stopReplica(1), group.stopReplica(2)}
	clear(group.appliedTerms)
	group.cutLinks()
	group.startEmpty(1, 2)
	group.acceptLoss(3)
	require.True(t, group.runUntil(5*ticksPerSecond, group.isSettled))
	return group, newerDisks
}

func TestBranchWithoutUserDataIsAbandonedForAGreaterLog(t *testing.T) {
	group, newerDisks := foundFromLaggingLog(t)
	group.stopReplica(2)
	clear(group.appliedTerms)
	group.restartReplica(3, group.stopReplica(3))
	group.runTicks(1)
	clear(group.appliedTerms)
	group.restartReplica(1, newerDisks[0])
	group.runTicks(2 * haltTicks)
	require.True(t, group.replicas[3].GetStatus().IsSuperseded)

	group.startEmpty(3)
	group.restartReplica(2, newerDisks[1])
	group.requireSettled()
	require.Len(t, group.replicas[3].self.log.history.Epochs, 1)
}

func TestBranchWithUserDataIsKeptAcrossARestart(t *testing.T) {
	group, newerDisks := foundFromLaggingLog(t)
	require.True(t, group.commitEntry())
	group.runTicks(ticksPerSecond)
	group.stopReplica(2)
	group.restartReplica(3, group.stopReplica(3))
	group.runTicks(1)
	clear(group.appliedTerms)
	group.restartReplica(1, newerDisks[0])
	group.runTicks(haltTicks / 2)
	require.False(t, group.replicas[3].GetStatus().IsRemoved)
	require.ErrorContains(t, group.replicas[1].haltError, "the saved history has diverged")
	require.ErrorContains(t, group.replicas[1].haltError, "may have the only copy of saved steps")
}

func TestAFoundingThatMissedAMovedGroupYieldsToIt(t *testing.T) {
	for _, hasUserData := range []bool{false, true} {
		group := startScriptedGroup(t, 1, 2, 3)
		stalePlacement, staleDisk := group.placement, group.cloneDisk(group.replicas[3].disk)
		currentPlacement := Placement{Nodes: []uint64{4, 5, 6}}
		group.setPlacement(currentPlacement)
		group.startEmpty(4, 5, 6)
		group.requireSettled()
		moved := slices.Clone(group.replicas[4:])
		clear(group.replicas[:])
		clear(group.appliedTerms)

		group.placement = stalePlacement
		group.startEmpty(1, 2)
		group.restartReplica(3, staleDisk)
		group.acceptLoss(3)
		require.True(t, group.runUntil(5*ticksPerSecond, group.isSettled))
		require.True(t, !hasUserData || group.commitEntry())
		group.runTicks(heartbeatTicks)
		clear(group.appliedTerms)

		copy(group.replicas[4:], moved)
		group.setPlacement(currentPlacement)
		group.runTicks(haltTicks / 2)
		for id := uint64(1); id <= 3; id++ {
			require.NoError(t, group.replicas[id+3].haltError)
			require.Equal(t, !hasUserData, group.replicas[id].GetStatus().IsSuperseded)
			require.Equal(t, hasUserData, group.replicas[id].haltError != nil)
			group.stopReplica(id)
		}
		group.requireSettled()
	}
}
