//go:build linux

package knownbugs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const tokensPerCall, affordableStepCount = 1000, 5

// runWithUnreportedSteps runs one agent for four times its budget. Only its first step reports usage.
func (c *testCluster) runWithUnreportedSteps(respond func(step int) object) runStatus {
	model := startModel(c.t, func(call *modelCall) any {
		if call.Step == 1 {
			return object{"output": "text", "usage": object{"tokens": tokensPerCall}}
		}
		return respond(call.Step)
	})
	settings := model.buildHTTPSettings(object{"budget": object{"tokens": tokensPerCall * affordableStepCount}})
	return c.runUntilStop("town", buildScenario(buildAgents(1, nil), 4*affordableStepCount, settings))
}

func TestEstimatedBudgetCountsPaidCallsThatOnlyMoveTheirAgent(t *testing.T) {
	status := startCluster(t).runWithUnreportedSteps(func(step int) object { return object{"x": step % 2} })
	require.Equal(t, "paused", status.State)
}

func TestEstimatedBudgetCountsNoSlowStepThatIsEmptyOrReportsZero(t *testing.T) {
	status := startCluster(t).runWithUnreportedSteps(func(step int) object {
		time.Sleep(60 * time.Millisecond)
		return []object{{}, {"output": "asleep", "usage": object{"tokens": 0}}}[step%2]
	})
	require.Equal(t, "completed", status.State, status.Reason)
}
