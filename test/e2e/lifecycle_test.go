package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

// startBlockingModel holds every call of blockedStep until release is closed.
func startBlockingModel(t *testing.T, blockedStep int, release <-chan struct{}) *mockModel {
	return startModel(t, func(call *call) {
		if call.Step == blockedStep {
			call.waitForRelease(release)
		}
		respondWithChecksum(call)
	})
}

func TestPauseSavesCallsInFlightAndStartsNone(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		release := make(chan struct{})
		model := startBlockingModel(t, 1, release)
		run := cluster.submitRun(t, model.writeScenario(t, 3, buildAgentLines(6)...))
		model.waitForCalls(t, 6)
		run.runCommand("pause")
		run.runCommand("pause")
		close(release)
		run.fetchBody("/snapshots/1?wait=60s")
		run.startCommand("wait").requireExit(1, "paused")
		time.Sleep(200 * time.Millisecond)
		require.Len(t, model.getCalls(), 6)

		run.runCommand("resume")
		run.waitAndExport()
		require.Len(t, model.getCalls(), 18)
		require.Equal(t, "completed", run.getStatus().State)
	})
}

func TestCancelKeepsRecordsAndDeleteFreesTheID(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		release := make(chan struct{})
		model := startBlockingModel(t, 2, release)
		path := model.writeScenario(t, 3, buildAgentLines(3)...)
		run := cluster.submitRun(t, path)
		model.waitForCalls(t, 6)
		run.runCommand("cancel")
		run.startCommand("wait").requireExit(1, "canceled")
		run.startCommand("resume").requireExit(1, "canceled")
		require.Equal(t, 6, strings.Count(run.runCommand("export"), "\n"))

		run.runCommand("delete")
		for _, path := range []string{"", "/snapshots/0", "/agents/a00/steps/1"} {
			run.requireHTTPError(path, http.StatusNotFound, "not_found")
		}
		run.startCommand("status").requireExit(1, run.id)
		close(release)
		run.startSubmit(path).requireExit(0)
		run.waitAndExport()
		keys := map[string]bool{}
		for _, call := range model.getCalls() {
			keys[call.getIdempotencyKey()] = true
		}
		require.Len(t, keys, 6+9, "a resubmission shares no Idempotency-Key with the deleted run")
	})
}

func TestResubmissionRules(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		unavailable := startModel(t, func(call *call) { call.sendResponse(http.StatusServiceUnavailable, "") })
		path := unavailable.writeScenario(t, 2, buildAgentLines(3)...)
		run := cluster.submitRun(t, path)
		run.startSubmit(path).requireExit(0, "already exists")

		for _, setting := range []string{
			"seed=1", "steps=1", "radius=9", "max_speed=3", "metric=chebyshev", "lookahead=2", "max_neighbors=1",
			"world.width=200",
		} {
			key, _, _ := strings.Cut(strings.TrimPrefix(setting, "world."), "=")
			run.startSubmit(path, "--set", setting, "--allow-model-change").requireExit(2, key)
		}
		run.startSubmit(unavailable.writeScenario(t, 2,
			append(buildAgentLines(2), `{"id":"a02","x":14,"y":1}`)...)).requireExit(2,
			"agents")
		run.startSubmit(path, "--set", "model.version=v2").requireExit(2, "model.version", "--allow-model-change")

		available := startModel(t, respondIdle)
		run.startSubmit(path, "--set", "model.version=v2", "--allow-model-change").requireExit(0)
		run.startSubmit(path, "--set", "model.version=v2", "--set", "model.url="+available.url, "--set",
			"model.timeout=2m").
			requireExit(0)
		run.runCommand("wait")
		require.Len(t, available.getCalls(), 6)
		require.Regexp(t, `Model change.*"v2"`, run.runCommand("status"))
	})
}

func TestEncodingsOfInputFilesGiveTheSameRun(t *testing.T) {
	t.Parallel()
	model := startModel(t, respondIdle)
	path := model.writeScenario(t, 1, buildAgentLines(2)...)
	run := getSharedCluster(t, 1).submitRun(t, path)
	writeFile(t, filepath.Dir(path), "agents.jsonl",
		"\ufeff"+`{"y":0, "x":7.0, "id":"a01", "public":null}`+"\r\n\r\n"+buildAgentLines(1)[0]+"\r\n")
	run.startSubmit(writeFile(t, filepath.Dir(path), "town.json",
		"\ufeff"+`{"seed":42,"steps":1,"world":{"width":100,"height":100},`+"\r\n"+
			`"radius":10,"max_speed":2,"max_skew":64,"agents":{"file":"agents.jsonl"},"model":{"kind":"http","url":"`+
			model.url+`"}}`,
	)).requireExit(0, "already exists")
}

func TestClientCommandsOutliveServerOutages(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 8})
	release := make(chan struct{})
	model := startBlockingModel(t, 2, release)
	run := cluster.submitRun(t, model.writeScenario(t, 3, buildAgentLines(4)...))
	model.waitForCalls(t, 8)

	leaderID := cluster.waitForLeader(t)
	cluster.Servers[leaderID-1].Kill()
	run.runCommand("pause")
	run.runCommand("resume")

	waiter := run.startCommand("wait")
	cluster.Servers[leaderID%3].Kill()
	survivor := "http://" + cluster.Servers[(leaderID+1)%3].Address
	status, body := fetchURL(t, http.DefaultTransport, survivor+"/v1/runs/absent", nil)
	require.Equal(t, http.StatusServiceUnavailable, status,
		"a server without a quorum cannot tell that a run is absent")
	require.Contains(t, body, `"code":"unavailable"`)
	waitUntil(t, "the last server is not ready", func() bool {
		status, _ := fetchURL(t, http.DefaultTransport, survivor+"/readyz", nil)
		return status == http.StatusServiceUnavailable
	})
	cluster.Servers[(leaderID+1)%3].Kill()
	run.startCommand("status", "--timeout", "200ms").requireExit(1, "refused")
	waiter.waitForOutput("still waiting")

	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}
	close(release)
	waiter.requireExit(0)
	run.runCommand("verify", "--rerun")
}
