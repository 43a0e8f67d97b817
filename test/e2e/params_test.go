package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

func TestParamsAreInEveryRequestAndCannotChange(t *testing.T) {
	t.Parallel()
	model := startModel(t, respondWithChecksum)
	path := editScenario(t, model.writeScenario(t, 3, buildAgentLines(1)...), "radius:",
		"params: {tax: 0.20, city: {name: Köln, size: 1E5}, flags: [True, null]}\nradius:")
	const override = "params.city.name=Bonn"
	original := getSharedCluster(t, 3).submitRun(t, path, "--set", override, "--set", "model.budget.calls=2")
	original.startCommand("wait").requireExit(1, "budget")
	require.Equal(t, model.getCalls()[1].body+"\n", original.runCommand("input", "a00", "2"))

	restored := original.restoreInto(getSharedCluster(t, 1), original.writeBackup(), "paused")
	restored.startSubmit(path).requireExit(2, "params changed")
	restored.startSubmit(path, "--set", "params="+strings.Repeat("x", 64<<10-1)).requireExit(2, "params", "limit")
	restored.startSubmit(path, "--set", override, "--set", "model.budget=null").requireExit(0)
	restored.runCommand("resume")
	restored.waitAndExport()
	restored.runCommand("verify", "--rerun")
	require.Len(t, model.getCalls(), 6)
	for _, call := range model.getCalls() {
		require.Contains(t, call.body, `,"params":{"tax":0.20,"city":{"name":"Bonn","size":1E5},"flags":[true,null]},`)
	}
}

func TestOpenAIPromptsCanPrintParams(t *testing.T) {
	t.Parallel()
	mock := loopback.NewServer(openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		openaitest.WriteCompletion(writer, `{"say":"`+request.Messages[1].Content+`"}`, "stop")
	}))
	defer mock.Close()
	path := editScenario(t, (&mockModel{url: mock.URL + "/v1"}).writeScenario(t, 1, buildAgentLines(1)...),
		"kind: http", "kind: openai\n  openai: {model: small, prompt: 'The tax is {{.Params.tax}}.'}")
	cluster := getSharedCluster(t, 1)
	cluster.startCommand(t, "submit", path, "--set", "params={fee: 1}").requireExit(2, "tax")
	require.Contains(t, cluster.submitRun(t, path, "--set", "params={tax: 0.20}").waitAndExport(),
		`"says":"The tax is 0.20."`)
}
