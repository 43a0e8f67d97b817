package coordinator

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
)

type session struct {
	id       SessionID
	workerID dispatch.WorkerID
	// number increases with each session of a worker, whose streams may arrive out of order.
	number uint64
	// heldMessages wait for the roster, and begin with the announcement. It is nil once the session is admitted.
	heldMessages []*pb.WorkerMessage
}

type sessionState struct {
	// Both maps hold the same sessions, one for each worker.
	sessions         map[SessionID]*session
	workerSessions   map[dispatch.WorkerID]*session
	drainingSessions []*session
	// unadmittedWorkers has the workers whose session waits for the roster.
	unadmittedWorkers map[dispatch.WorkerID]struct{}
}

func newSessionState() sessionState {
	return sessionState{
		sessions: map[SessionID]*session{}, workerSessions: map[dispatch.WorkerID]*session{},
		unadmittedWorkers: map[dispatch.WorkerID]struct{}{},
	}
}

func (event SessionOpened) applyTo(core *Core) {
	announcement := event.Message.GetAnnouncement()
	opened := &session{
		id: event.Session, workerID: dispatch.WorkerID(announcement.GetWorkerId()),
		number: announcement.GetSessionNumber(), heldMessages: []*pb.WorkerMessage{event.Message},
	}
	if previous := core.workerSessions[opened.workerID]; previous != nil && previous.number > opened.number {
		core.output.EndedSessions = append(core.output.EndedSessions, EndedSession{Session: opened.id})
		return
	} else if previous != nil {
		core.deliverCollectedReports(previous.id)
		core.endReplacedSession(previous)
	}
	core.sessions[opened.id], core.workerSessions[opened.workerID] = opened, opened
	core.unadmittedWorkers[opened.workerID] = struct{}{}
	core.repeatBarrier(opened)
	if core.listWorker(opened.workerID) {
		core.admitSession(opened)
	}
}

func (event MessageReceived) applyTo(core *Core) {
	if core.collectsEvents() && hasOnlyReports(event.Message) {
		core.collectedReports = append(core.collectedReports, event)
	} else {
		core.deliverCollectedReports(event.Session)
		core.deliverMessage(event)
	}
}

func (core *Core) deliverMessage(event MessageReceived) {
	switch receiver := core.sessions[event.Session]; {
	case receiver == nil:
	case receiver.heldMessages != nil:
		receiver.heldMessages = append(receiver.heldMessages, event.Message)
	default:
		core.handleMessage(receiver, event.Message)
	}
}

func (event SessionClosed) applyTo(core *Core) {
	core.deliverCollectedReports(event.Session)
	if closed := core.sessions[event.Session]; closed != nil {
		if event.WasSilent {
			core.dispatcher.ExpireWorker(core.now, closed.workerID)
		}
		// A worker that has not seen the end starts calls until its lease expires, so barriers must wait for that.
		core.removeSession(closed, SessionTimeout)
	}
}

func (core *Core) admitSession(admitted *session) {
	messages := admitted.heldMessages
	admitted.heldMessages = nil
	delete(core.unadmittedWorkers, admitted.workerID)
	if !core.dispatcher.AddWorker(core.now, messages[0].GetAnnouncement()) {
		core.endReplacedSession(admitted)
		return
	}
	for _, message := range messages {
		core.handleMessage(admitted, message)
	}
	core.recordAnnouncement(admitted.workerID)
}

func (core *Core) handleMessage(sender *session, message *pb.WorkerMessage) {
	if message.GetDraining() && !slices.Contains(core.drainingSessions, sender) {
		core.dispatcher.DrainWorker(sender.workerID)
		core.drainingSessions = append(core.drainingSessions, sender)
	}
	for _, id := range message.GetDiscardedCallIds() {
		core.dispatcher.DiscardCall(core.now, sender.workerID, dispatch.CallID(id))
	}
	for _, id := range message.GetReturnedRecheckIds() {
		core.dispatcher.RepeatRecheck(sender.workerID, dispatch.CallID(id))
	}
	for index, report := range message.GetReports() {
		core.dispatcher.PreloadReports(sender.workerID, message.GetReports(), index)
		core.dispatcher.FinishCall(core.now, sender.workerID, core.checkResponder(sender.workerID, report))
	}
	for _, result := range message.GetUndecidedResults() {
		core.dispatcher.MarkUndecided(sender.workerID, dispatch.CallID(result.GetCallId()), result.GetChildIds())
	}
	for _, held := range message.GetHeldResults() {
		core.handleHeldResult(sender.workerID, held)
	}
	if warning := message.GetWarning(); warning != "" {
		core.reportWarning(sender.workerID, warning)
	}
	if message.GetCannotSendRecords() {
		core.dispatcher.AbandonResults(core.now, sender.workerID)
	}
	if number := message.GetBarrier(); number != 0 {
		core.observeNewProgress()
		core.acknowledgeBarriers(sender.workerID, number)
	}
}

// reportWarning shows a fault of a worker in the log, and in the status of the runs.
func (core *Core) reportWarning(id dispatch.WorkerID, warning string) {
	if message := core.dispatcher.RecordWarning(id, warning); message != "" {
		core.logger.Warn("a worker has a fault", "error", message)
	}
}

func (core *Core) endReplacedSession(replaced *session) {
	core.output.EndedSessions = append(core.output.EndedSessions, EndedSession{Session: replaced.id})
	core.removeSession(replaced, dispatch.MaxReconnectTimeout)
}

// removeSession keeps the worker in the roster for rosterTimeout.
func (core *Core) removeSession(removed *session, rosterTimeout time.Duration) {
	delete(core.sessions, removed.id)
	delete(core.workerSessions, removed.workerID)
	delete(core.unadmittedWorkers, removed.workerID)
	core.drainingSessions = slices.DeleteFunc(core.drainingSessions, func(other *session) bool {
		return other == removed
	})
	core.dispatcher.RemoveWorker(core.now, removed.workerID)
	core.markAbsent(removed.workerID, core.now+rosterTimeout)
}

func (core *Core) endDrainedSessions() {
	for _, draining := range slices.Clone(core.drainingSessions) {
		if !core.dispatcher.IsWorkerIdle(draining.workerID) {
			continue
		}
		var rosterTimeout time.Duration
		if core.dispatcher.HoldsCalls(draining.workerID) {
			// A rollback has blocked these results. A worker that misses the end of its session returns with them.
			rosterTimeout = dispatch.MaxReconnectTimeout
		}
		core.output.EndedSessions = append(core.output.EndedSessions, EndedSession{draining.id, true})
		core.removeSession(draining, rosterTimeout)
	}
}
