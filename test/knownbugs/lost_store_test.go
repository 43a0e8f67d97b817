//go:build linux

package knownbugs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestARecoveryContinuesAShardWhoseGreatestLogHasNoStore(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t)
	damaged, lost, lagging := c.Servers[0], c.Servers[1], c.Servers[2]
	scenario := buildScenario(buildAgents(1, nil), 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	c.completeRun("town", scenario)
	expected := c.waitForBody(lagging, "/v1/runs/town/snapshots/1")
	lagging.Terminate()
	c.completeRun("town", scenario, "--set", "steps=5")
	c.waitForBody(damaged, "/v1/runs/town/snapshots/5")
	damaged.Terminate()
	damaged.RunScriptOnDisk(`rm -r "$0"/shard-0/log`) // The new log begins after the record store's last entry.
	damaged.Start()
	c.WaitUntil("the log continues from the store", func() bool {
		return strings.Contains(damaged.ReadLog(), "continues from the record store")
	})
	cluster.Kill(damaged, lost)
	damaged.RunScriptOnDisk(`rm -r "$0"/shard-0/state-*`)
	damaged.Start()
	lagging.Start()
	c.WaitUntil("the status names the lost store and the remedy", func() bool {
		return strings.Contains(c.tryCommand("cluster", "status").stdout,
			"give up the steps that the lagging replicas lack with `outstep cluster recover 2`")
	})
	require.Empty(t, damaged.FindFiles("superseded-shard-*"))
	c.WaitUntil("the recovery is accepted", func() bool {
		return c.tryCommand("cluster", "recover", "2", "--yes").exitCode == 0
	})
	require.Equal(t, expected, c.waitForBody(damaged, "/v1/runs/town/snapshots/1"))
	require.NotEmpty(t, damaged.FindFiles("superseded-shard-*/log/*"))
	c.completeRun("town", scenario, "--set", "steps=5")
}
