package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// isReadyWithoutReplicas passes a peer's report to a server, which has opened no replica.
func (c *testCluster) isReadyWithoutReplicas(id, peerID uint64) bool {
	require.NoError(c.t, c.nodes[id].core.HandleReport(peerID, c.nodes[peerID].state.Report))
	return c.nodes[id].core.Update(Input{}).Report.Server.IsReady
}

func TestAnEmptiedServerIsNotReadyUntilItsOutgoingReplicaIsReplaced(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.copyDuration = time.Minute
	c.addNodes(4)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{3}}))
	c.advanceTime(stableUptime)
	c.restartEmpty(3, 4)
	require.False(t, c.isReadyWithoutReplicas(3, 1))
	require.True(t, c.isReadyWithoutReplicas(4, 1), "the shard does not rely on the target yet")
}

func TestAnEmptiedServerIsNotReadyOnAStaleMapThatGivesItNoReplica(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.stopNodes(3)
	c.advanceTime(2 * testHealingDelay)
	require.Equal(t, []uint64{1, 2, 4}, c.groups[0].voters)
	c.startNodes(3)
	c.restartEmpty(4)
	require.False(t, c.isReadyWithoutReplicas(4, 3))
}

func TestASpareThatHearsNoServerIsNotReady(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	require.True(t, c.nodes[4].state.Report.Server.IsReady)
	c.isCut = func(_, to uint64) bool { return to == 4 }
	c.advanceTime(ReportTimeout)
	require.False(t, c.nodes[4].state.Report.Server.IsReady)
}
