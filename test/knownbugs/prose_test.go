//go:build linux

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunThatPausedForProseContinuesWithAllowProse(t *testing.T) {
	for _, label := range []string{"Next action:", "Action of a0:", "Seuraava toiminto:"} {
		t.Run(label, func(t *testing.T) {
			model := startModel(t, func(*modelCall) any { return buildCompletion(label + "\n" + `{"say":"Hello."}`) })
			w := newWorkspace(t)
			path := w.writeScenario("town", buildScenario(buildAgents(1, nil), 1, model.buildOpenAISettings(nil)))
			require.Contains(t, w.tryCommand("run", path, "--workers", "1").stderr, "model.openai.allow_prose")
			w.runCommand("run", path, "--workers", "1", "--set", "model.openai.allow_prose=true")
			require.Len(t, w.exportRecords("town"), 2)
		})
	}
}
