package coordinator

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// newIdleFixture returns a run whose steps are all idle.
func newIdleFixture(t *testing.T) *fixture {
	f := newFixture(t)
	for index := range f.shards {
		f.shards[index].idle = world.IdlePeriod{LastStep: lastStep, Wake: world.WakeNever}
	}
	return f
}

func TestSpanLostBeforeItsFeedDeliveredItIsProposedAgain(t *testing.T) {
	f := newIdleFixture(t)
	f.startCore()
	require.EqualValues(t, lastStep, f.shards[1].clock)
	f.shards[1].clock = 0
	f.advanceTime(spanResendInterval - 1)
	f.handleEvents(f.readFeed(0), f.readFeed(1))
	require.Zero(t, f.shards[1].clock)
	require.Equal(t, running, f.entry.State)

	f.advanceTime(1)
	f.handleEvents(f.readFeed(0), f.readFeed(1))
	f.handleEvents(f.readFeed(1))
	require.Equal(t, completed, f.entry.State)
	require.Equal(t, 1, f.shards[0].spanProposalCount)
	require.Equal(t, 2, f.shards[1].spanProposalCount)
}

func TestSpanLostAfterItsFeedDeliveredItReloadsTheRun(t *testing.T) {
	f := newIdleFixture(t)
	f.startCore()
	f.handleEvents(f.readFeed(1))
	f.shards[1].clock = 4
	f.handleEvents(f.readFeed(1))
	require.ErrorContains(t, f.sent.Rollbacks, "shard 1 has 4 saved steps, but had 10")

	f.handleEvents(f.readFeed(1))
	require.Equal(t, completed, f.entry.State)
	require.Equal(t, 1, f.shards[0].spanProposalCount)
}

func TestSpanThatASealedShardIgnoredIsProposedAgainWithoutDelay(t *testing.T) {
	f := newIdleFixture(t)
	f.entry.State = paused
	f.startCore()
	f.shards[1].isSealed = true
	f.requestState(running)
	f.handleEvents(f.readFeed(1))
	require.Zero(t, f.shards[1].clock)
	require.False(t, f.shards[1].isSealed)
	f.handleEvents(f.readFeed(1))
	require.EqualValues(t, lastStep, f.shards[1].clock)
}

func TestFailedSpanProposalIsRetried(t *testing.T) {
	f := newIdleFixture(t)
	f.entry.Spec.MaxSkew = lastStep / 2
	f.startCore()
	f.core.Handle(f.now, f.readFeed(0))
	f.core.Handle(f.now, f.readFeed(1))
	proposals := f.core.Decide(f.now).Operations
	require.Len(t, proposals, 2)
	for _, proposal := range proposals {
		require.EqualValues(t, lastStep/2, f.shards[proposal.Shard].clock)
		f.handleEvents(OperationEnded{Operation: proposal.ID, Err: errors.New("no leader")})
		require.EqualValues(t, lastStep, f.shards[proposal.Shard].clock)
	}
}

func TestLaterSpanAndDependentCallWaitUntilTheFeedDeliversASpan(t *testing.T) {
	f := newFixture(t)
	f.shards[0].idle = world.IdlePeriod{LastStep: lastStep}
	f.startCore()
	f.shards[1].clock = 1
	f.handleEvents(f.readFeed(1))
	f.openSession(1)
	f.advanceTime(spanResendInterval - 1)
	require.EqualValues(t, 1, f.shards[0].clock)
	require.Empty(t, f.sent.Tasks)

	f.handleEvents(f.readFeed(0))
	require.EqualValues(t, 2, f.shards[0].clock)
	require.Equal(t, []world.AgentStep{{Agent: 1, Step: 2}}, f.listCalledSteps())
}

func TestPausedRunProposesNoNewSpan(t *testing.T) {
	f := newIdleFixture(t)
	f.entry.Spec.MaxSkew = 4
	f.startCore()
	f.requestState(paused)
	f.handleEvents(f.readFeed(0), f.readFeed(1))
	f.advanceTime(time.Minute)
	require.EqualValues(t, 4, f.shards[1].clock)
	f.requestState(running)
	require.EqualValues(t, 8, f.shards[1].clock)
}

func TestMovesPastTheLastStepAreNotRetained(t *testing.T) {
	move := world.Path{}.AppendMove(world.Position{}, world.Position{X: 1})
	f := newFixture(t)
	f.entry.State, f.entry.Spec.Width, f.entry.Spec.MaxSpeed = paused, 2*world.MaxIdleSteps, 1
	f.shards[0].idle = world.IdlePeriod{
		LastStep: world.MaxIdleSteps, Wake: world.WakeNever, Path: bytes.Repeat(move, world.MaxIdleSteps),
	}
	f.startCore()
	run := f.core.runs[runUID]
	require.Less(t, cap(run.load.values.cursors[0].period.Path), 2*lastStep*len(move))
	require.Equal(t, world.Position{X: lastStep}, run.schedule.GetState(0).Position)
}

func TestViewsOmitDerivedStepsUntilTheyAreSaved(t *testing.T) {
	f := newIdleFixture(t)
	f.entry.State, f.entry.Spec.MaxSpeed = paused, 1
	f.shards[0].idle.Path = world.Path{2, 0, 2, 0, 2, 0} // Three moves by (1, 0).
	f.startCore()
	requireViews := func(expectedClock int32) {
		liveMap, err := f.core.GetLiveMap(runUID, 0, 2)
		require.NoError(t, err)
		require.Equal(t, []int32{expectedClock, 0}, liveMap.Clocks)
		require.Equal(t, []int32{expectedClock, 0}, liveMap.X)
		explanation, err := f.core.ExplainAgent(f.now, runUID, 0)
		require.NoError(t, err)
		require.Equal(t, expectedClock+1, explanation.Chain[0].Step)
		require.Equal(t, "paused", explanation.Chain[0].Phase)
	}
	requireViews(0)

	span := SavedStep{
		AgentStep: world.AgentStep{Step: 1}, Position: world.Position{X: 1}, IdleStepCount: 2, Idle: f.shards[0].idle,
	}
	span.Idle.Path, f.shards[0].clock = world.Path{2, 0}, 2
	f.handleEvents(StepsReceived{f.shards[0].following.ID, []SavedStep{span}, f.shards[0].getProgress(), nil})
	requireViews(2)
}
