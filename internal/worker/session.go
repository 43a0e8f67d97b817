package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/rpc/routing"
	"outstep/internal/worker/calltable"
	"outstep/internal/worker/model"
	"outstep/internal/world"
	"outstep/internal/world/provenance"
)

const (
	heartbeatInterval = 450 * time.Millisecond
	sessionTimeout    = 2 * time.Second
	// A call starts only while this much of the lease remains. In a partition, the
	// coordinator's timeout may begin up to one heartbeat earlier than the worker's.
	minLeaseToStartCall = 750 * time.Millisecond
	// A barrier waits this long for tasks to begin writing their requests, and then returns them.
	barrierTimeout = 100 * time.Millisecond
)

var errSessionExpired = fmt.Errorf("no message was exchanged with the coordinator for %v", sessionTimeout)

// runSettings is one version of a run's settings. Only idCache changes.
type runSettings struct {
	*pb.Run
	modelDigest uint64
	urlDigests  []uint64
	caller      *model.Caller
	err         error // why caller is nil
	idCache     idCache
}

// session is one Schedule stream, with the shard streams and the value cache that serve it.
type session struct {
	worker              *worker
	link                *routing.Link
	stream              rpc.CoordinatorService_ScheduleClient
	lease               lease
	savers, pacedSavers shardMap[*saver]
	saves               sessionSaves
	fetcher             *fetcher
	// These, guarded by worker.mutex, are the fields of the next message.
	warning           string
	cannotSendRecords bool
	// These are the fields of the latest message.
	maxSaveDelayMicroseconds, messageIntervalMicroseconds atomic.Uint32

	// Used only by receiveMessages.
	decoder     *inputcodec.Decoder
	runs        map[world.RunUID]*runSettings
	generations map[world.RunUID]uint64 // of ended runs too
}

func (worker *worker) newSession(link *routing.Link, stream rpc.CoordinatorService_ScheduleClient) *session {
	now := time.Now()
	session := &session{
		worker: worker, link: link, stream: stream, lease: lease{sendTime: now, receiveTime: now},
		decoder: inputcodec.NewDecoder(), runs: map[world.RunUID]*runSettings{}, generations: map[world.RunUID]uint64{},
		saves: sessionSaves{unanswered: map[uint64][]calltable.Record{}},
	}
	session.savers.create = func(shard int) *saver {
		return &saver{session: session, shard: shard, recordsReady: contexts.NewSignal()}
	}
	session.pacedSavers.create = func(shard int) *saver {
		return &saver{session: session, shard: shard, isPaced: true, recordsReady: contexts.NewSignal()}
	}
	minCacheBytes := getMinCacheBytes(worker.config.SlotCount)
	session.fetcher = newFetcher(link.ShardCount, minCacheBytes, func(queue *fetchQueue) {
		worker.goroutines.Go(func() {
			worker.router.FollowReplica(link.Context(), queue.shard, "fetch", queue.serveLink)
		})
	})
	return session
}

// serveSession returns only when the session can no longer change the call
// table, so that the next session's announcement is exact.
func (worker *worker) serveSession(link *routing.Link) error {
	stream, err := rpc.NewCoordinatorServiceClient(link).Schedule(link.Context())
	if err != nil {
		return err
	}
	session := worker.newSession(link, stream)
	var announcement *pb.Announcement
	worker.updateTable(func(table *calltable.Table) {
		worker.session, announcement = session, table.BuildAnnouncement()
		for _, announced := range announcement.GetCalls() {
			if begun, ok := table.FindBegunPayload(announced.GetCallId()).(*task); ok {
				announced.Age = durationpb.New(begun.timeout.GetAge())
			}
		}
	})
	announcement.Release = worker.config.Release
	announcement.WorkerId, announcement.Name, announcement.Machine = worker.id, worker.config.Name, getMachineName()
	announcement.RoundTripTime = durationpb.New(link.GetRoundTripTime())
	announcement.CachedValues = worker.privateValues.listValues()

	var goroutines sync.WaitGroup
	goroutines.Go(func() { session.sendMessages(announcement) })
	goroutines.Go(func() {
		for session.isAlive() {
			contexts.Sleep(link.Context(), session.lease.getRemaining(time.Now()))
		}
	})
	err = session.receiveMessages()
	link.Fail(err)
	goroutines.Wait()
	worker.updateTable(func(table *calltable.Table) {
		table.EndSession()
		worker.session = nil
	})
	clear(session.runs) // Running calls retain the session.
	worker.goroutines.Go(session.fetcher.evictAll)

	if errors.Is(err, io.EOF) && worker.draining.Load() {
		worker.stop()
	}
	hasMoved := errors.Is(context.Cause(link.Context()), routing.ErrMoved)
	if worker.inSession.Swap(false) && worker.ctx.Err() == nil && !hasMoved {
		slog.Warn("session ended; running calls continue",
			"coordinator", link.NodeID, "error", context.Cause(link.Context()))
	}
	// A pause waits for a worker without a session only until its lease has ended.
	time.AfterFunc(session.lease.getRemaining(time.Now()), func() {
		if !worker.inSession.Load() {
			worker.updateTable((*calltable.Table).ReturnConnectingCalls)
		}
	})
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
		session.link.Fail(errSessionExpired)
	}
	return session.link.Context().Err() == nil
}

