package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// addGuessingRun returns a run of isolated agents and their calls for step 1.
func (fixture *fixture) addGuessingRun(agentCount int32) (*Run, []Start) {
	spec, board := buildRow(agentCount, 1000, &pb.Model{HasNoSideEffects: true})
	spec.Lookahead, spec.MessageDelay = 4, 1
	var states []world.State
	for agent := range world.AgentIndex(agentCount) {
		states = append(states, board.GetState(agent))
	}
	run := startRun(fixture.Dispatcher, spec, buildBoard(spec, states))
	starts := fixture.takeStarts(time.Second)
	require.Len(fixture.t, starts, int(agentCount))
	return run, starts
}

func (fixture *fixture) saveCall(run *Run, start Start) {
	fixture.sendReport(start, &pb.CallReport{})
	run.Advance(start.Agent, run.GetState(start.Agent))
}

func TestGuessesWaitForTheSavesThatOpenTheirStep(t *testing.T) {
	fixture := newFixture(t, 4)
	run, starts := fixture.addGuessingRun(3)
	fixture.saveCall(run, starts[0])
	fixture.saveCall(run, starts[1])
	guesses := fixture.takeStarts(time.Second)
	require.Len(t, guesses, 2)
	for _, guess := range guesses {
		require.True(t, guess.Guessed)
		fixture.sendReport(guess, &pb.CallReport{})
	}
	require.Empty(t, fixture.takeStarts(time.Second))
	require.Empty(t, fixture.Confirms)

	fixture.saveCall(run, starts[2])
	require.False(t, fixture.takeOneStart(time.Second).Guessed)
	require.ElementsMatch(t, []Assignment{guesses[0].Assignment, guesses[1].Assignment}, fixture.Confirms)
	run.Advance(guesses[0].Agent, run.GetState(guesses[0].Agent))
	require.Empty(t, fixture.takeStarts(time.Second))
	run.Advance(guesses[1].Agent, run.GetState(guesses[1].Agent))
	require.Len(t, fixture.takeStarts(time.Second), 2)
}

func TestDrainingWorkerDoesNotWaitForAGuess(t *testing.T) {
	fixture := newFixture(t, 2)
	run, starts := fixture.addGuessingRun(2)
	fixture.saveCall(run, starts[0])
	fixture.sendReport(fixture.takeOneStart(time.Second), &pb.CallReport{})
	fixture.DrainWorker(1)
	require.False(t, fixture.IsWorkerIdle(1))
	fixture.sendReport(starts[1], &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED})
	fixture.takeStarts(time.Second)
	require.True(t, fixture.IsWorkerIdle(1))
}

func TestMessageEndsTheIdlePeriodOfAnUncertainStepAtOnce(t *testing.T) {
	fixture := newFixture(t, 2)
	run, starts := fixture.addGuessingRun(2)
	agent := starts[0].Agent
	fixture.saveCall(run, starts[0])
	run.SetIdlePeriod(agent, world.IdlePeriod{SourceStep: 1, LastStep: 5, Wake: world.WakeOnMessage})
	require.Empty(t, fixture.takeStarts(time.Second))
	require.EqualValues(t, 1, run.GetClock(agent))
	run.WakeAt(agent, 2)
	guess := fixture.takeOneStart(time.Second)
	require.True(t, guess.Guessed)

	run.WakeAt(agent, 2)
	require.Empty(t, fixture.takeStarts(time.Second), "a step has one guess")
	require.Equal(t, []Assignment{guess.Assignment}, fixture.Cancels)
}

func TestInboxThatOnlyTheShardsHaveIsNotGuessed(t *testing.T) {
	fixture := newFixture(t, 2)
	run, starts := fixture.addGuessingRun(2)
	run.SetInboxCheck(func(world.AgentIndex) bool { return false })
	fixture.saveCall(run, starts[0])
	require.Empty(t, fixture.takeStarts(time.Second))
	fixture.saveCall(run, starts[1])
	require.Len(t, fixture.takeStarts(time.Second), 2)
}
