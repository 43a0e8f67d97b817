//go:build linux

package knownbugs

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type plan struct {
	Usage []struct {
		Name  string
		Total float64
	}
	Forecasts   []struct{ Cost struct{ Total float64 } }
	StoredBytes float64 `json:"stored_bytes"`
}

func (plan *plan) getTotal(name string) float64 {
	for _, usage := range plan.Usage {
		if usage.Name == name {
			return usage.Total
		}
	}
	return 0
}

// tryPlan plans scenario from run "pilot". It returns nil if the command refuses that pilot.
func (c *testCluster) tryPlan(scenario object, flags ...string) *plan {
	c.t.Helper()
	arguments := []string{"plan", c.writeScenario("planned", scenario), "--run-id", "pilot", "--trials=false", "--json"}
	result := c.tryCommand(append(arguments, flags...)...)
	if result.exitCode == exitBadInput && strings.Contains(result.stderr, "pilot") {
		return nil
	}
	require.Zero(c.t, result.exitCode, result.stderr)
	return decodeJSON[*plan](c.t, result.stdout)
}

// planFromPilot completes the first pilotStepCount steps of scenario, and plans all of it.
func (c *testCluster) planFromPilot(scenario object, pilotStepCount int, flags ...string) *plan {
	c.t.Helper()
	c.completeRun("pilot", scenario.mergeKeys(object{"steps": pilotStepCount}))
	plan := c.tryPlan(scenario, flags...)
	require.NotNil(c.t, plan, "the pilot was refused")
	return plan
}

// requireRefusalOrTokens accepts a nil plan, or one whose tokens are within 20% of expectedTokens.
func requireRefusalOrTokens(t require.TestingT, plan *plan, expectedTokens float64) {
	if plan != nil {
		require.InDelta(t, expectedTokens, plan.getTotal("tokens"), expectedTokens/5, "planned tokens")
	}
}

// startMeteredModel returns a scenario's "model", whose calls report the result of getUsage.
func startMeteredModel(t *testing.T, getUsage func(*modelCall) object) object {
	model := startModel(t, func(call *modelCall) any { return object{"output": "text", "usage": getUsage(call)} })
	return model.buildHTTPSettings(nil)
}

func TestPlanDoesNotPriceOtherAgentsByThePilots(t *testing.T) {
	c := startCluster(t)
	settings := startMeteredModel(t, func(call *modelCall) object { return object{"tokens": call.Agent.Private} })
	c.completeRun("pilot", buildScenario(buildAgents(4, object{"private": 10}), 20, settings))
	plan := c.tryPlan(buildScenario(buildAgents(4, object{"private": 300}), 100, settings))
	requireRefusalOrTokens(t, plan, 4*100*300)
}

func TestPlanPricesALateForkByLateSteps(t *testing.T) {
	c := startCluster(t)
	settings := startMeteredModel(t, func(call *modelCall) object { return object{"tokens": call.Step} })
	c.completeRun("pilot", buildScenario(buildAgents(4, nil), 100, settings))
	plan := c.tryPlan(buildFork(object{"run": "pilot", "step": 100}, 120, settings))
	requireRefusalOrTokens(t, plan, 4*20*110.5)
}

func TestPlanIgnoresTheStepsOfAReplacedModel(t *testing.T) {
	c := startCluster(t)
	var scenario object
	for _, phase := range []struct{ lastStep, tokens int }{{18, 10}, {20, 1000}} {
		settings := startMeteredModel(t, func(*modelCall) object { return object{"tokens": phase.tokens} })
		settings["version"] = strconv.Itoa(phase.tokens)
		scenario = buildScenario(buildAgents(4, nil), phase.lastStep, settings)
		c.completeRun("pilot", scenario, "--allow-model-change")
	}
	plan := c.tryPlan(scenario.mergeKeys(object{"steps": 30}))
	requireRefusalOrTokens(t, plan, 4*30*1000)
}

func TestPlanCachesNoMoreTokensThanThePromptsHave(t *testing.T) {
	c := startCluster(t)
	settings := startMeteredModel(t, func(call *modelCall) object {
		return object{"prompt_tokens": 1000, "cached_tokens": min(900, 400+10*call.Step)}
	})
	plan := c.planFromPilot(buildScenario(buildAgents(4, nil), 300, settings), 50)
	require.LessOrEqual(t, plan.getTotal("cached_tokens"), plan.getTotal("prompt_tokens"))
}

func TestPlanChargesOutputTokensOnce(t *testing.T) {
	c := startCluster(t)
	settings := startMeteredModel(t, func(*modelCall) object {
		return object{"input_tokens": 200, "output_tokens": 800, "total_tokens": 1000}
	})
	plan := c.planFromPilot(buildScenario(buildAgents(4, nil), 10, settings), 10,
		"--price=total_tokens=1/1k", "--price=output_tokens=1/1k")
	require.InDelta(t, 40, plan.Forecasts[0].Cost.Total, 1, "cost of 40,000 tokens")
}

func TestPlanCountsTheInitialRecordsOnce(t *testing.T) {
	const privateBytes = 100_000
	c := startCluster(t)
	agents := buildAgents(1, object{"private": generateText(privateBytes)})
	plan := c.planFromPilot(buildScenario(agents, 500, startModel(t, respondRandomly).buildHTTPSettings(nil)), 10)
	require.Less(t, plan.StoredBytes, 10.0*privateBytes, "stored_bytes")
}
