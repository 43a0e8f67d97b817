package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxHungDiskPause is the longest time without a commit that one hung disk may cause.
const maxHungDiskPause = 3 * time.Second

// runHungDiskScenario runs script on a settled cluster with one shard of three replicas.
func runHungDiskScenario(t *testing.T, serverCount int, script func(*Simulation)) {
	t.Parallel()
	runScenarioFromSeed(t, firstDiskFaultSeed, serverCount, 1, 3, script)
}

// commitUntil fails unless shard 0 keeps committing until isDone holds, which must take at most 15 s.
func (s *Simulation) commitUntil(description string, isDone func() bool) {
	for deadline := s.now + 15*time.Second; !isDone(); s.runFor(50 * time.Millisecond) {
		if delay := s.measureCommitDelay(); delay > maxHungDiskPause {
			fail("no progress: shard 0 committed nothing for %v while a disk hung", delay)
		}
		if s.now > deadline {
			fail("no progress: timed out waiting until %s", description)
		}
	}
}

func TestHungDisk_MoveCompletesWithoutAnyServerFromAnyStage(t *testing.T) {
	for index, awaited := range changeStages {
		for hungID := uint64(1); hungID <= 4 && (!isQuick() || index == 0); hungID++ {
			t.Run(fmt.Sprintf("node %d after %s", hungID, awaited), func(t *testing.T) {
				runHungDiskScenario(t, 5, func(s *Simulation) {
					leader := s.findLeader(0)
					check(leader.machine.Flush()) // The learner then needs a checkpoint.
					s.runFor(time.Second)
					s.decommissionServer(leader.server)
					if s.runUntilStage(awaited, 5*time.Second) == nil {
						fail("no progress: the move has not reached the stage %q", awaited)
					}
					s.getServer(hungID).diskGate.isHung = true
					s.commitUntil("the source is removed and the hung disk is replaced", func() bool {
						current := s.findLeader(0)
						return s.isGone(leader.node) && current != nil && len(current.status.Voters) == 3 &&
							!slices.Contains(current.status.Members, hungID)
					})
				})
			})
		}
	}
}

func TestHungDisk_LearnerLeavesAHungCheckpointSource(t *testing.T) {
	runHungDiskScenario(t, 4, func(s *Simulation) {
		leader := s.findLeader(0)
		check(leader.machine.Flush())
		s.runFor(time.Second)
		s.decommissionServer(leader.server)
		require.NotNil(t, s.runUntilStage(checkpointRequested, 5*time.Second))
		leader.server.diskGate.isHung = true
		s.commitUntil("the source is removed", func() bool { return s.isGone(leader.node) })
	})
}

func TestHungDisk_EachOfSeveralLeadersInTurnIsReplaced(t *testing.T) {
	runHungDiskScenario(t, 3, func(s *Simulation) {
		for range 4 {
			leader, endTime := s.findLeader(0), s.now+2500*time.Millisecond
			leader.server.diskGate.isHung = true
			s.commitUntil("the hang ends", func() bool { return s.now >= endTime })
			if leader.status.IsServing {
				fail("blocked read: node %d serves from a hung disk", leader.node)
			}
			leader.server.diskGate.endHang()
		}
	})
}

func TestHungDisk_CommonDelayCausesNoElectionAndNoMove(t *testing.T) {
	const duration = 20 * time.Second
	for name, delayDisk := range map[string]func(*Simulation, *server){
		"all are slow": func(_ *Simulation, server *server) { server.diskDelay = 1500 * time.Millisecond },
		"all hang": func(s *Simulation, server *server) {
			s.hangDisks(duration-time.Duration(server.id)*100*time.Millisecond, server)
		},
		"all voters hang, and the leader returns last": func(s *Simulation, server *server) {
			if server == s.findLeader(0).server {
				s.hangDisks(duration, server)
			} else if server.getReplica(0) != nil {
				s.hangDisks(duration-500*time.Millisecond, server)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHungDiskScenario(t, 7, func(s *Simulation) {
				electionCount, mapVersion := s.counts["election"], s.findLatestMap().Version
				for _, server := range s.servers {
					delayDisk(s, server)
				}
				s.runFor(duration)
				s.heal()
				s.runFor(5 * time.Second)
				if s.counts["election"] > electionCount || s.findLatestMap().Version > mapVersion {
					fail("needless failover: %d elections and %d maps after a delay of all disks",
						s.counts["election"]-electionCount, s.findLatestMap().Version-mapVersion)
				}
			})
		})
	}
}

func TestHungDisk_VerySlowDiskKeepsVotingWhileTheQuorumNeedsIt(t *testing.T) {
	runHungDiskScenario(t, 3, func(s *Simulation) {
		followers := s.listOtherServers(s.findLeader(0).server)
		followers[0].diskDelay = 1500 * time.Millisecond
		s.commitUntil("the replica is suspended", func() bool { return !followers[0].replicas[0].status.IsServing })
		s.crashServer(followers[1], true)
		s.runFor(time.Second)
		appliedIndex := s.history[0].getAppliedIndex()
		if !s.runUntil(time.Minute, func() bool { return s.history[0].getAppliedIndex() > appliedIndex }) {
			fail("no progress: shard 0 does not commit on the slow disk of node %d", followers[0].id)
		}
	})
}
