package baseline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
)

func TestLongestFirstLockstepUsesOnlyEarlierCalls(t *testing.T) {
	trace := newStationaryTrace(0, 200, 500)
	for _, frame := range trace.Frames[1:] {
		frame.LatencyMicroseconds = []uint32{4, 4, 8}
	}
	comparison := Service{TimeScale: 1}.CompareTrace(trace, 2)[0]
	require.InEpsilon(t, 36e-6, comparison.SharedLockstep, 1e-9)
	require.InEpsilon(t, (12+8+8)*1e-6, comparison.BestLockstep, 1e-9)
}

func TestLongestFirstLockstepRunsHitsLast(t *testing.T) {
	trace := newStationaryTrace(0, 200, 500)
	for _, frame := range trace.Frames[1:] {
		frame.LatencyMicroseconds = []uint32{8, 8, 8}
	}
	cache := backend.Cache{AgentCount: 2, HitLatencyRatio: 0.5}
	times := ComputeTimes(trace.Rules, slices.Values(trace.Frames), cache, 2)[0]
	require.Equal(t, (16+12+12)*time.Microsecond, times.ReversingLockstep)
	require.Equal(t, (16+8+8)*time.Microsecond, times.LongestFirstLockstep)
}

func generateQuickstartTrace(t *testing.T, overrides ...string) *workload.Trace {
	loaded, err := scenario.Load("../../../examples/quickstart.yaml", overrides...)
	require.NoError(t, err)
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	return trace
}

func TestGPULockstepWithOneOpenCallTakesTheSumOfTheLatencies(t *testing.T) {
	trace := generateQuickstartTrace(t, "steps=4")
	settings := backend.Settings{GPU: backend.GPU{PoolTokenCount: 1e7, MaxBatchTokenCount: 4096}}
	duration := GPULockstep{Concurrency: 1}.simulateSteps(trace, settings, sampleSteps(trace, 100))
	bound := Service{Backend: settings, TimeScale: 1}.CompareTrace(trace, 1)[0].LowerBound
	require.InEpsilon(t, bound, duration.Seconds(), 1e-5)
}

func TestSampledSearchFindsNearlyTheBestGPULockstep(t *testing.T) {
	trace := generateQuickstartTrace(t, "agents.generate.count=150")
	settings := backend.Settings{EndpointCount: 2, GPU: backend.GPU{PoolTokenCount: 120_000, MaxSequenceCount: 32}}
	comparison := Service{Backend: settings, TimeScale: 1}.CompareTrace(trace, trace.AgentCount)[0]
	require.Less(t, comparison.LowerBound, comparison.BestLockstep)
	for _, policy := range listLocksteps(settings.GPU) {
		duration := policy.simulateSteps(trace, settings, sampleSteps(trace, len(trace.Frames)))
		require.Less(t, comparison.BestLockstep, 1.01*duration.Seconds(), "%v", policy)
	}
}

func TestLRUOrderOfCachedAgentsBeatsARandomOrder(t *testing.T) {
	trace := generateQuickstartTrace(t, "steps=20")
	settings := backend.Settings{GPU: backend.GPU{PoolTokenCount: backend.DefaultPoolTokenCount}}
	steps := sampleSteps(trace, len(trace.Frames))
	// Outputs are independent in this town, so RunsSlowFirst is a random order.
	require.Less(t, GPULockstep{Concurrency: 192}.simulateSteps(trace, settings, steps),
		GPULockstep{Concurrency: 192, RunsSlowFirst: true}.simulateSteps(trace, settings, steps))
}
