//go:build linux

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestRestoreGivesUpWhileAShardIsDown(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 6, ShardCount: 2})
	c.submitRun("town", buildScenario(buildAgents(1, nil), 1, object{"kind": "http", "url": cluster.ModelURL}))
	c.runCommand("backup", "town", "--output", "town.backup")
	c.runCommand("delete", "town", "--yes")
	for _, server := range c.Servers {
		if server.HasReplica(1) {
			cluster.Kill(server)
		}
	}
	require.Contains(t, c.tryCommand("restore", "town.backup", "--timeout", "1s").stderr, "no server could answer")
}
