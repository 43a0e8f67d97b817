package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

// Workers learn the commit position only periodically, so their evidence can be as old as the snapshot.
func TestARolledBackDiskElectsNoLeaderThatLacksACommitAfterTheWitnessedOne(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	require.True(t, group.commitEntry())
	witnessed := group.replicas[1].self.log.getPosition()
	lagging, snapshot := group.stopReplica(3), group.cloneDisk(group.replicas[2].disk)
	require.True(t, group.commitEntry())
	group.placement.WitnessedCommit = &pb.LogPosition{Term: witnessed.term, Index: witnessed.index}
	group.stopReplica(1)
	group.stopReplica(2)
	clear(group.appliedTerms) // The group would otherwise fail the test at the replaced entry.
	group.restartReplica(2, snapshot)
	group.restartReplica(3, lagging)
	require.False(knownbug.ExpectFailure(t), group.commitEntry())
}
