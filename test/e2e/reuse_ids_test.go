package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

func TestAForkThatShiftsIndexesReusesAgentsThatFollowAnAdjacentID(t *testing.T) {
	t.Parallel()
	model := startModel(t, respondIdle)
	path := model.writeScenario(t, 3, `{"id":"bo","x":90,"y":90}`,
		`{"id":"cy","x":0,"y":0,"follows":["di"]}`, `{"id":"di","x":30,"y":0,"follows":["cy"]}`)
	origin := getSharedCluster(t, 1).submitRun(t, path)
	origin.runCommand("wait")
	for _, edit := range []string{`{"id":"ada","x":0,"y":90}`, `{"id":"bo","remove":true}`} {
		fork := origin.cluster.submitRun(t, origin.writeEditedFork(path, 0, edit), "--set=from.reuse=true")
		fork.runCommand("wait")
		fork.runCommand("verify")
		for _, id := range []string{"cy", "di"} {
			require.Equal(t, []int{1, 2, 3}, listCalledSteps(model.getCalls(), id), edit)
		}
	}
}

func TestAForkDoesNotReuseTheBounceOfAMessageToAnAddedAgent(t *testing.T) {
	t.Parallel()
	mock := loopback.NewServer(openaitest.NewHandler(func(writer http.ResponseWriter, _ *openaitest.Request) {
		openaitest.WriteCompletion(writer, `{"send":[{"to":"mayor","text":"hello"}]}`, "stop")
	}))
	t.Cleanup(mock.Close)
	directory := t.TempDir()
	writeFile(t, directory, "agents.jsonl", `{"id":"ada","x":0,"y":0}`)
	path := writeFile(t, directory, "town.yaml", `{seed: 1, steps: 1, world: {width: 99, height: 99}, radius: 1,
  max_speed: 1, lookahead: 1, agents: {file: agents.jsonl},
  model: {kind: openai, url: "`+mock.URL+`/v1", openai: {model: small, max_messages: 1, prompt: "{{.Inbox}}"}}}`)
	origin := getSharedCluster(t, 1).submitRun(t, path)
	origin.runCommand("wait")
	for addedID, expectedTexts := range map[string][]string{
		"mayor": {`"send":[{"to":"mayor","body":"hello"}]`, `"reused_steps":0`},
		"baker": {`"send":[{"to":"ada","body":"Not delivered: no agent has the id mayor"}]`, `"reused_steps":1`},
	} {
		forkPath := origin.writeEditedFork(path, 0, `{"id":"`+addedID+`","x":90,"y":90}`)
		fork := origin.cluster.submitRun(t, forkPath, "--set=from.reuse=true")
		fork.runCommand("wait")
		require.Contains(t, fork.fetchBody("/agents/ada/steps/1"), expectedTexts[0])
		require.Contains(t, fork.fetchBody(""), expectedTexts[1])
	}
}
