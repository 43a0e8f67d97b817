package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// Without the second commit, the replicas would start from the same disks, and would have to continue.
func TestAnOldCopyAndALaggingReplicaWaitForAnUnmountedVolume(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	laggingDisk := group.stopReplica(3)
	require.True(t, group.commitEntry())
	oldCopy := group.cloneDisk(group.replicas[1].disk)
	require.True(t, group.commitEntry())
	group.stopReplica(1)
	group.stopReplica(2)
	clear(group.appliedTerms) // A replaced entry would otherwise fail t itself.

	group.restartAsCopy(1, oldCopy)
	group.startEmpty(2)
	group.restartReplica(3, laggingDisk)
	require.False(knownbug.ExpectFailure(t), group.commitEntry(), "the shard continued without its last entry")
}
