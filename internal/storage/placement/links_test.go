package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestPlanner_DrainsAServerDespiteABrokenLinkToTheOnlyTarget(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.isCut = func(from, to uint64) bool { return min(from, to) == 1 && max(from, to) == 4 }
	c.advanceTime(ReportTimeout)
	require.EqualValues(t, 1, c.groups[0].leader, "no move needs the link yet")
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{3}}))
	c.advanceTime(time.Minute)
	require.True(t, isRemoved(findServer(c.stored, 3)))
}
