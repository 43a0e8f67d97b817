package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runEmptiedServersScenario grows a cluster of three to serverCount. The three then restart empty, and are still cut
// off from the other servers when script begins.
func runEmptiedServersScenario(
	t *testing.T, firstSeed uint64, serverCount int, script func(s *Simulation, emptied []*server),
) {
	seed := findSeedFrom(firstSeed, func(s *Simulation) bool { return len(s.servers) == 3 && len(s.zones) == 1 })
	result, err := runScript(seed, getLog(), func(s *Simulation) {
		emptied := s.servers
		s.runFor(2 * time.Second)
		for _, server := range emptied {
			s.crashServer(server, true)
			server.config.Zone = "initial"
			s.startServer(server)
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
			fail("no progress: the initial servers keep a majority of a shard")
		}
		for _, server := range emptied {
			s.crashServer(server, true)
			server.disk = s.newDisk()
			for _, other := range s.listOtherServers(emptied...) {
				s.isCut[other.id][server.id], s.isCut[server.id][other.id] = true, true
			}
		}
		for _, server := range emptied {
			s.startServer(server)
		}
		s.runFor(10 * time.Second)
		for _, server := range emptied {
			require.Nil(t, server.host.core.GetMap())
		}
		script(s, emptied)
	})
	require.NoError(t, err)
	require.Zero(t, result.Counts["new epoch"])
}

func TestMembership_EmptiedInitialServersRejoinInAnyOrder(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			script := func(s *Simulation, emptied []*server) {
				for _, other := range s.listOtherServers(emptied...) {
					for _, server := range emptied {
						s.schedule(s.drawDuration(0, 3*time.Second), func() { s.isCut[other.id][server.id] = false })
					}
				}
				s.runFor(s.drawDuration(0, 3*time.Second))
				s.crashOne(drawElement(s, emptied))
				s.runFor(4 * time.Second)
			}
			runEmptiedServersScenario(t, firstMembershipSeed+100*uint64(index), 5+index%2*2, script)
		})
	}
}
