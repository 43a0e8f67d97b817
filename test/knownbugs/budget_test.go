//go:build linux

package knownbugs

import (
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
)

func TestBudgetHoldsWhenOnlyFreeStepsReportItsName(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, func(call *modelCall) any {
		if call.Step == 1 {
			return object{"usage": object{"tokens": 0}}
		}
		time.Sleep(50 * time.Millisecond)
		return object{"output": "text", "usage": object{"total_tokens": 1000}}
	})
	settings := model.buildHTTPSettings(object{"budget": object{"tokens": 20_000}})
	status := c.runUntilStop("town", buildScenario(buildAgents(20, nil), 21, settings))
	require.Equal(t, "paused", status.State, "usage %v with budget.tokens=20000", status.Usage)
}

func TestExactBudgetCountsAFailureThatReportsAnotherName(t *testing.T) {
	const affordableCallCount = 10
	c := startCluster(t)
	var attemptCount atomic.Int64
	model := startModel(t, func(call *modelCall) any {
		if attemptCount.Add(1)%2 == 1 {
			call.statusCode = http.StatusInternalServerError
			return object{"error": "upstream timeout", "usage": object{"searches": 1}}
		}
		return object{"output": "text", "usage": object{"tokens": 100}}
	})
	settings := model.buildHTTPSettings(object{
		"budget": object{"tokens": 100 * affordableCallCount}, "max_usage_per_call": object{"tokens": 100},
	})
	c.runUntilStop("town", buildScenario(buildAgents(1, nil), 50, settings))
	require.LessOrEqual(t, model.callCount.Load(), int64(affordableCallCount), "paid calls")
}

func TestLoweringMaxTokensDoesNotRepriceEarlierCalls(t *testing.T) {
	const budget = 4000
	c := startCluster(t)
	var spentTokens atomic.Int64
	model := startModel(t, func(call *modelCall) any {
		if call.getPrompt() == "2" && call.MaxCompletionTokens > 200 {
			spentTokens.Add(int64(call.MaxCompletionTokens))
			call.statusCode = http.StatusGatewayTimeout
			return object{}
		}
		spentTokens.Add(100)
		return buildSilentCompletion(buildTokenUsage(500, 100))
	})
	settings := model.buildOpenAISettings(object{"max_tokens": 1000})
	settings["budget"] = object{"completion_tokens": budget}
	scenario := buildScenario(buildAgents(1, nil), 100, settings)
	c.runUntilStop("town", scenario)
	require.LessOrEqual(t, spentTokens.Load(), int64(budget))
	c.submitRun("town", scenario, "--set", "model.openai.max_tokens=200", "--allow-model-change")
	c.tryCommand("resume", "town")
	c.waitForStop("town")
	require.LessOrEqual(t, spentTokens.Load(), int64(budget), "spent tokens")
}

func TestExactBudgetCountsRepliesWithoutUsageAfterAFailover(t *testing.T) {
	const agentCount, affordableCallCount, maxTokens = 4, 16, 100
	c, release := startCluster(t), make(chan struct{})
	model := startModel(t, func(call *modelCall) any {
		if call.getPrompt() == "2" {
			call.waitForRelease(release)
			return buildSilentCompletion(nil)
		}
		return buildSilentCompletion(buildTokenUsage(500, maxTokens))
	})
	settings := model.buildOpenAISettings(object{"max_tokens": maxTokens}).mergeKeys(object{
		"budget": object{"completion_tokens": affordableCallCount * maxTokens}, "calls_per_endpoint": agentCount,
	})
	c.submitRun("town", object{"steps": 10, "max_skew": 1, "agents": buildAgents(agentCount, nil), "model": settings})
	c.WaitUntil("the calls of step 2 have started", func() bool { return model.callCount.Load() >= 2*agentCount })
	leader, _ := c.FindReplicas(0)
	leader.SendSignal(syscall.SIGSTOP)
	leader.WaitUntilPaused()
	close(release)
	time.Sleep(300 * time.Millisecond) // The worker sends its reports to the frozen coordinator.
	cluster.Kill(leader)
	c.waitForStop("town")
	require.LessOrEqual(t, model.callCount.Load(), int64(affordableCallCount), "paid calls")
}

func TestResubmissionKeepsLimitsThatItDoesNotName(t *testing.T) {
	c := startServers(t, cluster.Config{})
	scenario := buildScenario(buildAgents(1, nil), 5, startModel(t, respondRandomly).buildHTTPSettings(nil))
	getLimits := func() []any {
		spec := decodeJSON[struct{ Model object }](t, c.waitForBody(c.Servers[0], "/v1/runs/town/spec"))
		return []any{spec.Model["calls_per_endpoint"], spec.Model["max_usage_per_call"]}
	}
	c.submitRun("town", scenario, "--set", "model.budget.tokens=50",
		"--set", "model.max_usage_per_call.tokens=5", "--set", "model.calls_per_endpoint=2")
	expected := getLimits()
	c.tryCommand("submit", "town.json", "--set", "model.budget.tokens=500")
	require.Equal(t, expected, getLimits())
}

func TestEveryUsageNameIsTotaledOrRefused(t *testing.T) {
	c := startCluster(t)
	settings := startMeteredModel(t, func(call *modelCall) object { return object{"tokens." + call.Agent.ID: 1} })
	status := c.runUntilStop("town", buildScenario(buildAgents(300, nil), 1, settings))
	delete(status.Usage, "calls")
	require.GreaterOrEqual(t, len(status.Usage), status.SavedSteps, "names with a total")
}

func TestStepErrorThatMentionsFundsIsNoSpentQuota(t *testing.T) {
	c := startCluster(t)
	var hasFailed atomic.Bool
	model := startModel(t, func(call *modelCall) any {
		if hasFailed.Swap(true) {
			return object{}
		}
		call.statusCode = http.StatusUnprocessableEntity
		return object{"error": "ValueError: cannot buy bread: insufficient_funds"}
	})
	status := c.runUntilStop("town", buildScenario(buildAgents(1, nil), 1, model.buildHTTPSettings(nil)))
	require.Equal(t, "completed", status.State, status.Reason)
}

func TestCallBudgetHoldsAcrossARestore(t *testing.T) {
	const budget = 6
	c, model := startCluster(t), startModel(t, respondRandomly)
	settings := model.buildHTTPSettings(object{"budget": object{"calls": budget}})
	c.completeRun("town", buildScenario(buildAgents(1, nil), 2, settings))
	c.runCommand("backup", "town", "--output", "town.backup")
	extended := buildScenario(buildAgents(1, nil), 20, settings)
	c.runUntilStop("town", extended)
	c.runCommand("cancel", "town")
	c.runCommand("delete", "town")
	c.runCommand("restore", "town.backup")
	c.runUntilStop("town", extended)
	require.LessOrEqual(knownbug.ExpectFailure(t), model.callCount.Load(), int64(budget), "paid calls")
}
