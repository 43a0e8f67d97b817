package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

type labeledStatus struct {
	ID, State string
	Labels    map[string]string
}

func (cluster *cluster) putScenario(t *testing.T, target, scenario string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut,
		"http://"+cluster.Servers[1].Address+"/v1/runs/"+target, strings.NewReader(scenario))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json; charset=utf-8")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestAScenarioInJSONHasTheRulesOfTheCommand(t *testing.T) {
	t.Parallel()
	cluster, model, agents := getSharedCluster(t, 3), startModel(t, respondWithChecksum), buildAgentLines(20)
	scenario := fmt.Sprintf(`{"seed":42,"steps":5,"world":{"width":100,"height":100},"radius":9,"max_speed":3,
		"params":{"tax":0.10},"labels":{"variant":"7"},"agents":{"list":[%s]},"model":{"kind":"http","url":%q}}`,
		strings.Join(agents, ","), model.url)
	requested := &run{t, cluster, "requested"}
	status, body := cluster.putScenario(t, requested.id, scenario)
	require.Equal(t, http.StatusOK, status, body)
	require.Equal(t, map[string]string{"variant": "7"}, parseJSON[labeledStatus](t, body).Labels)
	fromFile := cluster.submitRun(t, writeFile(t, t.TempDir(), "town.json", scenario))
	require.Equal(t, fromFile.waitAndExport(), requested.waitAndExport())

	status, body = cluster.putScenario(t, requested.id, strings.Replace(scenario, `"7"`, `"8"`, 1))
	require.Equal(t, http.StatusOK, status, body)
	require.Equal(t, labeledStatus{requested.id, "completed", map[string]string{"variant": "8"}},
		parseJSON[labeledStatus](t, body))
	require.Contains(t, body, `"changed_settings":["labels.variant changed from \"7\" to \"8\""]`)

	status, body = cluster.putScenario(t, requested.id+"?new=true", scenario)
	require.Equal(t, http.StatusBadRequest, status, body)
	agentsFile := writeFile(t, t.TempDir(), "agents.jsonl", strings.Join(agents, "\n"))
	for _, test := range [][3]string{
		{`"seed":42`, `"seed":43`, "exists with a different scenario"},
		{`"radius"`, `"raduis"`, "unknown key"},
		{`"list":[` + strings.Join(agents, ",") + "]", fmt.Sprintf(`"file":%q`, agentsFile), "reads no file"},
	} {
		status, body = cluster.putScenario(t, requested.id, strings.Replace(scenario, test[0], test[1], 1))
		require.Equal(t, http.StatusBadRequest, status, body)
		require.Contains(t, body, test[2])
	}

	path := filepath.Join(t.TempDir(), "town.parquet")
	requested.runCommand("export", "--output", path, "--steps", ":4")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := parquet.OpenFile(strings.NewReader(string(content)), int64(len(content)))
	require.NoError(t, err)
	for key, expected := range map[string]string{
		"run_id": requested.id, "seed": "42", "params": `{"tax":0.10}`, "labels": `{"variant":"8"}`,
		"state": "completed", "last_step": "4",
	} {
		actual, _ := file.Lookup("outstep." + key)
		require.Equal(t, expected, actual, key)
	}
}

func TestUpExecutesRunsThatCommandsSelectByIDOrLabel(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "data")
	up := startOutstep(t, "up", "--data-dir", directory, "--slots", "30")
	up.waitForOutput("(Press Ctrl-C)")
	start := func(arguments ...string) *process {
		return startOutstep(t, append(arguments, "--data-dir", directory)...)
	}
	listStates := func(arguments ...string) (states string) {
		output := start(append([]string{"runs", "--json"}, arguments...)...).requireExit(0)
		for _, run := range parseJSON[map[string][]labeledStatus](t, output)["runs"] {
			states += run.ID + " " + run.State + ", "
		}
		return states
	}
	model, gates := startGatedModel(t, 1)
	scenario := model.writeScenario(t, 20, buildAgentLines(3)...)
	for id, variant := range map[string]string{"a": "1", "b": "1", "c": "2", "d": "2"} {
		start("submit", scenario, "--run-id", id, "--set", "labels.variant="+variant).requireExit(0)
	}
	start("pause", "a", "missing").requireExit(1, "missing")
	start("pause", "--label", "variant=3").requireExit(1, "no run has")
	start("pause").requireExit(2, "--label")
	start("pause", "--label", "variant=1").requireExit(0)
	require.Equal(t, "a paused, b paused, c running, d running, ", listStates())

	waiter := start("wait", "a", "b", "c", "d")
	start("cancel", "a").requireExit(0)
	start("resume", "--label", "variant=1").requireExit(0)
	require.False(t, waiter.hasExited())
	close(gates[0])
	waiter.requireExit(1, `run "a" is canceled`)
	require.Equal(t, "d completed, b completed, ", listStates("d", "b"))
	start("wait", "--label", "variant=2").requireExit(0)
	start("delete", "--label", "variant=1").requireExit(0)
	require.Equal(t, "c completed, d completed, ", listStates())

	up.signalGroup(syscall.SIGINT)
	up.requireExit(0)
}
