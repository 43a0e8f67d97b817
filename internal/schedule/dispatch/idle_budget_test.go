package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// startMostlyIdleRun saves 50 of the 1,000 steps of 10 agents. Only agent 0 makes calls, of 10 tokens each.
// The others are idleLead steps ahead of it.
func startMostlyIdleRun(t *testing.T, budget usageMap, idleLead world.Step) *Run {
	const agentCount, clock = 10, 50
	spec, board := buildRow(agentCount, 1000, &pb.Model{Budget: budget})
	for agent := world.AgentIndex(1); agent < agentCount; agent++ {
		board.SetIdlePeriod(agent, world.IdlePeriod{LastStep: 1000, Wake: world.WakeNever})
		board.AdvanceIdle(world.AgentStep{Agent: agent, Step: clock + idleLead})
	}
	for range clock {
		board.Advance(0, board.GetState(0))
	}
	run, idleStepCount := startRun(newFixture(t, 1).Dispatcher, spec, board), (agentCount-1)*int64(clock+idleLead)
	run.SetProgress(&pb.Progress{
		SavedSteps: clock + idleStepCount, IdleSteps: idleStepCount, Usage: usageMap{"tokens": 10 * clock},
	})
	run.statistics.StartedCallCount = clock
	return run
}

func TestBudgetSurplusChargesNoIdleStep(t *testing.T) {
	for name, cost := range (usageMap{pb.CallsUsage: 1000, "tokens": 10_000}) {
		for _, idleLead := range []world.Step{0, world.MaxSkew} {
			require.True(t, startMostlyIdleRun(t, usageMap{name: 1.3 * cost}, idleLead).hasBudgetSurplus(), name)
			require.False(t, startMostlyIdleRun(t, usageMap{name: cost}, idleLead).hasBudgetSurplus(), name)
		}
	}
}

func TestSpeculationReserveExcludesIdleSteps(t *testing.T) {
	const budget = 0.5
	run := startMostlyIdleRun(t, nil, 0)
	require.Less(t, run.speculation.getThreshold(budget, budget*(reserveSteps+1)), 1.0)
	require.Greater(t, run.speculation.getThreshold(budget, budget*(reserveSteps-1)), 1.0)
}

func TestLastAffordableStepChargesNoIdleStep(t *testing.T) {
	require.EqualValues(t, 400, startMostlyIdleRun(t, usageMap{pb.CallsUsage: 400}, 0).estimateLastAffordableStep())
}
