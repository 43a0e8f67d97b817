package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

func (f *fixture) requestPauseStep(step world.Step) error {
	f.handleEvents(PauseStepRequested{Run: runUID, Step: step})
	return f.takeReply().Err
}

// saveStep advances both agents to step.
func (f *fixture) saveStep(step world.Step) {
	f.sent.Tasks, f.shards[0].clock, f.shards[1].clock = nil, step, step
	f.handleEvents(f.readFeed(0), f.readFeed(1))
}

func listBothSteps(step world.Step) []world.AgentStep {
	return []world.AgentStep{{Agent: 0, Step: step}, {Agent: 1, Step: step}}
}

func TestPauseStepOutlastsAFailoverAndEndsWithTheResumeAfterIt(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	require.NoError(t, f.requestPauseStep(2))
	f.requestState(paused)
	f.requestState(running)
	f.startCore()
	f.saveStep(1)
	f.openSession(1)
	require.Equal(t, listBothSteps(2), f.listCalledSteps())
	f.saveStep(2)
	f.echoBarrier(1)
	require.Empty(t, f.sent.Tasks)
	require.Equal(t, "paused at step 2 on request", f.entry.Reason)
	explanation, err := f.core.ExplainAgent(f.now, runUID, 0)
	require.NoError(t, err)
	require.EqualValues(t, dispatch.PhasePaused, explanation.Chain[0].Phase)

	f.requestState(running)
	require.Zero(t, f.entry.PauseStep)
	require.Equal(t, listBothSteps(3), f.listCalledSteps())
}

func TestPauseStepTakesBackReleasedSteps(t *testing.T) {
	f := newFixture(t)
	f.entry.State, f.shards[0].clock, f.shards[1].clock = paused, 3, 3
	f.startCore()
	require.EqualValues(t, 2, f.core.runs[runUID].schedule.GetStatistics().ReadyStepCount)
	require.NoError(t, f.requestPauseStep(3))
	require.Zero(t, f.core.runs[runUID].schedule.GetStatistics().ReadyStepCount)
	f.openSession(1)
	f.requestState(running)
	require.Equal(t, listBothSteps(4), f.listCalledSteps())
}

func TestPauseStepIsRefusedBelowAStepThatMayBeSaved(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock, f.roster = 3, 3, &pb.Roster{WorkerIds: []uint64{1}}
	f.startCore()
	require.ErrorContains(t, f.requestPauseStep(3), "waiting for workers")
	f.openSession(1)
	require.ErrorContains(t, f.requestPauseStep(3), "begun step 4")
	f.handleEvents(SessionClosed{Session: 1})
	f.advanceTime(SessionTimeout)
	require.ErrorContains(t, f.requestPauseStep(3), "begun step 4", "the worker may still reach the shards")
	require.ErrorContains(t, f.requestPauseStep(lastStep+1), "last step is 10")
	require.Zero(t, f.entry.PauseStep)
	require.NoError(t, f.requestPauseStep(4))
}

func TestRaisedPauseStepTakesEffectOnlyOnceSaved(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	require.NoError(t, f.requestPauseStep(1))
	f.saveStep(1)
	f.holdsCommands = true
	f.handleEvents(PauseStepRequested{Run: runUID, Step: 5})
	f.echoBarrier(1)
	require.Empty(t, f.sent.Tasks)
	f.holdsCommands = false
	f.handleEvents()
	require.Equal(t, running, f.entry.State)
	require.Equal(t, listBothSteps(2), f.listCalledSteps())
}

func TestIdleStepsStopAtThePauseStep(t *testing.T) {
	f := newIdleFixture(t)
	f.entry.PauseStep = 4
	f.startCore()
	f.handleEvents(f.readFeed(0), f.readFeed(1))
	require.Equal(t, paused, f.entry.State)
	require.EqualValues(t, 4, f.shards[0].clock)
	f.requestState(running)
	f.handleEvents(f.readFeed(0), f.readFeed(1))
	require.Equal(t, completed, f.entry.State)
}

func TestRaisingThePauseStepRemovesItFromTheReason(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	require.NoError(t, f.requestPauseStep(1))
	f.saveStep(1)
	require.Equal(t, "paused at step 1 on request", f.entry.Reason)
	require.NoError(t, f.requestPauseStep(5))
	require.Equal(t, paused, f.entry.State)
	require.Equal(t, "paused on request", f.entry.Reason)
}
