package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

// A worker holds the calls of step 2 while the cluster is restored to step 0. Step 1
// then differs for a00, which only a01 sees, so the input of a02 is still true.
func TestRestoreKeepsExactlyTheCallsWithTrueInputs(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 1, SlotCount: 8})
	directory, backup := filepath.Dir(cluster.GetLogDirectory()), t.TempDir()
	restartServers := func(changeDirectory func(path, backupPath string)) {
		for _, server := range cluster.Servers {
			server.Kill()
		}
		for _, server := range cluster.Servers {
			changeDirectory(filepath.Join(directory, server.Name), filepath.Join(backup, server.Name))
			require.NoError(t, server.Restart())
		}
	}
	releases := map[int]chan struct{}{1: make(chan struct{}), 2: make(chan struct{})}
	model := startModel(t, func(call *call) {
		if call.attemptIndex == 0 || call.Step == 2 && call.attemptIndex == 1 {
			call.waitForRelease(releases[call.Step])
		}
		if call.Agent.ID == "a00" {
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{"public":%d}`, call.attemptIndex))
		} else {
			respondIdle(call)
		}
	})
	run := cluster.submitRun(t, model.writeScenario(t, 2, buildAgentLines(3)...))
	model.waitForCalls(t, 3)
	restartServers(func(path, backupPath string) { require.NoError(t, os.CopyFS(backupPath, os.DirFS(path))) })
	close(releases[1])
	model.waitForCalls(t, 6)
	require.Contains(t, run.fetchBody("/snapshots/1?wait=60s"), `"public":0`, "an ordinary restart keeps the calls")
	// A worker holds the results of step 1 until their delayed acknowledgment. A new one has only the calls of step 2.
	cluster.Workers[0].Kill()
	require.NoError(t, cluster.Workers[0].Restart())
	forbidRestarts(t, cluster.Workers)
	model.waitForCalls(t, 9)

	restartServers(func(path, backupPath string) {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(backupPath, path))
	})
	cluster.startCommand(t, "cluster", "recover", "--yes").requireExit(0) // needed if the worker reports in time
	model.waitForCalls(t, 12)
	require.Contains(t, run.fetchBody("/snapshots/1?wait=60s"), `"public":1`)
	close(releases[2])
	run.waitAndExport()
	keys := map[string][]string{}
	for _, call := range model.getCalls()[6:] {
		if call.Step == 2 {
			keys[call.Agent.ID] = append(keys[call.Agent.ID], call.getIdempotencyKey())
		}
	}
	require.Len(t, keys["a02"], 1)
	for _, id := range []string{"a00", "a01"} {
		require.Len(t, keys[id], 2, id)
		require.NotEqual(t, keys[id][0], keys[id][1], "the keys of two different bodies")
	}
}
