package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterScrubSucceedsOnlyIfItChecksEveryReplica(t *testing.T) {
	t.Parallel()
	cluster := startElasticCluster(t, 3, nil, "--shards", "2")
	output := cluster.startCommand(1, "cluster", "scrub", "--fast").requireExit(0)
	require.Regexp(t, `Verified +6 of 6 replicas.*\nCompared +2 of 2 shards(?s:.*)Found +no corruption`, output)
	cluster.waitForStatus(1, "Scrubbed +all data within")

	cluster.killServers(3)
	report := parseJSON[map[string]any](t,
		cluster.startCommand(2, "cluster", "scrub", "--json").requireExit(1, "the scrub is incomplete"))
	require.Empty(t, report["findings"])
	require.Contains(t, report["omissions"], "server 3 does not answer")
}
