package consensus

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
	"outstep/test/fixtures/knownbug"
)

// requireWaiting requires that nothing is committed, that no log gets an epoch, and that some replica gives reason.
func (group *scriptedGroup) requireWaiting(reason string) {
	group.t.Helper()
	countEpochs := func() (count int) {
		for _, replica := range group.listRunning() {
			count += len(replica.self.log.history.Epochs)
		}
		return count
	}
	epochCount, reasons := countEpochs(), ""
	require.False(group.t, group.commitEntry())
	require.Equal(group.t, epochCount, countEpochs())
	for _, replica := range group.listRunning() {
		reasons += replica.GetStatus().WaitReason
	}
	require.Contains(group.t, reasons, reason)
}

// stopAfterCommitWithout returns the disks by node id. That of laggingID lacks the last entry.
func (group *scriptedGroup) stopAfterCommitWithout(laggingID uint64) map[uint64]*raftlog.Log {
	disks := map[uint64]*raftlog.Log{laggingID: group.stopReplica(laggingID)}
	require.True(group.t, group.commitEntry())
	group.runTicks(ticksPerSecond) // The replicas save their commit indexes.
	for _, replica := range group.listRunning() {
		disks[replica.self.nodeID] = group.stopReplica(replica.self.nodeID)
	}
	return disks
}

func TestAShardWaitsForMissingLogsAndContinuesWholeWhenTheyReturn(t *testing.T) {
	for name, restart := range map[string]func(*scriptedGroup, uint64, *raftlog.Log){
		"original": (*scriptedGroup).restartReplica, "copy": (*scriptedGroup).restartAsCopy,
	} {
		t.Run(name, func(t *testing.T) {
			group := startScriptedGroup(t, 1, 2, 3)
			disks := group.stopAfterCommitWithout(3)
			group.startEmpty(1, 2)
			restart(group, 3, disks[3])
			group.requireWaiting("the logs of servers [1 2] are missing")
			restart(group, 2, disks[2])
			if name == "copy" {
				group.requireWaiting("the logs of servers [1] are missing")
				restart(group, 1, disks[1])
			}
			group.requireSettled()
		})
	}
}

func TestMovedLogsStillCountAfterManyRestarts(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	disks := group.stopAfterCommitWithout(3)
	group.restartAsCopy(1, disks[1])
	for range 3 * maxRetiredCount {
		group.replicas[1].writer.issueWrite(nil)
		group.runTicks(1)
		group.restartReplica(1, group.stopReplica(1))
	}
	require.LessOrEqual(t, len(disks[1].GetState().RetiredIds), maxRetiredCount+2)
	group.restartAsCopy(2, disks[2])
	group.restartAsCopy(3, disks[3])
	group.requireSettled()
	group.runTicks(2 * ticksPerSecond)
	require.Empty(t, disks[1].GetState().RetiredIds)
}

func TestCopiesThatAPeerKnowsToBeOldAreNoMajority(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	oldDisks := []*raftlog.Log{group.cloneDisk(group.replicas[1].disk), group.cloneDisk(group.replicas[2].disk)}
	require.True(t, group.commitEntry())
	group.runTicks(2 * ticksPerSecond)
	disks := group.stopAfterCommitWithout(3)
	group.restartReplica(3, disks[3])
	for _, restart := range []func(uint64, *raftlog.Log){group.restartAsCopy, group.restartReplica} {
		for index, disk := range oldDisks {
			restart(uint64(index+1), group.cloneDisk(disk))
		}
		group.requireWaiting("the logs of servers [1 2] are missing, damaged or outdated")
	}
	group.restartReplica(1, disks[1])
	group.requireSettled()
}

func TestCopiesThatLackAWitnessedCommitWaitForOneRecovery(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.placement.WitnessedCommit = &pb.LogPosition{Term: 50, Index: 100}
	copyAll := func() {
		for id := uint64(1); id <= 3; id++ {
			group.restartAsCopy(id, group.stopReplica(id))
		}
	}
	copyAll()
	group.requireWaiting("a worker has seen later steps")
	group.acceptLoss(1)
	group.requireSettled()
	copyAll()
	group.requireSettled()
}

func TestARecoveryCoversOneLossAndOnlyWhileItsSourceIsPresent(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.startEmpty(1, 2)
	group.acceptLoss(3)
	group.requireSettled()
	group.startEmpty(1, 2)
	group.requireWaiting("leaves no majority")

	group = startScriptedGroup(t, 1, 2, 3, 4, 5)
	group.startEmpty(1, 2, 3)
	group.acceptLoss(4)
	group.startEmpty(4)
	group.requireWaiting("leaves no majority")
}

