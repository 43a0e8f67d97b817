package coordinatorserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/schedule/coordinator"
)

var (
	errDrained  = errors.New("the worker is drained")
	errSilent   = fmt.Errorf("no message from the worker for %s", coordinator.SessionTimeout)
	errReplaced = errors.New("the worker opened a newer session")
)

// session is one Schedule stream.
type session struct {
	id     coordinator.SessionID
	outbox *outbox
	end    context.CancelCauseFunc
	// newTasks is scratch space of distributeTasks.
	newTasks []*coordinator.Task
}

// Schedule serves one session of a worker.
func (service *Service) Schedule(stream rpc.CoordinatorService_ScheduleServer) error {
	driver, err := service.getDriver(stream.Context())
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

	ctx, end := context.WithCancelCause(driver.ctx)
	defer end(nil)
	session := &session{id: coordinator.SessionID(driver.lastID.Add(1)), outbox: newOutbox(), end: end}
	driver.postAction(func() {
		driver.sessions[session.id] = session
		driver.core.Handle(driver.now, coordinator.SessionOpened{Session: session.id, Message: first})
	})
	// Returning from the handler unblocks both goroutines.
	// Send marshals its argument before it returns. Only tracing or a stats handler, which are off, would retain it.
	go func() { end(session.outbox.sendMessages(ctx, stream.Send)) }()
	go func() { end(driver.receiveMessages(session, stream.Recv)) }()
	<-ctx.Done()
	cause := context.Cause(ctx)
	closed := coordinator.SessionClosed{Session: session.id, WasSilent: errors.Is(cause, errSilent)}
	driver.postAction(func() {
		delete(driver.sessions, session.id)
		driver.core.Handle(driver.now, closed)
	})

	switch {
	case errors.Is(cause, errDrained):
		return nil
	case driver.ctx.Err() != nil:
		return errNotCoordinator
	default:
		slog.Warn("worker session ended", "worker", announcement.GetName(), "cause", cause)
		return status.Errorf(codes.Unavailable, "session ended: %v", cause)
	}
}

func (driver *driver) receiveMessages(session *session, receive func() (*pb.WorkerMessage, error)) error {
	timer := inactivity.NewTimer(coordinator.SessionTimeout, func() {
		silentSessions.Inc()
		session.end(errSilent)
	})
	for {
		timer.Reset()
		message, err := receive()
		timer.Stop() // Waiting for the loop does not count toward the inactivity timeout.
		if err != nil {
			return err
		}
		if isHeartbeat := len(message.GetReports()) == 0 && proto.Size(message) == 0; !isHeartbeat {
			driver.postEvent(coordinator.MessageReceived{Session: session.id, Message: message})
		}
	}
}

// sendToSessions skips a session that closed later in the batch of events that produced output.
func (driver *driver) sendToSessions(output *coordinator.Output) {
	driver.distributeTasks(output)
	for _, confirm := range output.Confirms {
		if session := driver.sessions[confirm.Session]; session != nil {
			session.outbox.addConfirm(confirm.Call)
		}
	}
	for _, cancel := range output.Cancels {
		if session := driver.sessions[cancel.Session]; session != nil {
			session.outbox.addCancel(cancel.Call)
		}
	}
	if len(output.EndedRuns) > 0 || output.Barrier != 0 {
		for _, session := range driver.sessions {
			session.outbox.addBroadcast(output.EndedRuns, output.Barrier)
		}
	}
	for _, ended := range output.EndedSessions {
		if session := driver.sessions[ended.Session]; session != nil && ended.IsDrained {
			session.end(errDrained)
		} else if session != nil {
			session.end(errReplaced)
		}
	}
}

// distributeTasks locks and wakes each outbox once, so that the tasks of one decision share a message.
func (driver *driver) distributeTasks(output *coordinator.Output) {
	const typicalReceiverCount = 64 // A constant capacity keeps the list on the stack.
	callCount, receivers := 0, make([]*session, 0, typicalReceiverCount)
	for index := range output.Tasks {
		task := &output.Tasks[index]
		if session := driver.sessions[task.Session]; session != nil {
			session.newTasks = append(session.newTasks, task)
			if len(session.newTasks) == 1 {
				receivers = append(receivers, session)
			}
		}
		if !task.Recheck {
			callCount++
		}
	}
	startedCalls.Add(float64(callCount))
	driver.pacer.countCalls(driver.now, callCount)
	interval := driver.pacer.getInterval(driver.publishedMetrics.SlotCount, output.MaxSaveDelay)
	for _, session := range receivers {
		session.outbox.addTasks(session.newTasks, delays{output.MaxSaveDelay, interval})
		session.newTasks = session.newTasks[:0]
	}
}
