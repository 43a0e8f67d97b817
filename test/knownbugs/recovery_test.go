//go:build linux

package knownbugs

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestStaleServerAndEmptyDisksContinueNoOldHistory(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t)
	initial := slices.Clone(c.Servers)
	scenario := buildScenario(buildAgents(1, nil), 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	c.completeRun("town", scenario)
	c.waitForBody(initial[2], "/v1/runs/town/snapshots/1")
	initial[2].Terminate()
	for _, replaced := range []*cluster.Process{initial[2], initial[1]} {
		server := c.CreateServer(initial...)
		server.Start()
		c.runCommand("cluster", "add", fmt.Sprintf("%d=%s", server.ID, server.GetAddress()))
		c.runCommand("cluster", "decommission", fmt.Sprint(replaced.ID))
	}
	c.completeRun("town", scenario, "--set", "steps=5")

	require.Zero(t, initial[1].WaitForExit())
	cluster.Kill(initial[0], c.Servers[3], c.Servers[4], c.Workers[0])
	initial[0].EraseDisk() // It is the only one of the three replicas that is lost.
	initial[1].EraseDisk()
	for _, server := range initial {
		server.Start()
	}
	c.requireUnavailable(initial[2], "/readyz", "/v1/runs/town/snapshots/5")
	c.Servers[3].Start()
	c.Servers[4].Start()
	c.waitForBody(initial[0], "/v1/runs/town/snapshots/5")
}

func TestOnlyARecoveryContinuesFromALaggingReplica(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t)
	lost, lagging := c.Servers[:2], c.Servers[2]
	scenario := buildScenario(buildAgents(1, nil), 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	c.completeRun("town", scenario)
	expected := c.waitForBody(lagging, "/v1/runs/town/snapshots/1")
	require.Contains(t, c.runCommand("cluster", "recover", "--yes"), "Nothing was changed")
	formatStreamPath := func() string {
		var status api.RunStatus
		require.NoError(t, json.Unmarshal([]byte(c.waitForBody(lagging, "/v1/runs/town")), &status))
		return "/v1/runs/town/stream?first_step=5&rewind_id=" + status.RewindID
	}
	earlierStreamPath := formatStreamPath()
	lagging.Terminate()
	c.completeRun("town", scenario, "--set", "steps=5")
	cluster.Kill(lost...)
	for _, server := range lost {
		server.EraseDisk()
		server.Start()
	}
	lagging.Start()

	const plan = "Shard 0 continues from the replica on server 3.\nMembers afterwards: 1,2,3\n"
	require.Contains(t, c.runCommand("cluster", "recover", "--dry-run"), plan)
	require.Equal(t, 2, c.tryCommand("cluster", "recover").exitCode)
	c.requireUnavailable(lagging, "/readyz", "/v1/runs/town", "/v1/runs/town/snapshots/5")
	require.Contains(t, c.tryCommand("cluster", "status").stdout, "the logs of servers [1 2] are missing")

	require.Contains(t, c.runCommand("cluster", "recover", "--yes"), plan)
	require.Equal(t, expected, c.waitForBody(lost[0], "/v1/runs/town/snapshots/1"))
	c.completeRun("town", scenario, "--set", "steps=5")
	require.Contains(t, c.waitForBody(lagging, formatStreamPath()), "id: 5\n")
	require.Equal(t, http.StatusConflict, pollStatusCode(lagging, earlierStreamPath))
}

func TestDirectoriesThatReturnAfterARecoveryReplaceNoStep(t *testing.T) {
	longtest.SkipIfShort(t)
	const path = "/v1/runs/town/snapshots/5"
	c := startCluster(t)
	lost, survivor := c.Servers[:2], c.Servers[2]
	scenario := buildScenario(buildAgents(1, nil), 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	c.completeRun("town", scenario)
	c.waitForBody(survivor, "/v1/runs/town/snapshots/1")
	survivor.Terminate()
	c.completeRun("town", scenario, "--set", "steps=20")
	givenUp := c.waitForBody(lost[0], path)
	cluster.Kill(lost...)
	for _, server := range lost {
		server.BackUpDisk()
		server.SwapDisk()
		server.EraseDisk()
	}
	c.startAndRecover(survivor, lost[0], lost[1])
	c.completeRun("town", scenario, "--set", "steps=5")
	expected := c.waitForBody(survivor, path)
	require.NotEqual(t, givenUp, expected)

	cluster.Kill(lost...)
	for _, server := range lost {
		server.SwapDisk()
		server.Start()
		require.NotZero(t, server.WaitForExit())
		require.Contains(t, server.ReadLog(), "the saved history has diverged")
		server.SwapDisk()
	}
	c.startProcesses(lost...)
	require.Equal(t, expected, c.waitForBody(survivor, path))
}
