package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/test/fixtures/longtest"
)

var scenarioSeedCount = flag.Uint64("scenario-seed-count", 3, "the number of seeds of each timed scenario")

// runScenario runs script on a healthy cluster that is committing entries.
func runScenario(seed uint64, script func(s *Simulation, leader, follower, other *server)) error {
	_, err := runScript(seed, getLog(), func(s *Simulation) {
		s.backgroundWriteRate = 0.5
		s.runFor(s.drawDuration(2*time.Second, 3*time.Second))
		id := s.findLeader(0).server.id
		script(s, s.getServer(id), s.getServer(id%fixedServerCount+1), s.getServer((id+1)%fixedServerCount+1))
		s.backgroundWriteRate = 0
	})
	return err
}

// measureCommitDelay returns the virtual time until an entry proposed from now on is acknowledged in shard 0.
func (s *Simulation) measureCommitDelay() time.Duration {
	startTime, isCommitted := s.now, false
	for !isCommitted && s.now < startTime+time.Minute {
		leader := s.findLeader(0)
		if leader != nil {
			leader.propose(leader.status.Term, nil, func(err error) { isCommitted = isCommitted || err == nil })
		}
		s.runUntil(10*time.Millisecond, func() bool { return isCommitted || s.findLeader(0) != leader })
	}
	return s.now - startTime
}

func TestCommitsResumeWithinTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		inject  func(s *Simulation, leader, follower, other *server)
		timeout time.Duration
	}{
		"leader crashes": {func(s *Simulation, leader, _, _ *server) {
			s.crashServer(leader, true)
		}, 200 * time.Millisecond},
		"leader is silent": {func(s *Simulation, leader, _, _ *server) {
			s.crashServer(leader, false)
		}, 1300 * time.Millisecond},
		"leader sends but cannot receive": {func(s *Simulation, leader, follower, other *server) {
			s.isCut[follower.id][leader.id], s.isCut[other.id][leader.id] = true, true
		}, 1500 * time.Millisecond},
		"leader receives but cannot send": {func(s *Simulation, leader, follower, other *server) {
			s.isCut[leader.id][follower.id], s.isCut[leader.id][other.id] = true, true
		}, 1500 * time.Millisecond},
		"leader reaches one follower and hears the other": {func(s *Simulation, leader, follower, other *server) {
			s.isCut[leader.id][follower.id], s.isCut[other.id][leader.id] = true, true
		}, 1500 * time.Millisecond},
		"leader hands over and stops": {func(s *Simulation, leader, _, _ *server) {
			s.drainServer(leader)
			s.crashServer(leader, true)
		}, 20 * time.Millisecond},
		"follower has a slow disk": {func(_ *Simulation, _, follower, _ *server) {
			follower.diskDelay = time.Second
		}, 20 * time.Millisecond},
		"leader has had a slow disk for 2 s": {func(s *Simulation, leader, _, _ *server) {
			leader.diskDelay = time.Second
			s.runFor(2 * time.Second)
		}, 20 * time.Millisecond},
		"leader crashes while every disk is slow": {func(s *Simulation, leader, follower, other *server) {
			follower.diskDelay, other.diskDelay = 500*time.Millisecond, 500*time.Millisecond
			s.crashServer(leader, true)
		}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *scenarioSeedCount {
				var delay time.Duration
				require.NoError(t, runScenario(seed, func(s *Simulation, leader, follower, other *server) {
					test.inject(s, leader, follower, other)
					delay = s.measureCommitDelay()
				}))
				t.Logf("seed %d: %v of virtual time", seed, delay)
				require.LessOrEqual(t, delay, test.timeout, "seed %d", seed)
			}
		})
	}
}

func TestFaultyFollowerCausesNoElection(t *testing.T) {
	for name, inject := range map[string]func(s *Simulation, leader, follower *server){
		"isolated":           func(s *Simulation, _, follower *server) { s.isolate(follower.id) },
		"cannot hear leader": func(s *Simulation, leader, follower *server) { s.isCut[leader.id][follower.id] = true },
		"paused":             func(s *Simulation, _, follower *server) { follower.pauseFor(3 * time.Second) },
		"restarted":          func(s *Simulation, _, follower *server) { s.crashOne(follower) },
		"wiped":              func(s *Simulation, _, follower *server) { s.wipeOne(follower) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *scenarioSeedCount {
				var before, after uint64
				require.NoError(t, runScenario(seed, func(s *Simulation, leader, follower, _ *server) {
					before = s.findLeader(0).status.Term
					inject(s, leader, follower)
					s.runFor(4 * time.Second)
					s.heal()
					s.runFor(4 * time.Second)
					after = s.findLeader(0).status.Term
				}))
				require.Equal(t, before, after, "seed %d", seed)
			}
		})
	}
}

