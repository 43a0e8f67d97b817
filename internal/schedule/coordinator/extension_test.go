package coordinator

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

func (f *fixture) extendRun(lastStep int32) {
	f.handleEvents(UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		catalog.ExtendRun(entry, lastStep)
		return nil
	}})
	require.NoError(f, f.takeReply().Err)
	f.handleEvents()
}

func TestExtensionContinuesACompletedRunWithoutARestart(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock, f.entry.PauseStep = lastStep, lastStep, lastStep
	f.startCore()
	require.Equal(t, completed, f.entry.State)
	f.openSession(1)
	f.extendRun(lastStep + 1)
	require.NoError(t, f.sent.Rollbacks)
	require.Equal(t, listBothSteps(lastStep+1), f.listCalledSteps())
}

func TestExtensionOvertakesACompletionThatWaitsForItsBarrier(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = lastStep-1, lastStep-1
	f.startCore()
	f.openSession(1)
	f.saveStep(lastStep)
	extension := UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		catalog.ExtendRun(entry, lastStep+1)
		return nil
	}}
	f.handleEvents(extension, MessageReceived{1, &pb.WorkerMessage{Barrier: f.sent.Barrier}})
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, running, f.entry.State)
}

func TestExtensionRestoresTheMovesThatAStandbyLacks(t *testing.T) {
	move := world.Path{}.AppendMove(world.Position{}, world.Position{X: 1})
	f := newFixture(t)
	f.entry.State, f.entry.Spec.Width, f.entry.Spec.MaxSpeed = paused, 100, 1
	f.shards[0].idle = world.IdlePeriod{LastStep: 50, Wake: world.WakeNever, Path: bytes.Repeat(move, 50)}
	standby := f.startStandby()
	f.extendRun(30)
	require.Equal(t, world.Position{X: 30}, f.core.runs[runUID].schedule.GetState(0).Position)
	f.standby = standby
	f.startCore()
	require.Equal(t, paused, f.entry.State)
	require.Equal(t, world.Position{X: 30}, f.core.runs[runUID].schedule.GetState(0).Position)
	require.EqualValues(t, 30, f.roster.StandbyRuns[0].Spec.Steps)
}

func TestAnExtensionKeepsTheSessionsAndRechecksTheRunsCalls(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	calls, generation := f.sent.Tasks, f.shards[0].generation
	require.Len(t, calls, 2)
	f.sent.Tasks = nil
	f.extendRun(lastStep + 1)
	require.Equal(t, generation, f.shards[0].generation, "the worker may still send records of this generation")

	f.echoBarrier(1)
	require.NoError(t, f.sent.Rollbacks)
	require.Empty(t, f.sent.EndedSessions)
	require.Empty(t, f.sent.Cancels)
	require.NotEqual(t, generation, f.shards[0].generation)
	require.EqualValues(t, lastStep+1, f.core.runs[runUID].schedule.GetLastStep())
	require.Empty(t, f.listCalledSteps())
	require.Len(t, f.listRechecks(), 2)
	require.ElementsMatch(t, []any{calls[0].Call, calls[1].Call}, []any{f.sent.Tasks[0].Call, f.sent.Tasks[1].Call})
	require.Equal(t, f.shards[0].generation, f.sent.Tasks[0].Generation)
}
