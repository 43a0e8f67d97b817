package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestPlanPredictsTheCostOfGrowingPromptsWithIdleSteps(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"usage":{"input":%d,"output":20},"idle":{"steps":%d}}`,
			500+10*call.Step, 1+call.Agent.X%3))
	})
	path := model.writeScenario(t, 240, buildAgentLines(6)...)
	pilot := getSharedCluster(t, 1).submitRun(t, path, "--set", "steps=24")
	pilot.runCommand("wait")
	startPlan := func(argument string) *process {
		return pilot.cluster.startCommand(t, "plan", path, "--run-id", pilot.id, "--slots", "6",
			"--price", "input=3/1M", "--price", "output=0.015/1k", argument)
	}
	startPlan("--price=inptu=1").requireExit(2, `has no usage "inptu"`)
	require.Regexp(t, `(?s)\ninput .* \+10 .*The run costs [\d.]+, or [\d.]+ if calls stop growing`,
		startPlan("--trials=false").requireExit(0))
	type forecast struct{ Cost struct{ Total float64 } }
	plan := parseJSON[struct{ Forecasts []forecast }](t, startPlan("--json").requireExit(0))

	pilot.startSubmit(path).requireExit(0)
	pilot.runCommand("wait")
	usage := pilot.getStatus().Usage
	require.InEpsilon(t, 3e-6*usage["input"]+15e-6*usage["output"], plan.Forecasts[0].Cost.Total, 0.02)
}
