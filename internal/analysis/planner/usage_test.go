package planner

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestUsageOfAPilotPredictsThatOfTheWholeRun(t *testing.T) {
	const agentCount, firstStep, daySteps, pilotStepCount, stepCount = 100, 7, 48, 96, 1920
	for name, test := range map[string]struct {
		getTokens func(step float64) float64
		isGrowing bool
	}{
		"constant":          {func(float64) float64 { return 500 }, false},
		"growing":           {func(step float64) float64 { return 500 + 10*step }, true},
		"full within a day": {func(step float64) float64 { return min(100+30*step, 1000) }, false},
		"periodic":          {func(step float64) float64 { return 500 + 10*math.Mod(step-1, daySteps) }, false},
	} {
		random, recorder := rand.New(rand.NewPCG(1, 1)), NewUsageRecorder(firstStep)
		var expected, pilotTotal float64
		for step := world.Step(1); step <= stepCount; step++ {
			for range agentCount {
				record := &world.Record{AgentStep: world.AgentStep{Step: firstStep + step}, IdleStepCount: 1}
				if isAwake := (step-1)%daySteps < 32; isAwake && random.IntN(2) == 0 {
					tokens := test.getTokens(float64(step)) * (0.9 + 0.2*random.Float64())
					record.IdleStepCount, record.Usage = 0, []world.Usage{{Name: "tokens", Amount: tokens}}
					expected += tokens
				}
				if step <= pilotStepCount {
					recorder.AddRecord(record)
					pilotTotal = expected
				}
			}
		}
		usage := recorder.ExtrapolateUsage(stepCount)[0]
		t.Logf("%s: the forecast is %.3f of the total, and the pilot's mean gives %.3f",
			name, usage.Total/expected, pilotTotal*stepCount/pilotStepCount/expected)
		require.InEpsilon(t, expected, usage.Total, 0.05, name)
		require.Equal(t, test.isGrowing, usage.Total > usage.TotalWithoutGrowth, name)
	}
}

func TestAPilotOfOneStepShowsNoGrowth(t *testing.T) {
	recorder := NewUsageRecorder(0)
	require.Empty(t, recorder.ExtrapolateUsage(10))
	recorder.AddRecord(&world.Record{
		AgentStep: world.AgentStep{Step: 1}, Usage: []world.Usage{{Name: "tokens", Amount: 3}, {Name: "calls"}},
	})
	require.Equal(t, []Usage{{Name: "tokens", PerCall: 3, Total: 30, TotalWithoutGrowth: 30}},
		recorder.ExtrapolateUsage(10))
}

func TestAPartThatBeginsLateInThePilotStaysWithinItsWhole(t *testing.T) {
	recorder := NewUsageRecorder(0)
	for step := world.Step(1); step <= 50; step++ {
		usage := []world.Usage{{Name: "prompt_tokens", Amount: 740 + 10*float64(step)}}
		if usage[0].Amount >= 1024 {
			usage = append(usage, world.Usage{Name: "cached_tokens", Amount: usage[0].Amount - 2*float64(50-step)})
			usage[1].Amount = min(usage[0].Amount, 1.02*usage[1].Amount)
		}
		record := &world.Record{Usage: usage}
		record.Step = step
		recorder.AddRecord(record)
	}
	for _, forecasts := range [][]Usage{recorder.ExtrapolateUsage(500), recorder.ExtrapolateLaterUsage(60, 9000)} {
		require.LessOrEqual(t, forecasts[0].Total, forecasts[1].Total)
		require.LessOrEqual(t, forecasts[0].TotalWithoutGrowth, forecasts[1].TotalWithoutGrowth)
	}
}
