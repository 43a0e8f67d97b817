package coordinatorserver

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
)

func TestRequestsOvertakeTheBacklogOfReportsWithoutStarvingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount = 1000
		ctx, cancel := context.WithCancel(t.Context())
		driver := &driver{
			ctx: ctx, core: coordinator.New(coordinator.Config{ShardCount: 1, Logger: slog.Default()}),
			actions: make(chan func(), backlogCount), largeActions: make(chan struct{}, 1),
			priorityActions: make(chan func(), maxLargeActionCount),
		}
		for range backlogCount {
			driver.postSmallAction(func() { time.Sleep(time.Millisecond) })
		}
		loopErr := make(chan error)
		go func() { loopErr <- driver.runLoop() }()

		startTime := time.Now()
		_, err := (&Service{current: driver}).GetActivity(ctx, &pb.GetActivityRequest{})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*maxHandleDuration)

		for range 3 * backlogCount {
			driver.postPriorityAction(func() { time.Sleep(time.Millisecond) })
		}
		require.Empty(t, driver.actions)
		cancel()
		require.ErrorIs(t, <-loopErr, context.Canceled)
	})
}

func TestLoopSkipsAnAnnouncementThatALaterOneHasSuperseded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := &driver{
			ctx: t.Context(), core: coordinator.New(coordinator.Config{ShardCount: 1, Logger: slog.Default()}),
			actions: make(chan func(), 8), largeActions: make(chan struct{}, 1),
			sessions: map[coordinator.SessionID]*session{},
		}
		var sessionContexts []context.Context
		for _, announcement := range []*pb.Announcement{
			{WorkerId: 1, SessionNumber: 1}, {WorkerId: 2, SessionNumber: 1}, {WorkerId: 1, SessionNumber: 2},
		} {
			ctx, end := context.WithCancelCause(t.Context())
			driver.OpenSession(ctx, end, &pb.WorkerMessage{Announcement: announcement},
				func(*pb.CoordinatorMessage) error { return nil })
			sessionContexts = append(sessionContexts, ctx)
		}
		for range sessionContexts {
			(<-driver.actions)()
		}
		for index, expected := range []error{errReplaced, nil, nil} {
			require.Equal(t, expected, context.Cause(sessionContexts[index]))
		}
		require.Len(t, driver.sessions, 2)
		require.Empty(t, driver.announcements.sessionNumbers)
	})
}
