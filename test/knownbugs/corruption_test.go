//go:build linux

package knownbugs

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestScrubFindsOrRepairsAMissingManifest(t *testing.T) {
	for name, pattern := range map[string]string{"Manifest": "MANIFEST-*", "Marker": "marker.manifest.*"} {
		t.Run(name, func(t *testing.T) {
			c, pattern := startServersWithRun(t, nil), "shard-0/state-*/"+pattern
			paths := c.Servers[0].FindFiles(pattern)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			result := c.tryCommand("cluster", "scrub", "--fast")
			isMissed := strings.Contains(result.stdout, "no corruption") && len(c.Servers[0].FindFiles(pattern)) == 0
			require.False(t, isMissed, "%s is missing: %s", pattern, result.stdout)
		})
	}
}

func TestServerSurvivesAFileWithTheContentOfAnother(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t)
	_, followers := c.FindReplicas(0)
	server := followers[0]
	for _, outputSize := range []int{3000, 2000} {
		runID := fmt.Sprint("town", outputSize)
		model := startModel(t, func(*modelCall) any { return object{"output": generateText(outputSize)} })
		c.completeRun(runID, buildScenario(buildAgents(8, nil), 10, model.buildHTTPSettings(nil)))
		c.waitForBody(server, "/v1/runs/"+runID)
	}
	server.Terminate()
	paths := server.FindFiles("shard-0/state-*/*.blob")
	require.GreaterOrEqual(t, len(paths), 2)
	server.RunScriptOnDisk(fmt.Sprintf("cp %q %q", paths[1], paths[0]))
	server.Start()
	c.WaitUntil("the server is ready or has exited", func() bool { return server.IsReady() || !server.IsRunning() })
	c.startCommand(c.buildCommand("cluster", "scrub", "--fast"))
	pollUntil(cluster.WaitTimeout, func() bool { return !server.IsRunning() })
	require.True(t, server.IsRunning(),
		regexp.MustCompile(`outstep: .*`).FindString(server.ReadLog()))
}

func TestReplicaServesNoWrongContentUnderValidChecksums(t *testing.T) {
	const path = "/v1/runs/town/agents/a0/steps/0"
	c := startServersWithRun(t, object{"agents": buildAgents(1, object{"public": "original"})})
	server, followers := c.FindReplicas(0)
	expected := c.waitForBody(server, path)
	server.Terminate()
	followers[0].Terminate() // A scrub needs all three replicas to repair one.

	changedCount := 0
	editStore(t, server, func(database *pebble.DB) error {
		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			changed := bytes.ReplaceAll(iterator.Value(), []byte("original"), []byte("modified"))
			if !bytes.Equal(changed, iterator.Value()) {
				changedCount++
				require.NoError(t, database.Set(iterator.Key(), changed, pebble.NoSync))
			}
		}
		return iterator.Close()
	})
	require.Positive(t, changedCount)
	server.Start()
	var actual string
	pollUntil(cluster.WaitTimeout, func() bool {
		actual = c.waitForBody(server, path)
		return actual != expected || strings.Contains(server.ReadLog(), "repaired the replica")
	})
	require.Equal(t, expected, actual)
	require.Contains(t, server.ReadLog(), "repaired the replica")
}

func TestReplicasRepairFlipsInDifferentTablesOfTheMessageIndex(t *testing.T) {
	longtest.SkipIfShort(t)
	const agentCount = 20
	c := startCluster(t)
	model := startModel(t, func(*modelCall) any {
		var messages []object
		for _, agent := range buildAgents(agentCount, nil) {
			messages = append(messages, object{"to": agent["id"], "body": generateText(100)})
		}
		return object{"send": messages}
	})
	// Only the message index has large tables, because the records are in blob files.
	listIndexTables := func(server *cluster.Process) []string {
		return slices.DeleteFunc(server.FindFiles("shard-0/state-*/*.sst"), func(path string) bool {
			info, err := os.Stat(path)
			return err != nil || info.Size() < 40_000
		})
	}
	scenario := object{"lookahead": 4, "agents": buildAgents(agentCount, nil), "model": model.buildHTTPSettings(nil)}
	for stepCount := 5; ; stepCount += 5 { // Each stop flushes a table.
		require.Less(t, stepCount, 60, "the message index never had two tables")
		c.completeRun("town", scenario.mergeKeys(object{"steps": stepCount}))
		c.stopServers()
		hasOtherTableCount := func(server *cluster.Process) bool { return len(listIndexTables(server)) != 2 }
		if stepCount >= 15 && !slices.ContainsFunc(c.Servers, hasOtherTableCount) {
			break
		}
		c.startProcesses(c.Servers...)
	}
	for index, server := range c.Servers {
		server.FlipBit(listIndexTables(server)[min(index, 1)], 0.5)
	}
	c.startProcesses(c.Servers...)
	c.startCommand(c.buildCommand("cluster", "scrub", "--fast"))
	for _, server := range c.Servers {
		c.WaitUntil("the damage is repaired", func() bool {
			return strings.Contains(server.ReadLog(), "repaired the replica")
		})
	}
	isHealthy := func() bool { return c.tryCommand("cluster", "status").exitCode == 0 }
	require.True(t, pollUntil(10*time.Second, isHealthy),
		c.tryCommand("cluster", "status").stdout)
}
