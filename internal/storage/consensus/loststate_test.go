package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/raftlog"
)

// startWithGreatestLogWithoutState leaves node 1 without a state machine, and with a log that begins after that of
// node 3 ends. It stops node 2, which has all entries, and returns its disk.
func startWithGreatestLogWithoutState(t *testing.T, placement Placement) (*scriptedGroup, *raftlog.Log) {
	group := startScriptedGroup(t, 1, 2, 3)
	placement.Nodes = group.placement.Nodes
	group.setPlacement(placement)
	group.cutLinks([2]uint64{1, 3}, [2]uint64{2, 3})
	require.True(t, group.commitEntry())
	require.True(t, group.commitEntry())
	disk, lost := group.stopReplica(2), group.replicas[1]
	lost.HandleFlushed(lost.applier.appliedIndex)
	lost.TruncateLog(lost.applier.appliedIndex)
	lost.HandleStateMachineLoss()
	group.cutLinks()
	group.runTicks(2 * peerTimeoutTicks)
	return group, disk
}

func (group *scriptedGroup) failFetch(nodeID uint64) {
	group.replicas[nodeID].HandleFetched(nil)
	group.runTicks(1)
}

func (group *scriptedGroup) startRecovery(lostIDs ...uint64) {
	group.placement.AbandonedNodes = lostIDs
	group.acceptLoss(3)
}

// failFetchAndWait fails the fetch of node 1, if any, and reports whether it gives up its log during the next one.
func (group *scriptedGroup) failFetchAndWait() bool {
	if group.replicas[1].fetcher.isFetching {
		group.failFetch(1)
	}
	return group.runUntil(5*ticksPerSecond, func() bool { return group.replicas[1].GetStatus().IsSuperseded })
}

// recoverCluster reports whether node 1, whose fetches fail, gives up its log.
func (group *scriptedGroup) recoverCluster(lostIDs ...uint64) bool {
	group.startRecovery(lostIDs...)
	for range 3 {
		if group.failFetchAndWait() {
			return true
		}
	}
	return false
}

func TestAShardResumesIfItsGreatestLogHasNoStore(t *testing.T) {
	group, _ := startWithGreatestLogWithoutState(t, Placement{})
	group.failFetch(1)
	require.False(t, group.commitEntry())
	status := group.replicas[1].GetStatus()
	require.False(t, status.IsSuperseded)
	require.Regexp(t, "server 1 .* no usable record store.* `outstep cluster recover 2`", status.WaitReason)

	require.True(t, group.recoverCluster(2))
	clear(group.appliedTerms)
	group.startEmpty(1)
	require.True(t, group.commitEntry())
}

func TestAGreatestLogWithoutAStoreStaysIfTheAbsentServerReturns(t *testing.T) {
	group, disk := startWithGreatestLogWithoutState(t, Placement{})
	group.failFetch(1)
	group.restartReplica(2, disk)
	require.True(t, group.commitEntry())
	require.Empty(t, group.replicas[1].GetStatus().WaitReason)
	require.False(t, group.recoverCluster(4))
}

func TestAGreatestLogWithoutAStoreIsNotGivenUpWithoutANewRecovery(t *testing.T) {
	for name, startsEmptyServer := range map[string]bool{"empty server": true, "earlier recovery": false} {
		t.Run(name, func(t *testing.T) {
			group, _ := startWithGreatestLogWithoutState(t, Placement{RecoveryCount: 1})
			if startsEmptyServer {
				group.startEmpty(2)
			} else {
				require.False(t, group.recoverCluster(2), "the repair of the state machine has not failed yet")
			}
			group.failFetch(1)
			group.setPlacement(group.placement)
			for range 3 {
				require.False(t, group.failFetchAndWait())
			}
			require.False(t, group.commitEntry())
			status := group.replicas[1].GetStatus()
			require.False(t, status.IsSuperseded)
			require.Contains(t, status.WaitReason, "that the lagging replicas lack with `outstep cluster recover`")

			require.True(t, group.recoverCluster(group.placement.AbandonedNodes...))
			clear(group.appliedTerms)
			group.startEmpty(1)
			require.True(t, group.commitEntry())
		})
	}
}

func TestARecoveryKeepsAGreatestLogWithoutAStoreWhileAHolderIsSilent(t *testing.T) {
	group, _ := startWithGreatestLogWithoutState(t, Placement{PossibleHolders: []uint64{4}})
	group.failFetch(1)
	require.False(t, group.recoverCluster(2))
}

func TestARecoveryKeepsAGreatestLogWithoutAStoreThatAnotherLogReaches(t *testing.T) {
	group, disk := startWithGreatestLogWithoutState(t, Placement{})
	group.restartReplica(2, disk)
	group.replicas[2].HandleStateMachineLoss()
	group.runTicks(peerTimeoutTicks)
	group.failFetch(1)
	require.NotEmpty(t, group.replicas[1].GetStatus().WaitReason)
	require.False(t, group.recoverCluster(4))
}
