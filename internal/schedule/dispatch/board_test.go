package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// buildLimitedRow returns isolated agents, on a scoreboard that checks one of them in each decision.
func buildLimitedRow(agentCount int32, model *pb.Model) (*pb.RunSpec, *scoreboard.Scoreboard) {
	spec, unlimited := buildRow(agentCount, 1000, model)
	var states []world.State
	for agent := range world.AgentIndex(agentCount) {
		states = append(states, unlimited.GetState(agent))
	}
	return spec, scoreboard.New(scoreboard.Config{
		Rules: spec.GetRules(), LastStep: world.Step(spec.Steps), Execution: scoreboard.Execution{WorkLimit: 1},
	}, states)
}

func TestDrainKeepsAnnouncedCallsThatTheScoreboardHasYetToCheck(t *testing.T) {
	fixture := newFixture(t)
	spec, board := buildLimitedRow(4, nil)
	startRun(fixture.Dispatcher, spec, board)
	fixture.announceResults(1, buildRecheck(7, 3, 1))
	fixture.DrainWorker(1)
	for range 3 {
		require.Empty(t, fixture.Decide(fixture.now).Cancels)
		deadline, ok := fixture.GetDeadline()
		require.True(t, ok && deadline <= fixture.now)
	}
	require.Equal(t, []Start{buildRecheck(7, 3, 1)}, fixture.Decide(fixture.now).Starts)
}

func TestBudgetPauseFollowsTheIdleStepsThatAreDue(t *testing.T) {
	fixture := newFixture(t, 1)
	spec, board := buildLimitedRow(4, &pb.Model{Budget: usageMap{pb.CallsUsage: 1}})
	for agent := world.AgentIndex(1); agent < 4; agent++ {
		board.SetIdlePeriod(agent, world.IdlePeriod{LastStep: 5})
	}
	startRun(fixture.Dispatcher, spec, board)
	var saved []world.AgentStep
	for range 100 {
		decisions := fixture.Decide(fixture.now)
		for _, uid := range decisions.LedgerSaves {
			fixture.saveLedger(fixture.findRun(uid))
		}
		for _, save := range decisions.IdleSaves {
			saved = append(saved, save.Steps...)
		}
		fixture.saveSteps(decisions.Starts...)
		fixture.Pauses = append(fixture.Pauses, decisions.Pauses...)
	}
	require.Len(t, fixture.Pauses, 1)
	require.Subset(t, saved, []world.AgentStep{{Agent: 1, Step: 5}, {Agent: 2, Step: 5}, {Agent: 3, Step: 5}})
}
