package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// buildFeedTrace has the distributions of examples/python/feed.py, with other random draws.
func buildFeedTrace(b *testing.B, seed uint64, followCount int) *workload.Trace {
	const userCount, stepCount, onlineShare = 20_000, 120, 0.03
	random := rand.New(rand.NewPCG(seed, 0))
	rules := world.Rules{Width: 400, Height: 200, Radius: 1, MaxSkew: world.MaxSkew}
	users, slownesses := make([]world.Record, userCount), make([]float64, userCount)
	for index := range users {
		var followed []world.AgentIndex
		for range followCount {
			if other := int(math.Pow(userCount, random.Float64())) - 1; other != index {
				followed = append(followed, world.AgentIndex(other))
			}
		}
		slices.Sort(followed)
		users[index] = world.Record{
			AgentStep:  world.AgentStep{Agent: world.AgentIndex(index)},
			Position:   world.Position{X: int32(index % 200 * 2), Y: int32(index / 200 * 2)},
			Attributes: world.EncodeAttributes(nil, world.EncodeFollows(slices.Compact(followed)), nil),
		}
		slownesses[index] = random.NormFloat64()
	}
	recorder := workload.NewRecorder(rules, 0, userCount)
	for step := range world.Step(stepCount + 1) {
		for index := range users {
			user := &users[index]
			if user.Step, user.Latency, user.IdleStepCount = step, 0, 0; user.Idle.Covers(step) {
				user.IdleStepCount = 1
			} else if step > 0 {
				if step > 1 || random.Float64() < onlineShare { // Most first calls only begin a sleep.
					score := (slownesses[index] + random.NormFloat64()) / math.Sqrt2
					user.Latency = time.Duration(min(8, 0.3+math.Exp(-0.95+1.1*score)) * float64(time.Second))
					if random.Float64() < 0.5 {
						user.Public.Step = step
					}
				}
				user.Idle = world.IdlePeriod{SourceStep: step, LastStep: step, Wake: world.WakeNever}
				for random.Float64() >= onlineShare {
					user.Idle.LastStep++
				}
			}
			require.NoError(b, recorder.AddRecord(user))
		}
	}
	return recorder.GetTrace()
}

// BenchmarkFeed reports a social feed's speedup over shared lockstep in virtual time, and that of its lower bound.
func BenchmarkFeed(b *testing.B) {
	for _, followCount := range []int{20, 10} {
		for seed := range uint64(3) {
			trace := buildFeedTrace(b, seed, followCount)
			for _, budget := range []float64{0, 0.25} {
				b.Run(fmt.Sprintf("follows=%d/seed=%d/prediction=%g", followCount, seed, budget), func(b *testing.B) {
					config := Config{
						SlotCount: 1000, WorkerSlotCount: 250, GetLatency: trace.GetLatency, TimeScale: 1,
						Model:        &pb.Model{Timeout: durationpb.New(time.Minute), PredictionBudget: budget},
						CallOverhead: time.Millisecond, CommitDelay: 3 * time.Millisecond,
					}
					outcome, err := Simulate(b.Context(), trace, config)
					require.NoError(b, err)
					comparison := config.getService().CompareTrace(trace, config.SlotCount)[0]
					b.ReportMetric(comparison.SharedLockstep/outcome.WallSeconds, "speedup")
					b.ReportMetric(comparison.SharedLockstep/comparison.LowerBound, "bound")
					b.ReportMetric(100*outcome.SlotUse, "slot-use-%")
					b.ReportMetric(float64(outcome.PredictionCount), "predictions")
					b.ReportMetric(float64(outcome.PredictionHitCount), "hits")
				})
			}
		}
	}
}
