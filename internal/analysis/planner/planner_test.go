package planner

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/test/fixtures/longtest"
)

const (
	testScenario = `
seed: 5
steps: 60
world: {width: 20000, height: 20000}
radius: 1000
max_speed: 200
agents: {generate: {count: 200}}
model:
  kind: stub
  stub: {venues: 10, gathering: {agents: 80, radius: 800, first_step: 0, steps: 60}}`
	ordinaryCallCount = int64(200 * 60)
	// The initial windows of these endpoints hold a call of every agent.
	admitAllAtOnce = "model.stub.backend.endpoints=10"
)

func parseTown(t testing.TB, overrides ...string) *scenario.Scenario {
	loaded, err := scenario.Parse("test.yaml", []byte(testScenario), overrides...)
	require.NoError(t, err)
	return loaded
}

func loadTown(t testing.TB, overrides ...string) (*workload.Trace, Config) {
	return buildConfig(t, parseTown(t, overrides...))
}

func buildConfig(t testing.TB, loaded *scenario.Scenario) (*workload.Trace, Config) {
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	return trace, Config{
		SlotCount: 2 * trace.AgentCount, WorkerSlotCount: 20, Model: loaded.Spec.Model, GetLatency: trace.GetLatency,
		TimeScale: 1, RedrawShare: loaded.RedrawShare, Backend: loaded.Backend,
	}
}

func simulateTrace(t *testing.T, trace *workload.Trace, config Config) Outcome {
	outcome, err := Simulate(t.Context(), trace, config)
	require.NoError(t, err)
	return outcome
}

func simulateTown(t *testing.T, overrides ...string) Outcome {
	trace, config := loadTown(t, overrides...)
	return simulateTrace(t, trace, config)
}

func planTown(t *testing.T, slotCounts []int, overrides ...string) *Plan {
	trace, config := loadTown(t, overrides...)
	plan, err := BuildPlan(t.Context(), trace, Options{Config: config, SlotCounts: slotCounts, IncludeTrials: true})
	require.NoError(t, err)
	return plan
}

func TestForecastLiesBetweenTheLowerBoundAndLockstep(t *testing.T) {
	longtest.SkipIfShort(t)
	plan := planTown(t, []int{1, 20, 200, 400})
	require.InEpsilon(t, plan.Forecasts[0].LowerBoundSeconds, plan.Forecasts[0].WallSeconds, 1e-9)
	for _, forecast := range plan.Forecasts[1:] {
		require.IsIncreasing(t, []float64{
			forecast.LowerBoundSeconds, forecast.WallSeconds, forecast.SharedLockstepSeconds,
		})
		require.Equal(t, ordinaryCallCount, forecast.CallCount)
	}
	around := planTown(t, []int{plan.SufficientSlotCount * 3 / 4, plan.SufficientSlotCount}).Forecasts
	require.IsDecreasing(t, []float64{
		around[0].WallSeconds, 1.05 * plan.Forecasts[3].WallSeconds, around[1].WallSeconds,
	})
	require.True(t, plan.Trials[0].IsRecommended && plan.Trials[1].IsRecommended)
}

func TestSkewOfOneMatchesTheIndependentLockstepBaseline(t *testing.T) {
	forecast := planTown(t, []int{200}, "max_skew=1", admitAllAtOnce).Forecasts[0]
	require.InEpsilon(t, forecast.SharedLockstepSeconds, forecast.WallSeconds, 1e-9)

	// With the default window, only the first of the 60 steps is slower.
	forecast = planTown(t, []int{200}, "max_skew=1").Forecasts[0]
	require.InEpsilon(t, forecast.SharedLockstepSeconds, forecast.WallSeconds, 1.0/60)
}

func TestSpeculationDoesNotSlowARunThatLacksCapacity(t *testing.T) {
	for _, limit := range []string{"model.max_concurrent_calls=10", "model.max_calls_per_second=10"} {
		plan := planTown(t, []int{100}, limit)
		forecast := plan.Forecasts[0]
		require.InEpsilon(t, forecast.LowerBoundSeconds, forecast.WallSeconds, 0.02)
		for _, trial := range plan.Trials {
			require.InEpsilon(t, forecast.WallSeconds, trial.WallSeconds, 0.01)
			require.False(t, trial.IsRecommended)
		}
	}
}

