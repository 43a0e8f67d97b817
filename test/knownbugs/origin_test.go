//go:build linux

package knownbugs

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/test/fixtures/knownbug"
)

// countUnreusedSteps forks a canceled run in which a1 and a2 have finished within the radius of a0, which lags.
func countUnreusedSteps(t *testing.T, agentKeys object) float64 {
	const stepCount = 3
	c, model := startCluster(t), startModelWithLaggard(t, nil, respondRandomly)
	agents := buildAgents(3, agentKeys)
	agents[0]["x"] = 0
	rules, settings := object{"radius": 100, "max_neighbors": 1}, model.buildHTTPSettings(nil)
	c.submitRun("town", buildScenario(agents, stepCount, settings).mergeKeys(rules))
	c.waitForSavedSteps("town", 2*stepCount)
	c.runCommand("cancel", "town")
	origin := object{"run": "town", "step": 0, "reuse": true}
	c.completeRun("fork", buildFork(origin, stepCount, settings).mergeKeys(rules))
	status := decodeJSON[object](t, c.runCommand("status", "fork", "--json"))
	reusedCount, _ := status["reused_steps"].(float64)
	return 2*stepCount - reusedCount
}

func TestReuseCopiesStepsNearALaggardOfACanceledOrigin(t *testing.T) {
	require.Zero(t, countUnreusedSteps(t, object{"x": 50}))
}

func TestReuseCopiesStepsNearALaggardOfACanceledOriginWithRooms(t *testing.T) {
	count := countUnreusedSteps(t, object{"x": 50, "room": "cellar"})
	require.Zero(knownbug.ExpectFailure(t), count)
}

// removeOrigin gives a backup's run the spec that an earlier release stored for a fork.
func removeOrigin(t *testing.T, path string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := backupfile.NewReader(bytes.NewReader(contents))
	require.NoError(t, err)
	var output bytes.Buffer
	writer, err := backupfile.NewWriter(&output)
	require.NoError(t, err)
	for block := new(pb.BackupBlock); block.GetTrailer() == nil; {
		payload, err := reader.ReadPayload()
		require.NoError(t, err)
		block, err = backupfile.DecodeBlock(payload)
		require.NoError(t, err)
		if run := cmp.Or(block.GetHeader().GetRun(), block.GetTrailer().GetRun()); run != nil {
			run.Spec.Origin = nil
		}
		require.NoError(t, writer.WriteBlock(block))
	}
	require.NoError(t, writer.Finish())
	require.NoError(t, os.WriteFile(path, output.Bytes(), 0o600))
}

// startWithEarlierFork returns a cluster whose only run is an edited fork that has not recorded its origin.
func startWithEarlierFork(t *testing.T, hasReuse bool) *testCluster {
	c := startCluster(t)
	settings := startModel(t, respondRandomly).buildHTTPSettings(nil)
	c.completeRun("town", buildScenario(buildAgents(2, nil), 1, settings))
	edits := c.writeJSONLines("edits.jsonl", object{"id": "a0", "private": 1}, object{"id": "a1", "remove": true})
	c.completeRun("fork", buildFork(object{"run": "town", "step": 1, "edits": edits, "reuse": hasReuse}, 2, settings))
	c.runCommand("backup", "fork", "--output", "fork.backup")
	removeOrigin(t, filepath.Join(c.directory, "fork.backup"))
	c.runCommand("delete", "town", "--yes")
	c.runCommand("delete", "fork", "--yes")
	c.runCommand("restore", "fork.backup")
	return c
}

func TestForkOfAnEarlierReleaseRefusesAnotherOrigin(t *testing.T) {
	c := startWithEarlierFork(t, false)
	for _, override := range []string{"from.run=other", "from.edits=null"} {
		result := c.tryCommand("submit", "fork.json", "--set", override)
		require.Equal(t, exitBadInput, result.exitCode, result.stderr)
		require.Contains(t, result.stderr, "--set from.run=fork")
	}
	c.runCommand("submit", "fork.json", "--set", "from.run=fork", "--set", "steps=3")
	c.runCommand("wait", "fork")
}

func TestReusingForkOfAnEarlierReleaseRefusesFewerEdits(t *testing.T) {
	c := startWithEarlierFork(t, true)
	for _, override := range []string{"from.run=other", "from.edits=null"} {
		result := c.tryCommand("submit", "fork.json", "--set", override)
		require.Equal(t, exitBadInput, result.exitCode, result.stderr)
		require.Contains(t, result.stderr, "--set from.run=fork")
	}
	c.runCommand("submit", "fork.json", "--set", "from.run=fork", "--set", "steps=3")
	c.runCommand("wait", "fork")
}
