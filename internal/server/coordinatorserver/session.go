package coordinatorserver

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/server/relay"
)

// directSessionsPerCore is the number of sessions for each core up to which the coordinator's server terminates them
// all, because a relay adds a network hop to each task and report.
const directSessionsPerCore = 128

// Among more than maxTableCount workers, one with fewer than minTableSlotCount slots rarely gets a neighbor twice. Its
// inputs then use no table, whose page faults would take a new coordinator seconds.
const (
	maxTableCount     = 1500
	minTableSlotCount = 64
)

// A queued neighbor takes 24 bytes. The sessions share maxQueuedNeighborCount equally, but each may queue
// minQueuedNeighborCount. A session holds as much again in the batch that it is sending.
const maxQueuedNeighborCount, minQueuedNeighborCount = 4 << 20, 16 << 10

var errReplaced = errors.New("the worker opened a newer session, or did not echo a barrier in time")

// session is the coordinator's end of a Schedule stream, which any server may terminate.
type session struct {
	id     coordinator.SessionID
	outbox *outbox
	end    context.CancelCauseFunc
	// endBackpressure may run on any goroutine but the loop's.
	endBackpressure func()
	// These are scratch space of distributeTasks.
	newTasks   []*coordinator.Task
	hasBacklog bool
}

// GetCoordinator is relay.Config.GetCoordinator.
func (service *Service) GetCoordinator(ctx context.Context) (relay.Coordinator, error) {
	return service.getDriver(ctx)
}

// Relay serves the sessions that another server terminates.
func (service *Service) Relay(stream rpc.CoordinatorService_RelayServer) error {
	driver, err := service.getDriver(stream.Context())
	if err != nil {
		return err
	}
	return relay.Serve(stream, driver)
}

// Context implements relay.Coordinator.
func (driver *driver) Context() context.Context { return driver.ctx }

// GetBatchInterval implements relay.Coordinator.
func (driver *driver) GetBatchInterval() time.Duration {
	return time.Duration(driver.reportInterval.Load()) / relayBatchesPerReportInterval
}

// OpenSession implements relay.Coordinator.
func (driver *driver) OpenSession(
	ctx context.Context, end context.CancelCauseFunc, first *pb.WorkerMessage, send func(*pb.CoordinatorMessage) error,
) (deliver func(*pb.WorkerMessage)) {
	workerName, slotCount := first.GetAnnouncement().GetName(), first.GetAnnouncement().GetSlotCount()
	skipsTable := func() bool { return slotCount < minTableSlotCount && driver.workerCount.Load() > maxTableCount }
	session := &session{id: coordinator.SessionID(driver.lastID.Add(1)), outbox: newOutbox(skipsTable), end: end}
	session.endBackpressure = func() { driver.postEvent(coordinator.BackpressureChanged{Session: session.id}) }
	driver.announcements.addAnnouncement(first.GetAnnouncement())
	// Every worker announces at a failover. A wait here would also hold up the other sessions of its relay.
	driver.postSmallAction(func() {
		if isSuperseded := driver.announcements.removeAnnouncement(first.GetAnnouncement()); isSuperseded {
			end(errReplaced)
			return
		}
		driver.sessions[session.id] = session
		driver.core.Handle(driver.now, coordinator.SessionOpened{Session: session.id, Message: first})
	})
	go func() {
		end(session.outbox.sendMessages(ctx, func(message *pb.CoordinatorMessage) error {
			message.RelayedShare = driver.getRelayedShare()
			return send(message)
		}))
	}()
	context.AfterFunc(ctx, func() { driver.closeSession(session.id, workerName, context.Cause(ctx)) })
	return func(message *pb.WorkerMessage) {
		driver.postSmallAction(func() {
			driver.core.Handle(driver.now, coordinator.MessageReceived{Session: session.id, Message: message})
		})
	}
}

func (driver *driver) closeSession(id coordinator.SessionID, workerName string, cause error) {
	closed := coordinator.SessionClosed{Session: id, WasSilent: errors.Is(cause, relay.ErrSilent)}
	driver.postSmallAction(func() {
		delete(driver.sessions, id)
		driver.core.Handle(driver.now, closed)
	})
	if closed.WasSilent {
		silentSessions.Inc()
	}
	if driver.ctx.Err() == nil && !errors.Is(cause, relay.ErrDrained) && !errors.Is(cause, errReplaced) {
		slog.Warn("worker session ended", "worker", workerName, "cause", cause)
	}
}

func (driver *driver) getRelayedShare() float32 {
	directCount := float32(driver.maxDirectSessionCount)
	// The more workers there are, the more time the coordinator needs for their calls, and the fewer it keeps.
	ratio := directCount / max(float32(driver.workerCount.Load()), directCount)
	return 1 - ratio*ratio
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
	for _, extension := range output.Extensions {
		if session := driver.sessions[extension.Session]; session != nil {
			session.outbox.addExtension(extension.Call)
		}
	}
	for _, ended := range output.EndedRuns {
		driver.addControls(ended.Sessions, func(controls *pb.CoordinatorMessage) {
			controls.EndedRunUids = append(controls.EndedRunUids, uint64(ended.Run))
		})
	}
	for _, revoked := range output.RevokedRuns {
		driver.addControls(revoked.Sessions, func(controls *pb.CoordinatorMessage) {
			controls.RevokedRunUids = append(controls.RevokedRunUids, uint64(revoked.Run))
		})
	}
	driver.addControls(output.BarrierSessions, func(controls *pb.CoordinatorMessage) {
		controls.Barrier = output.Barrier
	})
	for _, ended := range output.EndedSessions {
		if session := driver.sessions[ended.Session]; session != nil && ended.IsDrained {
			session.end(relay.ErrDrained)
		} else if session != nil {
			session.end(errReplaced)
		}
	}
}

func (driver *driver) addControls(receivers []coordinator.SessionID, add func(*pb.CoordinatorMessage)) {
	for _, id := range receivers {
		if session := driver.sessions[id]; session != nil {
			session.outbox.update(func() { add(session.outbox.controls) })
		}
	}
}

// distributeTasks locks and wakes each outbox once, so that the tasks of one decision share a message. It stops
// a session's tasks while the loop builds their inputs faster than the outbox sends them.
func (driver *driver) distributeTasks(output *coordinator.Output) {
	callCount, receivers := 0, driver.receivers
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
	interval := driver.pacer.getInterval(driver.publishedMetrics, output.MaxSaveDelay)
	delays := delays{output.MaxSaveDelay, interval, max(interval, output.ReportInterval)}
	maxCount := max(maxQueuedNeighborCount/max(1, len(driver.sessions)), minQueuedNeighborCount)
	driver.execution.RunRanges(len(receivers), func(first, end int) {
		for _, session := range receivers[first:end] {
			session.outbox.addTasks(session.newTasks, delays)
			session.newTasks = session.newTasks[:0]
			session.hasBacklog = session.outbox.watchBacklog(maxCount, session.endBackpressure)
		}
	})
	for _, session := range receivers {
		if session.hasBacklog {
			driver.core.Handle(driver.now, coordinator.BackpressureChanged{Session: session.id, IsActive: true})
		}
	}
	clear(receivers)
	driver.receivers = receivers[:0]
}
