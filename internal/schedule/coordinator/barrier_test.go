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
	f.startCore()
	for id := range uint64(workerCount) {
		f.openSession(id + 1)
	}
	f.requestState(paused)
	for id := range SessionID(workerCount) {
		f.advanceTime(4 * time.Second)
		require.Empty(t, f.sent.Replies)
		f.echoBarrier(id + 1)
	}
	require.NoError(t, f.takeReply().Err)
	require.Empty(t, f.sent.EndedSessions)
}
