package coordinator

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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
	require.NoError(t, f.sent.Err)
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
	require.ErrorContains(t, f.sent.Err, "extended to step 30")
	f.standby = standby
	f.startCore()
	require.Equal(t, paused, f.entry.State)
	require.Equal(t, world.Position{X: 30}, f.core.runs[runUID].schedule.GetState(0).Position)
	require.EqualValues(t, 30, f.roster.StandbyRuns[0].Spec.Steps)
}

func TestExtensionSavesTheLedgerOfAnotherRunWithABudget(t *testing.T) {
	f := newFixture(t)
	other := proto.CloneOf(f.entry)
	other.Uid, other.Name, other.Spec.Model.Budget = runUID+1, "other", map[string]float64{"tokens": 1000}
	f.startCore()
	f.core.catalog.Put(other)
	f.core.activateRun(other)
	f.core.Decide(f.now)
	f.core.Handle(f.now, UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		catalog.ExtendRun(entry, lastStep+1)
		return nil
	}})
	savesLedger := func(command *pb.Command) bool { return command.GetPutLedger().GetRunUid() == other.Uid }
	require.True(t, slices.ContainsFunc(f.core.Decide(f.now).Commands, savesLedger))
}
