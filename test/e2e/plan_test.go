package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestPlanUsesTheLatenciesOfASavedRun(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := t.TempDir()
	dataDirectory := filepath.Join(directory, "data")
	path := writeFile(t, directory, "pilot.yaml", `{seed: 1, steps: 10, world: {width: 5000, height: 5000}, radius: 500,
  max_speed: 100, agents: {generate: {count: 10}}, model: {kind: stub, stub: {time_scale: 0.01}}}`)
	runOutstep(t, "run", path, "--data-dir", dataDirectory)

	var expectedSeconds float64
	latencies := runOutstep(t, "export", "pilot", "--data-dir", dataDirectory, "--fields", "latency_us")
	for line := range strings.Lines(latencies) {
		var record map[string]float64
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		expectedSeconds += record["latency_us"] / 1e6
	}
	require.Positive(t, expectedSeconds)

	var plan struct{ Forecasts []map[string]any }
	output := runOutstep(t, "plan", path, "--run-id", "pilot", "--data-dir", dataDirectory,
		"--slots", "1", "--call-overhead", "0", "--commit-delay", "0", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &plan))
	require.InEpsilon(t, expectedSeconds, plan.Forecasts[0]["wall_seconds"], 0.001,
		"one slot makes the calls in sequence")
	runOutstep(t, "plan", path, "--run-id", "pilot", "--data-dir", dataDirectory,
		"--set", "radius=900", "--set", "max_speed=334")
}

func TestPlanFromASavedRunHasItsIdleStepsAndSize(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := t.TempDir()
	dataDirectory := filepath.Join(directory, "data")
	path := writeFile(t, directory, "pilot.yaml", `{seed: 1, steps: 60, world: {width: 5000, height: 5000}, radius: 500,
  max_speed: 100, agents: {generate: {count: 30}},
  model: {kind: stub, stub: {time_scale: 0, venues: 4, routine: {day_steps: 48, memory_bytes_per_step: 400}}},
  inputs: {list: [{step: 3}, {step: 24, body: 1}]}}`)
	runOutstep(t, "run", path, "--data-dir", dataDirectory)
	startOutstep(t, "plan", path, "--run-id", "pilot", "--data-dir", dataDirectory, "--set", "inputs.list=[{step: 3}]").
		requireExit(2, "differs in the inputs up to step 60")

	type totals struct {
		IdleStepCount int `json:"idle_steps"`
		StoredBytes   int `json:"stored_bytes"`
		Forecasts     []struct{ Calls int }
	}
	expected := parseJSON[totals](t, runOutstep(t, "plan", path, "--json"))
	actual := parseJSON[totals](t,
		runOutstep(t, "plan", path, "--json", "--run-id", "pilot", "--data-dir", dataDirectory))
	require.Greater(t, actual.IdleStepCount, 30*60/3)
	require.Equal(t, 30*60, actual.IdleStepCount+actual.Forecasts[0].Calls)
	require.Equal(t, expected.Forecasts, actual.Forecasts)
	require.InEpsilon(t, expected.StoredBytes, actual.StoredBytes, 0.02)
}

func TestPlanFromASavedRunUsesOrRefusesEverySetting(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"x":%d,"y":%d}`, call.Agent.X+2, call.Agent.Y+2))
	})
	directory := t.TempDir()
	writeFile(t, directory, "agents.jsonl", `{"id":"a","x":0,"y":0}`+"\n"+`{"id":"b","x":500,"y":0}`)
	writeFile(t, directory, "moved.jsonl", `{"id":"a","x":0,"y":0}`+"\n"+`{"id":"b","x":1,"y":0}`)
	path := writeFile(t, directory, "pilot.yaml", `{seed: 1, steps: 60, world: {width: 1000, height: 1000}, radius: 5,
  max_speed: 2, metric: chebyshev, agents: {file: agents.jsonl}, model: {kind: http, url: "`+model.url+`"}}`)
	pilot := getSharedCluster(t, 1).submitRun(t, path)
	pilot.runCommand("wait")
	startPlan := func(setting string) *process {
		return pilot.cluster.startCommand(t, "plan", path, "--run-id", pilot.id, "--slots", "2", "--json",
			"--call-overhead", "0", "--commit-delay", "0", "--set", setting)
	}
	getForecast := func(setting string) map[string]any {
		output := startPlan(setting).requireExit(0, "does not use model.url.")
		return parseJSON[struct{ Forecasts []map[string]any }](t, output).Forecasts[0]
	}
	// At this speed either agent could reach the other in one step, which is lockstep.
	require.Equal(t, getForecast("max_skew=1")["wall_seconds"], getForecast("max_speed=1000")["wall_seconds"])

	for setting, expected := range map[string]string{
		"max_speed=1":             "max_speed and metric",
		"metric=euclidean":        "max_speed and metric",
		"world.width=600":         "outside the world",
		"seed=2":                  "differs in seed",
		"model.version=v2":        "differs in model.version",
		"agents.file=moved.jsonl": "initial position",
		"model.timeout=1ns":       "model.timeout is 1ns",
		"model.stub.time_scale=2": "does not use model.stub.time_scale",
	} {
		startPlan(setting).requireExit(2, expected)
	}
}
