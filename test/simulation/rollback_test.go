package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.Zero(t, result.Counts["coordinator restart"])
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
