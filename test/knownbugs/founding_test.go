//go:build linux

package knownbugs

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

func TestStaleServerAndEmptyDisksContinueNoOldHistory(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t)
	founders := slices.Clone(c.Servers)
	scenario := buildScenario(buildAgents(1, nil), 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	c.completeRun("town", scenario)
	c.waitForBody(founders[2], "/v1/runs/town/snapshots/1")
	founders[2].Terminate()
	for _, replaced := range []*cluster.Process{founders[2], founders[1]} {
		server := c.CreateServer(founders...)
		server.Start()
		c.runCommand("cluster", "add", fmt.Sprintf("%d=%s", server.ID, server.GetAddress()))
		c.runCommand("cluster", "decommission", fmt.Sprint(replaced.ID))
	}
	c.completeRun("town", scenario, "--set", "steps=5")

	require.Zero(t, founders[1].WaitForExit())
	cluster.Kill(founders[0], c.Servers[3], c.Servers[4], c.Workers[0])
	founders[0].EraseDisk() // It is the only one of the three replicas that is lost.
	founders[1].EraseDisk()
	for _, founder := range founders {
		founder.Start()
	}
	statusCode := pollStatusCode(founders[2], "/v1/runs/town/snapshots/5")
	require.Contains(knownbug.ExpectFailure(t), validStatusCodes, statusCode)
}
