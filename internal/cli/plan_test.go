package cli

import (
	"bytes"
	"io"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/planner"
)

func executePlan(t *testing.T, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	command := newPlanCommand()
	command.SetOut(&output)
	command.SetErr(io.Discard)
	command.SetArgs(append([]string{"../../examples/quickstart.yaml", "--set", "agents.generate.count=100"},
		arguments...))
	err := command.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func TestPlanPrintsOneForecastForEachSlotCount(t *testing.T) {
	output, err := executePlan(t, "--slots", "200,5,200", "--json")
	require.NoError(t, err)
	var plan planner.Plan
	require.NoError(t, json.Unmarshal(output, &plan))
	require.Len(t, plan.Forecasts, 2)
	require.Greater(t, plan.Forecasts[0].WallSeconds, plan.Forecasts[1].WallSeconds)

	output, err = executePlan(t)
	require.NoError(t, err)
	require.Regexp(t, `\n5 .*\n20 .*\n100 `, string(output))

	output, err = executePlan(t, "--slots", "5")
	require.NoError(t, err)
	require.Contains(t, string(output), "At 5 slots, model.hedging with budget 0.1 is not recommended")
}

func TestPlanComparesGPUCountsAtTimeScaleOne(t *testing.T) {
	arguments := []string{"--gpus", "2,1", "--slots", "100", "--set", "steps=10"}
	output, err := executePlan(t, append(arguments, "--json")...)
	require.NoError(t, err)
	var plan planner.GPUPlan
	require.NoError(t, json.Unmarshal(output, &plan))
	require.Len(t, plan.Forecasts, 2)
	one, two := plan.Forecasts[0], plan.Forecasts[1]
	require.IsIncreasing(t, []float64{5, two.LowerBoundSeconds, two.WallSeconds, one.WallSeconds})
	require.InEpsilon(t, 2*10*two.SecondsPerStep/3600, two.GPUHours, 1e-9)
	require.InDelta(t, 0.86, one.CachedShare, 0.03)

	output, err = executePlan(t, arguments...)
	require.NoError(t, err)
	require.Regexp(t, `(?s)not measured on a GPU.*GPU-HOURS.*\n1 +100 .*\n2 +100 `, string(output))

	output, err = executePlan(t, append(arguments, "--lookaheads", "1,4")...)
	require.NoError(t, err)
	require.Regexp(t, `(?s)lookahead at 100 slots and --gpus 1:.*\n1 .*\n4 .*--gpus 2:.*\n1 .*\n4 `, string(output))

	_, err = executePlan(t, "--gpus", "2", "--set", "model.stub.backend.concurrency=4")
	require.ErrorContains(t, err, "with --gpus 2, model.stub.backend.gpu excludes concurrency")
}

func TestPlanRefusesBadInput(t *testing.T) {
	for argument, expected := range map[string]string{
		"--slots=0":                  "--slots must be between",
		"--gpus=2,0":                 "--gpus must be between",
		"--commit-delay=-1s":         "--commit-delay must be between",
		"--redraw-share=2":           "redraw_share",
		"--set=model.budget.calls=5": "does not use model.budget",
		"--set=model.version=v2":     "does not use model.version",
		"--set=model.timeout=1ms":    "model.timeout is 1ms",
		"--data-dir=data":            "--run-id is required",
		"--set=steps=100000000":      "a plan covers at most",
	} {
		_, err := executePlan(t, argument)
		require.ErrorAs(t, err, new(inputError))
		require.ErrorContains(t, err, expected)
	}
}

func TestAPlanWithoutCallsPrintsOnlyFiniteNumbers(t *testing.T) {
	outcome := planner.Outcome{WallSeconds: 1}
	plan := &planner.Plan{
		AgentCount: 2, StepCount: 5, SimulatedStepCount: 5, IdleStepCount: 10,
		Forecasts: []planner.Forecast{{Outcome: outcome}}, Trials: []planner.Trial{{Outcome: outcome}},
	}
	var output bytes.Buffer
	require.NoError(t, printPlan(&output, plan, backend.Settings{Concurrency: 1}))
	require.NotRegexp(t, "NaN|Inf", output.String())
	require.Contains(t, output.String(), "for +0.0% calls")
}
