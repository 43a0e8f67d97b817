//go:build linux

package knownbugs

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
)

func TestReplyToATruncatedPromptIsNotSaved(t *testing.T) {
	// The server has 1.4 tokens for each word, and keeps 2,048.
	for name, testCase := range map[string]struct{ wordCount, cachedTokens int }{
		"FewerWordsThanTokens": {1700, 0}, "CachedTokens": {2700, 1024},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			model := startModel(t, func(*modelCall) any {
				details := object{"prompt_tokens_details": object{"cached_tokens": testCase.cachedTokens}}
				return buildSilentCompletion(buildTokenUsage(2048, 5).mergeKeys(details))
			})
			prompt := strings.Repeat("northern lighthouse ", testCase.wordCount/2)
			settings := model.buildOpenAISettings(object{"prompt": prompt})
			status := c.runUntilStop("town", buildScenario(buildAgents(2, nil), 5, settings))
			require.Zero(t, status.SavedSteps, "saved replies to truncated prompts")
		})
	}
}

func TestPromptsThatHaveExactlyAContextSizeCauseNoPause(t *testing.T) {
	const agentCount, stepCount = 8, 5
	c := startServers(t, cluster.Config{})
	c.StartWorkers(3)
	model := startModel(t, func(call *modelCall) any {
		return buildSilentCompletion(buildTokenUsage(len(strings.Fields(call.getPrompt()))+548, 5))
	})
	settings := model.buildOpenAISettings(object{"prompt": strings.Repeat("lighthouse ", 1500)})
	status := c.runUntilStop("town", buildScenario(buildAgents(agentCount, nil), stepCount, settings))
	require.EqualValues(t, agentCount*stepCount, status.SavedSteps, status.Reason)
	t.Logf("%d calls", model.callCount.Load())
}

func TestPromptsFullOfNumbersAreNotTakenForTruncated(t *testing.T) {
	const numberCount = 400
	c := startCluster(t)
	// Each number and each space is one token, so prompts of different lengths have equal token counts.
	model := startModel(t, func(call *modelCall) any {
		return buildSilentCompletion(buildTokenUsage(2*len(strings.Fields(call.getPrompt()))+98, 5))
	})
	agents := buildAgents(40, nil)
	for index, agent := range agents {
		longCount := 100 + 3*index
		prices := strings.Repeat("120 ", longCount) + strings.Repeat("45 ", numberCount-longCount)
		agent["private"] = object{"prices": prices}
	}
	settings := model.buildOpenAISettings(object{"prompt": "Prices: {{.Agent.Private.prices}}"})
	status := c.runUntilStop("town", buildScenario(agents, 3, settings.mergeKeys(object{"max_concurrent_calls": 1})))
	require.NotContains(t, status.Reason, "truncated")
}

func TestAgentForgetsADestinationThatItReachedInAnIdleStep(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(call *modelCall) any {
		if call.getPrompt() == "1" {
			return buildCompletion(`{"say":"","destination":{"x":3,"y":0},"wait":20}`)
		}
		return respondSilently(call)
	})
	settings := model.buildOpenAISettings(object{"max_idle_steps": 20})
	c.completeRun("town", buildScenario(buildAgents(1, nil), 6, settings))
	require.Equal(t, 3, c.exportRecords("town")[4].X)
	origin := object{"run": "town", "step": 6, "edits": c.writeJSONLines("edits.jsonl", object{"id": "a0", "x": 20})}
	c.completeRun("fork", buildFork(origin, 9, settings))
	require.Equal(t, 20, c.exportRecords("fork")[3].X, "x, three steps after the edit")
}

func TestAgentWalksAtMaxSpeed(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(*modelCall) any { return buildCompletion(`{"say":"","destination":{"x":40,"y":1}}`) })
	scenario := buildScenario(buildAgents(1, nil), 22, model.buildOpenAISettings(nil))
	c.completeRun("town", scenario.mergeKeys(object{"max_speed": 2}))
	require.Equal(t, 40, c.exportRecords("town")[22].X, "x after 22 steps at max_speed 2")
}

func TestAgentWalksInAStraightLine(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(*modelCall) any { return buildCompletion(`{"say":"","destination":{"x":60,"y":30}}`) })
	c.completeRun("town", buildScenario(buildAgents(1, nil), 30, model.buildOpenAISettings(nil)))
	last := c.exportRecords("town")[30]
	require.InDelta(t, last.X/2, last.Y, 3, "y at x=%d", last.X)
}

func (c *testCluster) runWithLabeledReply(label string) runStatus {
	model := startModel(c.t, func(*modelCall) any { return buildCompletion(label + "\n" + `{"say":"Hello."}`) })
	settings := model.buildOpenAISettings(object{"structured_output": false})
	return c.runUntilStop("town", buildScenario(buildAgents(1, nil), 1, settings))
}

