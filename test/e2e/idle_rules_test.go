package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

// script holds responses by agent and step, as in "ada/1". Every other response is {}.
type script map[string]string

func (responses script) respond(call *call) {
	call.sendResponse(http.StatusOK, cmp.Or(responses[fmt.Sprint(call.Agent.ID, "/", call.Step)], `{}`))
}

// With radius 10, bo is ada's neighbor, and cy is one unit too far.
var sleeperAgents = []string{
	`{"id":"ada","x":50,"y":0,"public":"a","private":"secret"}`,
	`{"id":"bo","x":41,"y":0,"public":1}`,
	`{"id":"cy","x":61,"y":0}`,
}

func listCalledSteps(calls []*call, agentID string) (steps []int) {
	for _, call := range calls {
		if call.Agent.ID == agentID {
			steps = append(steps, call.Step)
		}
	}
	return steps
}

func TestIdlePeriodEndsExactlyWhenTheProtocolSays(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const longSleep = `{"idle":{"steps":100000}}`
	for name, test := range map[string]struct {
		responses    script
		maxNeighbors int
		expected     []int
	}{
		"end of the period": {script{"ada/1": `{"idle":{"steps":3}}`}, 0, []int{1, 5, 6}},
		"end of the run":    {script{}, 0, []int{1}},
		"arrival":           {script{"cy/4": `{"x":60}`}, 0, []int{1, 5, 6}},
		"arrival when idle": {script{"cy/3": `{"idle":{"steps":9,"path":[[60,0]]}}`}, 0, []int{1, 5, 6}},
		"own walk": {
			script{"ada/1": `{"idle":{"steps":9,"path":[[50,0],[50,0],[51,0]]}}`}, 0, []int{1, 5, 6},
		},
		"new public":          {script{"bo/4": `{"public":1.0}`}, 0, []int{1, 5, 6}},
		"change in same step": {script{"bo/1": `{"public":2}`, "ada/2": longSleep}, 0, []int{1, 2}},
		"return":              {script{"bo/3": `{"x":39}`, "bo/4": `{"x":40}`}, 0, []int{1, 5, 6}},
		"equal public":        {script{"bo/4": `{"public": 1, "private": 2, "output": 3}`}, 0, []int{1}},
		"move and departure":  {script{"bo/2": `{"x":40}`, "bo/3": `{"x":39,"public":2}`}, 0, []int{1}},
		"remote public":       {script{"cy/2": `{"public":2}`}, 0, []int{1}},
		"beyond the nearest":  {script{"cy/2": `{"x":60}`, "cy/3": `{"x":59,"public":2}`}, 1, []int{1}},
		"new nearest":         {script{"cy/2": `{"x":60}`, "bo/4": `{"x":39}`}, 1, []int{1, 5, 6}},
		"never": {
			script{"ada/1": `{"idle":{"steps":4,"wake":"never"}}`, "bo/2": `{"public":2}`, "cy/2": `{"x":60}`},
			0, []int{1, 6},
		},
	} {
		t.Run(name, func(t *testing.T) {
			test.responses["ada/1"] = cmp.Or(test.responses["ada/1"], longSleep)
			model := startModel(t, test.responses.respond)
			getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 6, sleeperAgents...),
				"--set", fmt.Sprint("max_neighbors=", test.maxNeighbors)).waitAndExport()
			require.Equal(t, test.expected, listCalledSteps(model.getCalls(), "ada"))
		})
	}
}

func TestIdleStepsOfAnAgentThatNeverWakesWaitOnlyForTheSkewLimit(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "bo" {
			call.waitForRelease(release)
		}
		call.sendResponse(http.StatusOK, `{"output":"tired","idle":{"steps":500,"wake":"never"}}`)
	})
	run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 200, sleeperAgents...))
	require.JSONEq(t, `{"id":"ada","step":64,"x":50,"y":0,"public":"a","private":"secret","output":null}`,
		run.fetchBody("/agents/ada/steps/64?wait=60s"))
	run.requireHTTPError("/agents/ada/steps/65?wait=500ms", http.StatusConflict, "not_saved_yet")
	run.requireHTTPError("/snapshots/1", http.StatusConflict, "not_saved_yet")
	close(release)
	run.waitAndExport()
	require.Equal(t, 600, run.getStatus().SavedSteps)
	require.Len(t, model.getCalls(), 3)
}

func TestIdleStepWaitsForANeighborThatCouldEndItsPeriod(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "bo" && call.Step == 3 {
			call.waitForRelease(release)
		}
		script{"ada/1": `{"idle":{"steps":9}}`, "bo/3": `{"public":2}`}.respond(call)
	})
	run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 4, sleeperAgents...))
	run.fetchBody("/agents/ada/steps/3?wait=60s")
	run.requireHTTPError("/agents/ada/steps/4?wait=500ms", http.StatusConflict, "not_saved_yet")
	close(release)
	run.waitAndExport()
	require.Equal(t, []int{1, 4}, listCalledSteps(model.getCalls(), "ada"))
}

func TestIdleStepsCountTowardNoBudgetOrCallLimit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, limit := range []string{"budget.calls=3", "budget.tokens=30", "max_calls_per_second=3"} {
		t.Run(limit, func(t *testing.T) {
			model := startModel(t, respondWith(http.StatusOK, `{"idle":{"steps":999},"usage":{"tokens":10}}`))
			run := getSharedCluster(t, 3).
				submitRun(t, model.writeScenario(t, 1000, sleeperAgents...), "--set", "model."+limit)
			run.waitAndExport()
			require.Equal(t, map[string]float64{"calls": 3, "tokens": 30}, run.getStatus().Usage)
		})
	}
}

func TestInvalidIdlePeriodSavesNothingAndPausesTheRun(t *testing.T) {
	t.Parallel()
	model := startModel(t, respondWith(http.StatusOK, `{"x":52,"idle":{"steps":2,"path":[[54,0],[57,0]]}}`))
	run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 5, sleeperAgents[0]))
	run.startCommand("wait").requireExit(1, "ada", "idle.path[1]", "max_speed")
	require.Zero(t, run.getStatus().SavedSteps)
	require.Contains(t, model.getCalls()[4].request.Header.Get("Outstep-Previous-Error"), "idle.path[1]")
}
