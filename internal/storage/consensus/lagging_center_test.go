package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

func TestFiveReplicasElectALeaderIfOnlyALaggingOneReachesAMajority(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	require.True(t, group.replicas[1].isLeading())
	group.cutLinks([2]uint64{1, 4})
	require.True(t, group.commitEntry())
	group.stopReplica(1)
	group.stopReplica(2)
	group.cutLinks([2]uint64{3, 5})
	hasLeader := group.runUntil(3*rebalanceTimeoutTicks, func() bool { return group.findLeader() != nil })
	require.True(knownbug.ExpectFailure(t), hasLeader)
}
