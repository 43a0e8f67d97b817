package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"outstep/internal/cli/localcluster"

	"github.com/cockroachdb/pebble/v2"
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

func waitForHealthyStatus(t *testing.T, cluster *cluster) {
	waitUntil(t, "the cluster is healthy", func() bool {
		return newOutstepCommand(t, "cluster", "status", "--servers", cluster.GetServerAddresses()[0]).Run() == nil
	})
}

func TestOlderDataIsHealthyOnlyOnceAllReplicasAgreeOnIt(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, "format-5.zip")
	storePath := filepath.Join(directory, "server-2/shard-0/state-0")
	database, err := pebble.Open(storePath, &pebble.Options{DisableWAL: true})
	require.NoError(t, err)
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	require.True(t, iterator.SeekGE([]byte("j")), "the store is empty")
	require.EqualValues(t, 'j', iterator.Key()[0], "the store has no carried message")
	require.NoError(t, errors.Join(
		database.Delete(iterator.Key(), pebble.NoSync), iterator.Close(), database.Flush(), database.Close()))

	const conflict = "the replicas of shard 0 differ, and none is rebuilt: the groups of servers [[1 3] [2]]"
	cluster := startCluster(t, localcluster.Config{Directory: directory})
	require.Contains(t, cluster.startCommand(t, "cluster", "scrub", "--fast").requireExit(1), conflict)
	waitUntil(t, "only shard 0 is unverified", func() bool { // The reports of the other shard may lag the scrub.
		_, health := cluster.fetchPath(t, "/v1/cluster/health")
		require.NotContains(t, health, `"status":"healthy"`)
		return strings.Contains(health, "shards [0]: server 2 has data of an earlier release")
	})

	cluster.Servers[1].Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "server-2/shard-0")))
	require.NoError(t, cluster.Servers[1].Restart())
	waitForHealthyStatus(t, cluster)
	cluster.startCommand(t, "cluster", "scrub", "--fast").requireExit(0)
	for run, expected := range fourthReleaseExports {
		export := cluster.startCommand(t, "export", run).requireExit(0)
		require.Equal(t, expected, fmt.Sprintf("%x", sha256.Sum256([]byte(export))), run)
	}
}
