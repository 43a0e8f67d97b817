package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type stepStatus struct {
	AgentID string `json:"agent_id"`
	Step    int
	Phase   string
}

func (run *run) explainAgent(agentID string) []stepStatus {
	run.t.Helper()
	return parseJSON[struct{ Chain []stepStatus }](run.t, run.runCommand("explain", agentID, "--json")).Chain
}

func (run *run) waitForPhase(agentID, phase string) {
	run.t.Helper()
	waitUntil(run.t, agentID+" is "+phase, func() bool { return run.explainAgent(agentID)[0].Phase == phase })
}

// submitRunWithStraggler returns a run of 9 steps with max_skew 4 that cannot advance
// until release is closed. The clocks of slow, near and far are then 2, 3 and 6.
func submitRunWithStraggler(t *testing.T, cluster *cluster, release <-chan struct{}) (*run, *mockModel) {
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "slow" && call.Step == 3 {
			call.waitForRelease(release)
		}
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"public":%d}`, call.Step))
	})
	run := cluster.submitRun(t, model.writeScenario(t, 9,
		`{"id":"slow","x":0,"y":0}`, `{"id":"near","x":5,"y":0}`, `{"id":"far","x":99,"y":99}`), "--set", "max_skew=4")
	waitUntil(t, "every other call is saved", func() bool { return run.getStatus().SavedSteps == 2+3+6 })
	model.waitForCalls(t, 2+3+6+1)
	return run, model
}

func TestReadsOfAnUnfinishedRun(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		release := make(chan struct{})
		run, _ := submitRunWithStraggler(t, cluster, release)

		status := parseJSON[map[string]any](t, run.fetchBody(""))
		require.Subset(t, status, map[string]any{
			"id": run.id, "state": "running", "reason": "", "last_error": "",
			"steps": 9.0, "agent_count": 3.0, "min_step": 2.0, "max_step": 6.0, "saved_steps": 11.0,
		})
		require.IsType(t, 0.0, status["stalled_seconds"])
		require.IsType(t, map[string]any{}, status["usage"])

		snapshot := `{"id":"far","step":2,"x":99,"y":99,"public":2,"private":null,"output":null}
{"id":"near","step":2,"x":5,"y":0,"public":2,"private":null,"output":null}
{"id":"slow","step":2,"x":0,"y":0,"public":2,"private":null,"output":null}
`
		for range cluster.Servers {
			require.Equal(t, snapshot, run.fetchBody("/snapshots/2"))
			require.Equal(t, `{"id":"far","step":6,"x":99,"y":99,"public":6,"private":null,"output":null}`,
				run.fetchBody("/agents/far/steps/6"))
		}
		for _, path := range []string{
			"/snapshots/3", "/snapshots/9?wait=20ms", "/agents/slow/steps/3", "/agents/far/steps/7?wait=20ms",
		} {
			run.requireHTTPError(path, http.StatusConflict, "not_saved_yet")
		}
		for _, path := range []string{
			"-absent", "-absent/snapshots/0", "/snapshots/10", "/snapshots/-1", "/agents/nobody/steps/0",
			"/agents/far/steps/10",
		} {
			run.requireHTTPError(path, http.StatusNotFound, "not_found")
		}
		for _, path := range []string{
			"/snapshots/one", "/agents/far/steps/1.5", "/snapshots/0?wait=soon", "/agents/far/steps/0?wait=-1s",
		} {
			run.requireHTTPError(path, http.StatusBadRequest, "invalid_argument")
		}

		export := run.startCommand("export").requireExit(0, "running", "steps 0 to 2 of 9")
		require.Equal(t, run.fetchBody("/snapshots/0")+run.fetchBody("/snapshots/1")+snapshot, export)
		require.Contains(t, run.runCommand("verify"), "steps 0 to 2")

		time.AfterFunc(100*time.Millisecond, func() { close(release) })
		require.Contains(t, run.fetchBody("/agents/slow/steps/9?wait=60s"), `"public":9`)
		require.Equal(t, 3, strings.Count(run.fetchBody("/snapshots/9?wait=60s"), `"public":9`))
	})
}

func TestCommandsExplainWhyARunIsWaiting(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		run, model := submitRunWithStraggler(t, cluster, nil)
		defer run.runCommand("cancel")
		run.waitForPhase("far", "throttled")
		run.waitForPhase("near", "blocked")
		require.Equal(t, []stepStatus{{"near", 4, "blocked"}, {"slow", 3, "running"}}, run.explainAgent("near"))
		require.Regexp(t, `(?s)far +7 +throttled.*slow +3 +running`, run.runCommand("explain", "far"))
		require.Regexp(t, `slow +3 +running +\S+:\d+ +\d`, run.runCommand("status"))
		require.Regexp(t, run.id+` +running`, cluster.startCommand(t, "runs").requireExit(0))
		listed := parseJSON[struct{ Runs []struct{ ID string } }](t, cluster.startCommand(t, "runs", "--json").
			requireExit(0))
		require.Contains(t, listed.Runs, struct{ ID string }{run.id})

		// An input is available as soon as it is determined, even beyond the lowest clock.
		for _, call := range model.getCalls()[6:] {
			require.Equal(t, call.body+"\n", run.runCommand("input", call.Agent.ID, fmt.Sprint(call.Step)))
		}
		run.startCommand("input", "near", "4").requireExit(1, "not determined yet", `"slow"`)
		run.startCommand("input", "slow", "5").requireExit(1, "not determined yet")
		run.startCommand("input", "near", "0").requireExit(2, "between 1 and 9")
		run.startCommand("input", "nobody", "1").requireExit(1, `"nobody"`)
	})
}

func TestEveryIDIsReadableWhenPercentEncoded(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		ids := []string{
			"/", "..", ".", "a/../b", "a//b", "%2F", "a b+c", "?x#y", "a,b", `"\`, "\x00\n\x1b[2J", "é", "e\u0301", "😀",
			"\uffff", "A", "a", strings.Repeat("é", 64),
		}
		var agentLines []string
		for _, id := range ids {
			quoted, err := json.Marshal(id)
			require.NoError(t, err)
			agentLines = append(agentLines, fmt.Sprintf(`{"id":%s,"x":1,"y":1}`, quoted))
		}
		run := cluster.submitRun(t, startModel(t, respondWithChecksum).writeScenario(t, 1, agentLines...))
		lines := strings.Split(run.waitAndExport(), "\n")[len(ids):]
		for index, id := range slices.Sorted(slices.Values(ids)) {
			require.Equal(t, id, parseJSON[struct{ ID string }](t, lines[index]).ID)
			encoded := "%" + strings.ReplaceAll(fmt.Sprintf("% X", id), " ", "%")
			require.Equal(t, lines[index], run.fetchBody("/agents/"+encoded+"/steps/1"))
		}
		require.Equal(t, `{"id":".."}`+"\n"+`{"id":"a,b"}`+"\n",
			run.runCommand("export", "--agent", "a,b", "--agent", "..", "--steps", "1", "--fields", "id"))
		for _, id := range []string{"..", "/"} {
			require.Contains(t, run.runCommand("input", id, "1"), `"agent":{"id":"`+id+`"`)
			require.Equal(t, id, run.explainAgent(id)[0].AgentID)
		}
	})
}

