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

// Agents a1 and a2 are within the radius of a0, but max_neighbors lets them advance without it.
func TestReuseCopiesStepsNearALaggardOfACanceledOrigin(t *testing.T) {
	const stepCount = 3
	c, model := startCluster(t), startModelWithLaggard(t, nil, respondRandomly)
	agents := buildAgents(3, object{"x": 50})
	agents[0]["x"] = 0
	rules, settings := object{"radius": 100, "max_neighbors": 1}, model.buildHTTPSettings(nil)
	c.submitRun("town", buildScenario(agents, stepCount, settings).mergeKeys(rules))
	c.waitForSavedSteps("town", 2*stepCount)
	c.runCommand("cancel", "town")
	origin := object{"run": "town", "step": 0, "reuse": true}
	c.completeRun("fork", buildFork(origin, stepCount, settings).mergeKeys(rules))
	status := decodeJSON[object](t, c.runCommand("status", "fork", "--json"))
	require.EqualValues(knownbug.ExpectFailure(t), 2*stepCount, status["reused_steps"])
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

func TestForkOfAnEarlierReleaseRefusesAnotherOrigin(t *testing.T) {
	c := startCluster(t)
	settings := startModel(t, respondRandomly).buildHTTPSettings(nil)
	c.completeRun("town", buildScenario(buildAgents(1, nil), 1, settings))
	c.completeRun("fork", buildFork(object{"run": "town", "step": 1}, 2, settings))
	c.runCommand("backup", "fork", "--output", "fork.backup")
	removeOrigin(t, filepath.Join(c.directory, "fork.backup"))
	c.runCommand("delete", "town", "--yes")
	c.runCommand("delete", "fork", "--yes")
	c.runCommand("restore", "fork.backup")
	result := c.tryCommand("submit", "fork.json", "--set", "from.run=other")
	require.Equal(knownbug.ExpectFailure(t), exitBadInput, result.exitCode, result.stderr)
}