func TestObjectUnderADraftLabelIsNotSaved(t *testing.T) {
	require.Zero(t, startCluster(t).runWithLabeledReply("First draft:").SavedSteps, "saved drafts")
}

func TestInitialMemoriesAreNotDroppedSilently(t *testing.T) {
	c := startCluster(t)
	agents := buildAgents(1, object{"private": object{"memories": slices.Repeat([]object{{"text": "fact"}}, 60)}})
	scenario := buildScenario(agents, 1, startModel(t, respondSilently).buildOpenAISettings(nil))
	if strings.Contains(c.tryCommand("submit", c.writeScenario("town", scenario)).stderr, "max_memories") {
		return // A refusal or a warning is correct too.
	}
	c.runCommand("wait", "town")
	memoryCount := bytes.Count(c.exportRecords("town")[1].Private, []byte("fact"))
	require.GreaterOrEqual(t, memoryCount, 30, "remaining memories of 60")
}

func TestForkRefusesAnEditWithMoreMemoriesThanItKeeps(t *testing.T) {
	c := startCluster(t)
	settings := startModel(t, respondSilently).buildOpenAISettings(object{"max_memories": 1})
	c.completeRun("town", buildScenario(buildAgents(1, nil), 1, settings))
	edits := c.writeJSONLines("edits.jsonl",
		object{"id": "a0", "private": object{"memories": []object{{"text": "a"}, {"text": "b"}}}})
	fork := buildFork(object{"run": "town", "step": 1, "edits": edits}, 2, settings)
	result := c.tryCommand("submit", c.writeScenario("fork", fork))
	require.Equal(t, exitBadInput, result.exitCode, result.stderr)
	require.Contains(t, result.stderr, "the first step would drop")
}

func TestInputPrintsTheCompletionRequest(t *testing.T) {
	c := startCluster(t)
	var body atomic.Value
	model := startModel(t, func(call *modelCall) any {
		body.Store(string(call.body))
		return respondSilently(call)
	})
	c.completeRun("town", buildScenario(buildAgents(1, nil), 1, model.buildOpenAISettings(nil)))
	require.JSONEq(t, body.Load().(string), c.runCommand("input", "town", "a0", "1"))
}

func TestTemplateCheckContinuesAfterAnIndexThatItsSampleLacks(t *testing.T) {
	c := startServers(t, cluster.Config{})
	agents := buildAgents(3, object{"x": 0, "public": object{"job": "smith"}})
	agents = append(agents, object{"id": "guest", "x": 30, "y": 0, "public": object{}})
	settings := startModel(t, respondSilently).buildOpenAISettings(object{
		"prompt": "Act. {{if .Neighbors}}{{(index .Neighbors 1).ID}}{{end}}{{range .Neighbors}}{{.Public.job}}{{end}}",
	})
	result := c.tryCommand("submit", c.writeScenario("town", buildScenario(agents, 50, settings)))
	require.NotZero(t, result.exitCode, "exit code of submit, although guest has no job")
	require.Contains(t, result.stderr, `"job"`)
}

func TestSilentNeighborsDoNotWakeEachOther(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(*modelCall) any { return buildCompletion(`{"say":"","wait":20}`) })
	agents := buildAgents(2, object{"x": 0, "public": object{"job": "smith"}})
	c.completeRun("town", buildScenario(agents, 10, model.buildOpenAISettings(object{"max_idle_steps": 20})))
	require.EqualValues(t, len(agents), model.callCount.Load(), "calls")
}

func TestTemplateSendsNoFalsePrompt(t *testing.T) {
	for name, testCase := range map[string]struct{ template, falsePrompt string }{
		"IndexOfText":    {"{{index .Agent.Private.friends 0}}", "91"},
		"IDEqualsNumber": {"{{eq .Agent.ID .Agent.Private.owner}}", "false"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			var prompt atomic.Value
			model := startModel(t, func(call *modelCall) any {
				prompt.Store(call.getPrompt())
				return respondSilently(call)
			})
			agents := buildAgents(1, object{"id": "7", "private": json.RawMessage(`{"friends":"[1,2]","owner":7.0}`)})
			scenario := buildScenario(agents, 1, model.buildOpenAISettings(object{"prompt": testCase.template}))
			if c.tryCommand("submit", c.writeScenario("town", scenario)).exitCode != exitBadInput {
				c.waitForStop("town")
			}
			require.NotEqual(t, testCase.falsePrompt, prompt.Load())
		})
	}
}

func TestDraftLabelInAnotherLanguageIsRecognized(t *testing.T) {
	require.Zero(t, startCluster(t).runWithLabeledReply("Erster Entwurf:").SavedSteps, "saved drafts")
}

func TestSentenceThatAnnouncesADraftInAnotherLanguageIsRecognized(t *testing.T) {
	status := startCluster(t).runWithLabeledReply("Das ist nur ein erster Entwurf.")
	require.Zero(t, status.SavedSteps, "saved drafts")
	require.Contains(t, status.Reason, "model.openai.allow_prose")
}
