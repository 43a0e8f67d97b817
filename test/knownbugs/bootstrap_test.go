//go:build linux

package knownbugs

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

// waitDuration exceeds every delay after which a server acts on its peers' silence.
const waitDuration = 4 * time.Second

// requireUnavailable requires that server answers each of paths with 503 for waitDuration.
func (c *testCluster) requireUnavailable(server *cluster.Process, paths ...string) {
	c.t.Helper()
	c.waitForBody(server, "/healthz")
	pollUntil(waitDuration, func() bool {
		for _, path := range paths {
			if statusCode, body := server.FetchPath(path); statusCode != 0 {
				require.Equal(c.t, http.StatusServiceUnavailable, statusCode, "%s: %s", path, body)
			}
		}
		return false
	})
}

func TestEmptiedInitialServersCreateNoSecondCluster(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{})
	initial := slices.Clone(c.Servers)
	for range 4 {
		server := c.CreateServer(initial...)
		server.Start()
		c.runCommand("cluster", "add", fmt.Sprintf("%d=%s", server.ID, server.GetAddress()))
	}
	c.runCommand("cluster", "set-replicas", "5")
	c.SetReplicaCount(5)
	c.WaitUntilSettled()
	scenario := buildScenario(buildAgents(1, nil), 1, object{"kind": "http", "url": cluster.ModelURL})
	c.submitRun("town", scenario)
	c.waitForBody(initial[0], "/v1/runs/town/snapshots/0")

	cluster.Kill(c.Servers...)
	for _, server := range initial {
		server.EraseDisk()
		server.Start()
	}
	c.requireUnavailable(initial[0], "/readyz", "/v1/runs", "/v1/runs/town", "/v1/runs/town/snapshots/0",
		"/v1/runs/town/agents/a0/steps/0", "/v1/runs/town?uid=0123456789abcdef")
	require.Contains(t, initial[0].ReadLog(), "outstep cluster init")
	submission := c.tryCommand("submit", c.writeScenario("other", scenario), "--timeout", "1s")
	require.Equal(t, 1, submission.exitCode)
	require.Contains(t, submission.stderr, "outstep cluster init")
}
