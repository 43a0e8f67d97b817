package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestEmptyServersCreateNoClusterWithoutARequest(t *testing.T) {
	c := startEmptyServers(t, 3, 1, 0)
	c.advanceTime(time.Hour)
	for _, node := range c.nodes {
		require.Nil(t, node.core.GetMap())
		require.Empty(t, node.state.RequiredShards)
	}
}

func TestCore_BuildFirstMap_RequiresEveryPeerToBeUpAndEmpty(t *testing.T) {
	c := startEmptyServers(t, 3, 1, 0)
	c.stopNodes(3)
	c.advanceTime(UpdateInterval)
	require.ErrorIs(t, c.initCluster(), ErrPending)
	require.ErrorContains(t, c.initCluster(), "does not hear node 3")

	c.nodes[3].input.Replicas = map[int]Replica{0: {}} // Its NODE file is corrupt.
	c.startNodes(3)
	c.advanceTime(time.Second)
	require.ErrorContains(t, c.initCluster(), "node 3 is not empty")

	c.nodes[3].input.Replicas = nil
	c.advanceTime(time.Second)
	require.NoError(t, c.initCluster())
}

func TestLeftoverProcessesOfALargerClusterDoNotAffectANewOne(t *testing.T) {
	previous, c := startGrownCluster(t, 4), startCluster(t, 3, 1, 0)
	expectedRouting := c.nodes[1].state.Routing
	for range time.Minute / UpdateInterval {
		core := c.nodes[1].core
		require.ErrorIs(t, core.HandleReport(4, previous.nodes[4].state.Report), ErrOtherCluster)
		core.HandleEvidence(&pb.ClusterEvidence{ClusterId: previous.stored.ClusterId, ServerIds: listNodeIDs(7)})
		c.advanceTime(UpdateInterval)
		state := c.nodes[1].state
		require.NoError(t, state.Err)
		require.NoError(t, state.Refusal)
		require.EqualExportedValues(t, expectedRouting, state.Routing)
		require.Empty(t, core.ListUnmappedIDs())
	}
	require.ErrorContains(t, c.nodes[1].core.HandleReport(3, previous.nodes[3].state.Report), "check --data-dir")
}

func TestANewClusterCanReuseTheIDAndAddressOfARemovedServer(t *testing.T) {
	previous, c := startGrownCluster(t, 4), startEmptyServers(t, 3, 1, 0)
	require.NoError(t, previous.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{3}}))
	previous.advanceTime(stableUptime)
	notice := previous.nodes[4].state.Report
	require.False(t, IsMember(notice.Map, 3))

	c.nodes[3].core.HandleRemovalNotice(4, notice)
	c.advanceTime(time.Second)
	require.NoError(t, c.initCluster())
	c.advanceTime(stableUptime)
	c.nodes[3].core.HandleRemovalNotice(4, notice)
	c.advanceTime(time.Second)
	require.NoError(t, c.nodes[3].state.Err)
	require.True(t, c.nodes[3].state.Report.Server.IsReady)
}
