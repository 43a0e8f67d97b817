package simulation

import (
	"flag"
	"fmt"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var skipSeedCount = flag.Uint64("skip-seed-count", 24, "the number of seeds with steps that always fail")

// The oracle also requires each replay to have the input of its step, whichever coordinator sends it.
func TestSeedsWithSkippedSteps(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	counts, seedCount := map[string]int{}, *skipSeedCount
	if isQuick() {
		seedCount = min(seedCount, 2)
	}
	t.Cleanup(func() {
		for _, event := range []string{skipEvent, replayEvent, raisedSkipLimitEvent} {
			t.Logf("%s: %d", event, counts[event])
			assert.True(t, counts[event] > 0 || seedCount < 8, "no seed reached the event %q", event)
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

var plantedSkipBugs = []plantedBug{
	{"skip beyond the limit", "ownfailures.go", "return remainingCount > 0", "return true", "too many skipped steps"},
	{
		"skip without a proof", "ownfailures.go", "	route, ok := run.routes.FindRoute(failed.endpoint)\n",
		"	route, ok := run.routes.FindRoute(failed.endpoint)\nif run.hasSkipLeft() { retry.skipError = \"x\" }\n",
		"skipped healthy step",
	},
}

func TestPlantedSkipBugsAreCaught(t *testing.T) {
	for _, bug := range plantedSkipBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := plantBug(t, "schedule/dispatch/"+bug.file, bug.original, bug.replacement)
			binaryPath := compileSimulation(t, overlayPath)
			command := exec.Command(binaryPath, "-test.run", "TestSeedsWithSkippedSteps", "-skip-seed-count", "24")
			output, _ := command.CombinedOutput()
			require.Regexp(t, buildViolationPattern(bug.violation), string(output))
		})
	}
}
