package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSecondClusterScenario grows a cluster of three to serverCount. The three then restart empty, cut off from the
// other servers, and have created a second cluster when script begins.
func runSecondClusterScenario(
	t *testing.T, firstSeed uint64, serverCount int, script func(s *Simulation, founders []*server),
) map[string]int {
	seed := findSeedFrom(firstSeed, func(s *Simulation) bool { return len(s.servers) == 3 && len(s.zones) == 1 })
	result, err := runScript(seed, getLog(), func(s *Simulation) {
		founders := s.servers
		s.runFor(2 * time.Second)
		for _, founder := range founders {
			s.crashServer(founder, true)
			founder.config.Zone = "founders"
			s.startServer(founder)
		}
		for len(s.servers) < serverCount {
			s.zones = []string{fmt.Sprint("added-", len(s.servers)%2)}
			s.addServer()
		}
		isSpread := func() bool {
			for _, shard := range s.findLatestMap().Shards {
				if slices.Sorted(slices.Values(shard.NodeIds))[1] <= 3 {
					return false
				}
			}
			return s.findUnfinishedChange() == "" && s.areReplicasCurrent()
		}
		if !s.runUntil(time.Minute, isSpread) {
			fail("no progress: the founders keep a majority of a shard")
		}
		for _, founder := range founders {
			s.crashServer(founder, true)
			founder.disk = s.newDisk()
			for _, other := range s.listOtherServers(founders...) {
				s.isCut[other.id][founder.id], s.isCut[founder.id][other.id] = true, true
			}
		}
		for _, founder := range founders {
			s.startServer(founder)
		}
		s.runFor(time.Second)
		for _, founder := range founders {
			require.True(t, founder.host.isInSecondCluster())
		}
		script(s, founders)
	})
	require.NoError(t, err)
	require.Zero(t, result.Counts["new epoch"])
	return result.Counts
}

func TestMembership_EmptiedFoundersRejoinInAnyOrder(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			script := func(s *Simulation, founders []*server) {
				for _, other := range s.listOtherServers(founders...) {
					for _, founder := range founders {
						s.schedule(s.drawDuration(0, 3*time.Second), func() { s.isCut[other.id][founder.id] = false })
					}
				}
				s.runFor(s.drawDuration(0, 3*time.Second))
				s.crashOne(drawElement(s, founders))
				s.runFor(4 * time.Second)
			}
			counts := runSecondClusterScenario(t, firstMembershipSeed+100*uint64(index), 5+index%2*2, script)
			require.GreaterOrEqual(t, counts["rejoined server"], 3)
		})
	}
}

func TestMembership_NoServerLeavesASecondClusterWhileOneHoldsARun(t *testing.T) {
	t.Parallel()
	runSecondClusterScenario(t, firstMembershipSeed, 5, func(s *Simulation, founders []*server) {
		founders[2].host.holdsRun = true
		s.isCut[4][1] = false
		s.runFor(4 * time.Second)
		for _, founder := range founders {
			if !founder.host.isInSecondCluster() || founder.host.state.Refusal == nil {
				fail("superseded cluster: node %d has left its run, or still serves it", founder.id)
			}
		}
		founders[2].host.holdsRun = false
	})
}
