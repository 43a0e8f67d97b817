//go:build linux

package knownbugs

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

// validStatusCodes are the correct answers to a read of a record that has been served.
var validStatusCodes = []int{http.StatusOK, http.StatusServiceUnavailable}

func TestOneRevertedDiskLosesNoSavedStep(t *testing.T) {
	c := startCluster(t)
	scenario := buildScenario(buildAgents(1, nil), 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	c.completeRun("town", scenario)
	leader, followers := c.FindReplicas(0)
	reverted, lagging := followers[0], followers[1]
	for _, follower := range followers {
		c.waitForBody(follower, "/v1/runs/town/snapshots/1")
	}
	cluster.Kill(lagging)
	reverted.SendSignal(syscall.SIGSTOP)
	reverted.WaitUntilPaused()
	reverted.BackUpDisk()
	reverted.SendSignal(syscall.SIGCONT)
	c.completeRun("town", scenario, "--set", "steps=5")
	c.waitForBody(leader, "/v1/runs/town/snapshots/5")

	cluster.Kill(leader, reverted, c.Workers[0])
	reverted.RollBackDisk()
	reverted.Start()
	lagging.Start()
	require.Contains(knownbug.ExpectFailure(t), validStatusCodes, pollStatusCode(lagging, "/v1/runs/town/snapshots/5"))
}

// computeTwoHistories completes run "town" twice from the same disks, and calls observe after each completion.
// Each server's backup then has the first history.
func (c *testCluster) computeTwoHistories(observe func()) {
	settings := startModel(c.t, respondRandomly).buildHTTPSettings(nil)
	c.submitRun("town", buildScenario(buildAgents(8, object{"x": 0}), 5, settings))
	c.restartServers((*cluster.Process).BackUpDisk)
	c.StartWorkers(1)
	c.runCommand("wait", "town")
	observe()
	c.swapDisksAndRecover()
	c.runCommand("wait", "town")
	observe()
}

func TestScansOfTwoHistoriesHaveDifferentHistoryIDs(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{})
	var historyIDs, bodies []string
	c.computeTwoHistories(func() {
		response, err := http.Post("http://"+c.Servers[0].GetAddress()+"/v1/runs/town/scan", "application/json",
			strings.NewReader(`{"first_step":0,"last_step":5,"allow_unsaved":true}`))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
		historyIDs, bodies = append(historyIDs, response.Header.Get("Outstep-History")), append(bodies, string(body))
	})
	require.NotEqual(t, bodies[0], bodies[1])
	require.NotEqual(t, historyIDs[0], historyIDs[1])
}

func TestMixedHistoriesStayUnreadableWhileAShardIsDown(t *testing.T) {
	longtest.SkipIfShort(t)
	const path = "/v1/runs/town/agents/a0/steps/5"
	for _, wasCompared := range []bool{true, false} {
		t.Run(fmt.Sprint("wasCompared=", wasCompared), func(t *testing.T) {
			c := startServers(t, cluster.Config{ServerCount: 6, ShardCount: 2})
			c.computeTwoHistories(func() {})
			c.stopServers()
			for _, server := range c.Servers {
				if server.HasReplica(1) {
					server.SwapDisk()
				}
			}
			if !wasCompared {
				for _, server := range c.Servers[:3] {
					server.Start()
				}
			} else {
				c.startProcesses(c.Servers...)
				require.Equal(t, http.StatusConflict, pollStatusCode(c.Servers[0], path))
				require.Contains(t, c.tryCommand("resume", "town").stderr, "rolled back") // The coordinator knows too.
				cluster.Kill(c.Servers[3:]...)
				cluster.Kill(c.Servers[0])
				c.Servers[0].Start()
			}
			isServed := pollUntil(cluster.WaitTimeout, func() bool {
				statusCode, _ := c.Servers[0].FetchPath(path)
				return statusCode == http.StatusOK
			})
			require.False(t, isServed, "a record above the common step is served")
		})
	}
}

func TestReuseCopiesNoOtherModelsResponsesAfterARollbackOfShardZero(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 6, ShardCount: 2})
	var version atomic.Value
	version.Store("old")
	model := startModel(t, func(*modelCall) any { return object{"output": version.Load()} })
	scenario := object{"steps": 6, "model": model.buildHTTPSettings(object{"version": "old"})}
	origin := scenario.mergeKeys(object{"agents": buildAgents(4, nil)})
	c.submitRun("town", origin)
	c.runCommand("pause", "town", "--at-step", "2")
	c.StartWorkers(1)
	c.waitForStop("town")
	leader, followers := c.FindReplicas(0)
	c.waitForBody(followers[0], "/v1/runs/town")
	followers[0].Terminate()

	version.Store("new")
	c.submitRun("town", origin, "--set", "model.version=new", "--allow-model-change")
	c.runCommand("resume", "town")
	c.runCommand("wait", "town")
	cluster.Kill(leader, followers[1])
	leader.EraseDisk()
	followers[1].EraseDisk()
	version.Store("old")
	c.startAndRecover(leader, followers[0], followers[1])
	if c.tryCommand("resume", "town").exitCode != 0 {
		c.runCommand("rewind", "town", "--yes")
		c.runCommand("resume", "town")
	}
	c.runCommand("wait", "town")

	c.completeRun("fork", scenario.mergeKeys(object{"from": object{"run": "town", "step": 0, "reuse": true}}))
	require.Zero(t, strings.Count(c.runCommand("export", "fork"), `"output":"new"`),
		"responses of model.version new in a fork of model.version old")
}

func TestServersThatARecoveryRemovedServeNoOldHistory(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 5, ReplicaCount: 5})
	survivors, removed := c.Servers[:2], c.Servers[2:]
	c.submitRun("town", buildScenario(buildAgents(1, nil), 1, object{"kind": "http", "url": cluster.ModelURL}))
	c.waitForBody(survivors[0], "/v1/runs/town")
	cluster.Kill(removed...)
	c.WaitUntil("the recovery is accepted", func() bool {
		return c.tryCommand("cluster", "recover", "3", "4", "5", "--yes").exitCode == 0
	})
	cluster.Kill(survivors...)
	for _, server := range removed {
		server.Start()
	}
	require.Equal(knownbug.ExpectFailure(t), http.StatusServiceUnavailable, pollStatusCode(removed[0], "/v1/runs/town"))
}
