//go:build linux

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// Agents a1 and a2 are within the radius of a0, but max_neighbors lets them advance without it.
func TestReuseCopiesStepsNearALaggardOfACanceledOrigin(t *testing.T) {
	const stepCount = 3
	c, model := startCluster(t), startModelWithLaggard(t, nil, respondRandomly)
	agents := buildAgents(3, object{"x": 50})
	agents[0]["x"] = 0
	rules, settings := object{"radius": 100, "max_neighbors": 1}, model.buildHTTPSettings(nil)
	c.submitRun("town", buildScenario(agents, stepCount, settings).mergeKeys(rules))
	c.waitForSavedSteps("town", 2*stepCount)
	c.runCommand("cancel", "town")
	origin := object{"run": "town", "step": 0, "reuse": true}
	c.completeRun("fork", buildFork(origin, stepCount, settings).mergeKeys(rules))
	status := decodeJSON[object](t, c.runCommand("status", "fork", "--json"))
	require.EqualValues(knownbug.ExpectFailure(t), 2*stepCount, status["reused_steps"])
}
