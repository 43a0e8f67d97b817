package simulation

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/dispatch"
)

var reportSeedCount = flag.Uint64("report-seed-count", 24, "the number of seeds whose workers collect their reports")

// Workers hold waiting tasks of several runs, and delay their reports and the records that they hold for them.
// With a MinReadyStepsPerSlot of 1, that mode also begins and ends many times in a run.
func TestSeedsWithCollectedReports(t *testing.T) {
	t.Parallel()
	var collectedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d collected reports", collectedCount.Load())
		require.True(t, collectedCount.Load() > 0 || *reportSeedCount < 2, "no worker collected a report")
	})
	kinds := []uint64{firstIdleSeed, 0, firstRemoteSeed, 0, firstRegionSeed, 0}
	for index := *firstSeed; index < *firstSeed+*reportSeedCount; index++ {
		seed := kinds[index%uint64(len(kinds))] + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := runScript(seed, getLog(), func(s *Simulation) {
				s.reportPolicy = dispatch.ReportPolicy{MinWorkerCount: 1, MinReadyStepsPerSlot: s.random.IntN(2)}
				s.injectSeedFaults()
			})
			require.NoError(t, err)
			collectedCount.Add(int64(result.Counts[collectedReportEvent]))
		})
	}
}
