package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCore_RecoverCluster_WaitsForAServerThatTheMapLacks(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.stopNodes(1, 2)
	c.nodes[4].config.Addresses = listAddresses(1, 2, 3, 4, 5)
	c.startNodes(4)
	c.advanceTime(stableUptime)
	_, err := c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}})
	require.ErrorContains(t, err, "node 5 is in a server's --peers")
	_, err = c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2, 5}})
	require.NoError(t, err)
}

func TestEveryMemberSendsRemovalNotices(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(2 * time.Second)
	for _, id := range listNodeIDs(3) {
		require.Equal(t, listAddresses(4), c.nodes[id].state.RemovedAddresses)
	}
}
