package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

func TestAPopulationKeepsItsTrend(t *testing.T) {
	const pilotStepCount, stepCount, maxAgents = 41, 200, 50_000
	for name, getCount := range map[string]func(index float64) float64{
		"constant":    func(float64) float64 { return 500 },
		"linear":      func(index float64) float64 { return 500 + 7*index },
		"exponential": func(index float64) float64 { return 500 * math.Pow(1.01, index) },
		"limited":     func(index float64) float64 { return min(maxAgents, 500*math.Pow(1.05, index)) },
		"saturating":  func(index float64) float64 { return 900 - 400*math.Pow(0.97, index) },
		"decaying":    func(index float64) float64 { return 500 * math.Pow(0.98, index) },
		"extinct":     func(index float64) float64 { return max(0, 500-5*index) },
	} {
		counts, expected := make([]float64, stepCount), 0.0
		for index := range counts {
			counts[index] = getCount(float64(index))
			expected += counts[index]
		}
		actual := fitPopulation(counts[:pilotStepCount], maxAgents).countAgentSteps(0, stepCount)
		require.InEpsilon(t, expected, actual, 1e-6, name)
	}
}

func TestARandomWalkOfThePopulationIsRarelyATrend(t *testing.T) {
	random, trendCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		counts := []float64{1000}
		for len(counts) < 50 {
			counts = append(counts, counts[len(counts)-1]+10*random.NormFloat64())
		}
		if fitPopulation(counts, 0).change != 0 {
			trendCount++
		}
	}
	require.Less(t, trendCount, 10)
}

func TestAPlanFromAPilotFollowsTheGrowthOfItsPopulation(t *testing.T) {
	buildPlan := func(traceStepCount int) *Plan {
		trace, config := loadTown(t, "max_agents=100000", fmt.Sprint("steps=", traceStepCount),
			"model.stub.population={birth_share: 0.04}", "agents.generate.count=150", "model.stub.gathering={}")
		plan, err := BuildPlan(t.Context(), trace, Options{Config: config, SlotCounts: []int{10}, StepCount: 50})
		require.NoError(t, err)
		return plan
	}
	expected, actual := buildPlan(50), buildPlan(25)
	require.Greater(t, *expected.FinalAgentCount, 6*150)
	require.InEpsilon(t, *expected.FinalAgentCount, *actual.FinalAgentCount, 0.25)
	require.InEpsilon(t, expected.CountNeededCalls(), actual.CountNeededCalls(), 0.15)
	require.InEpsilon(t, expected.Forecasts[0].CallCount, actual.Forecasts[0].CallCount, 0.15)
	require.InEpsilon(t, expected.Forecasts[0].WallSeconds, actual.Forecasts[0].WallSeconds, 0.15)
	require.Less(t, actual.UnlimitedSeconds, 1.2*expected.UnlimitedSeconds)
}

func TestUsageFollowsTheGrowthOfThePopulation(t *testing.T) {
	recorder := NewUsageRecorder(0)
	for step := range world.Step(21) {
		for range step + 1 {
			recorder.AddRecord(&world.Record{
				AgentStep: world.AgentStep{Step: step + 1}, Usage: []world.Usage{{Name: "tokens", Amount: 2}},
			})
		}
	}
	require.InEpsilon(t, 2*100*101/2, recorder.ExtrapolateUsage(100)[0].Total, 1e-9)
}

// The scoreboard knows nothing of the inputs, so the trace must end each period that one of them ends.
func TestAPlanMakesTheCallsThatInputsCause(t *testing.T) {
	for _, population := range []string{"{}", "{birth_share: 0.05, removal_share: 0.05}"} {
		loaded := parseTown(t, "max_agents=100000", "model.stub.routine.day_steps=24", "steps=30",
			"agents.generate.count=80", "model.stub.population="+population)
		var callCounts []int64
		var allInputs []world.ExternalInput
		for index := range int32(10) {
			key := world.InputKey{Step: world.Step(3*index + 1), Index: index}
			allInputs = append(allInputs, world.ExternalInput{InputKey: key})
		}
		for _, inputs := range [][]world.ExternalInput{nil, allInputs} {
			_, config := buildConfig(t, loaded)
			trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents, inputs...)
			require.NoError(t, err)
			config.GetLatency = newRecordedLatency(trace)
			callCounts = append(callCounts, trace.CountSteps(workload.Call, workload.WakingCall))
			require.Equal(t, callCounts[len(callCounts)-1], simulateTrace(t, trace, config).CallCount)
		}
		require.Greater(t, callCounts[1], callCounts[0])
	}
}
