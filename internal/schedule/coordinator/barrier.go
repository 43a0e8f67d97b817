package coordinator

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"outstep/internal/schedule/dispatch"
)

// No call may start once a client has seen its run paused. Pausing the dispatcher is not
// enough: tasks may be in a stream, or may wait on a worker for a slot. Streams are ordered,
// so a worker that echoes a barrier has started or dropped every earlier task. The dispatcher knows
// every task that a worker with an admitted session may still start, so a run's barrier goes only to those that hold
// one of its calls. Any other worker may not know yet that its last session has ended, with this coordinator or the
// previous. So a barrier also waits for the rest of the roster, until each echoes or counts as crashed.
//
// A worker may also send heartbeats and no echo. Once no worker has echoed a barrier for barrierTimeout,
// the sessions of the remaining ones are ended, which makes them drop the tasks that have not begun. Their calls
// keep their leases. After a second barrierTimeout those sessions can start no call, so the barrier completes.

const barrierTimeout = 5 * time.Second

type barrier struct {
	run *activeRun
	// number is 0 until the barrier is sent.
	number         uint64
	pendingWorkers map[dispatch.WorkerID]struct{}
	callbacks      []func()
	deadline       time.Duration
	// revokesGeneration extends the barrier to every worker that has had a task of the run.
	revokesGeneration bool
}

// workerBarriers has the barriers that wait for one worker, oldest first.
type workerBarriers struct {
	barriers []*barrier
	// Unless expiredNumber is 0, the worker's session was ended, and at expiryTime it has passed that barrier.
	expiredNumber uint64
	expiryTime    time.Duration
}

type barrierState struct {
	lastBarrierNumber uint64
	unsentBarriers    []*barrier
	pendingBarriers   map[dispatch.WorkerID]*workerBarriers
	// repeatedSessions were opened while a barrier waited for their workers.
	repeatedSessions []SessionID
	// barrierDeadline is at most each deadline and expiryTime in pendingBarriers.
	barrierDeadline time.Duration
}

// afterBarrier calls callback once no live worker can start a task of the run that has been decided so far.
// The callbacks of one run keep their order.
func (core *Core) afterBarrier(run *activeRun, callback func()) {
	next := core.getUnsentBarrier(run)
	next.callbacks = append(next.callbacks, callback)
}

func (core *Core) getUnsentBarrier(run *activeRun) *barrier {
	if count := len(run.barriers); count == 0 || run.barriers[count-1].number != 0 {
		added := &barrier{run: run, pendingWorkers: map[dispatch.WorkerID]struct{}{}}
		run.barriers, core.unsentBarriers = append(run.barriers, added), append(core.unsentBarriers, added)
	}
	return run.barriers[len(run.barriers)-1]
}

func (core *Core) sendBarriers() {
	if len(core.unsentBarriers)+len(core.repeatedSessions) == 0 {
		return
	}
	core.lastBarrierNumber++
	barriers, receivers := core.unsentBarriers, core.repeatedSessions
	core.unsentBarriers, core.repeatedSessions = nil, nil
	unannounced := slices.AppendSeq(slices.Collect(maps.Keys(core.absentWorkers)), maps.Keys(core.unadmittedWorkers))
	for _, sent := range barriers {
		sent.number, sent.deadline = core.lastBarrierNumber, core.now+barrierTimeout
		core.barrierDeadline = min(core.barrierDeadline, sent.deadline)
		holders := sent.run.schedule.ListWorkersWithCalls()
		if sent.revokesGeneration {
			holders = append(holders, sent.run.schedule.ListUsedWorkers()...)
		}
		for _, id := range slices.Concat(holders, unannounced) {
			if session := core.workerSessions[id]; core.addPendingWorker(sent, id) && session != nil {
				receivers = append(receivers, session.id)
			}
		}
	}
	slices.Sort(receivers)
	core.output.Barrier, core.output.BarrierSessions = core.lastBarrierNumber, slices.Compact(receivers)
	for _, sent := range barriers {
		core.completeBarriers(sent.run)
	}
}

