package simulation

import (
	"flag"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var skipSeedCount = flag.Uint64("skip-seed-count", 24, "the number of seeds with steps that always fail")

// The oracle also requires each replay to have the input of its step, whichever coordinator sends it.
func TestSeedsWithSkippedSteps(t *testing.T) {
	var mutex sync.Mutex
	counts, seedCount := map[string]int{}, *skipSeedCount
	if isQuick() {
		seedCount = min(seedCount, 2)
	}
	t.Cleanup(func() {
		for _, event := range []string{skipEvent, replayEvent, raisedSkipLimitEvent} {
			t.Logf("%s: %d", event, counts[event])
			require.True(t, counts[event] > 0 || seedCount < 8, "no seed reached the event %q", event)
		}
	})
	kinds := []uint64{0, firstRemoteSeed, firstIdleSeed, 0, firstRemoteSeed, firstRegionSeed}
	for index := *firstSeed; index < *firstSeed+seedCount; index++ {
		seed := kinds[index%uint64(len(kinds))] + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := runScript(seed, getLog(), func(s *Simulation) {
				s.drawFaultySteps()
				s.injectSeedFaults()
			})
			require.NoError(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			for event, count := range result.Counts {
				counts[event] += count
			}
		})
	}
}

var plantedSkipBugs = []scriptedBug{
	{
		"skip beyond the limit", "ownfailures.go", "return remainingCount > 0", "return true",
		"simulation", "TestSeedsWithSkippedSteps",
	},
	{
		"skip without a proof", "ownfailures.go", "	route, ok := run.routes.FindRoute(failed.endpoint)\n",
		"	route, ok := run.routes.FindRoute(failed.endpoint)\nif run.hasSkipLeft() { retry.skipError = \"x\" }\n",
		"simulation", "TestSeedsWithSkippedSteps",
	},
}

func TestPlantedSkipBugsAreCaught(t *testing.T) {
	requireBugsFailTheirTests(t, "schedule/dispatch/", "outstep/test/", plantedSkipBugs)
}
