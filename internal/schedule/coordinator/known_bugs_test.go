package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestPauseWaitsForTheLeaseOfAWorkerWhoseSessionClosed(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.handleEvents(SessionClosed{Session: 1})
	f.requestState(paused)
	f.advanceTime(time.Second) // A worker that has not seen the connection close starts tasks for 2 s.
	require.Empty(t, f.sent.Replies, "replies to the pause")
}

func TestResumeWithAHigherBudgetOverridesAPauseThatAwaitsItsBarrier(t *testing.T) {
	f := newFixture(t)
	f.entry.Spec.Model.Budget = map[string]float64{"calls": 2}
	f.startCore()
	f.openSession(1)
	require.Len(t, f.sent.Tasks, 2)
	for _, task := range f.sent.Tasks {
		f.handleEvents(MessageReceived{1, &pb.WorkerMessage{Reports: []*pb.CallReport{{CallId: uint64(task.Call)}}}})
	}
	f.saveStep(1)
	require.NotZero(t, f.sent.Barrier, "the budget did not begin a pause")
	f.handleEvents(UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		entry.Spec.Model.Budget["calls"] = 1000
		return nil
	}})
	f.requestState(running)
	f.echoBarrier(1)
	require.Len(t, f.sent.Replies, 2)
	require.NoError(t, errors.Join(f.sent.Replies[0].Err, f.sent.Replies[1].Err))
	require.Equal(t, running, f.entry.State, f.entry.GetReason())
}