func (core *Core) addPendingWorker(sent *barrier, id dispatch.WorkerID) (isAdded bool) {
	if _, isPending := sent.pendingWorkers[id]; isPending {
		return false
	}
	if core.pendingBarriers[id] == nil {
		core.pendingBarriers[id] = &workerBarriers{}
	}
	sent.pendingWorkers[id] = struct{}{}
	core.pendingBarriers[id].barriers = append(core.pendingBarriers[id].barriers, sent)
	return true
}

// repeatBarrier sends a barrier to a new session if one is pending for its worker, since it has not received that.
func (core *Core) repeatBarrier(opened *session) {
	if core.pendingBarriers[opened.workerID] != nil {
		core.repeatedSessions = append(core.repeatedSessions, opened.id)
	}
}

// acknowledgeBarriers records that a worker has passed every barrier up to number.
func (core *Core) acknowledgeBarriers(id dispatch.WorkerID, number uint64) {
	pending := core.pendingBarriers[id]
	if pending == nil {
		return
	}
	if number >= pending.expiredNumber {
		pending.expiredNumber = 0
	}
	for len(pending.barriers) > 0 && pending.barriers[0].number <= number {
		passed := pending.barriers[0]
		pending.barriers[0], pending.barriers = nil, pending.barriers[1:]
		delete(passed.pendingWorkers, id)
		passed.deadline = core.now + barrierTimeout
		core.completeBarriers(passed.run)
	}
	if len(pending.barriers) == 0 {
		delete(core.pendingBarriers, id)
	}
}

func (core *Core) expireBarriers() {
	if core.now < core.barrierDeadline {
		return
	}
	var overdueIDs []dispatch.WorkerID
	for id, pending := range core.pendingBarriers {
		if core.now >= pending.getDeadline() {
			overdueIDs = append(overdueIDs, id)
		}
	}
	slices.Sort(overdueIDs)
	for _, id := range overdueIDs {
		pending := core.pendingBarriers[id]
		if pending.expiredNumber != 0 {
			core.acknowledgeBarriers(id, pending.expiredNumber)
			continue
		}
		pending.expiredNumber, pending.expiryTime = core.lastBarrierNumber, core.now+barrierTimeout
		if overdue := core.workerSessions[id]; overdue != nil {
			core.reportWarning(id, fmt.Sprintf("it did not confirm the stop of a run within %v", barrierTimeout))
			core.output.EndedSessions = append(core.output.EndedSessions, EndedSession{Session: overdue.id})
			core.dispatcher.DisconnectWorker(core.now, id, barrierTimeout)
			core.removeSession(overdue, barrierTimeout)
		}
	}
	core.barrierDeadline = math.MaxInt64
	for _, pending := range core.pendingBarriers {
		core.barrierDeadline = min(core.barrierDeadline, pending.getDeadline())
	}
}

func (pending *workerBarriers) getDeadline() time.Duration {
	if pending.expiredNumber != 0 {
		return pending.expiryTime
	}
	return pending.barriers[0].deadline
}

func (core *Core) completeBarriers(run *activeRun) {
	for len(run.barriers) > 0 && run.barriers[0].number != 0 && len(run.barriers[0].pendingWorkers) == 0 {
		completed := run.barriers[0]
		run.barriers, core.needsDecision = run.barriers[1:], true
		for _, callback := range completed.callbacks {
			callback()
		}
	}
}

// notifyWorkers addresses the sessions that may have had a task of the run.
func (core *Core) notifyWorkers(run *activeRun) RunNotice {
	notice := RunNotice{Run: run.uid}
	for _, id := range run.schedule.ListUsedWorkers() {
		notice.Sessions = append(notice.Sessions, core.workerSessions[id].id)
	}
	return notice
}
