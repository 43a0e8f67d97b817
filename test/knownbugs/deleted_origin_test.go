//go:build linux

package knownbugs

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForkOfAnEarlierReleaseRefusesFewerEdits(t *testing.T) {
	c := startCluster(t)
	settings := startModel(t, respondRandomly).buildHTTPSettings(nil)
	c.completeRun("town", buildScenario(buildAgents(1, nil), 1, settings))
	edits := c.writeJSONLines("edits.jsonl", object{"id": "a0", "public": "edited"})
	c.completeRun("fork", buildFork(object{"run": "town", "step": 1, "edits": edits}, 2, settings))
	c.runCommand("backup", "fork", "--output", "fork.backup")
	removeOrigin(t, filepath.Join(c.directory, "fork.backup"))
	c.runCommand("delete", "town", "--yes")
	c.runCommand("delete", "fork", "--yes")
	c.runCommand("restore", "fork.backup")
	result := c.tryCommand("submit", "fork.json", "--set", "from.edits=null")
	require.Equal(t, exitBadInput, result.exitCode, result.stderr)
}
