//go:build linux

package knownbugs

import (
	"bufio"
	"fmt"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/backupfile"
	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

// startModelWithLaggard holds the calls of agent a0 in run "town" until release is closed. release may be nil.
func startModelWithLaggard(t *testing.T, release <-chan struct{}, respond func(*modelCall) any) *mockModel {
	return startModel(t, func(call *modelCall) any {
		if call.Run == "town" && call.Agent.ID == "a0" {
			call.waitForRelease(release)
		}
		return respond(call)
	})
}

func (c *testCluster) waitForSavedSteps(runID string, count int) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprint(count, " steps are saved"), func() bool { return c.getStatus(runID).SavedSteps >= count })
}

func TestBackupContinuesThroughAFailover(t *testing.T) {
	longtest.SkipIfShort(t)
	const stepCount = 40 // The backup exceeds the buffers of its socket.
	c, release := startCluster(t), make(chan struct{})
	model := startModelWithLaggard(t, release, func(call *modelCall) any {
		if call.Agent.ID == "a0" {
			return object{}
		}
		return object{"output": generateText(500_000)}
	})
	c.submitRun("town", buildScenario(buildAgents(3, nil), stepCount, model.buildHTTPSettings(nil)))
	require.True(t, pollUntil(commandTimeout, func() bool { return c.getStatus("town").SavedSteps == 2*stepCount }))
	_, followers := c.FindReplicas(0)
	var response *http.Response
	c.WaitUntil("the backup has begun", func() bool {
		connection := sendRawRequest(t, followers[0], "GET /v1/runs/town/backup HTTP/1.1")
		var err error
		response, err = http.ReadResponse(bufio.NewReader(connection), nil)
		return err == nil && response.StatusCode == http.StatusOK
	})
	leader, _ := c.FindReplicas(0)
	cluster.Kill(leader)
	close(release)
	c.waitForSavedSteps("town", 2*stepCount+1)
	_, err := backupfile.CheckFile(response.Body)
	require.NoError(t, err)
}

func TestFirstFollowsOfALaggardRestartsNoCoordinator(t *testing.T) {
	const stepCount = 40
	c, release := startCluster(t), make(chan struct{})
	model := startModelWithLaggard(t, release, func(call *modelCall) any {
		if call.Agent.ID == "a0" {
			return object{"follows": []string{"a1"}}
		}
		return respondRandomly(call)
	})
	scenario := buildScenario(buildAgents(2, nil), stepCount, model.buildHTTPSettings(nil))
	c.submitRun("town", scenario)
	c.waitForSavedSteps("town", stepCount)
	close(release)
	c.runCommand("wait", "town")
	c.stopServers()
	var logs string
	for _, server := range c.Servers {
		logs += server.ReadLog()
	}
	require.Regexp(t, `reloading run.*must be read again`, logs)
	require.Empty(t, regexp.MustCompile(`coordinator stopped.*must be read again.*`).FindString(logs))
}

func TestIsolatedWorkerCountsTowardMaxConcurrentCalls(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t)
	var runningCount atomic.Int64
	model := startModel(t, func(call *modelCall) any {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		return call.waitForRelease(nil)
	})
	settings := model.buildHTTPSettings(object{"max_concurrent_calls": 1, "timeout": "10m"})
	c.submitRun("town", buildScenario(buildAgents(1, nil), 1, settings))
	c.WaitUntil("a call has started", func() bool { return runningCount.Load() > 0 })
	c.Isolate(c.Workers[0])
	c.StartWorkers(1)
	isExceeded := pollUntil(commandTimeout, func() bool { return runningCount.Load() > 1 })
	require.False(knownbug.ExpectFailure(t), isExceeded, "the model had 2 calls under max_concurrent_calls 1")
}
