//go:build linux

package knownbugs

import (
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestRerunReportsNoDifferenceBeforeAModelChange(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(call *modelCall) any { return buildCompletion(`{"say":"` + call.getPrompt() + `"}`) })
	for index, prompt := range []string{"first", "second"} {
		settings := model.buildOpenAISettings(object{"prompt": prompt})
		c.completeRun("town", buildScenario(buildAgents(1, nil), 2*(index+1), settings), "--allow-model-change")
	}
	result := c.tryCommand("verify", "town", "--rerun")
	require.NotContains(t, result.stdout+result.stderr, "but the model returns")
}

func TestRerunOfExpensiveStepsKeepsTheBudget(t *testing.T) {
	const budget, lastStepTokens = 400_000, 5000
	c := startCluster(t)
	var spentTokens atomic.Int64
	settings := startMeteredModel(t, func(call *modelCall) object {
		tokens := int64(10)
		if call.Step == 20 {
			tokens = lastStepTokens
			time.Sleep(200 * time.Millisecond)
		}
		spentTokens.Add(tokens)
		return object{"tokens": tokens}
	})
	scenario := buildScenario(buildAgents(64, nil), 20, settings)
	c.completeRun("town", scenario)
	c.submitRun("town", scenario, "--set", fmt.Sprint("model.budget.tokens=", budget))
	require.Less(t, spentTokens.Load(), int64(budget))
	c.tryCommand("verify", "town", "--rerun", "--steps", "20")
	require.LessOrEqual(t, spentTokens.Load(), int64(budget+8*lastStepTokens), "spent tokens")
}

func TestRerunKeepsCallsPerEndpoint(t *testing.T) {
	const agentCount, limit = 6, 2
	c := startCluster(t)
	var isRerun, isExceeded atomic.Bool
	var openCount atomic.Int64
	model := startModel(t, func(*modelCall) any {
		if isRerun.Load() {
			isExceeded.CompareAndSwap(false, openCount.Add(1) > limit)
			pollUntil(3*time.Second, isExceeded.Load)
			openCount.Add(-1)
		}
		return object{}
	})
	settings := model.buildHTTPSettings(object{"calls_per_endpoint": limit})
	c.completeRun("town", buildScenario(buildAgents(agentCount, nil), 1, settings))
	isRerun.Store(true)
	c.runCommand("verify", "town", "--rerun")
	require.False(t, isExceeded.Load(), "the rerun exceeded calls_per_endpoint=%d", limit)
}

func TestRerunFollowsAChainThatAResumeHasExtended(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t)
	var invalidCount atomic.Int64
	model := startModel(t, func(call *modelCall) any {
		if invalidCount.Add(-1) >= 0 {
			return buildCompletion("no object")
		}
		return respondSilently(call)
	})
	c.completeRun("town", buildScenario(buildAgents(1, nil), 2, model.buildOpenAISettings(nil)))
	invalidCount.Store(6)
	c.runCommand("verify", "town", "--rerun")
}

func TestRerunFollowsALongChainWithinABudget(t *testing.T) {
	longtest.SkipIfShort(t)
	for budget, isSufficient := range map[int64]bool{1000: true, 8: false} {
		t.Run(fmt.Sprint(budget), func(t *testing.T) {
			c := startCluster(t)
			var invalidCount, callCount atomic.Int64
			model := startModel(t, func(call *modelCall) any {
				callCount.Add(1)
				if invalidCount.Add(-1) >= 0 {
					return buildCompletion("no object")
				}
				return respondSilently(call)
			})
			scenario := buildScenario(buildAgents(1, nil), 1, model.buildOpenAISettings(nil))
			c.completeRun("town", scenario, "--set", fmt.Sprint("model.budget.calls=", budget))
			invalidCount.Store(7)
			result := c.tryCommand("verify", "town", "--rerun")
			require.Equal(t, isSufficient, result.exitCode == 0, result.stderr)
			require.Equal(t, min(budget, 9), callCount.Load())
			var status struct {
				RerunUsage map[string]int64 `json:"rerun_usage"`
			}
			require.NoError(t, json.Unmarshal([]byte(c.tryCommand("status", "town", "--json").stdout), &status))
			require.Equal(t, callCount.Load()-1, status.RerunUsage["calls"])
		})
	}
}

func TestRerunOfAFullyReusedForkKeepsAUsageBudget(t *testing.T) {
	c := startCluster(t)
	var callCount atomic.Int64
	settings := startMeteredModel(t, func(*modelCall) object {
		callCount.Add(1)
		return object{"tokens": 10}
	})
	c.completeRun("origin", buildScenario(buildAgents(2, nil), 5, settings))
	fork := buildFork(object{"run": "origin", "step": 1, "reuse": true}, 5, settings)
	c.completeRun("fork", fork, "--set", "model.budget.tokens=50")
	callCount.Store(0)
	require.Contains(t, c.tryCommand("verify", "fork", "--rerun").stderr, "or set max_usage_per_call")
	c.submitRun("fork", fork, "--set", "model.budget.tokens=50", "--set", "model.max_usage_per_call.tokens=10")
	c.runCommand("verify", "fork", "--rerun", "--sample", "3")
	require.EqualValues(t, 3, callCount.Load())
	require.NotZero(t, c.tryCommand("verify", "fork", "--rerun").exitCode)
	require.LessOrEqual(t, callCount.Load(), int64(5))
}
