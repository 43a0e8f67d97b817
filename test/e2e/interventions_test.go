package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

// startEffectsRun completes a run in which every output is the call's request without its run id.
func startEffectsRun(t *testing.T) (origin *run, path string, model *mockModel) {
	members := map[string]string{
		"ada/1": `,"send":[{"to":"cy","body":1},{"to":"ada","body":2}],"counters":{"coins":5}`,
		"ada/3": `,"send":[{"to":"bo","body":{"a": 1.0}},{"to":"cy","body":3}],"counters":{"coins":7.0}`,
		"ada/4": `,"counters":null,"public":1`,
		"bo/1":  `,"idle":{"steps":20,"wake":"message"},"send":[{"to":"cy","body":4}]`,
		"cy/1":  `,"idle":{"steps":6,"wake":"never","path":[[61,1],[90,90],[10,90]]}`,
		"di/1":  `,"idle":{"steps":20}`,
		"ed/1":  `,"idle":{"steps":20}`,
	}
	model = startModel(t, func(call *call) {
		_, request, _ := strings.Cut(call.body, ",")
		call.sendResponse(http.StatusOK, `{"output":{`+request+members[fmt.Sprint(call.Agent.ID, "/", call.Step)]+"}")
	})
	path = model.writeScenario(t, 9, `{"id":"ada","x":50,"y":0,"counters":{"coins":1}}`, `{"id":"bo","x":41,"y":0}`,
		`{"id":"cy","x":61,"y":0}`, `{"id":"di","x":0,"y":50,"follows":["ada"]}`,
		`{"id":"ed","x":50,"y":1,"room":"inn"}`)
	addSettings(t, path, "lookahead: 3", "counter_names: [sick, coins]")
	origin = getSharedCluster(t, 3).submitRun(t, path)
	origin.runCommand("wait")
	return origin, path, model
}

func TestForksWithRemoteEffectsEqualTheirOrigin(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	origin, path, model := startEffectsRun(t)
	for id, expected := range map[string][]int{
		"bo": {1, 6, 7, 8, 9}, "cy": {1, 8, 9}, "di": {1, 5, 6, 7, 8, 9}, "ed": {1},
	} {
		require.Equal(t, expected, listCalledSteps(model.getCalls(), id), id)
	}
	origin.startSubmit(path).requireExit(0, "already exists")
	require.Contains(t, origin.fetchBody(""), `"max_skew":3,`, "the status has the limit that lookahead sets")
	parent := origin
	for step := range 9 {
		laterSteps := fmt.Sprintf("--steps=%d:", step+1)
		expected := origin.runCommand("export", laterSteps)
		forkPath := parent.writeEditedFork(path, step)
		fork := origin.cluster.submitRun(t, forkPath)
		fork.runCommand("wait")
		fork.runCommand("verify", "--rerun")
		require.Equal(t, expected, fork.runCommand("export", laterSteps), step)
		if parent != origin {
			parent.runCommand("delete")
		}
		fork.startSubmit(forkPath).requireExit(0, "already exists")
		parent = fork
	}
}

