package coordinator

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

const (
	running   = pb.RunState_RUN_STATE_RUNNING
	paused    = pb.RunState_RUN_STATE_PAUSED
	completed = pb.RunState_RUN_STATE_COMPLETED
	canceled  = pb.RunState_RUN_STATE_CANCELED
)

func TestPauseIsSavedOnlyAfterEveryWorkerWithACallHasPassedTheBarrier(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1, 2}}
	f.startCore()
	f.openSession(1)
	f.openSession(2)
	require.NotEqual(t, f.sent.Tasks[0].Session, f.sent.Tasks[1].Session)
	f.requestState(paused)
	f.echoBarrier(1)
	require.Equal(t, running, f.entry.State)
	require.Empty(t, f.sent.Replies)

	f.handleEvents(SessionClosed{Session: 2})
	f.advanceTime(SessionTimeout)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, paused, f.entry.State)
}

func TestPauseWaitsForAWorkerWhoseConnectionWasReset(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.requestState(paused)
	lostBarrier := f.sent.Barrier
	f.handleEvents(SessionClosed{Session: 1})
	f.reconnectWorker(2)
	require.Equal(t, running, f.entry.State)
	require.Greater(t, f.sent.Barrier, lostBarrier)
	f.echoBarrier(2)
	require.Equal(t, paused, f.entry.State)
}

func TestPauseWaitsForTheWorkersOfThePreviousCoordinator(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1}}
	f.startCore()
	f.requestState(paused)
	require.Equal(t, running, f.entry.State)
	f.openSession(1)
	f.echoBarrier(1)
	require.Equal(t, paused, f.entry.State)
	require.Empty(t, f.sent.Tasks)
}

func TestResumeStartsNoCallBeforeItIsSaved(t *testing.T) {
	f := newFixture(t)
	f.entry.State = paused
	f.startCore()
	f.openSession(1)
	f.holdsCommands = true
	f.requestState(running)
	require.Empty(t, f.sent.Tasks)
	require.Empty(t, f.sent.Replies)

	f.holdsCommands = false
	f.handleEvents()
	require.NoError(t, f.takeReply().Err)
	require.Len(t, f.sent.Tasks, 2)
}

func TestResumeWithASpentBudgetIsRefused(t *testing.T) {
	f := newFixture(t)
	f.entry.State, f.entry.Spec.Model.Budget = paused, map[string]float64{"calls": 2}
	f.shards[0].clock, f.shards[1].clock = 1, 1
	f.startCore()
	f.requestState(running)
	require.ErrorContains(t, f.takeReply().Err, "budget for calls")
	require.Equal(t, paused, f.entry.State)
}

func TestResumeWithASpentBudgetIsAcceptedIfOnlyIdleStepsRemain(t *testing.T) {
	f := newIdleFixture(t)
	f.entry.State, f.entry.Spec.Model.Budget = paused, map[string]float64{"calls": 2}
	f.entry.Ledger = &pb.Ledger{Calls: 2}
	f.shards[1].idle.LastStep = lastStep - 1
	f.startCore()
	f.requestState(running)
	require.ErrorContains(t, f.takeReply().Err, "budget for calls")

	f.shards[1].idle.LastStep = lastStep
	f.startCore()
	f.requestState(running)
	require.NoError(t, f.takeReply().Err)
	f.handleEvents(f.readFeed(0), f.readFeed(1))
	require.Equal(t, completed, f.entry.State)
}

func TestCancelDelaysNoOtherRun(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.requestState(canceled)
	f.handleEvents(PutRequested{Entry: &pb.Run{Uid: runUID + 1, Name: "other"}})
	require.Equal(t, "other", f.takeReply().Run.Name)

	f.echoBarrier(1)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, canceled, f.entry.State)
	require.Len(t, f.sent.Cancels, 2)
	f.requestState(running)
	require.ErrorContains(t, f.takeReply().Err, "is canceled")
}

func TestConcurrentStateChangesTakeEffectInOrder(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = lastStep, lastStep-1
	f.startCore()
	f.openSession(1)
	f.shards[1].clock = lastStep
	f.handleEvents(f.readFeed(1))
	f.requestState(canceled)
	f.echoBarrier(1)
	require.ErrorContains(t, f.takeReply().Err, "already completed")
	require.Equal(t, completed, f.entry.State)
}

func TestCompletedRunFreesItsScoreboard(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = lastStep, lastStep-1
	f.startCore()
	board := weak.Make(f.core.runs[runUID].load.board)
	f.shards[1].clock = lastStep
	f.handleEvents(f.readFeed(1))
	require.Equal(t, completed, f.entry.State)
	runtime.GC()
	require.True(t, board.Value() == nil, "the scoreboard is still reachable")
	runtime.KeepAlive(f.core)
}
