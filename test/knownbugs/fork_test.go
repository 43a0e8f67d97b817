//go:build linux

package knownbugs

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
)

func TestReuseCopiesTheLeadingStepsOfACanceledOrigin(t *testing.T) {
	c := startCluster(t)
	var forkCallCount atomic.Int64
	model := startModel(t, func(call *modelCall) any {
		if call.Run == "fork" {
			forkCallCount.Add(1)
		} else if call.Agent.ID == "a0" {
			call.waitForRelease(nil)
		}
		return respondRandomly(call)
	})
	settings := model.buildHTTPSettings(object{"calls_per_endpoint": 4})
	c.submitRun("town", buildScenario(buildAgents(4, nil), 5, settings))
	c.WaitUntil("all agents but a0 have finished", func() bool { return c.getStatus("town").SavedSteps == 3*5 })
	c.runCommand("cancel", "town")
	edits := c.writeJSONLines("edits.jsonl", object{"id": "a0", "remove": true})
	c.completeRun("fork", buildFork(object{"run": "town", "step": 0, "edits": edits, "reuse": true}, 5, settings))
	require.Zero(t, forkCallCount.Load(), "calls for steps that the origin has saved")
}

func TestReuseDoesNotEndSilentlyAtTheOriginsModelChange(t *testing.T) {
	c := startCluster(t)
	model := startModel(t, respondRandomly)
	origin := buildScenario(buildAgents(2, nil), 8, model.buildHTTPSettings(nil))
	c.completeRun("town", origin)
	c.completeRun("fork", buildFork(object{"run": "town", "step": 2, "reuse": true}, 4, origin["model"]))
	c.completeRun("town", origin, "--set", "steps=10", "--set", "model.version=new", "--allow-model-change")
	model.callCount.Store(0)
	result := c.tryCommand("submit", "fork.json", "--set", "steps=8")
	c.runCommand("wait", "fork")
	require.True(t, model.callCount.Load() == 0 || strings.Contains(result.stderr, "reuse"),
		"the fork made %d calls without a warning", model.callCount.Load())
	require.Zero(t, model.callCount.Load(), "calls for steps of the fork's own model")
}

func TestEditsThatAreKeyedByIDMayRepeatIt(t *testing.T) {
	c := startServersWithRun(t, nil)
	edits := c.writeJSONLines("edits.json", object{"a0": object{"id": "a0", "x": 5}})
	origin := object{"run": "town", "step": 0, "edits": edits}
	settings := object{"kind": "http", "url": cluster.ModelURL}
	result := c.tryCommand("submit", c.writeScenario("fork", buildFork(origin, 1, settings)))
	require.NotContains(t, result.stderr, "duplicate")
	require.Zero(t, result.exitCode, result.stderr)
}
