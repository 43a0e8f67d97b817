package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/fixtures/hive"
)

var reusedFromPattern = regexp.MustCompile(`,"reused_from":"[^"]*"`)

// The model is deterministic, so a fork without reuse is the reference.
func TestReuseCopiesBirthsAndRemovals(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		model    hive.Model
		settings string
	}{
		"nearest":   {steadyHive, "max_agents: 100000\nmax_neighbors: 2"},
		"lookahead": {steadyHive, remoteHiveSettings + "6"},
		"large":     {hive.Model{SpawnShare: 0.1, RemoveShare: 0.15, PrivateBytes: 2000}, remoteHiveSettings + "2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			town := startHive(t, test.model, 60, "steps: 20\n"+test.settings, "")
			origin := getSharedCluster(t, 3).submitRun(t, town.path)
			origin.runCommand("wait")
			exportFork := func(from string) (exported string, callCount int64) {
				previousCount := town.callCount.Load()
				path := town.writeFork(t, fmt.Sprintf("run: %s, step: 5%s", origin.id, from))
				fork := origin.cluster.submitRun(t, path)
				exported, callCount = fork.waitAndExport(), town.callCount.Load()-previousCount
				fork.runCommand("verify")
				return reusedFromPattern.ReplaceAllString(exported, ""), callCount
			}
			edits := writeFile(t, t.TempDir(), "edits.jsonl", `{"id":"new","x":100,"y":100}`)
			for _, from := range []string{"", ", edits: " + edits} {
				expected, fullCount := exportFork(from)
				actual, callCount := exportFork(from + ", reuse: true")
				requireLines(t, strings.Split(strings.TrimSuffix(expected, "\n"), "\n"), actual)
				require.Contains(t, actual, `"parent"`)
				require.Equal(t, from == "", callCount == 0)
				require.Less(t, callCount, fullCount)
			}
		})
	}
}

// Ada's request is the same in both runs, but only the origin has the child that she names, or follows.
func TestReuseJudgesNamesInTheFork(t *testing.T) {
	t.Parallel()
	childID := world.DeriveChildID("parent", 2, 0)
	model := startModel(t, func(call *call) {
		switch {
		case call.Agent.ID == "parent" && call.Step == 2 && call.Agent.Y == 0:
			call.sendResponse(http.StatusOK, `{"spawn":[{}]}`)
		case call.Agent.ID == "ada" && call.Step == 3 && call.attemptIndex == 0:
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{"send":[{"to":%q}]}`, childID))
		default:
			call.sendResponse(http.StatusOK, `{}`)
		}
	})
	path := model.writeScenario(t, 5, `{"id":"ada","x":0,"y":0}`, `{"id":"parent","x":99,"y":0}`)
	origin := getSharedCluster(t, 3).submitRun(t, editScenario(t, path, "radius: 10", scriptedBirthSettings))
	require.Contains(t, origin.waitAndExport(), `"to":"`+childID)
	edits := writeFile(t, t.TempDir(), "edits.jsonl", `{"id":"parent","y":1}`)
	for from, hasChild := range map[string]bool{"": true, ", edits: " + edits: false} {
		forkPath := editScenario(t, path, "agents: {file: agents.jsonl}",
			fmt.Sprintf("from: {run: %s, step: 1, reuse: true%s}", origin.id, from))
		fork := origin.cluster.submitRun(t, editScenario(t, forkPath, "radius: 10", scriptedBirthSettings))
		require.Equal(t, hasChild, strings.Contains(fork.waitAndExport(), childID))
		fork.runCommand("verify")
	}
}

func TestForkThatAddsBirthsReusesAnOriginWithoutThem(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		other := map[string]string{"ada": "bo", "bo": "ada"}[call.Agent.ID]
		call.sendResponse(http.StatusOK,
			fmt.Sprintf(`{"follows":[%q],"send":[{"to":%[1]q,"body":%d}]}`, other, call.Step))
	})
	path := model.writeScenario(t, 8, `{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":99,"y":0}`)
	path = editScenario(t, path, "radius: 10", "radius: 10\nlookahead: 2")
	origin := getSharedCluster(t, 3).submitRun(t, path)
	origin.runCommand("wait")
	fork := origin.cluster.submitRun(t, editScenario(t, path, "agents: {file: agents.jsonl}",
		fmt.Sprintf("max_agents: 10\nfrom: {run: %s, step: 2, reuse: true}", origin.id)))
	fork.runCommand("wait")
	fork.runCommand("verify")
	fork.runCommand("diff", origin.id)
	require.Len(t, model.getCalls(), 2*8)
}
