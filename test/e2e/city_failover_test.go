package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

const smallCityScenario = `seed: 7
steps: 160
world: {width: 400, height: 400}
radius: 20
max_speed: 4
lookahead: %d
counter_names: [outings]
agents: {generate: {count: 60}}
model:
  kind: stub
  url: %s
  stub:
    venues: 9
    routine: {day_steps: 72, memory_bytes_per_step: 10}
    city: {rooms: true, commuter_share: 0.3, commuter_speed_factor: 20, message_share: 0.3, messages_per_call: 100,
      news_period: 7, total: true, transients: 10, transient_steps: 60, mean_follows: 2, refollow_share: 0.2,
      agents: 60}
`

// verify rebuilds each request with the lockstep reference, so it finds a message that was lost or repeated.
func TestCityEqualsLockstepAfterFailoversAForkAndARestore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, lookahead := range []int{1, 6} {
		t.Run(fmt.Sprint("lookahead=", lookahead), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 2, SlotCount: 8})
			var callCount atomic.Int64
			failoverDue, handler := make(chan chan struct{}, 3), stub.NewHandlers(stub.Options{})[0]
			model := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if count := callCount.Add(1); count%500 == 0 && count <= 1500 {
					release := make(chan struct{})
					failoverDue <- release
					select {
					case <-release:
					case <-t.Context().Done():
					}
				}
				handler.ServeHTTP(writer, request)
			}))
			t.Cleanup(model.Close)
			path := writeFile(t, t.TempDir(), "city.yaml", fmt.Sprintf(smallCityScenario, lookahead, model.URL+"/step"))
			origin := cluster.submitRun(t, path)
			for range cap(failoverDue) {
				waitUntil(t, "a call is blocked", func() bool { return len(failoverDue) > 0 })
				leaderID := cluster.waitForLeader(t)
				cluster.Servers[leaderID-1].Kill()
				close(<-failoverDue)
				require.NoError(t, cluster.Servers[leaderID-1].Restart())
			}
			require.Contains(t, origin.waitAndExport(), `"send":`)
			origin.runCommand("verify")

			originCallCount, from := callCount.Load(), fmt.Sprintf("from: {run: %s, step: 45, reuse: true}", origin.id)
			fork := cluster.submitRun(t, editScenario(t, path, "agents: {generate: {count: 60}}", from))
			fork.runCommand("wait")
			fork.runCommand("verify")
			require.Equal(t, originCallCount, callCount.Load(), "the fork reuses every call")
			require.Equal(t, origin.fetchBody("/snapshots/160"), fork.fetchBody("/snapshots/160"))

			backupPath, restored := filepath.Join(t.TempDir(), "fork.backup"), &run{t, getSharedCluster(t, 1), fork.id}
			fork.runCommand("backup", "--output", backupPath)
			restored.cluster.startCommand(t, "restore", backupPath).requireExit(0)
			require.NotEmpty(t, restored.fetchBody("/undelivered/45"))
			require.Equal(t, origin.fetchBody("/undelivered/45"), restored.fetchBody("/undelivered/45"))
			restored.runCommand("verify")
		})
	}
}
