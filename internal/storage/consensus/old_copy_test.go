package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/raftlog"
)

// Without the second commit, the replicas would start from the same disks, as a move after the loss of one.
func TestAnOldCopyAndALaggingReplicaWaitForAnUnmountedVolume(t *testing.T) {
	for name, restartLagging := range map[string]func(*scriptedGroup, uint64, *raftlog.Log){
		"original": (*scriptedGroup).restartReplica, "moved": (*scriptedGroup).restartAsCopy,
	} {
		t.Run(name, func(t *testing.T) {
			group := startScriptedGroup(t, 1, 2, 3)
			laggingDisk := group.stopReplica(3)
			require.True(t, group.commitEntry())
			oldCopy := group.cloneDisk(group.replicas[1].disk)
			require.True(t, group.commitEntry())
			group.stopReplica(1)
			volume := group.stopReplica(2)

			group.restartAsCopy(1, oldCopy)
			group.startEmpty(2)
			restartLagging(group, 3, laggingDisk)
			group.requireWaiting("are copies that may be older")
			group.restartReplica(1, group.stopReplica(1))
			group.requireWaiting("are copies that may be older")

			group.restartReplica(2, volume)
			group.requireSettled()
		})
	}
}

func TestMovedLogsContinueWithoutALostOneAfterARecovery(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	disks := group.stopAfterCommitWithout(3)
	group.restartAsCopy(1, disks[1])
	group.startEmpty(2)
	group.restartAsCopy(3, disks[3])
	group.requireWaiting("the logs of servers [2] are missing, damaged or outdated, and those of servers [1 3] are")
	group.acceptLoss(1)
	group.requireSettled()
}
