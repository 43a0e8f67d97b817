//go:build linux

package knownbugs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

const tokensPerCall, affordableStepCount = 1000, 5

// runWithUnreportedSteps runs one agent for four times its budget. Only its first step reports usage.
func (c *testCluster) runWithUnreportedSteps(respond func() object) runStatus {
	model := startModel(c.t, func(call *modelCall) any {
		if call.Step == 1 {
			return object{"output": "text", "usage": object{"tokens": tokensPerCall}}
		}
		return respond()
	})
	settings := model.buildHTTPSettings(object{"budget": object{"tokens": tokensPerCall * affordableStepCount}})
	return c.runUntilStop("town", buildScenario(buildAgents(1, nil), 4*affordableStepCount, settings))
}

func TestEstimatedBudgetCountsPaidCallsThatOnlyMoveTheirAgent(t *testing.T) {
	status := startCluster(t).runWithUnreportedSteps(func() object { return object{"x": 1} })
	require.Equal(knownbug.ExpectFailure(t), "paused", status.State)
}

func TestEstimatedBudgetCountsNoSlowFreeStep(t *testing.T) {
	status := startCluster(t).runWithUnreportedSteps(func() object {
		time.Sleep(60 * time.Millisecond)
		return object{"output": "asleep"}
	})
	require.Equal(knownbug.ExpectFailure(t), "completed", status.State, status.Reason)
}
