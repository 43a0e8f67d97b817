package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// startStandby starts a coordinator, and builds a standby from its roster.
func (f *fixture) startStandby() *Mirror {
	f.standbyStepCount = 1
	f.startCore()
	standby := NewMirror(NewStandbyConfig(f.roster, f.roster.StandbyRuns[0], len(f.shards), 0, PathPolicy{}))
	for shard := range f.shards {
		message := f.readFeed(shard).(StepsReceived)
		require.NoError(f, standby.ApplySteps(shard, message.Steps, message.Progress))
	}
	return standby
}

func TestRosterListsAStandbyUntilTheLoadHasHalved(t *testing.T) {
	f := newFixture(t)
	f.standbyStepCount = 10
	f.startCore()
	for _, test := range []struct {
		clocks        [2]world.Step
		expectedCount int
	}{{[2]world.Step{0, 5}, 0}, {[2]world.Step{0, 6}, 1}, {[2]world.Step{5, 6}, 1}, {[2]world.Step{6, 6}, 0}} {
		f.shards[0].clock, f.shards[1].clock = test.clocks[0], test.clocks[1]
		f.handleEvents(f.readFeed(0), f.readFeed(1))
		require.Len(t, f.roster.GetStandbyRuns(), test.expectedCount, test.clocks)
	}
}

func TestEndedRunHasNoStandby(t *testing.T) {
	f := newFixture(t)
	f.startStandby()
	staleRoster := f.roster
	f.requestState(canceled)
	require.Empty(t, f.roster.StandbyRuns)
	f.roster = staleRoster
	f.startCore()
	require.Empty(t, f.roster.StandbyRuns)
}

func TestTakeoverIncludesTheStepsThatTheStandbyHadNotReceived(t *testing.T) {
	f := newFixture(t)
	standby := f.startStandby()
	f.standby, f.shards[0].clock, f.shards[1].clock = standby, 3, 2
	f.startCore()
	f.openSession(1)
	require.Same(t, standby.values, f.core.runs[runUID].load.values)
	require.Equal(t, []world.AgentStep{{Agent: 1, Step: 3}}, f.listCalledSteps())
}

func TestTakeoverChecksTheCut(t *testing.T) {
	f := newFixture(t)
	f.standby = f.startStandby()
	f.shards[0].clock = 2
	f.startCore()
	require.Equal(t, paused, f.entry.State)
	require.Contains(t, f.entry.Reason, `step 2 of agent "ada" was computed after step 1 of agent "bo"`)
}

func TestStandbyFailsOnceAStreamLagsTooFar(t *testing.T) {
	const agentCount = 100_000
	spec := &pb.RunSpec{Steps: 1000, AgentCount: agentCount, Width: 1, Height: 1, MaxSkew: world.MaxSkew}
	standby := NewMirror(MirrorConfig{Spec: spec, ShardCount: 2})
	applyStep := func(step int32) error {
		steps := []SavedStep{{AgentStep: world.AgentStep{Step: world.Step(step)}}}
		return standby.ApplySteps(0, steps, &pb.Progress{MaxStep: step, SavedSteps: int64(step)})
	}
	const firstRefusedStep = 2*world.MaxSkew + maxStandbyLagStepCount/agentCount + 1
	for step := range int32(firstRefusedStep) {
		require.NoError(t, applyStep(step))
	}
	require.ErrorIs(t, applyStep(firstRefusedStep), ErrAbsent)
}