func TestForksApplyTheirOwnLookaheadAndAgents(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	origin, path, _ := startEffectsRun(t)
	const removeAda, removeCy = `{"id":"ada","remove":true}`, `{"id":"cy","remove":true}`
	fork := origin.cluster.submitRun(t, origin.writeEditedFork(path, 3, removeAda, `{"id":"ed","follows":["di"]}`),
		"--set", "lookahead=2")
	export := fork.waitAndExport()
	require.Contains(t, export, `{"id":"di","step":3,"x":0,"y":50,"public":null,"private":null,"output":null}`)
	require.Contains(t, export, `"output":null,"room":"inn","follows":["di"]}`)
	require.Contains(t, fork.fetchBody("/agents/bo/steps/5"), `"inbox":[{"from":"ada","step":3,"body":{"a":1.0}}]`)
	require.Contains(t, fork.fetchBody("/agents/ed/steps/4"), `"totals":{"coins":5}`)
	require.Contains(t, fork.fetchBody("/agents/ed/steps/5"), `"totals":{}`)

	refused := &run{t, origin.cluster, origin.id + "-refused"}
	dropNames := []string{"--set", "counter_names=null"}
	dropAll := append([]string{"--set", "lookahead=null"}, dropNames...)
	refused.startSubmit(origin.writeEditedFork(path, 3), dropNames...).requireExit(2, `agent "ada"`, "counter_names")
	refused.startSubmit(origin.writeEditedFork(path, 5), dropNames...).requireExit(2, "totals of step 3")
	refused.startSubmit(origin.writeEditedFork(path, 7), dropAll...).requireExit(2, "undelivered", "lookahead")
	waiting := origin.cluster.submitRun(t, origin.writeEditedFork(path, 2, removeAda, removeCy), dropAll...)
	waiting.waitAndExport()
	require.NotContains(t, waiting.fetchBody(""), `"idle_steps":0,`, `a period with wake "message" needs no lookahead`)
	refused.startSubmit(origin.writeEditedFork(path, 2, removeCy, `{"id":"bo","follows":["cy"]}`)).
		requireExit(2, "edits.jsonl:2: ", `"cy"`)
	origin.cluster.submitRun(t, origin.writeEditedFork(path, 6), dropNames...).waitAndExport()
	require.NotContains(t, origin.cluster.submitRun(t, origin.writeEditedFork(path, 8), dropAll...).waitAndExport(),
		"inbox")
}

func TestResubmissionChangesTheParamsOfOpenSteps(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		call.waitForRelease(release)
		respondWithChecksum(call)
	})
	path := model.writeScenario(t, 3, buildAgentLines(1)...)
	changed := getSharedCluster(t, 1).submitRun(t, path, "--set", "params=0")
	changed.runCommand("pause", "--at-step", "2")
	close(release)
	changed.startCommand("wait").requireExit(1, "paused at step 2")
	changed.startSubmit(path, "--set", "params=0", "--set", "param_changes=[{step: 2, params: 1}]").
		requireExit(2, "still open is 3")
	changed.startSubmit(path, "--set", "params=0", "--set", "param_changes=[{step: 3, params: 1}]").requireExit(0)
	changed.runCommand("resume")
	changed.runCommand("wait")
	changed.startSubmit(path, "--set", "params=0", "--set", "steps=4", "--set", "param_changes=null").
		requireExit(2, "still open is 4")
	changed.startSubmit(path, "--set", "params=0", "--set", "steps=4",
		"--set", "param_changes=[{step: 3, params: 1}, {step: 4, params: 2.50}]").requireExit(0)
	changed.waitAndExport()
	for index, params := range []string{"0", "0", "1", "2.50"} {
		require.Contains(t, model.getCalls()[index].body, `"params":`+params+",")
	}
}

func TestOpenAIMessageToAnUnknownRecipientReturnsToItsSender(t *testing.T) {
	t.Parallel()
	mock := loopback.NewServer(openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		reply := fmt.Sprintf(`{"say":%q,"send":[{"to":"ada","text":"no"},{"to":"Nobody","text":"yes"}]}`,
			request.Messages[1].Content)
		openaitest.WriteCompletion(writer, reply, "stop")
	}))
	defer mock.Close()
	path := editScenario(t, (&mockModel{url: mock.URL + "/v1"}).writeScenario(t, 2,
		`{"id":"ada","x":1,"y":1,"room":"inn","counters":{"coins":3}}`), "kind: http",
		"kind: openai\n  openai: {model: small, max_messages: 2, prompt: '{{.Params.tax}} {{.Agent.Room}} "+
			"{{.Totals.coins}} {{.Totals.sick}}{{range .Inbox}} {{.From}}:{{.Body}}{{end}}.'}")
	addSettings(t, path, "lookahead: 1", "counter_names: [coins, sick]", "params: {tax: 1}")
	cluster := getSharedCluster(t, 1)
	cluster.startCommand(t, "submit", path, "--set", "param_changes=[{step: 2, params: {fee: 1}}]").
		requireExit(2, "param_changes", "tax")
	completed := cluster.submitRun(t, path, "--set", "param_changes=[{step: 2, params: {tax: 2}}]")
	export := completed.waitAndExport()
	require.Contains(t, export, `"says":"1 inn 3 0."`)
	require.Contains(t, export, `"says":"2 inn 3 0 ada:no ada:Not delivered: no agent has the id Nobody."`)
	completed.runCommand("verify", "--rerun")
}
