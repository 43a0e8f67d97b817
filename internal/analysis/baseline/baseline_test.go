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

// newStationaryTrace returns three agents on a line, each of which is slow in a different step.
func newStationaryTrace(x0, x1, x2 int32) *workload.Trace {
	trace := &workload.Trace{
		Rules:      world.Rules{Width: 1000, Height: 1, Radius: 10, MaxSpeed: 2, MaxSkew: 64},
		AgentCount: 3, LastStep: 3,
	}
	for step, latencies := range [][]uint32{{0, 0, 0}, {9, 1, 1}, {1, 9, 1}, {1, 1, 9}} {
		trace.Frames = append(trace.Frames, &workload.Frame{
			Step: world.Step(step), Positions: []world.Position{{X: x0}, {X: x1}, {X: x2}},
			LatencyMicroseconds: latencies, PublicSteps: make([]world.Step, 3), Kinds: make([]workload.StepKind, 3),
		})
	}
	return trace
}

func TestComputeTimesMatchesWorkedExample(t *testing.T) {
	const unit = time.Microsecond
	trace := newStationaryTrace(0, 10, 500)
	require.Equal(t, []Times{
		{1, 3, 9, 33 * unit, 19 * unit, 33 * unit, 33 * unit, 33 * unit, 33 * unit, 33 * unit, hitCounts{}},
		{
			2, 3, 9, 33 * unit, 19 * unit, 19 * unit, (10 + 9 + 10) * unit, (9 + 9 + 10) * unit, 28 * unit,
			(9 + 10 + 10) * unit, hitCounts{},
		},
		{5, 3, 9, 33 * unit, 19 * unit, 19 * unit, 27 * unit, 27 * unit, 27 * unit, 27 * unit, hitCounts{}},
	}, ComputeTimes(trace.Rules, slices.Values(trace.Frames), backend.Cache{}, 1, 2, 5))
}

func TestOnlyAnIdleStepThatCanWakeDependsOnItsNeighbors(t *testing.T) {
	const unit = time.Microsecond
	// Agent 1 sees both others, so its step 2 alone links the slow step 1 of agent 0 to the slow step 3 of agent 2.
	trace := newStationaryTrace(0, 10, 20)
	for kind, expectedPath := range map[workload.StepKind]time.Duration{
		workload.IdleUntilChange: 18 * unit, workload.IdleNeverWaking: 11 * unit,
	} {
		trace.Frames[2].Kinds[1], trace.Frames[2].LatencyMicroseconds[1] = kind, 0
		require.Equal(t,
			[]Times{{
				3, 3, 8, 24 * unit, expectedPath, expectedPath, 19 * unit, 19 * unit, 19 * unit, 19 * unit, hitCounts{},
			}},
			ComputeTimes(trace.Rules, slices.Values(trace.Frames), backend.Cache{}, 3))
		require.Equal(t, 19*unit, SimulateClusterRule(trace, 3))
	}
	// Two calls in step 2 fit in a cache that is smaller than the town.
	cache := backend.Cache{AgentCount: 2, HitLatencyRatio: 0.5}
	require.Equal(t, hitCounts{lowerBound: 5, lockstep: 2, reversingLockstep: 3},
		ComputeTimes(trace.Rules, slices.Values(trace.Frames), cache, 3)[0].hitCounts)
}

func TestClusterRuleCouplesAgentsWithinRadiusPlusSpeed(t *testing.T) {
	require.Equal(t, 11*time.Microsecond, SimulateClusterRule(newStationaryTrace(0, 200, 500), 3))
	require.Equal(t, 19*time.Microsecond, SimulateClusterRule(newStationaryTrace(0, 12, 500), 3))
	require.Equal(t, 27*time.Microsecond, SimulateClusterRule(newStationaryTrace(0, 12, 24), 3))
	require.Equal(t, 33*time.Microsecond, SimulateClusterRule(newStationaryTrace(0, 12, 24), 1))
}

func TestClusterRuleLiesBetweenBoundAndLockstep(t *testing.T) {
	loaded, err := scenario.Load("../../../examples/quickstart.yaml")
	require.NoError(t, err)
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	for _, times := range ComputeTimes(trace.Rules, slices.Values(trace.Frames), backend.Cache{}, 25, 500) {
		trace.Rules.MaxSkew = world.MaxSkew
		require.IsIncreasing(t, []time.Duration{
			times.LowerBound, SimulateClusterRule(trace, times.SlotCount), times.SharedLockstep,
		})
		trace.Rules.MaxSkew = 1
		require.Equal(t, times.SharedLockstep, SimulateClusterRule(trace, times.SlotCount))
	}
}

func TestClusterRuleCouplesOnlyTheNearestNeighbors(t *testing.T) {
	// Everyone is within the radius, but 0 and 1 see only each other, as do 2 and 3. Agent 4 sees 3.
	trace := &workload.Trace{
		Rules:      world.Rules{Width: 1000, Height: 1, Radius: 1000, MaxSpeed: 2, MaxSkew: 64, MaxNeighbors: 1},
		AgentCount: 5, LastStep: 3,
	}
	for step, latencies := range [][]uint32{{0, 0, 0, 0, 0}, {9, 1, 1, 1, 1}, {1, 1, 1, 1, 9}, {1, 1, 9, 1, 1}} {
		trace.Frames = append(trace.Frames, &workload.Frame{
			Step: world.Step(step), LatencyMicroseconds: latencies,
			PublicSteps: make([]world.Step, 5), Kinds: make([]workload.StepKind, 5),
			Positions: []world.Position{{X: 0}, {X: 1}, {X: 500}, {X: 501}, {X: 600}},
		})
	}
	require.Equal(t, 19*time.Microsecond, SimulateClusterRule(trace, 5))
	trace.Rules.MaxNeighbors = 0
	require.Equal(t, 27*time.Microsecond, SimulateClusterRule(trace, 5))
}
