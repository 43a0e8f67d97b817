package simulation

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/dispatch"
	"outstep/test/fixtures/executors"
)

var roundSeedCount = flag.Uint64("round-seed-count", 14, "the number of seeds whose coordinators work in rounds")

// The coordinator collects reports and saved steps, and applies those of two runs concurrently. With a
// MinReadyStepsPerSlot of 1, that mode also begins and ends many times in a run.
func TestSeedsWithRounds(t *testing.T) {
	var delayedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d feed messages waited for a round", delayedCount.Load())
		require.True(t, delayedCount.Load() > 0 || *roundSeedCount < 2, "no feed message waited for a round")
	})
	kinds := []uint64{
		firstIdleSeed, 0, firstRemoteSeed, firstBirthSeed, firstGuessSeed, firstInputSeed, firstRegionSeed,
	}
	for index := *firstSeed; index < *firstSeed+*roundSeedCount; index++ {
		seed := kinds[index%uint64(len(kinds))] + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := runScript(seed, getLog(), func(s *Simulation) {
				s.reportPolicy = dispatch.ReportPolicy{
					MinWorkerCount: 1, MinReadyStepsPerSlot: s.random.IntN(2), MinRoundRunCount: 1,
				}
				s.executor = executors.RunConcurrently // The race detector then sees a run that writes shared state.
				s.startOperator("second", shortStepCount)
				s.injectSeedFaults()
			})
			require.NoError(t, err)
			delayedCount.Add(int64(result.Counts[delayedStepsEvent]))
		})
	}
}