// sendMessages leaves the reporting of a failed stream to receiveMessages, which gets its status.
func (session *session) sendMessages(announcement *pb.Announcement) {
	worker := session.worker
	message := &pb.WorkerMessage{Announcement: announcement, Draining: worker.draining.Load()}
	// The previous session may have consumed the notification of a queued report.
	worker.messageReady.Notify()
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for session.stream.Send(message) == nil {
		heartbeat.Reset(heartbeatInterval)
		if interval := time.Duration(session.messageIntervalMicroseconds.Load()) * time.Microsecond; interval > 0 {
			contexts.Sleep(session.link.Context(), interval) // The next session waits for this goroutine.
		}
		select {
		case <-worker.messageReady:
		case <-heartbeat.C:
		case <-session.link.Context().Done():
		}
		if !session.checkLease(session.lease.renew(&session.lease.sendTime, time.Now())) {
			return
		}
		worker.updateTable(func(table *calltable.Table) {
			message = table.TakeMessage()
			select {
			case <-worker.messageReady: // It refers to what was just taken, and would cause an empty message.
			default:
			}
			session.saves.isTaking = true
			worker.performActions() // These release the records that were held for their reports.
			message.Saves, session.saves.isTaking = session.takeSaves(table), false
			message.Warning, session.warning = session.warning, ""
			message.CannotSendRecords, session.cannotSendRecords = session.cannotSendRecords, false
		})
	}
}

func (session *session) receiveMessages() error {
	link := session.link
	for {
		message, err := session.stream.Recv()
		if err != nil {
			return err
		}
		if message.GetIsCoordinatorSilent() {
			link.SetResponsePending(true) // The probes of thousands of workers would delay a failover.
			session.worker.updateTable(func(table *calltable.Table) { session.applySaveResults(table, message) })
			continue
		}
		if !session.checkLease(session.lease.renew(&session.lease.receiveTime, time.Now())) {
			return context.Cause(link.Context())
		}
		// An unresponsive route is then replaced before the coordinator reassigns the running calls.
		link.RecordResponse()
		if !session.worker.inSession.Swap(true) {
			slog.Info("session started", "coordinator", link.String())
		}
		if err := session.handleMessage(message); err != nil {
			return err
		}
	}
}

func (session *session) handleMessage(message *pb.CoordinatorMessage) error {
	worker := session.worker
	worker.updateTable(func(table *calltable.Table) { session.applySaveResults(table, message) })
	if message.GetIsHeartbeat() {
		return nil
	}
	worker.sessionRouter.SetRelayedShare(float64(message.GetRelayedShare()))
	session.maxSaveDelayMicroseconds.Store(message.GetMaxSaveDelayMicroseconds())
	session.messageIntervalMicroseconds.Store(message.GetMessageIntervalMicroseconds())
	for _, run := range message.GetRuns() {
		settings := &runSettings{Run: run, modelDigest: run.GetSpec().GetModel().ComputeAnswerDigest()}
		settings.urlDigests = provenance.ListURLDigests(run.GetSpec().GetModel())
		if previous := session.runs[world.RunUID(run.GetUid())]; previous != nil && previous.err == nil &&
			proto.Equal(previous.GetSpec(), run.GetSpec()) {
			settings.caller = previous.caller // It keeps what it has learned about its endpoints.
		} else {
			settings.caller, settings.err = model.NewCaller(run.GetSpec(), worker.config.Model)
		}
		session.runs[world.RunUID(run.GetUid())] = settings
	}
	for _, encoded := range message.GetTasks() {
		task, err := session.decodeTask(encoded)
		if err != nil {
			return fmt.Errorf("task for agent %d, step %d: %w", encoded.GetAgent(), encoded.GetStep(), err)
		}
		worker.updateTable(func(table *calltable.Table) { table.AddTask(task.Task) })
	}
	worker.updateTable(func(table *calltable.Table) { table.ApplyControls(message) })
	for _, uid := range message.GetEndedRunUids() {
		session.removeRun(world.RunUID(uid))
		worker.privateValues.evictRun(world.RunUID(uid))
	}
	if barrier := message.GetBarrier(); barrier != 0 {
		time.AfterFunc(barrierTimeout, func() {
			worker.updateTable(func(table *calltable.Table) { table.ExpireBarrier(barrier) })
		})
	}
	return nil
}

func (session *session) removeRun(uid world.RunUID) {
	if session.runs[uid] != nil {
		delete(session.runs, uid)
		session.worker.goroutines.Go(func() { session.fetcher.evictRun(uid) })
	}
}
