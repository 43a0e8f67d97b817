package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/longtest"
)

// maxCommitPause is the longest time without a commit that the loss of one server may cause.
const maxCommitPause = 2 * time.Second

// runMembershipScenario runs script on a settled cluster with three replicas of each shard.
func runMembershipScenario(t *testing.T, serverCount, shardCount int, script func(*Simulation)) map[string]int {
	return runScenarioWithReplicas(t, serverCount, shardCount, 3, script)
}

func runScenarioWithReplicas(
	t *testing.T, serverCount, shardCount, replicaCount int, script func(*Simulation),
) map[string]int {
	return runScenarioFromSeed(t, firstMembershipSeed, serverCount, shardCount, replicaCount, script)
}

// runScenarioFromSeed runs script with the first seed from minSeed on whose cluster has the given counts.
func runScenarioFromSeed(
	t *testing.T, minSeed uint64, serverCount, shardCount, replicaCount int, script func(*Simulation),
) map[string]int {
	seed := findSeedFrom(minSeed, func(s *Simulation) bool {
		return len(s.servers) == serverCount && s.shardCount == shardCount && s.plan.replicaCount == replicaCount &&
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
		for lostID := uint64(1); lostID <= 4 && (!isQuick() || index == 0); lostID++ {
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
		leader := s.findLeader(1)
		leader.pauseFor(3 * time.Second)
		for _, lost := range s.listOtherServers(s.findLeader(0).server, leader.server) {
			s.removeServer(lost, true)
		}
		s.isDropped = func(*pb.ReplicaMessage) bool { return true } // Shard 0 would heal a shard that has a leader.
		s.runFor(5 * time.Second)
	})
	require.Equal(t, 1, counts["recovery command"])
}

// Node 6 has no replica. If it is being decommissioned, the lost servers may have reported it as safe to switch off.
func TestMembership_RecoveryLowersTheQuorumOnlyWithoutThreeUsableServers(t *testing.T) {
	for isDrained, expectedCount := range map[bool]int{false: 5, true: 3} {
		t.Run(fmt.Sprint("drained=", isDrained), func(t *testing.T) {
			t.Parallel()
			runScenarioWithReplicas(t, 6, 1, 5, func(s *Simulation) {
				spare, previousMap := s.getServer(6), s.findLatestMap()
				if isDrained {
					s.decommissionServer(spare)
					require.True(t, s.runUntil(5*time.Second, func() bool {
						return spare.host.core.GetMap().Version > previousMap.Version
					}))
				}
				leader := s.findLeader(0).server
				for _, lost := range append(s.listOtherServers(leader, spare)[:2], leader) {
					s.removeServer(lost, true)
				}
				require.True(t, s.runUntil(10*time.Second, func() bool { return s.counts["new epoch"] > 0 }))
				require.Len(t, listVoters(s.history[0].configuration), expectedCount)
				require.Equal(t, expectedCount, s.minReplicaCount)
			})
		})
	}
}

// The other two voters need the vote of the learner, whose log is greater than theirs.
func TestMembership_LearnerIsElectedAlthoughNoLeaderToldItOfItsPromotion(t *testing.T) {
	t.Parallel()
	runMembershipScenario(t, 4, 1, func(s *Simulation) {
		const learnerID = 4
		leader := s.findLeader(0)
		s.decommissionServer(s.getServer(leader.node%3 + 1))
		holder := s.runUntilStage(promotionSaved, 5*time.Second)
		promotionIndex := findConfiguration(s.readLog(holder, 0), math.MaxUint64).Index
		leader.propose(leader.status.Term, nil, ignoreResult)
		s.isDropped = func(message *pb.ReplicaMessage) bool {
			lastIndex := message.Raft.GetIndex() + uint64(len(message.Raft.GetEntryData()))
			if message.To == learnerID {
				return message.Raft.GetCommit() >= promotionIndex
			}
			return message.From == leader.node && lastIndex > promotionIndex
		}
		s.runFor(300 * time.Millisecond)
		require.Equal(t, promotionIndex, s.history[0].configuration.Index)
		s.loseServerAndCommit(leader.server)
	})
}

func TestMembership_ShardWhoseDisksAreAllEmptyIsNotCreatedAgain(t *testing.T) {
	t.Parallel()
	runMembershipScenario(t, 6, 2, func(s *Simulation) {
		for _, id := range s.findLatestMap().Shards[1].NodeIds {
			server := s.getServer(id)
			s.crashServer(server, true)
			original := server.disk
			server.disk = s.newDisk()
			s.startServer(server)
			s.schedule(5*time.Second, func() {
				s.crashServer(server, true)
				server.disk = original
			})
		}
		s.runFor(6 * time.Second)
	})
}

// The leader's NODE file stalls, so it continues a move that the map has redirected.
func TestMembership_TargetOfACanceledMoveIsNotRemovedWhileItVotes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runMembershipScenario(t, 5, 1, func(s *Simulation) {
		leader, target := s.findLeader(0), s.getServer(4)
		s.removeServer(s.getServer(leader.node%3+1), true)
		s.isDropped = func(message *pb.ReplicaMessage) bool { return message.To == target.id && message.Raft != nil }
		s.runUntilStage(learnerSaved, 5*time.Second)
		leader.server.host.recordPipe.send(s, 8*time.Second, func() {})
		s.decommissionServer(target)
		s.runFor(time.Second)
		s.isDropped = nil
		s.runFor(time.Second)
		require.Contains(t, leader.status.Voters, target.id)
		require.NotContains(t, s.findLatestMap().Shards[0].NodeIds, target.id)
		s.crashServer(target, true)
		s.runFor(2 * time.Second)
	})
}