// This is the documented limit: a disk is rolled back with its marker intact,
// while the only peer that knows better is down. That is two faults.
func TestUndetectedRollbackStopsTheShardWhenHistoriesMeet(t *testing.T) {
	t.Parallel()
	for _, isOracleReset := range []bool{false, true} {
		err := runScenario(1, func(s *Simulation, leader, follower, other *server) {
			s.crashServer(other, true)
			s.runFor(2 * time.Second)
			backup := s.takeSnapshot()
			s.runFor(time.Second)
			for _, replica := range leader.replicas {
				check(replica.machine.Flush()) // The oracle would object to a replay.
			}
			s.crashServer(leader, true)
			s.crashServer(follower, true)
			follower.disk = backup.disks[follower.id]
			for shard := 0; shard < s.shardCount && isOracleReset; shard++ {
				s.restoreHistory(backup, shard)
			}
			s.startServer(follower)
			s.startServer(other)
			s.runUntil(time.Minute, func() bool {
				return !slices.ContainsFunc(s.listReplicas(), func(r *replica) bool { return !r.status.IsReady })
			})
		})
		if isOracleReset {
			require.ErrorContains(t, err, "the saved history has diverged")
		} else {
			require.ErrorContains(t, err, "lost entry")
		}
	}
}

// The following interleavings are too rare for a few hundred seeds.

func TestRollbackIsDetectedEvenIfThePeerThenFails(t *testing.T) {
	t.Parallel()
	require.NoError(t, runScenario(1, func(s *Simulation, leader, follower, other *server) {
		s.crashServer(other, true)
		backup := follower.disk.copySynced()
		s.runFor(time.Second)
		s.crashServer(follower, true)
		follower.disk = backup
		s.isDropped = func(message *pb.ReplicaMessage) bool { return message.Raft != nil }
		s.startServer(follower)
		s.runFor(500 * time.Millisecond)
		s.crashServer(leader, true)
		s.isDropped = nil
		s.startServer(other)
		s.runFor(5 * time.Second)
	}))
}

func TestWipedReplicaRefusesTheLeaderThatItHelpedToReplace(t *testing.T) {
	t.Parallel()
	require.NoError(t, runScenario(1, func(s *Simulation, leader, follower, other *server) {
		leader.pauseFor(3 * time.Second)
		s.isolate(leader.id)
		s.runFor(3 * time.Second)
		s.wipeOne(follower)
		s.heal()
		s.isDropped = func(message *pb.ReplicaMessage) bool { return message.Raft != nil && message.From == other.id }
		s.runFor(3 * time.Second)
	}))
}

func TestReplicationResumesAfterTheAcknowledgmentOfACheckpointIsLost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	require.NoError(t, runScenario(1, func(s *Simulation, leader, follower, _ *server) {
		s.runUntil(time.Hour, func() bool {
			return s.findUnfinishedWork() == "" && leader.replicas[0].log.GetContents().State.TruncatedIndex > 0
		})
		s.backgroundWriteRate = 0
		s.wipeOne(follower)
		s.isDropped = func(message *pb.ReplicaMessage) bool {
			return message.From == follower.id && message.Raft.GetType() == int32(raftpb.MsgAppResp) &&
				!message.Raft.Reject
		}
		s.runFor(10 * time.Second)
		require.Positive(t, s.counts["installed checkpoint"])
		s.measureCommitDelay()
	}))
}

func TestReadsDoNotMultiplyAppendsToAStalledFollower(t *testing.T) {
	t.Parallel()
	// The limit is for one shard. After a flush, the leader may offer a checkpoint instead of entries.
	seed := findSeed(func(s *Simulation) bool { return s.shardCount == 1 && s.limits.UnflushedBytes >= 128<<10 })
	appendCount := 0
	require.NoError(t, runScenario(seed, func(s *Simulation, leader, follower, _ *server) {
		s.crashServer(follower, true)
		s.runFor(200 * time.Millisecond)
		follower.diskDelay = 10 * time.Second
		s.startServer(follower)
		s.runFor(500 * time.Millisecond)
		s.isDropped = func(message *pb.ReplicaMessage) bool {
			if message.To == follower.id && message.Raft.GetType() == int32(raftpb.MsgApp) &&
				len(message.Raft.GetEntryData()) > 0 {
				appendCount++
			}
			return false
		}
		for end := s.now + time.Second; s.now < end; s.runFor(time.Millisecond) {
			leader.replicas[0].requestRead(ignoreResult)
		}
	}))
	require.Positive(t, appendCount)
	require.LessOrEqual(t, appendCount, 12, "one probe for each periodic heartbeat")
}

func TestResetConnectionsRepeatNoCallWhileAFeedLags(t *testing.T) {
	t.Parallel()
	result, err := runScript(1, getLog(), func(s *Simulation) {
		s.runFor(time.Second)
		for _, feed := range s.findLeader(0).machine.feeds {
			feed.peer.stalledUntil = s.now + time.Hour
		}
		s.runFor(maxAcknowledgmentDelay + 200*time.Millisecond)
		for _, w := range s.workers {
			s.resetStream(w.session.workerEnd)
		}
	})
	require.NoError(t, err)
	require.Zero(t, result.Counts["repeated call"])
}
