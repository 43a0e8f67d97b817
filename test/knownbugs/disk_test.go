//go:build linux

package knownbugs

import (
	"errors"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

// editStore changes the keys of shard 0 on a stopped server, under valid block checksums.
func editStore(t *testing.T, server *cluster.Process, edit func(*pebble.DB) error) {
	options := &pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true}
	database, err := pebble.Open(server.FindFiles("shard-0/state-*")[0], options)
	require.NoError(t, err)
	require.NoError(t, errors.Join(edit(database), database.Flush(), database.Close()))
}

func TestReplicaWithoutAKeyOfTheMessageIndexOmitsNoMessage(t *testing.T) {
	const path = "/v1/runs/town/undelivered/1"
	c := startCluster(t)
	model := startModel(t, func(*modelCall) any { return object{"send": []object{{"to": "a0", "body": "greeting"}}} })
	scenario := buildScenario(buildAgents(1, nil), 1, model.buildHTTPSettings(nil))
	c.completeRun("town", scenario.mergeKeys(object{"lookahead": 4}))
	server := c.Servers[0]
	c.WaitUntil("the replicas are equal", func() bool { return c.tryCommand("cluster", "scrub").exitCode == 0 })
	require.Contains(t, c.waitForBody(server, path), "greeting")
	server.Terminate()
	c.Servers[1].Terminate() // A scrub needs all three replicas to repair one.
	editStore(t, server, func(database *pebble.DB) error {
		return database.DeleteRange([]byte("u"), []byte("v"), pebble.NoSync)
	})
	server.Start()
	var body string
	pollUntil(cluster.WaitTimeout, func() bool { // A peer answers until the replica has started.
		body = c.waitForBody(server, path)
		return body == ""
	})
	require.Contains(t, body, "greeting")
}

func TestShardServesItsRecordsAfterEveryManifestIsLost(t *testing.T) {
	longtest.SkipIfShort(t)
	const path = "/v1/runs/town/snapshots/0"
	c := startServersWithRun(t, nil)
	for _, server := range c.Servers {
		c.waitForBody(server, path)
	}
	c.stopServers()
	for _, server := range c.Servers {
		server.RunScriptOnDisk(`rm "$0"/shard-0/state-*/MANIFEST-*`)
		server.Start()
	}
	isServed := pollUntil(5*time.Second, func() bool {
		statusCode, _ := c.Servers[0].FetchPath(path)
		return statusCode == http.StatusOK
	})
	require.True(knownbug.ExpectFailure(t), isServed, "the records in the intact tables are not served")
}

func TestRunCanBeDeletedAfterShardZeroRollsBackToBeforeItsCreation(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 6, ShardCount: 2})
	c.restartServers((*cluster.Process).BackUpDisk)
	c.submitRun("town", buildScenario(buildAgents(8, nil), 1, object{"kind": "http", "url": cluster.ModelURL}))
	uid := decodeJSON[object](t, c.waitForBody(c.Servers[0], "/v1/runs/town"))["uid"].(string)
	swapShardZero := func(server *cluster.Process) {
		if server.HasReplica(0) {
			server.SwapDisk()
		}
	}
	c.restartServers(swapShardZero)
	c.submitRun("village", buildScenario(buildAgents(8, nil), 1, object{"kind": "http", "url": cluster.ModelURL}))
	villageSnapshot := c.waitForBody(c.Servers[0], "/v1/runs/village/snapshots/0")
	listCommands := func() (commands []string) {
		for _, server := range c.Servers {
			commands = append(commands, regexp.MustCompile(`delete kept-\w+`).FindAllString(server.ReadLog(), -1)...)
		}
		return slices.Compact(commands)
	}
	c.WaitUntil("a log names the unlisted run", func() bool { return len(listCommands()) > 0 })
	c.runCommand("delete", "kept-"+uid, "--yes")
	require.Equal(t, []string{"delete kept-" + uid}, listCommands())
	require.Equal(t, villageSnapshot, c.waitForBody(c.Servers[0], "/v1/runs/village/snapshots/0"))

	c.restartServers(swapShardZero)
	require.Equal(t, http.StatusConflict, pollStatusCode(c.Servers[0], "/v1/runs/town/snapshots/0"),
		"shard 1 still has the run")
}

func startServersWithFaultyDisks(t *testing.T) *testCluster {
	longtest.SkipIfShort(t)
	path := filepath.Join(t.TempDir(), "faultyserver")
	output, err := buildProgram(path, "outstep/test/faults/cmd/faultyserver")
	require.NoError(t, err, "%s", output)
	return startServers(t, cluster.Config{FaultyServerBinary: path})
}

func TestServerStartsOnAFullDisk(t *testing.T) {
	c := startServersWithFaultyDisks(t)
	server := c.Servers[0]
	cluster.Kill(server)
	server.SetDiskFault(faultyfs.Full)
	server.Start()
	pollUntil(cluster.WaitTimeout, func() bool { return !server.IsRunning() })
	require.NotContains(knownbug.ExpectFailure(t), server.ReadLog(), syscall.ENOSPC.Error())
}

func TestServerWithAFrozenFileSystemExitsAfterSIGTERM(t *testing.T) {
	c := startServersWithFaultyDisks(t)
	server := c.Servers[0]
	server.SetDiskFault(faultyfs.Frozen)
	c.WaitUntil("the disk is reported as hung", func() bool {
		return strings.Contains(c.tryCommand("cluster", "status").stdout, "disk hung") && !server.IsReady()
	})
	server.SendSignal(syscall.SIGTERM)
	hasExited := pollUntil(5*time.Second, func() bool { return !server.IsRunning() })
	require.True(t, hasExited, "the server still runs 5 s after SIGTERM")
}
