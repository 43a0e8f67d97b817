//go:build linux

package knownbugs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplyToAMildlyTruncatedPromptIsNotSaved(t *testing.T) {
	for name, testCase := range map[string]struct{ revision, contextTokens int }{
		"EarlierRevision": {1, 2048}, "UnusualContext": {2, 2200},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			model := startModel(t, func(call *modelCall) any {
				promptTokens := len(strings.Fields(call.getPrompt())) * 14 / 10
				return buildSilentCompletion(buildTokenUsage(min(promptTokens, testCase.contextTokens), 5))
			})
			prompt := strings.Repeat("northern lighthouse ", 850)
			settings := model.buildOpenAISettings(object{"prompt": prompt, "revision": testCase.revision})
			status := c.runUntilStop("town", buildScenario(buildAgents(1, nil), 1, settings))
			require.Zero(t, status.SavedSteps, "saved replies to truncated prompts")
		})
	}
}

func TestValueOfAnOrdinaryHeaderNamedTokenIsNotRedacted(t *testing.T) {
	const stopToken = "END_OF_CONVERSATION"
	w, model := newWorkspace(t), startModel(t, func(*modelCall) any { return object{"output": stopToken} })
	w.environment = append(w.environment,
		"OUTSTEP_MODEL_URL="+model.url, "OUTSTEP_MODEL_HEADERS=X-Stop-Token: "+stopToken)
	path := w.writeScenario("town", buildScenario(buildAgents(1, nil), 1, model.buildHTTPSettings(nil)))
	w.runCommand("run", path, "--workers", "1")
	output := w.exportRecords("town")[1].Output
	require.Equal(t, stopToken, output)
}

func TestPromptThatHasExactlyAContextSizeIsNotRepeated(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(call *modelCall) any {
		return buildSilentCompletion(buildTokenUsage(548+len(strings.Fields(call.getPrompt())), 5))
	})
	settings := model.buildOpenAISettings(object{"prompt": strings.Repeat("lighthouse ", 1500)})
	c.completeRun("town", buildScenario(buildAgents(1, nil), 5, settings))
	require.EqualValues(t, 5+1, model.callCount.Load(), "the steps, and one probe")
}
