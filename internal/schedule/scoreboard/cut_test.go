package scoreboard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

// listBlockersOfSavedStep applies the pairwise rule to a step that is already saved.
func (reference *pairwiseReference) listBlockersOfSavedStep(step world.AgentStep) []world.AgentIndex {
	earlier := *reference
	earlier.clocks = slices.Clone(reference.clocks)
	earlier.clocks[step.Agent] = step.Step - 1
	return earlier.listBlockers(int(step.Agent))
}

func (reference *pairwiseReference) hasBlockedSavedStep() bool {
	for agent, clock := range reference.clocks {
		for step := reference.config.FirstStep + 1; step <= clock; step++ {
			if len(reference.listBlockersOfSavedStep(world.AgentStep{Agent: world.AgentIndex(agent), Step: step})) > 0 {
				return true
			}
		}
	}
	return false
}

func TestFindsAMissingDependencyExactlyIfThePairwiseRuleDoes(t *testing.T) {
	foundCount := 0
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		reference := drawReference(t, random)
		complete, rolledBack := New(reference.config, reference.history[0]), New(reference.config, reference.history[0])
		// One shard of the second board loses every step after its first keptCount.
		shardCount, keptCount := 2+random.IntN(4), random.IntN(200)
		var ready []world.AgentIndex
		for index := range keptCount + random.IntN(200) {
			ready = drainUntilSettled(complete, ready)
			if len(ready) == 0 {
				break
			}
			selected := max(0, len(ready)-1-random.IntN(3))
			agent := ready[selected]
			ready = slices.Delete(ready, selected, selected+1)
			state := reference.getState(int(agent), complete.GetClock(agent)+1)
			complete.Advance(agent, state)
			if index < keptCount || agent.GetShard(shardCount) != 0 {
				rolledBack.Advance(agent, state)
				rolledBack.untrimmedStepCount += len(reference.clocks) // so that short histories are trimmed too
				rolledBack.TrimHistories()
				reference.clocks[agent]++
			}
		}
		_, _, found := complete.FindMissingDependency()
		require.False(t, found, "no step was lost")

		dependent, laggard, found := rolledBack.FindMissingDependency()
		require.Equal(t, reference.hasBlockedSavedStep(), found)
		if found {
			foundCount++
			require.LessOrEqual(t, dependent.Step, reference.clocks[dependent.Agent])
			require.Contains(t, reference.listBlockersOfSavedStep(dependent), laggard)
		}
	})
	require.Positive(t, foundCount)
}
