package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/schedule/dispatch"
)

const (
	sessionTimeout = 2 * time.Second
	// Silence is counted in ticks, so a coordinator that was itself stalled does
	// not blame its workers. A heartbeat follows one tick without a message.
	sessionTick = 250 * time.Millisecond
)

var (
	errDrained  = errors.New("the worker is drained")
	errSilent   = status.Errorf(codes.Unavailable, "no message from the worker for %s", sessionTimeout)
	errReplaced = status.Error(codes.Aborted, "the worker opened a newer session")
)

// session is one Schedule stream.
type session struct {
	workerID dispatch.WorkerID
	outbox   *outbox
	end      context.CancelCauseFunc
	// silentTickCount is reset by each message. It does not grow while isPosting,
	// since the receiver is then waiting for the loop and not for the worker.
	silentTickCount atomic.Int32
	isPosting       atomic.Bool
}

// Schedule serves one session of a worker.
func (service *Service) Schedule(stream rpc.CoordinatorService_ScheduleServer) error {
	coordinator, err := service.getCoordinator(stream.Context())
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	announcement := first.GetAnnouncement()
	if announcement == nil || announcement.GetSlotCount() < 0 {
		return status.Error(codes.InvalidArgument, "the first message needs an announcement with slot_count >= 0")
	}

	ctx, end := context.WithCancelCause(coordinator.ctx)
	defer end(nil)
	session := &session{workerID: dispatch.WorkerID(announcement.GetWorkerId()), outbox: newOutbox(), end: end}
	// Returning from the handler unblocks both goroutines.
	go func() { end(session.outbox.sendMessages(ctx, stream.Send)) }()
	go func() { end(coordinator.receiveMessages(ctx, session, first, stream.Recv)) }()
	session.exchangeHeartbeats(ctx)
	coordinator.postEvent(func() { coordinator.removeSession(session) })

	switch cause := context.Cause(ctx); {
	case errors.Is(cause, errDrained):
		return nil
	case coordinator.ctx.Err() != nil:
		return errNotCoordinator
	default:
		slog.Warn("worker session ended", "worker", announcement.GetName(), "cause", cause)
		return status.Errorf(codes.Unavailable, "session ended: %v", cause)
	}
}

// exchangeHeartbeats returns when the session has ended.
func (session *session) exchangeHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(sessionTick)
	defer ticker.Stop()
	for waitForSignal(ctx, ticker.C) == nil {
		session.outbox.addHeartbeat()
		if !session.isPosting.Load() && session.silentTickCount.Add(1) > int32(sessionTimeout/sessionTick) {
			silentSessions.Inc()
			session.end(errSilent)
		}
	}
}

func (coordinator *coordinator) receiveMessages(
	ctx context.Context, session *session, first *pb.WorkerMessage, receive func() (*pb.WorkerMessage, error),
) error {
	session.isPosting.Store(true)
	// A worker gets no call before the next coordinator is certain to wait for it.
	if err := coordinator.roster.admitWorker(ctx, session.workerID); err != nil {
		return err
	}
	coordinator.postEvent(func() {
		if ctx.Err() == nil {
			coordinator.addSession(session, first.GetAnnouncement())
			coordinator.handleMessage(session, first)
		}
	})
	for {
		session.silentTickCount.Store(0)
		session.isPosting.Store(false)
		message, err := receive()
		if err != nil {
			return err
		}
		if len(message.GetReports())+len(message.GetDiscardedCallIds()) > 0 || message.GetBarrier() != 0 || message.GetDraining() {
			session.isPosting.Store(true)
			coordinator.postEvent(func() { coordinator.handleMessage(session, message) })
		}
	}
}

func (coordinator *coordinator) addSession(session *session, announcement *pb.Announcement) {
	if previous := coordinator.sessions[session.workerID]; previous != nil {
		previous.end(errReplaced)
		coordinator.removeSession(previous)
	}
	coordinator.sessions[session.workerID] = session
	coordinator.dispatcher.AddWorker(coordinator.now, announcement)
	coordinator.markAnnounced(session.workerID)
}

func (coordinator *coordinator) removeSession(session *session) {
	if coordinator.sessions[session.workerID] != session {
		return
	}
	delete(coordinator.sessions, session.workerID)
	delete(coordinator.drainingSessions, session)
	if session.silentTickCount.Load() > int32(sessionTimeout/sessionTick) {
		coordinator.dispatcher.ExpireWorker(coordinator.now, session.workerID)
	} else {
		coordinator.dispatcher.RemoveWorker(coordinator.now, session.workerID)
	}
	coordinator.barriers.acknowledge(session, coordinator.barriers.lastNumber)
}

func (coordinator *coordinator) handleMessage(session *session, message *pb.WorkerMessage) {
	if coordinator.sessions[session.workerID] != session {
		return
	}
	if message.GetDraining() {
		coordinator.dispatcher.DrainWorker(session.workerID)
		coordinator.drainingSessions[session] = struct{}{}
	}
	for _, id := range message.GetDiscardedCallIds() {
		coordinator.dispatcher.DiscardCall(coordinator.now, session.workerID, dispatch.CallID(id))
	}
	for _, report := range message.GetReports() {
		coordinator.dispatcher.FinishCall(coordinator.now, session.workerID, report)
	}
	coordinator.barriers.acknowledge(session, message.GetBarrier())
}

func (coordinator *coordinator) endDrainedSessions() {
	for session := range coordinator.drainingSessions {
		if coordinator.dispatcher.IsWorkerIdle(session.workerID) {
			session.end(errDrained)
		}
	}
}
