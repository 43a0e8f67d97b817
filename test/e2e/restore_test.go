package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
)

// A worker holds calls for step 2 while the cluster is restored to step 0 and
// computes a different step 1. Their responses must not be saved.
func TestRestoreVoidsTheCallsOfLiveWorkers(t *testing.T) {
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
		if call.attemptIndex == 0 {
			call.waitForRelease(releases[call.Step])
		}
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"public":%d}`, call.attemptIndex))
	})
	run := cluster.submitRun(t, model.writeScenario(t, 2, buildAgentLines(3)...))
	model.waitForCalls(t, 3)
	restartServers(func(path, backupPath string) { require.NoError(t, os.CopyFS(backupPath, os.DirFS(path))) })
	close(releases[1])
	model.waitForCalls(t, 6)
	require.Contains(t, run.fetchBody("/snapshots/1?wait=60s"), `"public":0`, "an ordinary restart keeps the calls")
	time.Sleep(500 * time.Millisecond) // The worker holds a result until its delayed acknowledgment.

	restartServers(func(path, backupPath string) {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(backupPath, path))
	})
	model.waitForCalls(t, 9)
	require.NotContains(t, run.fetchBody("/snapshots/1?wait=60s"), `"public":0`)
	close(releases[2])
	run.waitAndExport()
	require.Zero(t, cluster.Workers[0].GetCrashCount())
}
