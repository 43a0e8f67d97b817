package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader needs both outgoing voters for its quorum, and without a lost voter the desired nodes have only 2 of 5.
func TestMembership_ResizeToThreeCompletesAfterTheLossOfTwoDesiredNodes(t *testing.T) {
	for _, healingDelay := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprint("healing delay ", healingDelay), func(t *testing.T) {
			t.Parallel()
			counts := runMembershipScenario(t, 7, 1, func(s *Simulation) {
				for _, server := range s.servers {
					s.crashServer(server, true)
					server.config.HealingDelay = healingDelay
					s.startServer(server)
				}
				s.plan.replicaCount = 5
				s.runFor(5 * time.Second)
				leader := s.findLeader(0)
				leader.server.host.recordPipe.send(s, 2*time.Second, func() {})
				s.plan.replicaCount = 3
				s.runFor(time.Second)
				desired := s.findLatestMap().Shards[0].NodeIds
				require.Len(t, desired, 3)
				require.Len(t, leader.status.Voters, 5)
				for _, id := range leader.status.Voters {
					if id == leader.node {
						continue
					}
					isLost := slices.Contains(desired, id)
					if isLost {
						s.removeServer(s.getServer(id), true)
					}
					if !isLost || healingDelay == 0 {
						s.decommissionServer(s.getServer(id))
					}
				}
			})
			require.Zero(t, counts["new epoch"])
		})
	}
}