// recoverBeforeDelayedMessages cuts node 3 off during runWithoutSurvivor, erases the others, and recovers from node 3.
// It then delivers the messages that they had sent to it.
func (group *scriptedGroup) recoverBeforeDelayedMessages(runWithoutSurvivor func()) {
	var delayed []*pb.ReplicaMessage
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		if message.To == 3 && group.replicas[message.From].isLeading() {
			delayed = append(delayed, message)
		}
		return message.From == 3 || message.To == 3
	}
	runWithoutSurvivor()
	group.runTicks(ticksPerSecond / 2)
	require.NotEmpty(group.t, delayed)
	group.cutLinks([2]uint64{1, 3}, [2]uint64{2, 3})
	group.startEmpty(1, 2)
	group.acceptLoss(3)
	for _, message := range delayed {
		group.replicas[3].HandleMessage(message)
	}
	group.runTicks(1)
	group.cutLinks()
}

func TestARecoveryOutlastsADelayedMessageOfALostLeader(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.recoverBeforeDelayedMessages(func() {})
	group.requireSettled()
}

func TestARecoveryOutlastsADelayedMessageOfATermThatTheSurvivorMissed(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.recoverBeforeDelayedMessages(func() {
		group.replicas[1].Drain()
		require.True(t, group.runUntil(ticksPerSecond, group.replicas[2].isLeading))
	})
	clear(group.appliedTerms) // The recovery gives up the entries of that term.
	require.True(knownbug.ExpectFailure(t), group.runUntil(30*ticksPerSecond, group.isSettled))
}

func TestARecoveryEndsIfTheLostLeaderContinuesItsTerm(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.cutLinks([2]uint64{1, 3}, [2]uint64{2, 3})
	group.acceptLoss(3)
	group.cutLinks()
	group.runTicks(staleLeaderTicks)
	require.True(t, group.commitEntry())
	group.startEmpty(1, 2)
	group.requireWaiting("leaves no majority")
}

func TestARecoveryThatHasSavedItsEntrySurvivesACrashOfAllReplicas(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.startEmpty(1, 2)
	group.acceptLoss(3)
	require.True(t, group.runUntil(5*ticksPerSecond, func() bool {
		return len(group.replicas[3].disk.GetContents().History.Epochs) == 2
	}))
	for id := uint64(1); id <= 3; id++ {
		group.restartReplica(id, group.stopReplica(id))
	}
	require.Zero(t, group.replicas[1].self.log.lastIndex)
	group.requireSettled()
}

func TestCopiesOfMigratedLogsContinue(t *testing.T) {
	group := newScriptedGroup(t, 1, 2, 3)
	group.restartAsCopy(1, group.createLegacyDisk(1, 3, true))
	group.restartAsCopy(2, group.createLegacyDisk(2, 5, true))
	group.restartAsCopy(3, group.createLegacyDisk(3, 2, true))
	group.requireSettled()
}

func TestNewerLogsThatReturnAfterARecoveryAreKeptForTheOperator(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	disks := group.stopAfterCommitWithout(3)
	firstHistory := maps.Clone(group.appliedTerms)
	clear(group.appliedTerms)
	group.startEmpty(1, 2)
	group.restartReplica(3, disks[3])
	group.acceptLoss(3)
	group.requireSettled()

	group.stopReplica(2)
	clear(group.appliedTerms)
	group.restartReplica(1, disks[1])
	group.runTicks(haltTicks / 2)
	require.NoError(t, group.replicas[3].haltError)
	require.ErrorContains(t, group.replicas[1].haltError, "the saved history has diverged")
	require.ErrorContains(t, group.replicas[1].haltError, "may have the only copy of saved steps")

	group.appliedTerms = firstHistory // The operator chooses that one.
	group.startEmpty(3)
	group.restartReplica(1, disks[1])
	group.restartReplica(2, disks[2])
	group.requireSettled()
	require.Len(t, group.replicas[3].self.log.history.Epochs, 1)
}

func TestAStaleReplicaWhoseGroupHasMovedWaitsForIt(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	stalePlacement, staleDisk := group.placement, group.cloneDisk(group.replicas[3].disk)
	currentPlacement := Placement{Nodes: []uint64{4, 5, 6}}
	group.setPlacement(currentPlacement)
	group.startEmpty(4, 5, 6)
	group.requireSettled()
	moved := slices.Clone(group.replicas[4:])
	clear(group.replicas[:])

	group.placement = stalePlacement
	group.startEmpty(1, 2)
	group.restartReplica(3, staleDisk)
	group.requireWaiting("the logs of servers [1 2] are missing")

	copy(group.replicas[4:], moved)
	group.setPlacement(currentPlacement)
	group.requireSettled()
}
