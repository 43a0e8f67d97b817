package e2e

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

// respondWithIdleSteps depends on the whole input. It declares walks and waits, and edits a large private value.
func respondWithIdleSteps(call *call) {
	_, input, _ := strings.Cut(call.body, `"seed"`)
	checksum := int(crc32.ChecksumIEEE([]byte(input)))
	stepCount, wake := 1+checksum%9, []string{"change", "change", "never"}[checksum/9%3]
	var path []string
	for x := call.Agent.X; len(path) < checksum/27%(stepCount+1); {
		x = min(max(x+checksum%5-2, 0), 99)
		path = append(path, fmt.Sprintf("[%d,%d]", x, call.Agent.Y))
	}
	call.sendResponse(http.StatusOK,
		fmt.Sprintf(`{"public":%d,"private":["%s",%d],"idle":{"steps":%d,"path":[%s],"wake":%q}}`,
			checksum%7/6, strings.Repeat("memory ", 500), checksum, stepCount, strings.Join(path, ","), wake))
}

func (origin *run) writeForkScenario(path string, step int) string {
	return editScenario(origin.t, path, "agents: {file: agents.jsonl}",
		fmt.Sprintf("from: {run: %s, step: %d}", origin.id, step))
}

func TestForksAndRestoredRunsContinueIdlePeriods(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const agentCount = 20
	cluster := getSharedCluster(t, 3)
	path := startModel(t, respondWithIdleSteps).writeScenario(t, 40, buildAgentLines(agentCount)...)
	lines := strings.SplitAfter(cluster.submitRun(t, path).waitAndExport(), "\n")
	origin := cluster.submitRun(t, path, "--set", "steps=35")
	origin.runCommand("wait")
	for _, step := range []int{1, 18, 31, 32, 35} {
		expected := strings.Join(lines[step*agentCount:], "")
		fork := cluster.submitRun(t, origin.writeForkScenario(path, step))
		require.Equal(t, expected, fork.waitAndExport(), "step %d", step)
		fork.runCommand("verify")

		nestedPath := fork.writeForkScenario(path, step)
		nested := cluster.submitRun(t, nestedPath)
		require.Equal(t, expected, nested.waitAndExport(), "step %d", step)
		interrupted := cluster.submitRun(t, nestedPath, "--set", "model.budget.calls=15")
		fork.runCommand("delete")
		nested.startSubmit(nestedPath).requireExit(0, "already exists")

		waitUntil(t, "the budget is spent", func() bool { return interrupted.getStatus().State == "paused" })
		restored := interrupted.restoreInto(getSharedCluster(t, 1), interrupted.writeBackup(), "paused")
		restored.startSubmit(nestedPath, "--set", "model.budget.calls=1000").requireExit(0, "already exists")
		restored.runCommand("resume")
		require.Equal(t, expected, restored.waitAndExport(), "step %d", step)
	}
}

func TestAForkEndsTheIdlePeriodsThatItsRulesChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	respond := func(call *call) {
		options := ""
		if call.Agent.ID == "sleeper" {
			options = `,"wake":"never"`
		} else if call.Agent.ID == "walker" && call.Step == 1 {
			options = `,"path":[[61,0],[62,0],[63,0],[64,0],[66,0]]`
		}
		call.sendResponse(http.StatusOK, `{"idle":{"steps":50`+options+`}}`)
	}
	path := startModel(t, respond).writeScenario(t, 10,
		`{"id":"a","x":0,"y":0}`, `{"id":"b","x":4,"y":0}`, `{"id":"sleeper","x":12,"y":0}`,
		`{"id":"hermit","x":30,"y":0}`, `{"id":"walker","x":60,"y":0}`)
	cluster := getSharedCluster(t, 3)
	origin := cluster.submitRun(t, path, "--set", "max_neighbors=1")
	origin.runCommand("wait")
	unchanged := cluster.submitRun(t, origin.writeForkScenario(path, 3), "--set", "max_neighbors=1")
	for setting, expectedCalls := range map[string][]string{
		"seed=1": nil, "radius=3": nil, "radius=20": {"hermit 4"}, "max_neighbors=2": {"b 4"},
		"max_speed=1": {"walker 6"}, "max_speed=0": {"walker 4"}, "world.width=64": {"walker 5"},
	} {
		for _, parent := range []*run{origin, unchanged} {
			model := startModel(t, respond)
			arguments := []string{"--set", setting, "--set", "model.url=" + model.url}
			if !strings.HasPrefix(setting, "max_neighbors") {
				arguments = append(arguments, "--set", "max_neighbors=1")
			}
			fork := cluster.submitRun(t, parent.writeForkScenario(path, 3), arguments...)
			fork.runCommand("wait")
			fork.runCommand("verify")
			var calls []string
			for _, call := range model.getCalls() {
				calls = append(calls, fmt.Sprint(call.Agent.ID, " ", call.Step))
			}
			require.Equal(t, expectedCalls, calls, setting)
		}
	}
}
