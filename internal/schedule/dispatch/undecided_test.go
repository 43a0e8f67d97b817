package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// addUndecidedResult returns the call for step 2 of ada, which names the child that step 1 of bo may spawn.
func (fixture *fixture) addUndecidedResult(model *pb.Model) (run *Run, start Start, childID string) {
	spec, _ := buildRow(2, 1000, model)
	spec.MaxAgents = 10
	states := []world.State{{Public: &world.Value{}}, {Position: world.Position{X: 1000}, Public: &world.Value{}}}
	config := scoreboard.Config{Rules: spec.GetRules(), LastStep: 1000, IDs: []string{"ada", "bo"}}
	board := scoreboard.New(config, states)
	board.Advance(0, states[0])
	run = startRun(fixture.Dispatcher, spec, board)
	// Step 1 of bo comes first, and waits for its retry while step 2 of ada runs.
	fixture.sendReport(fixture.takeOneStart(time.Second), &pb.CallReport{
		Outcome: pb.Outcome_OUTCOME_INVALID, Usage: usageMap{"tokens": 1},
	})
	start, childID = fixture.takeOneStart(time.Millisecond), world.DeriveChildID("bo", 1, 0)
	require.Equal(fixture.t, world.AgentStep{Agent: 0, Step: 2}, start.AgentStep)
	fixture.sendReport(start, &pb.CallReport{HasContent: true, Usage: usageMap{"tokens": 1}})
	fixture.MarkUndecided(start.Worker, start.Call, []string{childID})
	return run, start, childID
}

func TestUndecidedResultDoesNotPauseABudgetThatIsNotSpent(t *testing.T) {
	for _, maxUsage := range []usageMap{{"tokens": 60}, nil} {
		fixture := newFixture(t, 1)
		fixture.addUndecidedResult(&pb.Model{Budget: usageMap{"tokens": 100}, MaxUsagePerCall: maxUsage})
		require.Equal(t, world.AgentStep{Agent: 1, Step: 1}, fixture.takeOneStart(time.Second).AgentStep)
		require.Empty(t, fixture.Pauses)
		require.Empty(t, fixture.Cancels)
	}
}

func TestUndecidedResultCountsAgainstABudget(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addUndecidedResult(&pb.Model{Budget: usageMap{"tokens": 61.5}, MaxUsagePerCall: usageMap{"tokens": 60}})
	require.Empty(t, fixture.takeStarts(time.Second))
	require.Len(t, fixture.Pauses, 1)
	require.Contains(t, fixture.Pauses[0].Cause, "2 of 61.5")
}

// Before that, a shard can lose the birth and be reopened in the same generation.
func TestUndecidedResultIsConfirmedOnceTheScoreboardHasTheBirthOrItsStep(t *testing.T) {
	for _, isBorn := range []bool{false, true} {
		fixture := newFixture(t, 1)
		run, start, childID := fixture.addUndecidedResult(&pb.Model{})
		require.True(t, fixture.IsWorkerIdle(start.Worker))
		fixture.takeStarts(time.Second)
		require.Empty(t, fixture.Confirms)
		if isBorn {
			run.ReserveAgents(3)
			require.True(t, run.AddChild(world.AgentStep{Agent: 2, Step: 1}, childID, run.GetState(1)))
		} else {
			run.Advance(1, run.GetState(1))
		}
		fixture.takeStarts(0)
		require.Equal(t, []Assignment{start.Assignment}, fixture.Confirms)
	}
}

func TestAnnouncedCallOfAChildOutlivesTheLossOfItsBirth(t *testing.T) {
	fixture := newFixture(t, 1)
	run, start, childID := fixture.addUndecidedResult(&pb.Model{})
	kept := Start{Assignment: Assignment{2, 7}, Run: start.Run, AgentStep: world.AgentStep{Agent: 2, Step: 2}}
	fixture.addWorker(2, 1, kept)
	require.True(t, run.AddChild(world.AgentStep{Agent: 2, Step: 1}, childID, run.GetState(1)))
	run.Advance(1, run.GetState(1))
	for _, started := range fixture.takeStarts(time.Second) {
		require.NotEqual(t, kept.AgentStep, started.AgentStep)
	}
	require.Empty(t, fixture.Cancels)
	require.Len(t, fixture.rechecks, 1)
}
