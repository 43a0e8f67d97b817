package planner

import (
	"context"
	"errors"
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"outstep/internal/cli/scenario"
	"outstep/test/fixtures/longtest"
)

func TestLowerBoundAccountsForTheBackend(t *testing.T) {
	longtest.SkipIfShort(t)
	for settings, expectedRate := range map[string]float64{
		"{concurrency: 8}": 8,
		"{endpoints: 2, concurrency: 8, batch_slowdown: 2}":            12 / (1 + 5.0/7), // batches of 6
		"{limits: {calls_per_second: 8}}":                              8,
		"{limits: {tokens_per_second: 8000}}":                          8,
		"{limits: {concurrent_calls: 8}}":                              8,
		"{endpoints: 2, changes: [{endpoint: 1, slowdown: 5}]}":        12,
		"{concurrency: 8, changes: [{at_seconds: 1000, slowdown: 2}]}": 6,
	} {
		trace, config := loadTown(t, "model.stub.backend="+settings)
		plan, err := BuildPlan(t.Context(), trace, Options{Config: config, SlotCounts: []int{12}})
		require.NoError(t, err, settings)
		forecast := plan.Forecasts[0]
		require.InEpsilon(t, expectedRate, float64(ordinaryCallCount)/forecast.LowerBoundSeconds, 0.04, settings)
		require.Less(t, forecast.LowerBoundSeconds, forecast.WallSeconds, settings)
		require.InEpsilon(t, forecast.LowerBoundSeconds/forecast.WallSeconds, forecast.AttainedShare, 1e-6, settings)
	}
}

func TestSimulatedCallsTimeOutAreRejectedAndHit(t *testing.T) {
	hung := simulateTown(t, "model.stub.backend.changes=[{at_seconds: 10, hang: true}, {at_seconds: 100}]")
	require.Greater(t, hung.CallCount, ordinaryCallCount)

	limited := simulateTown(t, "model.stub.backend.limits={concurrent_calls: 8, retry_after_seconds: 1}")
	require.Equal(t, ordinaryCallCount, limited.CallCount)
	require.Positive(t, limited.RejectionCount)

	cached := simulateTown(t, "model.stub.backend.cache={agents: 200, hit_latency_ratio: 0.5}")
	require.Equal(t, ordinaryCallCount-200, cached.HitCount)
	require.InEpsilon(t, simulateTown(t).WallSeconds/2, cached.WallSeconds, 0.05)
}

func TestSimulationReportsAPause(t *testing.T) {
	trace, config := loadTown(t, "model.stub.backend.changes=[{hang: true}]")
	_, err := Simulate(t.Context(), trace, config)
	require.ErrorContains(t, err, "the simulated run pauses")
}

func TestSufficientSlotCountExcludesCallsThatWaitInTheBackend(t *testing.T) {
	require.InDelta(t, 8, planTown(t, []int{100}, "model.stub.backend.concurrency=8").SufficientSlotCount, 2)
}

func TestSufficientSlotCountIsNearTheFastestForecast(t *testing.T) {
	longtest.SkipIfShort(t)
	// Running calls evict the prefixes from this pool, so unlimited slots need not be the fastest.
	loaded, err := scenario.Load("../../../examples/quickstart.yaml", "model.stub.backend.gpu.pool_tokens=900000")
	require.NoError(t, err)
	trace, config := buildConfig(t, loaded)
	plan, err := BuildPlan(t.Context(), trace, Options{Config: config, SlotCounts: []int{50}})
	require.NoError(t, err)
	config.SlotCount = plan.SufficientSlotCount
	require.Less(t, simulateTrace(t, trace, config).WallSeconds, sufficientSlowdown*plan.Forecasts[0].WallSeconds)
}

func TestSearchSlotCount_FindsTheThresholdInFewSimulations(t *testing.T) {
	for _, test := range []struct{ fullSpeedCount, maxProbeCount int }{{1100, 1}, {1500, 2}, {6000, 5}, {60_000, 7}} {
		computeSeconds := func(slotCount int) float64 {
			return 100 * max(1, math.Pow(float64(test.fullSpeedCount)/float64(slotCount), 0.4))
		}
		probeCount, known := 0, []slotProbe{{80_000, 100}}
		slotCount, err := searchSlotCount(1000, known, func(slotCount int, _ []int) (float64, error) {
			probeCount++
			return computeSeconds(slotCount), nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, computeSeconds(slotCount), sufficientSlowdown*100, test)
		require.Greater(t, computeSeconds(slotCount*4/5), sufficientSlowdown*100, test)
		require.LessOrEqual(t, probeCount, test.maxProbeCount, test)
	}
}

func TestSearchSlotCount_StaysBetweenTheKnownCounts(t *testing.T) {
	for name, test := range map[string]struct {
		known          []slotProbe
		expectedProbes []int
		expectedCount  int
	}{
		"starts above the highest insufficient count": {
			[]slotProbe{{80_000, 100}, {500, 400}, {4000, 108}, {20_000, 100}}, []int{4801}, 4801,
		},
		"needs no probe between close counts": {[]slotProbe{{80_000, 100}, {4000, 108}, {4500, 101}}, nil, 4500},
		"ignores the counts that overload the backend": {
			[]slotProbe{{80_000, 300}, {4000, 108}, {6000, 100}, {20_000, 200}}, []int{4801}, 4801,
		},
	} {
		var probes []int
		slotCount, err := searchSlotCount(1000, test.known, func(slotCount int, _ []int) (float64, error) {
			probes = append(probes, slotCount)
			return 101, nil
		})
		require.NoError(t, err, name)
		require.Equal(t, test.expectedProbes, probes, name)
		require.Equal(t, test.expectedCount, slotCount, name)
	}
}

func TestSufficientSlotCountDoesNotDependOnTheCoreCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const cache = "model.stub.backend.cache={agents: 50, hit_latency_ratio: 0.2}"
	expected := planTown(t, []int{5}, cache).SufficientSlotCount
	runtime.GOMAXPROCS(8)
	require.Equal(t, expected, planTown(t, []int{5}, cache).SufficientSlotCount)
}

func TestSlotProber_ReusesRequestedProbesAndCancelsExcludedOnes(t *testing.T) {
	errPaused, started := errors.New("the run pauses"), make(chan int, 10)
	prober := slotProber{group: &errgroup.Group{}, prefetched: map[int]*prefetchedProbe{}}
	prober.group.SetLimit(3)
	release := make(chan struct{})
	prober.simulateSlots = func(ctx context.Context, slotCount int) (float64, error) {
		started <- slotCount
		<-release
		switch slotCount {
		case 30:
			<-ctx.Done()
			return 0, ctx.Err()
		case 40:
			return 0, errPaused
		default:
			return float64(slotCount), nil
		}
	}
	prober.prefetchProbes(t.Context(), 10, []int{20, 30, 40, 50})
	require.ElementsMatch(t, []int{20, 30, 40}, []int{<-started, <-started, <-started})
	close(release)
	prober.prefetchProbes(t.Context(), 20, []int{40})
	require.NoError(t, prober.group.Wait())

	seconds, err := prober.getSeconds(t.Context(), 20)
	require.NoError(t, err)
	require.InDelta(t, 20, seconds, 0)
	_, err = prober.getSeconds(t.Context(), 40)
	require.ErrorIs(t, err, errPaused)
	require.Empty(t, started)
}