func TestClusterAndHealthRoutes(t *testing.T) {
	t.Parallel()
	cluster := getSharedCluster(t, 3)
	type description struct {
		Nodes []struct {
			ID      int
			Address string
		}
		Shards []struct {
			ID, Leader int
			Voters     []int
		}
		WorkerCount int `json:"worker_count"`
	}
	for index, server := range cluster.Servers {
		fetchPath := func(path string) (int, string) {
			return fetchURL(t, http.DefaultTransport, "http://"+server.Address+path, nil)
		}
		var actual description
		waitUntil(t, "the server is ready and lists every leader, voter and worker", func() bool {
			status, _ := fetchPath("/readyz")
			_, body := fetchPath("/v1/cluster")
			actual = parseJSON[description](t, body)
			for id, shard := range actual.Shards {
				if shard.ID != id || !slices.Contains(shard.Voters, shard.Leader) || len(shard.Voters) != 3 {
					return false
				}
			}
			return status == http.StatusOK && actual.WorkerCount == 2
		})
		require.Len(t, actual.Shards, 3)
		require.Equal(t, fmt.Sprintf("{%d %s}", index+1, server.Address), fmt.Sprint(actual.Nodes[index]))
		status, _ := fetchPath("/healthz")
		require.Equal(t, http.StatusOK, status)
		_, metrics := fetchPath("/metrics")
		require.Contains(t, metrics, "# TYPE outstep_")
	}
}
