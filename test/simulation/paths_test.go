package simulation

import (
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

var pathSeedCount = flag.Uint64("path-seed-count", 16, "the number of seeds with a low budget for idle paths")

// reloadCounter counts the log lines that report the end of a path's prefix.
type reloadCounter struct{ atomic.Int64 }

func (counter *reloadCounter) Write(line []byte) (int, error) {
	counter.Add(int64(strings.Count(string(line), "must be read again")))
	return len(line), nil
}

// Coordinators, standbys and regions hold only prefixes of paths, while the oracle follows the whole ones.
func TestSeedsWithTruncatedPaths(t *testing.T) {
	t.Parallel()
	var reloads reloadCounter
	t.Cleanup(func() {
		t.Logf("%d reloads", reloads.Load())
		require.True(t, reloads.Load() > 0 || *pathSeedCount < 16, "no path was truncated")
	})
	for index := *firstSeed; index < *firstSeed+*pathSeedCount; index++ {
		seed := firstIdleSeed + index
		if hasIdleSteps(firstRegionSeed + index) {
			seed = firstRegionSeed + index
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runScript(seed, &reloads, func(s *Simulation) {
				s.pathPolicy = coordinator.PathPolicy{
					ByteBudget: drawElement(s, []int64{0, 100}), StepsPerLoad: drawElement(s, []world.Step{2, 8}),
				}
				s.longestPeriodRate = drawElement(s, []float64{0.1, 0.9})
				s.injectSeedFaults()
			})
			require.NoError(t, err)
		})
	}
}
