package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

func TestCore_RecoverCluster_KeepsADecommissionThatTheSurvivorsMissed(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	c.stopNodes(3, 4, 5)
	c.advanceTime(2 * time.Second)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(5 * time.Second)
	require.True(t, isRemoved(findServer(c.stored, 4)))
	c.stopNodes(1, 2)
	c.startNodes(3, 4, 5)
	c.advanceTime(stableUptime)
	_, err := c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}})
	require.NoError(t, err)
	require.NotContains(knownbug.ExpectFailure(t), c.nodes[3].core.GetMap().Shards[0].NodeIds, uint64(4))
}

func TestPlanner_DrainsAServerDespiteABrokenLinkToTheOnlyTarget(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.isCut = func(from, to uint64) bool { return min(from, to) == 1 && max(from, to) == 4 }
	c.advanceTime(ReportTimeout)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{3}}))
	c.advanceTime(time.Minute)
	require.True(knownbug.ExpectFailure(t), isRemoved(findServer(c.stored, 3)))
}
