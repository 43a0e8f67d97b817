package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxCommitPause is the longest time without a commit that the loss of one server may cause.
const maxCommitPause = 2 * time.Second

// runMembershipScenario runs script on a settled cluster with three replicas of each shard.
func runMembershipScenario(t *testing.T, serverCount, shardCount int, script func(*Simulation)) map[string]int {
	seed := findSeedFrom(firstMembershipSeed, func(s *Simulation) bool {
		return len(s.servers) == serverCount && s.shardCount == shardCount && s.plan.replicaCount == 3 &&
			s.healingDelay == 2*time.Second && s.idleRate == 0 && len(s.zones) == 1
	})
	result, err := runScript(seed, getLog(), func(s *Simulation) {
		s.backgroundWriteRate = 0.5
		s.runFor(3 * time.Second)
		script(s)
		s.backgroundWriteRate = 0
	})
	require.NoError(t, err)
	return result.Counts
}

func (s *Simulation) loseServerAndCommit(lost *server) {
	s.removeServer(lost, false)
	if delay := s.measureCommitDelay(); delay > maxCommitPause {
		fail("no progress: shard 0 committed nothing for %v after the loss of node %d", delay, lost.id)
	}
}

func TestMembership_MoveOfTheLeaderSurvivesTheLossOfAnyServerAtAnyStage(t *testing.T) {
	for index, awaited := range changeStages {
		for lostID := uint64(1); lostID <= 4 && (!testing.Short() || index == 0); lostID++ {
			t.Run(fmt.Sprintf("node %d after %s", lostID, awaited), func(t *testing.T) {
				t.Parallel()
				counts := runMembershipScenario(t, 4, 1, func(s *Simulation) {
					leader := s.findLeader(0)
					check(leader.machine.Flush()) // The learner then needs a checkpoint.
					s.runFor(time.Second)
					s.decommissionServer(leader.server)
					if s.runUntilStage(awaited, 5*time.Second) == nil {
						fail("no progress: the move has not reached the stage %q", awaited)
					}
					s.loseServerAndCommit(s.getServer(lostID))
				})
				require.Zero(t, counts["new epoch"])
			})
		}
	}
}

func TestMembership_SixServersSurviveThreeLossesInTurn(t *testing.T) {
	t.Parallel()
	counts := runMembershipScenario(t, 6, 2, func(s *Simulation) {
		for range 3 {
			s.loseServerAndCommit(s.findLeader(0).server)
			if !s.runUntil(10*time.Second, func() bool { return s.findUnfinishedChange() == "" }) {
				fail("no progress: %s", s.findUnfinishedChange())
			}
		}
	})
	require.Zero(t, counts["new epoch"])
}

func TestMembership_BriefOutageMovesNothing(t *testing.T) {
	t.Parallel()
	counts := runMembershipScenario(t, 6, 2, func(s *Simulation) {
		for _, server := range s.servers {
			s.crashServer(server, true)
			s.runFor(s.healingDelay / 2)
			s.startServer(server)
			s.runFor(time.Second)
		}
	})
	require.Zero(t, counts["configuration change"])
}

// The paused replica of shard 1 keeps reporting that it leads.
func TestMembership_RecoveryCoversAShardWhoseRouteStillNamesALeader(t *testing.T) {
	t.Parallel()
	counts := runMembershipScenario(t, 6, 2, func(s *Simulation) {
		s.runFor(3 * time.Second)
		s.findLeader(1).pauseFor(5 * time.Second)
		for _, lost := range s.listOtherServers(s.findLeader(0).server, s.findLeader(1).server) {
			s.removeServer(lost, true)
		}
	})
	require.Equal(t, 1, counts["recovery command"])
}