// Only the leader's log lists the target of the canceled move, which therefore has no replica.
func TestMembership_QuorumRecoveryGetsAnAnswerFromTheLearnerOfAnUncommittedEntry(t *testing.T) {
	t.Parallel()
	counts := runMembershipScenario(t, 7, 2, func(s *Simulation) {
		const targetID = 7
		leader := s.findLeader(1)
		s.isDropped = func(message *pb.ReplicaMessage) bool { return len(message.Raft.GetChangeIndexes()) > 0 }
		s.decommissionServer(s.getServer(leader.node + 1))
		s.runUntilStage(learnerSaved, 5*time.Second)
		require.Contains(t, s.findLatestMap().Shards[1].NodeIds, uint64(targetID))
		s.crashServer(s.getServer(targetID), true)
		s.runFor(2 * s.healingDelay)
		s.startServer(s.getServer(targetID))
		s.runFor(time.Second)
		require.Nil(t, s.getServer(targetID).getReplica(1))
		s.copyAll(nil)
	})
	require.Positive(t, counts["new epoch"])
}

func TestMembership_ReplicaThatMissedItsRemovalRejoins(t *testing.T) {
	t.Parallel()
	runMembershipScenario(t, 4, 1, func(s *Simulation) {
		follower := s.getServer(s.findLeader(0).node%3 + 1)
		s.crashServer(follower, true)
		s.runFor(3 * s.healingDelay)
		require.NotContains(t, s.findLeader(0).status.Members, follower.id)
		s.isDropped = func(message *pb.ReplicaMessage) bool { return message.To == follower.id }
		s.startServer(follower)
		s.decommissionServer(s.getServer(4))
		s.runFor(2 * time.Second)
	})
}

// Only node 4 has the last entries. It is down, the map no longer desires it, and no running replica knows of it.
func TestMembership_QuorumRecoveryWaitsForAVoterThatOnlyTheLostDiskKnew(t *testing.T) {
	t.Parallel()
	t.Run("empty disk", func(t *testing.T) { loseDiskThatKnewAVoter(t, false) })
	t.Run("old copy that completes a majority", func(t *testing.T) { loseDiskThatKnewAVoter(t, true) })
}

// Two old copies and a lagging replica leave no log missing, so only the silence of node 4 makes them wait.
func TestMembership_OldCopiesWaitForAVoterThatTheyNeverKnew(t *testing.T) {
	t.Parallel()
	runMembershipScenario(t, 4, 1, func(s *Simulation) {
		leader, holder := s.findLeader(0).server, s.getServer(4)
		others := s.listOtherServers(leader, holder)
		lagging, drained := others[0], others[1]
		source := s.takeSnapshot()
		for _, other := range s.listOtherServers(lagging) {
			s.isCut[other.id][lagging.id] = true
		}
		s.decommissionServer(drained)
		require.True(t, s.runUntil(5*time.Second, func() bool { return drained.getReplica(0) == nil }))
		for _, server := range []*server{holder, leader, drained} {
			s.crashServer(server, true)
		}
		for _, server := range []*server{leader, drained} {
			s.installDisk(server, source.disks[server.id])
			s.markAsCopy(server)
			s.startServer(server)
		}
		s.networkFaults = networkFaults{}
		s.runFor(5 * time.Second)
		require.Nil(t, s.findLeader(0))
	})
}

func loseDiskThatKnewAVoter(t *testing.T, restoresCopy bool) {
	counts := runMembershipScenario(t, 5, 1, func(s *Simulation) {
		leader, holder := s.findLeader(0).server, s.getServer(4)
		laggingID := leader.id%3 + 1
		s.isDropped = func(message *pb.ReplicaMessage) bool { return message.To == laggingID || message.To == 5 }
		var image disk
		if restoresCopy {
			s.runFor(time.Second)
			image = leader.disk.copySynced()
		}
		s.decommissionServer(s.getServer(laggingID%3 + 1))
		s.runFor(3 * time.Second)
		s.decommissionServer(holder)
		s.runFor(time.Second)
		s.crashServer(holder, true)
		s.crashServer(leader, true)
		leader.disk, s.isDropped = s.newDisk(), nil
		if restoresCopy {
			s.installDisk(leader, image)
			s.markAsCopy(leader)
		}
		s.startServer(leader)
		s.runFor(5 * time.Second)
		require.Nil(t, s.findLeader(0))
	})
	require.Equal(t, 2, counts["deleted replica"])
}
