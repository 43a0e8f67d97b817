package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestPauseWaitsForTheLeaseOfAWorkerThatMayNotHaveSeenItsSessionEnd(t *testing.T) {
	for _, event := range []Event{
		SessionClosed{Session: 1}, SessionClosed{Session: 1, WasSilent: true}, WorkersCrashed{IDs: []uint64{1}},
	} {
		f := newFixture(t)
		f.startCore()
		f.openSession(1)
		if _, followsFailover := event.(WorkersCrashed); followsFailover {
			f.startCore()
		}
		f.handleEvents(event)
		f.requestState(paused)
		f.advanceTime(SessionTimeout - 1)
		require.Empty(t, f.sent.Replies, "%+v", event)
		f.advanceTime(1)
		require.NoError(t, f.takeReply().Err)
	}
}

func TestPauseEndsWithoutTheEchoOfAWorkerAndRepeatsNoneOfItsCalls(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	announcement := &pb.Announcement{WorkerId: 1, SlotCount: 4, SessionNumber: 2}
	for _, task := range f.sent.Tasks {
		announcement.Calls = append(announcement.Calls, &pb.AnnouncedCall{
			CallId: uint64(task.Call), RunUid: runUID, Agent: int32(task.Agent), Step: int32(task.Step),
		})
	}
	f.requestState(paused)
	for len(f.sent.EndedSessions) == 0 {
		deadline, ok := f.core.GetDeadline()
		require.True(t, ok && deadline <= 5*time.Second, "the barrier has no deadline")
		f.advanceTime(max(0, deadline-f.now))
	}
	require.Contains(t, f.core.GetActivity(f.now, &pb.GetActivityRequest{RunUid: runUID}).LastError, "did not confirm")

	f.advanceTime(SessionTimeout)
	f.handleEvents(SessionOpened{2, &pb.WorkerMessage{Announcement: announcement}})
	require.Empty(t, f.sent.Replies)
	f.advanceTime(3 * time.Second)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, paused, f.entry.State)
	require.Zero(t, f.core.GetStatistics().LostCallCount)
}

func TestBarrierEndsNoSessionWhileSlowWorkersKeepEchoingIt(t *testing.T) {
	const workerCount = 5
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1, 2, 3, 4, 5}}
	f.startCore()
	f.requestState(paused)
	for id := range uint64(workerCount) {
		f.openSession(id + 1)
	}
	for id := range SessionID(workerCount) {
		f.advanceTime(4 * time.Second)
		require.Empty(t, f.sent.Replies)
		f.echoBarrier(id + 1)
	}
	require.NoError(t, f.takeReply().Err)
	require.Empty(t, f.sent.EndedSessions)
}

func TestBarrierAndEndOfARunReachOnlyItsWorkers(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.openSession(2)
	f.core.Handle(f.now, StateRequested{Run: runUID, State: canceled})
	output := f.core.Decide(f.now)
	require.Equal(t, []SessionID{1}, output.BarrierSessions)
	f.core.Handle(f.now, MessageReceived{1, &pb.WorkerMessage{Barrier: output.Barrier}})
	require.Equal(t, []RunNotice{{runUID, []SessionID{1}}}, f.core.Decide(f.now).EndedRuns)
}

func TestWorkerWithoutAnEchoDelaysNoPauseOfAnotherRun(t *testing.T) {
	cluster := newModelCluster(t, 2)
	first := cluster.submitRun(1, func(*pb.Run) {})
	cluster.runTicks(20)
	second := cluster.submitRun(1, func(*pb.Run) {})
	cluster.runTicks(20)
	core, now := cluster.core, 40*tickDuration
	core.Handle(now, StateRequested{Run: first.uid, State: paused})
	core.Decide(now)
	core.Handle(now, StateRequested{Run: second.uid, State: paused})
	output := core.Decide(now)
	require.Len(t, output.BarrierSessions, 1)
	core.Handle(now, MessageReceived{output.BarrierSessions[0], &pb.WorkerMessage{Barrier: output.Barrier}})
	require.Equal(t, running, core.catalog.Get(first.uid).GetState())
	require.Equal(t, paused, core.catalog.Get(second.uid).GetState())
}
