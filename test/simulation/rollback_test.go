package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/coordinator"
	"outstep/test/fixtures/longtest"
)

// findSeed returns the first seed whose settings match.
func findSeed(matches func(*Simulation) bool) uint64 {
	return findSeedFrom(0, matches)
}

func findSeedFrom(seed uint64, matches func(*Simulation) bool) uint64 {
	for !matches(newSimulation(seed, nil)) {
		seed++
	}
	return seed
}

// The shard has every step that the coordinator has seen, so nothing exposes the rollback.
func TestRunCompletesAfterAShardLosesOnlyStepsThatItsFeedNeverDelivered(t *testing.T) {
	t.Parallel()
	seed := findSeed(func(s *Simulation) bool { return s.shardCount == 2 && s.slotCount == 1 })
	result, err := runScript(seed, getLog(), func(s *Simulation) {
		s.runFor(time.Second)
		for _, feed := range s.findLeader(1).machine.feeds {
			feed.peer.stalledUntil = s.now + time.Hour
		}
		source := s.takeSnapshot()
		s.runFor(feedTimeout - feedHeartbeatInterval - 100*time.Millisecond)
		s.rollBackShard(source, 1, 0)
	})
	require.NoError(t, err)
	require.Positive(t, result.Counts["repeated call"])
	require.Zero(t, result.Counts["reload after a rollback"])
}

// resaveTimeout exceeds the time after which a coordinator repeats a step whose acknowledged record was lost.
const resaveTimeout = 25 * time.Second

// restoreShardTwice makes a shard lose steps that its feed has not delivered, and puts them back once it has saved
// other versions and another shard has advanced.
func (s *Simulation) restoreShardTwice(shard int) {
	for _, feed := range s.findLeader(shard).machine.feeds {
		feed.peer.stalledUntil = s.now + feedTimeout
	}
	source := s.takeSnapshot()
	s.runFor(feedTimeout / 2)
	abandoned := s.takeSnapshot()
	s.rollBackShard(source, shard, 0)
	s.runFor(5 * time.Second) // Every step that needs none of the lost ones is saved meanwhile.
	for _, advancing := range []int{shard, 0} {
		stepCount := s.history[advancing].countSavedSteps()
		s.runUntil(resaveTimeout, func() bool { return s.history[advancing].countSavedSteps() > stepCount })
	}
	s.rollBackShard(abandoned, shard, 0)
}

// The first rollback loses only undelivered steps, so the shard saves them again, differently, in the same generation.
// The second one brings back their first versions, once shard 0 has saved a step that may depend on the second.
func TestShardThatIsRestoredTwiceInOneGenerationIsRefused(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var seed uint64
	refusalCount := 0
	for range 15 {
		seed = findSeedFrom(seed+1, func(s *Simulation) bool { return s.shardCount == 2 && s.slotCount == 3 })
		result, err := runScript(seed, getLog(), func(s *Simulation) {
			s.runFor(time.Second)
			s.restoreShardTwice(1)
		})
		require.NoError(t, err)
		refusalCount += result.Counts["refused run"]
	}
	require.Positive(t, refusalCount)
}

// The operator has already had the run checked, so only the check at the coordinator's start finds the loss.
func TestRunCompletesAgainAfterItsRepairIsRolledBack(t *testing.T) {
	t.Parallel()
	seed := findSeed(func(s *Simulation) bool { return s.shardCount == 2 && s.slotCount == 6 })
	_, err := runScript(seed, getLog(), func(s *Simulation) {
		waitForCompletion := func() {
			require.True(t, s.runUntil(recoveryTimeout, func() bool { return s.findUnfinishedWork() == "" }))
		}
		s.runFor(time.Second)
		incomplete := s.takeSnapshot()
		waitForCompletion()
		s.rollBackShard(incomplete, 1, 0)
		unrepaired := s.takeSnapshot()
		waitForCompletion()
		s.rollBackCluster(unrepaired, false)
	})
	require.NoError(t, err)
}

// The worker reconnects late, but within its lease. The coordinator waits for it if the restored roster lists it.
func TestRollbackRepeatsARunningCallOnlyIfItsWorkerJoinedAfterTheSnapshot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	seed := findSeed(func(s *Simulation) bool { return s.slotCount == 1 && s.agentCount >= 20 && s.failureRate == 0 })
	for _, joinsAfterSnapshot := range []bool{false, true} {
		result, err := runScript(seed, getLog(), func(s *Simulation) {
			settings := s.modelSettings
			s.minLatency, s.maxLatency, s.maxConnectDelay = 10*time.Second, 10*time.Second, time.Millisecond
			node := s.workers[0].node
			s.workers[0].exit(true)
			s.runFor(2 * time.Second)
			source := s.takeSnapshot()
			s.startWorker(node)
			s.runFor(time.Second)
			if !joinsAfterSnapshot {
				source = s.takeSnapshot()
			}
			s.workers[len(s.workers)-1].pauseFor(coordinator.SessionTimeout * 3 / 4)
			s.rollBackCluster(source, false)
			s.heal()
			s.slotCount = int(s.agentCount) // This worker can take every ready step.
			s.startWorker(node)
			s.runFor(coordinator.SessionTimeout)
			s.modelSettings = settings
		})
		require.NoError(t, err)
		require.Equal(t, joinsAfterSnapshot, result.Counts["repeated call of an unknown worker"] > 0)
		require.Equal(t, result.Counts["repeated call"], result.Counts["repeated call of an unknown worker"])
	}
}