func TestHedgingBacksOffWhenHedgesNeverWin(t *testing.T) {
	hedged := simulateTown(t, "model.hedging.budget=0.25", "steps=200")
	require.Equal(t, simulateTown(t, "steps=200").WallSeconds, hedged.WallSeconds)
	require.Zero(t, hedged.HedgeWinCount)
	require.Less(t, hedged.HedgeCount, hedged.CallCount/25)
}

func TestHedgingDoesNotBackOffAfterTheEarlyLossesOfABurst(t *testing.T) {
	longtest.SkipIfShort(t)
	hedged := simulateTown(t, "model.hedging.budget=0.25", "model.stub.redraw_share=0.5", "max_skew=1",
		"agents.generate.count=20000", "steps=15", "radius=0")
	require.Greater(t, hedged.HedgeCount, int64(0.2*20000*15))
}

func TestHedgingAndPredictionCombineWithinTheirBudgetsAndDeterministically(t *testing.T) {
	hedging := []string{"model.stub.redraw_share=0.5", "model.hedging.budget=0.15"}
	both := append(hedging, "model.prediction.budget=0.1", "model.prediction.no_side_effects=true")
	combined := simulateTown(t, both...)
	require.IsIncreasing(t, []float64{combined.WallSeconds, simulateTown(t, hedging...).
		WallSeconds, simulateTown(t).WallSeconds})
	require.LessOrEqual(t, combined.CallCount, ordinaryCallCount*5/4)
	require.Equal(t, combined, simulateTown(t, both...))
}

func TestRecordedLatenciesPredictTheGainOfHedging(t *testing.T) {
	trace, config := loadTown(t, "model.stub.redraw_share=0.5", "model.hedging.budget=0.25", "steps=300")
	expected := simulateTrace(t, trace, config)
	config.GetLatency = newRecordedLatency(trace)
	require.InEpsilon(t, expected.WallSeconds, simulateTrace(t, trace, config).WallSeconds, 0.08)
}

func TestOverheadsAddToEveryStepOfTheCriticalPath(t *testing.T) {
	trace, config := loadTown(t, admitAllAtOnce)
	config.TimeScale, config.CallOverhead, config.CommitDelay = 0, time.Second, 2*time.Second
	require.Equal(t, 180.0, simulateTrace(t, trace, config).WallSeconds)
}

func TestTotalsAreExtrapolatedFromAShorterTrace(t *testing.T) {
	trace, config := loadTown(t)
	plan, err := BuildPlan(t.Context(), trace,
		Options{Config: config, SlotCounts: []int{50}, StepCount: 600, IsRecorded: true})
	require.NoError(t, err)
	short, long := planTown(t, []int{50}).Forecasts[0], plan.Forecasts[0]
	require.Equal(t, 10*ordinaryCallCount, long.CallCount)
	require.Equal(t, []float64{10 * short.WallSeconds, 10 * short.ClusterRuleSeconds, short.SlotUse},
		[]float64{long.WallSeconds, long.ClusterRuleSeconds, long.SlotUse})
}

func TestPrefetchHidesTheRoundTrip(t *testing.T) {
	trace, config := loadTown(t)
	config.SlotCount, config.WorkerSlotCount = 4, 1
	expected := simulateTrace(t, trace, config)
	config.CallOverhead = 200 * time.Millisecond // a fifth of the mean latency
	require.InEpsilon(t, expected.WallSeconds, simulateTrace(t, trace, config).WallSeconds, 0.005)
}

func TestSimulationStops(t *testing.T) {
	trace, config := loadTown(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Simulate(ctx, trace, config)
	require.ErrorIs(t, err, context.Canceled)

	config.Model.MaxCallsPerSecond = 1e-12
	_, err = Simulate(t.Context(), trace, config)
	require.ErrorContains(t, err, "100 years")
}

func TestSuggestSpeculation(t *testing.T) {
	_, config := loadTown(t, "model.hedging.budget=0.1")
	require.Contains(t, SuggestSpeculation(config.Model, 0.2), "idle 80% of the time, so model.prediction may")
	require.Empty(t, SuggestSpeculation(config.Model, 0.95))
}
