package baseline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// Agents 0 and 1 take turns, and agent 2 is far away.
func TestATickLoopWaitsForTheSlowestSceneAndNotForEachSlowestTurn(t *testing.T) {
	trace := &workload.Trace{Rules: world.Rules{Radius: 1}, AgentCount: 3, LastStep: 3}
	for step, latencies := range [][]uint32{{0, 0, 0}, {10, 0, 1}, {0, 2, 9}, {1, 0, 5}} {
		trace.Frames = append(trace.Frames, &workload.Frame{
			Step: world.Step(step), Positions: []world.Position{{}, {}, {X: 99}}, LatencyMicroseconds: latencies,
			Kinds: make([]workload.StepKind, 3),
		})
	}
	for tickStepCount, expected := range map[int]time.Duration{1: 10 + 9 + 5, 2: 12 + 5, 3: 15, 100: 15} {
		require.Equal(t, []time.Duration{28 * time.Microsecond, expected * time.Microsecond},
			baseline.ComputeTickLoop(trace, tickStepCount, 1, 3), tickStepCount)
	}
}
