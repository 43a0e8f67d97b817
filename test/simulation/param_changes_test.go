package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// Shard 0 loses the change with its catalog, and none of its lost steps is an input of another shard's.
func TestRollbackOfAParamChangeRewindsTheStepsThatUsedIt(t *testing.T) {
	t.Parallel()
	seed := findSeed(func(s *Simulation) bool { return s.shardCount == 2 && s.slotCount == 6 && s.failureRate == 0 })
	result, err := runScript(seed, getLog(), func(s *Simulation) {
		require.True(t, s.runUntil(5*time.Second, func() bool { return len(s.towns) > 0 }))
		first := s.towns[0]
		first.spec.Radius, first.spec.MaxSpeed, first.spec.MaxSkew, first.spec.Model.Budget = 0, 0, world.MaxSkew, nil
		first.spec.Model.PredictionBudget = 0
		s.runFor(time.Second)
		source, step := s.takeSnapshot(), s.history.getHighestClock(first)+4
		s.findLeader(0).getCoordinator().requestParamChange(first, int32(step), s.drawParams())
		isSaved := func() bool { return len(s.history.getRecords(first.uid, 1)) > int(step) }
		require.True(t, s.runUntil(time.Minute, isSaved))
		s.rollBackShard(source, 0, 0)
	})
	require.NoError(t, err)
	require.Equal(t, 1, result.Counts[paramChangeEvent])
	require.Positive(t, result.Counts["rewound shard"])
}
