package baseline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
)

// simulateLockstep runs a shared queue against the backend model, with agent i on endpoint i % count.
func simulateLockstep(trace *workload.Trace, settings backend.Settings, slotCount int, isReversing bool) float64 {
	endpoints, now, openCount := backend.New(settings, 1), time.Duration(0), 0
	waitForOpenCount := func(maxCount int) {
		for openCount > maxCount {
			now = endpoints.GetDeadline()
			endpoints.AdvanceTime(now, func(*backend.Call) { openCount-- })
		}
	}
	for _, frame := range trace.Frames[1:] {
		for agent := range trace.AgentCount {
			if isReversing && frame.Step%2 == 0 {
				agent = trace.AgentCount - 1 - agent
			}
			waitForOpenCount(slotCount - 1)
			call := &backend.Call{PrefixKey: uint64(agent), Latency: frame.GetLatency(world.AgentIndex(agent))}
			endpoints[agent%len(endpoints)].SubmitCall(call)
			openCount++
		}
		waitForOpenCount(0)
	}
	return now.Seconds()
}

func TestComputedLockstepIsAtLeastAsFastAsASimulatedOne(t *testing.T) {
	const slotCount = 10
	loaded, err := scenario.Load("../../../examples/quickstart.yaml", "steps=40")
	require.NoError(t, err)
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	for _, settings := range []backend.Settings{
		{EndpointCount: 4, Cache: backend.Cache{AgentCount: 50, HitLatencyRatio: 0.35}},
		{EndpointCount: 4, Cache: backend.Cache{AgentCount: 125, HitLatencyRatio: 0.35}},
		{Concurrency: 2, Cache: backend.Cache{AgentCount: 200, HitLatencyRatio: 0.35}},
	} {
		service := Service{Backend: settings, TimeScale: 1}
		computed := service.CompareTimes(
			ComputeTimes(trace.Rules, slices.Values(trace.Frames), service.GetTotalCache(), slotCount)[0])
		for isReversing, seconds := range map[bool]float64{
			false: computed.SharedLockstep, true: computed.ReversingLockstep,
		} {
			simulated := simulateLockstep(trace, settings, slotCount, isReversing)
			require.IsNonDecreasing(t, []float64{computed.LowerBound, seconds, 1.002 * simulated, 1.03 * seconds},
				"%+v", settings)
		}
	}
}

func TestProgressTrackerMatchesWorkedExample(t *testing.T) {
	capacity := backend.ComputeCapacity(backend.Settings{},
		backend.Demand{MaxCallCount: 2, MeanLatency: time.Second, LatencyFactor: 1})
	tracker := NewProgressTracker(10)
	tracker.AddSample(15, 30, 0, 0)
	tracker.AddSample(30, 50, 20, 4)
	require.Equal(t, Progress{
		AttainedShare: 0.5, WindowShares: []float64{1, 0.5, 0}, WindowSeconds: 10,
		MeanSnapshotLag: 2, MaxSnapshotLag: 3, MaxSnapshotInterval: 30,
	}, tracker.ComputeProgress(capacity))

	tracker.AddSample(2030, 4050, 20, 405)
	progress := tracker.ComputeProgress(capacity)
	require.Len(t, progress.WindowShares, 50)
	require.Regexp(t, `^by 40 s: 6[23]( 100)+$`, progress.FormatWindowShares())
}
