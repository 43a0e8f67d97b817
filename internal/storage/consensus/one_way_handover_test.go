package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestLeaderDoesNotHandOverToAPreferredReplicaThatNoQuorumHears(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	for _, replica := range group.listRunning() {
		replica.handover.isRebalancing = true
	}
	group.isDropped = func(message *pb.ReplicaMessage) bool { return message.From == 2 && message.To > 2 }
	group.setPlacement(Placement{Nodes: []uint64{2, 1, 3, 4, 5}})
	hasSteppedDown := group.runUntil(3*rebalanceTimeoutTicks, func() bool { return !group.replicas[1].isLeading() })
	require.False(t, hasSteppedDown)
}
