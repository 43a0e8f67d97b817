//go:build linux

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDraftLabelInAnotherLanguageIsRecognizedInRevision2(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(*modelCall) any { return buildCompletion("Erster Entwurf:\n" + `{"say":"Hello."}`) })
	settings := model.buildOpenAISettings(object{"structured_output": false, "revision": 2})
	status := c.runUntilStop("town", buildScenario(buildAgents(1, nil), 1, settings))
	require.Zero(t, status.SavedSteps, "saved drafts")
}
