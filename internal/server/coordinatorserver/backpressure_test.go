package coordinatorserver

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

func TestSessionWithABacklogGetsNoTaskUntilItsOutboxSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := startDelegatedRun(t, nil)
		driver := &driver{
			ctx: t.Context(), core: run.core, sessions: map[coordinator.SessionID]*session{},
			actions: make(chan func(), 2), largeActions: make(chan struct{}, 2),
		}
		driver.lastID.Store(1)
		// This worker would get the steps of session 1, which countTasks closes.
		mayRead := make(chan struct{})
		driver.OpenSession(t.Context(), func(error) {},
			&pb.WorkerMessage{Announcement: &pb.Announcement{WorkerId: 2, SlotCount: 100}},
			func(*pb.CoordinatorMessage) error { contexts.Receive(t.Context(), mayRead); return nil })
		(<-driver.actions)()
		run.handleEvents(coordinator.SessionClosed{}) // Any event leads to the save of the roster.
		synctest.Wait()
		large := buildTask(1)
		large.Session = 2
		for len(large.Neighbors) <= minQueuedNeighborCount {
			large.Neighbors = append(large.Neighbors, world.Neighbor{State: large.State})
		}
		for id := range coordinator.SessionID(maxQueuedNeighborCount / minQueuedNeighborCount) {
			driver.sessions[id+3] = nil
		}
		driver.distributeTasks(&coordinator.Output{Tasks: []coordinator.Task{*large}})
		countTasks := func() int {
			run.unsentTasks = nil
			run.handleEvents(coordinator.SessionClosed{Session: 1})
			run.now += coordinator.SessionTimeout
			run.handleEvents(coordinator.SessionClosed{Session: 1})
			return len(run.unsentTasks)
		}
		require.Zero(t, countTasks())

		close(mayRead)
		(<-driver.actions)()
		require.Positive(t, countTasks())
	})
}
