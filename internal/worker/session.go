package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

const (
	heartbeatInterval = 450 * time.Millisecond
	sessionTimeout    = 2 * time.Second
	// A call starts only while this much of the lease remains. In a partition, the
	// coordinator's timeout may begin up to one heartbeat earlier than the worker's.
	minLeaseToStartCall = 750 * time.Millisecond
)

var errSessionExpired = fmt.Errorf("no message was exchanged with the coordinator for %v", sessionTimeout)

// lease tracks whether the coordinator can still consider a session alive. It is
// checked at each use, because a process that wakes from a freeze may see buffered
// tasks, since given to other workers, before any timer fires. Expiry is permanent.
type lease struct {
	mutex                 sync.Mutex
	sendTime, receiveTime time.Time
}

// getRemaining returns the time until expiry, which is not positive once the lease has expired.
func (lease *lease) getRemaining(now time.Time) time.Duration { return lease.renew(nil, now) }

// renew sets field, unless it is nil or the lease has expired, and returns the time until expiry.
func (lease *lease) renew(field *time.Time, now time.Time) time.Duration {
	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	computeRemaining := func() time.Duration {
		return sessionTimeout - max(now.Sub(lease.sendTime), now.Sub(lease.receiveTime))
	}
	if field != nil && computeRemaining() > 0 {
		*field = now
	}
	return computeRemaining()
}

// runSettings is an immutable version of a run's settings.
type runSettings struct {
	name   string
	seed   uint64
	caller *model.Caller
	err    error // why caller is nil
}

// session is one Schedule stream.
type session struct {
	worker *worker
	link   *link
	stream rpc.CoordinatorService_ScheduleClient
	lease  lease

	// Used only by receiveMessages.
	decoder *inputcodec.Decoder
	runs    map[world.RunUID]*runSettings
}

// serveSession returns only when the session can no longer change the call
// table, so that the next session's announcement is exact.
func (worker *worker) serveSession(link *link) error {
	stream, err := rpc.NewCoordinatorServiceClient(link.server.connection).Schedule(link.addTarget(link.ctx))
	if err != nil {
		return err
	}
	now := time.Now()
	session := &session{
		worker: worker, link: link, stream: stream, lease: lease{sendTime: now, receiveTime: now},
		decoder: inputcodec.NewDecoder(), runs: map[world.RunUID]*runSettings{},
	}
	var goroutines sync.WaitGroup
	goroutines.Go(session.sendMessages)
	goroutines.Go(func() {
		for session.isAlive() {
			contexts.Sleep(link.ctx, session.lease.getRemaining(time.Now()))
		}
	})
	err = session.receiveMessages()
	link.fail(err)
	goroutines.Wait()
	worker.calls.endSession()
	// A cluster that is restored from a backup may save other values under the same keys.
	worker.fetcher.clearCache()

	if errors.Is(err, io.EOF) && worker.draining.Load() {
		worker.stop()
	}
	if worker.inSession.Swap(false) && worker.ctx.Err() == nil {
		slog.Warn("session ended; running calls continue", "coordinator", link.nodeID, "error", context.Cause(link.ctx))
	}
	return err
}

// isAlive ends the session if its lease has expired.
func (session *session) isAlive() bool {
	return session.checkLease(session.lease.getRemaining(time.Now()))
}

func (session *session) mayStartCall() bool {
	remaining := session.lease.getRemaining(time.Now())
	return session.checkLease(remaining) && remaining >= minLeaseToStartCall
}

func (session *session) checkLease(remaining time.Duration) bool {
	if remaining <= 0 {
		session.link.fail(errSessionExpired)
	}
	return session.link.ctx.Err() == nil
}

// sendMessages leaves the reporting of a failed stream to receiveMessages, which gets its status.
func (session *session) sendMessages() {
	worker := session.worker
	message := &pb.WorkerMessage{Announcement: &pb.Announcement{
		WorkerId: worker.id, Name: worker.config.Name, Epoch: worker.epoch,
		SlotCount: int32(worker.config.SlotCount), Calls: worker.calls.listAnnouncedCalls(),
	}}
	// The previous session may have consumed the notification of a queued report.
	worker.calls.changed.notify()
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		message.Draining = worker.draining.Load()
		if session.stream.Send(message) != nil {
			return
		}
		heartbeat.Reset(heartbeatInterval)
		select {
		case <-worker.calls.changed:
		case <-heartbeat.C:
		case <-session.link.ctx.Done():
		}
		if !session.checkLease(session.lease.renew(&session.lease.sendTime, time.Now())) {
			return
		}
		message = worker.calls.takeMessage()
	}
}

func (session *session) receiveMessages() error {
	for {
		message, err := session.stream.Recv()
		if err != nil {
			return err
		}
		if !session.checkLease(session.lease.renew(&session.lease.receiveTime, time.Now())) {
			return context.Cause(session.link.ctx)
		}
		if !session.worker.inSession.Swap(true) {
			slog.Info("session started", "coordinator", session.link.nodeID, "address", session.link.server.address, "relayed", session.link.relayed)
		}
		if err := session.handleMessage(message); err != nil {
			return err
		}
	}
}

func (session *session) handleMessage(message *pb.CoordinatorMessage) error {
	calls := session.worker.calls
	for _, run := range message.GetRuns() {
		settings := &runSettings{name: run.GetName(), seed: run.GetSpec().GetSeed()}
		settings.caller, settings.err = model.NewCaller(run.GetSpec(), session.worker.config.Model)
		session.runs[world.RunUID(run.GetUid())] = settings
	}
	for _, task := range message.GetTasks() {
		if err := session.startTask(task); err != nil {
			return fmt.Errorf("task for agent %d, step %d: %w", task.GetAgent(), task.GetStep(), err)
		}
	}
	for _, id := range message.GetConfirmedCallIds() {
		calls.confirmCall(id)
	}
	for _, id := range message.GetCanceledCallIds() {
		calls.cancelCall(id)
	}
	for _, uid := range message.GetEndedRunUids() {
		delete(session.runs, world.RunUID(uid))
	}
	if barrier := message.GetBarrier(); barrier != 0 {
		calls.setBarrier(barrier)
	}
	return nil
}
