//go:build linux

package knownbugs

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
)

// testCluster is a workspace whose commands connect to a running cluster.
type testCluster struct {
	*workspace
	*cluster.Cluster
}

// startServers starts no worker. By default, there are three servers and one shard of three replicas.
func startServers(t *testing.T, config cluster.Config) *testCluster {
	w := newWorkspace(t)
	config.Binary, config.Directory, config.SlotCount = binaryPath, w.directory, 64
	config.ServerCount, config.ShardCount = cmp.Or(config.ServerCount, 3), cmp.Or(config.ShardCount, 1)
	config.ReplicaCount = cmp.Or(config.ReplicaCount, 3)
	config.ServerFlags = append(config.ServerFlags, "--replicas", strconv.Itoa(config.ReplicaCount))
	config.Environment = append(config.Environment, w.environment...)
	config.NewModelHandler = func(string) http.Handler { return http.NotFoundHandler() }
	config.LogEvent = func(string, ...any) {}
	c := &testCluster{w, cluster.Start(t, config)}
	w.environment = append(w.environment, "OUTSTEP_SERVERS="+strings.Join(c.GetAddresses(), ","))
	return c
}

// startCluster starts three servers and one worker, each with the variables of environment.
func startCluster(t *testing.T, environment ...string) *testCluster {
	c := startServers(t, cluster.Config{Environment: environment})
	c.StartWorkers(1)
	return c
}

// startProcesses starts stopped processes, and waits until the cluster is ready.
func (c *testCluster) startProcesses(processes ...*cluster.Process) {
	c.t.Helper()
	for _, process := range processes {
		process.Start()
	}
	c.WaitUntilReady()
}

// startAndRecover is startProcesses for servers that may have lost steps.
func (c *testCluster) startAndRecover(servers ...*cluster.Process) {
	c.t.Helper()
	for _, server := range servers {
		server.Start()
	}
	c.WaitUntil("the servers are ready, or wait for a recovery", func() bool {
		if _, body := servers[0].FetchPath("/v1/cluster/health"); strings.Contains(string(body), "cluster recover`") {
			c.runCommand("cluster", "recover", "--yes")
		}
		return !slices.ContainsFunc(servers, func(server *cluster.Process) bool { return !server.IsReady() })
	})
	c.WaitUntilReady()
}

func (c *testCluster) stopServers() {
	for _, server := range c.Servers {
		server.Terminate()
	}
}

// restartServers stops all servers, and passes each to changeDisk before any starts. They must need no recovery.
func (c *testCluster) restartServers(changeDisk func(*cluster.Process)) {
	c.t.Helper()
	c.stopServers()
	for _, server := range c.Servers {
		changeDisk(server)
	}
	for _, server := range c.Servers {
		server.Start()
	}
	c.WaitUntilReady()
}

// swapDisksAndRecover is restartServers for backups that a running worker knows to be old.
func (c *testCluster) swapDisksAndRecover() {
	c.t.Helper()
	c.stopServers()
	for _, server := range c.Servers {
		server.SwapDisk()
	}
	c.startAndRecover(c.Servers...)
}

func (c *testCluster) submitRun(runID string, scenario object, flags ...string) {
	c.t.Helper()
	c.runCommand(append([]string{"submit", c.writeScenario(runID, scenario)}, flags...)...)
}

// waitForStop returns the status of a run once it is no longer running.
func (c *testCluster) waitForStop(runID string) runStatus {
	c.t.Helper()
	result, status := c.tryCommand("wait", runID), c.getStatus(runID)
	require.NotEqual(c.t, "running", status.State, result.stderr)
	return status
}

// runUntilStop submits a run, which may pause.
func (c *testCluster) runUntilStop(runID string, scenario object) runStatus {
	c.t.Helper()
	c.submitRun(runID, scenario)
	return c.waitForStop(runID)
}

// completeRun submits a run, which must complete.
func (c *testCluster) completeRun(runID string, scenario object, flags ...string) {
	c.t.Helper()
	c.submitRun(runID, scenario, flags...)
	c.runCommand("wait", runID)
}

// waitForBody returns the body of the first response with status 200.
func (c *testCluster) waitForBody(server *cluster.Process, path string) (text string) {
	c.t.Helper()
	c.WaitUntil(server.Name+" serves "+path, func() bool {
		statusCode, body := server.FetchPath(path)
		text = string(body)
		return statusCode == http.StatusOK
	})
	return text
}

// pollStatusCode returns the first status code other than 503, or 503 if there is none within cluster.WaitTimeout.
func pollStatusCode(server *cluster.Process, path string) (statusCode int) {
	pollUntil(cluster.WaitTimeout, func() bool {
		statusCode, _ = server.FetchPath(path)
		return statusCode != 0 && statusCode != http.StatusServiceUnavailable
	})
	return cmp.Or(statusCode, http.StatusServiceUnavailable)
}
