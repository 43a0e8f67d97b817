package simulation

import (
	"flag"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var lastStepSeedCount = flag.Uint64("last-step-seed-count", 10,
	"the number of seeds of each kind with extensions and pause steps")

func injectLastStepChanges(s *Simulation) {
	s.operators[0].stepCount = shortStepCount
	s.repeatLastStepChanges()
	s.runFor(faultDuration / 4)
	s.injectFaults(faultDuration, faults, s.interruptElection)
}

func TestSeedsWithExtensionsAndPauseSteps(t *testing.T) {
	t.Parallel()
	seedCount := *lastStepSeedCount
	var reachedEvents sync.Map
	t.Run("seed", func(t *testing.T) {
		for offset := range seedCount {
			for _, base := range []uint64{0, firstCachingSeed, firstIdleSeed} {
				seed := base + *firstSeed + offset
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					result, err := runScript(seed, getLog(), injectLastStepChanges)
					require.NoError(t, err)
					for event := range result.Counts {
						reachedEvents.Store(event, nil)
					}
				})
			}
		}
	})
	for _, event := range []string{
		"extension in RUN_STATE_RUNNING", "extension in RUN_STATE_PAUSED", "extension in RUN_STATE_COMPLETED",
		"reached pause step", "refused pause step",
	} {
		_, isReached := reachedEvents.Load(event)
		require.True(t, isReached || seedCount < 10, "no seed reached the event %q", event)
	}
}
