package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/worker/calltable"
)

const (
	maxWorkerCount     = 4
	workerTickInterval = 50 * time.Millisecond

	collectedReportEvent = "collected report"
	delayedStepsEvent    = "feed message that waited for a round"

	// These are the constants of package worker.
	workerHeartbeatInterval = 450 * time.Millisecond
	minLeaseToStartCall     = 750 * time.Millisecond
	barrierTimeout          = 100 * time.Millisecond
	saveRequestBytes        = 1 << 20
)

// worker drives a calltable.Table as package worker does, in virtual time.
type worker struct {
	*process
	id    uint64
	table *calltable.Table
	// session is nil between sessions.
	session                  *session
	isDraining, isMessageDue bool

	// The checks of calls.go read these two. tasks has every task that was no recheck, by call id.
	tasks         map[uint64]*task
	leaseLossTime time.Duration
}

func (s *Simulation) startWorker(node uint64) {
	// The smaller limits hold only a few tasks or records.
	drawLimit := func() int { return drawElement(s, []int{2 * taskBytes, 1 << 20, 1 << 20}) }
	id := uint64(len(s.everyWorker) + 1)
	w := &worker{process: &process{Simulation: s, node: node}, id: id, tasks: map[uint64]*task{}}
	w.table = calltable.New(calltable.Limits{
		SlotCount: s.slotCount, RequestBytes: drawLimit(), QueuedBytes: drawLimit(), UnacknowledgedBytes: drawLimit(),
	})
	s.workers, s.everyWorker = append(s.workers, w), append(s.everyWorker, w)
	s.repeat(workerTickInterval, func() bool {
		if w.isRunning() {
			w.tick()
		}
		return !w.isDead
	})
}

func (w *worker) exit(closesConnections bool) {
	w.logger.Info("worker exited", "worker", w.id)
	w.kill(closesConnections)
	w.workers = slices.DeleteFunc(w.workers, func(other *worker) bool { return other == w })
}

func (w *worker) drain() {
	w.isDraining = true
	w.table.Drain()
	w.performActions()
}

func (w *worker) tick() {
	if w.getRemainingLease() <= 0 {
		w.openSession()
	} else if leader := w.findLeader(0); leader != nil && leader.process != w.session.coordinatorEnd.process &&
		w.drawBool(0.3) {
		w.openSession() // The routing table has changed.
	} else if w.now-w.session.sendTime >= workerHeartbeatInterval {
		w.sendMessage()
	}
}

// getRemainingLease ends the session if its lease has expired, and returns 0 without a session.
func (w *worker) getRemainingLease() time.Duration {
	if w.session == nil {
		return 0
	}
	remaining := min(w.session.sendTime, w.session.receiveTime) + coordinator.SessionTimeout - w.now
	if remaining <= 0 {
		w.endSession()
	}
	return remaining
}

func (w *worker) endSession() {
	if w.session != nil {
		w.session.workerEnd.close()
		w.session = nil
		w.table.EndSession()
		w.performActions()
	}
}

func (w *worker) openSession() {
	w.endSession()
	if runningCount, unsavedCount := w.table.CountUnfinished(); w.isDraining && runningCount+unsavedCount == 0 {
		w.exit(true)
		return
	}
	leader := w.drawLeader(0)
	if leader == nil {
		return
	}
	end := w.dial(leader.process)
	opened := &session{worker: w, workerEnd: end, coordinatorEnd: end.peer, sendTime: w.now, receiveTime: w.now}
	w.session, end.onFailure = opened, w.endSession
	first := &pb.WorkerMessage{Announcement: w.table.BuildAnnouncement(), Draining: w.isDraining}
	// A round trip may include a retransmission, which gives every worker the longest time to reconnect.
	first.Announcement.WorkerId, first.Announcement.RoundTripTime = w.id, durationpb.New(retransmissionDelay)
	end.send(func() { leader.acceptSession(opened, first) })
	w.scheduleMessage()
}

func (w *worker) scheduleMessage() {
	if w.isMessageDue {
		return
	}
	w.isMessageDue = true
	delay := w.drawBatchDelay()
	if w.session != nil && w.session.sendTime+w.session.reportInterval > w.now {
		w.counts[collectedReportEvent]++
		delay += w.session.sendTime + w.session.reportInterval - w.now
	}
	w.runLater(delay, w.sendMessage)
}

func (w *worker) sendMessage() {
	w.isMessageDue = false
	if w.getRemainingLease() <= 0 {
		return
	}
	current, message := w.session, w.table.TakeMessage()
	if count := len(message.HeldResults); count > 0 {
		w.counts[heldResultEvent] += count
	}
	current.sendTime = w.now
	current.workerEnd.send(func() {
		if isHeartbeat := len(message.Reports) == 0 && proto.Size(message) == 0; !isHeartbeat {
			current.coordinator.postEvent(coordinator.MessageReceived{Session: current.id, Message: message})
		}
	})
}

func (w *worker) handleMessage(tasks []*task, controls *pb.CoordinatorMessage) {
	if w.getRemainingLease() <= 0 {
		return
	}
	w.session.receiveTime = w.now
	if len(tasks) > 0 {
		w.session.reportInterval = time.Duration(controls.GetMessageIntervalMicroseconds()) * time.Microsecond
	}
	for _, task := range tasks {
		task.handle.HasBatchedReport = w.session.reportInterval > 0
		if !task.Recheck {
			w.tasks[task.handle.CallID] = task
		}
		w.table.AddTask(task.handle)
		w.performActions()
	}
	w.observeControls(controls)
	w.table.ApplyControls(controls)
	w.performActions()
	if controls.GetBarrier() != 0 {
		w.updateLater(barrierTimeout, func() { w.table.ExpireBarrier(controls.Barrier) })
	}
}

// updateLater passes events to the table after delay.
func (w *worker) updateLater(delay time.Duration, applyEvents func()) {
	w.runLater(delay, func() {
		applyEvents()
		w.performActions()
	})
}

// performActions only schedules the I/O, so it passes no event to the table.
func (w *worker) performActions() {
	for _, action := range w.table.TakeActions(nil) {
		switch action.Kind {
		case calltable.ActionLoad:
			w.updateLater(w.drawBatchDelay(), action.Task.Payload.(*task).loadInput)
		case calltable.ActionCall:
			w.updateLater(w.drawBatchDelay(), action.Task.Payload.(*task).beginCall)
		case calltable.ActionRelease:
			action.Task.Payload.(*task).release()
		case calltable.ActionSave:
			w.runLater(w.drawBatchDelay(), func() { w.saveRecords(action.Shard) })
		case calltable.ActionSendMessage:
			w.scheduleMessage()
		case calltable.ActionCheckNames:
			w.updateLater(w.drawBatchDelay(), func() { w.checkNames(w.tasks[action.Task.CallID], action.Check) })
		}
	}
}

func (w *worker) saveRecords(shard int) {
	if w.getRemainingLease() <= 0 {
		return
	}
	records := w.table.TakeRecords(shard, saveRequestBytes)
	if len(records) == 0 {
		return
	}
	w.callReplica(w.drawLeader(shard), func(r *replica, respond func(error)) {
		r.serveSave(r.status.Term, calltable.BuildBatches(records), r.now+reopenTimeout, respond)
	}, func(err error) {
		if err != nil {
			w.updateLater(w.drawRetryDelay(), func() { w.table.ResendRecords(records) })
			return
		}
		w.table.MarkSaved(records)
		w.performActions()
	})
}
