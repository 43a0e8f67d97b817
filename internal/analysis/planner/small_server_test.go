package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// smallServerCase models llama.cpp: a FIFO queue before a few slots, and a cache of a quarter of the town.
type smallServerCase struct {
	serverSlotCount, agentCount int
	stepCount                   world.Step
	missSeconds                 float64
}

// buildTrace places households of 4 on a grid of 20 m. At each step, an agent walks 1 m toward a new random point.
func (test smallServerCase) buildTrace(seed uint64) *workload.Trace {
	random, rowCount := rand.New(rand.NewPCG(seed, 1)), int(math.Sqrt(float64(test.agentCount/8)))
	columnCount := (test.agentCount/4 + rowCount - 1) / rowCount
	trace := &workload.Trace{AgentCount: test.agentCount, LastStep: test.stepCount, Rules: world.Rules{
		Width: 20 * int64(columnCount), Height: 20 * int64(rowCount), Radius: 6, MaxSpeed: 1, MaxSkew: world.MaxSkew,
	}}
	for step := range test.stepCount + 1 {
		frame := &workload.Frame{
			Step: step, PublicSteps: slices.Repeat([]world.Step{step}, test.agentCount),
			Kinds: make([]workload.StepKind, test.agentCount),
		}
		for agent := range test.agentCount {
			position := world.Position{
				X: int32(10 + 20*(agent/4%columnCount) + 2*(agent%2)),
				Y: int32(10 + 20*(agent/4/columnCount) + 2*(agent/2%2)),
			}
			if step > 0 {
				position = trace.GetFrame(step - 1).Positions[agent]
				coordinate, size := &position.X, trace.Rules.Width
				if random.IntN(2) == 0 {
					coordinate, size = &position.Y, trace.Rules.Height
				}
				*coordinate += max(-1, min(1, random.Int32N(int32(size))-*coordinate))
			}
			frame.Positions = append(frame.Positions, position)
			frame.LatencyMicroseconds = append(frame.LatencyMicroseconds,
				uint32(1e6*test.missSeconds*(0.9+0.2*random.Float64())))
		}
		trace.Frames = append(trace.Frames, frame)
	}
	return trace
}

// measureSpeedups returns, in ascending order, the speedups of the default order over lowest step first.
func (test smallServerCase) measureSpeedups(t testing.TB, seedCount uint64) (speedups []float64) {
	for seed := range seedCount {
		trace := test.buildTrace(seed)
		measureSeconds := func(order pb.DispatchOrder) float64 {
			outcome, err := Simulate(t.Context(), trace, Config{
				SlotCount: 256, WorkerSlotCount: 64, GetLatency: trace.GetLatency, TimeScale: 1,
				Model: &pb.Model{DispatchOrder: order, Timeout: durationpb.New(time.Minute)},
				Backend: backend.Settings{
					Concurrency: test.serverSlotCount, BatchSlowdown: 0.3 + 0.7*float64(test.serverSlotCount),
					Cache: backend.Cache{AgentCount: test.agentCount / 4, HitLatencyRatio: 0.38},
				},
				CallOverhead: time.Millisecond, CommitDelay: 3 * time.Millisecond,
			})
			require.NoError(t, err)
			return outcome.WallSeconds
		}
		speedups = append(speedups, measureSeconds(pb.DispatchOrder_DISPATCH_ORDER_LOWEST_STEP)/
			measureSeconds(pb.DispatchOrder_DISPATCH_ORDER_AUTO))
	}
	slices.Sort(speedups)
	return speedups
}

func TestDefaultOrderKeepsTheCacheOfASmallServerWarm(t *testing.T) {
	for _, test := range []smallServerCase{{2, 32, 16, 1.9}, {1, 32, 16, 0.5}, {4, 64, 16, 0.5}} {
		assert.Greater(t, test.measureSpeedups(t, 5)[0], 1.5, "%+v", test)
	}
}

func BenchmarkSmallServer(b *testing.B) {
	for _, test := range []smallServerCase{
		{2, 32, 8, 1.9}, {2, 32, 16, 1.9}, {2, 32, 24, 1.9}, {2, 32, 24, 1}, {2, 32, 24, 2.5}, {2, 32, 24, 0.2},
		{1, 16, 24, 1}, {1, 32, 24, 1}, {4, 48, 24, 1}, {4, 64, 24, 0.5}, {2, 128, 24, 1}, {8, 256, 24, 0.3},
	} {
		name := fmt.Sprintf("slots=%d,agents=%d,steps=%d,miss=%gs",
			test.serverSlotCount, test.agentCount, test.stepCount, test.missSeconds)
		b.Run(name, func(b *testing.B) {
			speedups := test.measureSpeedups(b, 21)
			b.ReportMetric(speedups[0], "min-speedup")
			b.ReportMetric(speedups[len(speedups)/2], "median-speedup")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func TestAFastServerKeepsTheHitsOfAFixedLimit(t *testing.T) {
	test := backendCase{
		backend:   "concurrency: 16, cache: {agents: 200, hit_latency_ratio: 0.35}",
		slotCount: 256, timeScale: 0.06, overrides: []string{"agents.generate.count=800", "steps=64"},
	}
	measured := test.simulate(t)
	test.overrides = append(test.overrides, "model.max_concurrent_calls=20")
	fixed := test.simulate(t)
	assert.Greater(t, measured.GetHitShare(), fixed.GetHitShare()-0.05)
	assert.Less(t, measured.SlotUse*256, 40.0, "open calls")
}
