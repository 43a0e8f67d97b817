//go:build linux

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForkOfAForkCanUndoAWake(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(*modelCall) any { return object{"output": "called", "idle": object{"steps": 20}} })
	settings := model.buildHTTPSettings(nil)
	c.completeRun("town", buildScenario(buildAgents(2, object{"x": 0, "public": "quiet"}), 5, settings))
	for _, fork := range []struct{ id, originID, public string }{
		{"edited", "town", "loud"}, {"reverted", "edited", "quiet"}, {"direct", "town", "quiet"},
	} {
		edits := c.writeJSONLines("edits.jsonl", object{"id": "a0", "public": fork.public})
		c.completeRun(fork.id, buildFork(object{"run": fork.originID, "step": 4, "edits": edits}, 5, settings))
	}
	require.Equal(t, c.runCommand("export", "direct"), c.runCommand("export", "reverted"))
}
