package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
)

func TestClusterInitWaitsForEveryServerAndCreatesOneCluster(t *testing.T) {
	t.Parallel()
	cluster := &elasticCluster{t: t, addresses: map[int]string{}, servers: map[int]*process{}}
	for id := 1; id <= 3; id++ {
		cluster.addresses[id] = reserveAddress(t)
	}
	for id := 1; id <= 2; id++ {
		cluster.startServer(id, 1, 2, 3)
		cluster.servers[id].waitForOutput("outstep cluster init")
	}
	cluster.startCommand(1, "cluster", "init", "--timeout", "100ms").requireExit(1, "needs every server of --peers")
	status, body := fetchURL(t, http.DefaultTransport, "http://"+cluster.addresses[2]+"/v1/runs/town", nil)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "outstep cluster init")

	var commands []*process
	for id := 1; id <= 3; id++ {
		commands = append(commands, cluster.startCommand(id, "cluster", "init"))
	}
	cluster.startServer(3, 1, 2, 3)
	var output string
	for _, command := range commands {
		output += command.requireExit(0)
	}
	require.Equal(t, 1, strings.Count(output, "Created cluster"), output)
	require.Equal(t, 2, strings.Count(output, "Found the existing cluster"), output)
	cluster.waitForStatus(3, "healthy")
	status, _ = fetchURL(t, http.DefaultTransport, "http://"+cluster.addresses[2]+"/v1/runs/town/snapshots/0", nil)
	require.Equal(t, http.StatusNotFound, status)
}

func TestALocalClusterIsCreatedOnlyForANewDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeFile(t, directory, "cluster.json", `{"format":1,"servers":3,"shards":1,"needs_init":true}`) // after a crash
	started, err := localcluster.Start(t.Context(), localcluster.Config{Directory: directory})
	require.NoError(t, err)
	started.Kill()
	runOutstep(t, "runs", "--data-dir", directory)

	for id := 1; id <= 3; id++ {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, fmt.Sprint("server-", id))))
	}
	startOutstep(t, "runs", "--data-dir", directory, "--timeout", "1s").requireExit(1, "empty data directory")
	require.Contains(t, runOutstep(t, "cluster", "init", "--data-dir", directory), "Created cluster")
}
