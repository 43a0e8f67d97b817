package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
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

func TestOracle_UndeliveredCancelPermitsRepeatingOnlyABlockedCallOfADrainingWorker(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDraining, isRolledBack bool
		stepOffset               world.Step
		isPermitted              bool
	}{
		"blocked after a rollback": {isDraining: true, isRolledBack: true, stepOffset: 2, isPermitted: true},
		"all inputs are saved":     {isDraining: true, isRolledBack: true, stepOffset: 1},
		"no rollback":              {isDraining: true, stepOffset: 2},
		"no drain":                 {isRolledBack: true, stepOffset: 2},
	} {
		_, err := runScript(1, nil, func(s *Simulation) {
			w := s.workers[0]
			require.True(t, s.runUntil(time.Minute, func() bool { return len(w.tasks) > 0 }))
			earlier := w.tasks[slices.Sorted(maps.Keys(w.tasks))[0]]
			earlier.Step = s.history.getLowestClock(s.getTown(earlier.Run)) + test.stepOffset
			s.calls[earlier.getKey()], w.isDraining = []*task{earlier}, test.isDraining
			if test.isRolledBack {
				s.rollbackTimes[0] = s.now
			}
			repeated := *earlier
			w.observeSentCancels([]uint64{earlier.handle.CallID})
			s.checkRepetition(&repeated)
			fail("the repetition is permitted")
		})
		if test.isPermitted {
			require.ErrorContains(t, err, "the repetition is permitted", name)
		} else {
			require.ErrorContains(t, err, "repeated call", name)
		}
	}
}
