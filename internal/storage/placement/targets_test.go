package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestPlanner_DecommissionKeepsZonesApart(t *testing.T) {
	c := startCluster(t, 6, 6, 3, "a", "a", "b", "b", "c", "c")
	c.copyDuration = 10 * time.Second
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{6}}))
	minZoneCount := 3
	for range 120 {
		c.advanceTime(time.Second)
		for _, group := range c.groups {
			zones := map[string]bool{}
			for _, id := range group.voters {
				zones[c.nodes[id].config.Zone] = true
			}
			minZoneCount = min(minZoneCount, len(zones))
		}
	}
	require.NotContains(t, c.countVoters(), uint64(6))
	require.Equal(t, 3, minZoneCount, "fewest zones of a shard's voters")
}

func TestPlanner_HealsAroundACrashLoopThatIsShorterThanACopy(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.copyDuration = 15 * time.Second
	for range 100 {
		c.stopNodes(3)
		c.advanceTime(3 * time.Second)
		c.startNodes(3)
		c.advanceTime(2 * time.Second)
	}
	require.Equal(t, []uint64{1, 2, 4}, c.groups[0].voters)
}

func TestPlanner_HealsAroundAServerThatNoOtherReaches(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.isCut = func(_, to uint64) bool { return to == 3 }
	c.advanceTime(10 * testHealingDelay)
	require.Equal(t, []uint64{1, 2, 4}, c.groups[0].voters)
}
