package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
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

func TestTheInputsQueuedForOneSessionAreBounded(t *testing.T) {
	longtest.SkipIfShort(t)
	const agentCount, neighborBytes = 4000, 24
	spec, trace := loadTrace(t, "quickstart.yaml", "steps=1", fmt.Sprint("agents.generate.count=", agentCount))
	spec.Radius, spec.Model.CallsPerEndpoint = spec.Width+spec.Height, agentCount
	r, queuedBytes := newReplay(t, spec, trace, scoreboard.Execution{}), 0
	announcement := &pb.Announcement{WorkerId: 1, SlotCount: agentCount}
	r.getArrivals(1).events = []Event{SessionOpened{0, &pb.WorkerMessage{Announcement: announcement}}}
	for range 100 * minDelayTicks {
		r.tick++
		output := r.runCore(r.takeEvents())
		for _, task := range output.Tasks {
			queuedBytes += neighborBytes * len(task.Neighbors)
		}
		output.Tasks = nil // The session sends none.
		r.executeOutput(&output)
	}
	require.Positive(t, queuedBytes)
	require.Less(knownbug.ExpectFailure(t), queuedBytes, 128<<20, "bytes of neighbors in unsent tasks")
}
