package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

func TestHost_ThatRestartsDuringItsDecommissionStopsWithoutAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startInMemoryCluster(t, 3, 2)
		c.addNodes(4)
		c.stop(1)
		c.changeMembership(&pb.MembershipChange{DecommissionedIds: []uint64{1}})
		c.start(1)
		c.writeUntilPlacedOn(2, 3, 4)
		require.NoError(t, c.waitForExit(1))
		require.ErrorIs(t, c.tryStart(1), placement.ErrRemoved)
	})
}
