package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/budget"
	"outstep/internal/schedule/routing"
)

const (
	// The calls of a closed session keep their leases for a reconnect timeout, because a reset connection
	// looks exactly like a crash until the worker reconnects; journal/worker-sessions.md has the trade-off.
	minReconnectTimeout = 200 * time.Millisecond
	// MaxReconnectTimeout bounds what network delay and other workers' reconnections add to that.
	MaxReconnectTimeout = 500 * time.Millisecond
	// roundTripsPerReconnection covers the handshakes of TCP, TLS and HTTP/2, and the announcement.
	roundTripsPerReconnection = 5
	// commitTimeout replaces the reconnect timeout for an expired session. It lets a result that was sent commit.
	commitTimeout = 25 * time.Millisecond
	// maxOverloadReconnectTimeout bounds the time for which the servers' overload extends either timeout.
	maxOverloadReconnectTimeout = 10 * time.Second
)

// machineRetention is how long the endpoints of a machine without workers are kept.
const machineRetention = time.Minute

type sessionState uint8

const (
	sessionActive sessionState = iota
	sessionDraining
	// sessionDisconnected lasts while the worker is expected to return and account for unreported calls.
	sessionDisconnected
	sessionEnded
)

// worker is one session of a worker process.
type worker struct {
	// Worker.HoldCount includes the saveRounds of this session.
	routing.Worker
	name          string
	sessionNumber uint64
	state         sessionState
	endTime       time.Duration
	roundTripTime time.Duration

	// waiting has the prefetched calls, in the order in which they will start.
	waiting []*call
	// announcedSlotCount is SlotCount until the session drains.
	announcedSlotCount int
	// calls has those whose state isHeld.
	calls []*call
	// unreportedCalls occupied a slot when the session ended. It is nil after releaseCallLimits.
	unreportedCalls []*call
	// While hasBackpressure, which counts as a hold, deferredRechecks takes the worker's part of recheckQueue.
	hasBackpressure  bool
	deferredRechecks []*call
	// cachedValues has the announced values of the runs that are not added.
	cachedValues []*pb.CachedValues

	counts *budget.WorkerCounts

	lastSuccess, lastFailure pathOutcome

	release  string
	counters workerCounters
}

func (worker *worker) listCalls() []*call {
	return slices.SortedFunc(slices.Values(worker.calls), compareCallIDs)
}

// offerWorker follows any change that may let the worker take a task.
func (dispatcher *Dispatcher) offerWorker(worker *worker) {
	dispatcher.cluster.OfferWorker(&worker.Worker)
}

// AddWorker begins a worker's session, replacing an earlier one, and adopts the calls that it announces.
// It refuses an announcement that a later one has overtaken, since the worker has left that session.
func (dispatcher *Dispatcher) AddWorker(now time.Duration, announcement *pb.Announcement) (isAdded bool) {
	id := WorkerID(announcement.GetWorkerId())
	dispatcher.RemoveWorker(now, id)
	if dispatcher.registry.HasLaterSession(announcement) {
		return false
	}
	dispatcher.releaseCallLimits(dispatcher.disconnectedWorkers[id])
	// A cancel that was meant for the earlier session would abort a call that this one adopts.
	isForWorker := func(assignment Assignment) bool { return assignment.Worker == id }
	dispatcher.pending.Cancels = slices.DeleteFunc(dispatcher.pending.Cancels, isForWorker)
	slotCount := int(announcement.GetSlotCount())
	added := &worker{
		name: announcement.GetName(), sessionNumber: announcement.GetSessionNumber(),
		announcedSlotCount: slotCount, release: announcement.GetRelease(),
		roundTripTime: announcement.GetRoundTripTime().AsDuration(),
		counts:        dispatcher.registry.OpenWorker(announcement),
		cachedValues:  slices.Clone(announcement.GetCachedValues()),
	}
	added.Worker = routing.Worker{ID: uint64(id), Session: added, SlotCount: slotCount}
	dispatcher.cluster.AddWorker(&added.Worker, announcement.GetMachine())
	delete(dispatcher.endedWorkers, id)
	if len(announcement.GetCalls()) > 0 {
		dispatcher.reconnectionDeadline = now + minReconnectTimeout
	}
	dispatcher.workers[id] = added
	dispatcher.statistics.WorkerCount++
	dispatcher.addSlots(added, slotCount)
	if dispatcher.adoptCachedValues(added); len(added.cachedValues) > 0 {
		dispatcher.cacheHolders[id] = added
	}
	for _, run := range dispatcher.runs {
		run.inheritLimits(now, announcement.GetCallCounts())
	}
	dispatcher.requireLedgerSaves(added)
	for _, announced := range announcement.GetCalls() {
		dispatcher.adoptCall(now, added, announced)
	}
	dispatcher.checkAdoptedResults(now, added)
	dispatcher.offerWorker(added)
	return true
}

func (dispatcher *Dispatcher) addSlots(owner *worker, count int) {
	dispatcher.roundTripTimeSum += time.Duration(count) * owner.roundTripTime
	dispatcher.statistics.SlotCount += count
	dispatcher.nextFullPassTime = 0 // The shares and reservations depend on it.
}

// DrainWorker stops assigning calls to a worker, and cancels its speculative calls.
func (dispatcher *Dispatcher) DrainWorker(id WorkerID) {
	drained := dispatcher.workers[id]
	if drained == nil || drained.state != sessionActive {
		return
	}
	dispatcher.addSlots(drained, -drained.SlotCount)
	drained.state, drained.SlotCount, dispatcher.drainingWorkers[drained] = sessionDraining, 0, struct{}{}
	for _, call := range drained.listCalls() {
		if call.isSpeculating() {
			call.run.cancelCall(call)
		}
	}
	dispatcher.closeWorkerIfDrained(drained)
}

// IsWorkerIdle reports whether a worker holds no call, no result that can be saved and no count that a ledger needs.
func (dispatcher *Dispatcher) IsWorkerIdle(id WorkerID) bool {
	worker, needsWorker := dispatcher.workers[id], func(held *call) bool { return !held.isBlockedResult() }
	return worker == nil || worker.HoldCount == 0 && !slices.ContainsFunc(worker.calls, needsWorker)
}

// HoldsCalls reports whether a worker has an unreported call or an unsaved result.
func (dispatcher *Dispatcher) HoldsCalls(id WorkerID) bool {
	worker := dispatcher.workers[id]
	return worker != nil && len(worker.calls) > 0
}

// ListWorkersWithCalls returns the worker of each call of the run that a current session holds.
func (run *Run) ListWorkersWithCalls() (ids []WorkerID) {
	for _, call := range run.calls {
		ids = append(ids, WorkerID(call.worker.ID))
	}
	return ids
}

// ListUsedWorkers returns, in order, the workers with a session that may have had a task of the run.
func (run *Run) ListUsedWorkers() (ids []WorkerID) {
	for _, id := range run.ledger.ListWorkerIDs() {
		if run.dispatcher.workers[WorkerID(id)] != nil {
			ids = append(ids, WorkerID(id))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// RecordWarning makes a fault of a worker the latest error of each active run. It returns that
// message, or "" if the worker has no session.
func (dispatcher *Dispatcher) RecordWarning(id WorkerID, warning string) (message string) {
	if sender := dispatcher.workers[id]; sender != nil {
		message = sender.formatError(warning)
		for _, run := range dispatcher.activeRuns {
			run.statistics.LastError = message
		}
	}
	return message
}

func (worker *worker) formatError(message string) string {
	return "worker " + worker.name + ": " + message
}

// RemoveWorker ends a session whose stream has closed. Its steps are requeued after
// the reconnect timeout, unless they are saved or announced again by then.
func (dispatcher *Dispatcher) RemoveWorker(now time.Duration, id WorkerID) {
	ended, calls := dispatcher.endSession(now, id)
	if len(calls) > 0 {
		timeout := min(minReconnectTimeout+roundTripsPerReconnection*ended.roundTripTime, MaxReconnectTimeout)
		dispatcher.awaitReconnection(now+timeout, ended, calls)
	}
}

func (dispatcher *Dispatcher) awaitReconnection(deadline time.Duration, ended *worker, calls []*call) {
	dispatcher.timers.schedule(deadline, func() {
		if extended := min(dispatcher.reconnectionDeadline, ended.endTime+MaxReconnectTimeout); extended > deadline {
			dispatcher.awaitReconnection(extended, ended, calls)
		} else {
			dispatcher.awaitEndOfOverload(deadline, ended, calls)
		}
	})
}

// awaitEndOfOverload reports the lost calls once overloaded servers cannot explain the worker's absence. Little time
// is lost meanwhile, because such servers have more ready steps than they can start.
func (dispatcher *Dispatcher) awaitEndOfOverload(now time.Duration, ended *worker, calls []*call) {
	deadline := min(dispatcher.overloadEndTime, ended.endTime+maxOverloadReconnectTimeout)
	if deadline <= now || dispatcher.hasReturned(ended) {
		dispatcher.reportLostCalls(ended, calls)
		return
	}
	deadline = min(deadline, now+minReconnectTimeout)
	dispatcher.timers.schedule(deadline, func() { dispatcher.awaitEndOfOverload(deadline, ended, calls) })
}

// ExpireWorker ends a session that has timed out. The worker has had its time to reconnect.
func (dispatcher *Dispatcher) ExpireWorker(now time.Duration, id WorkerID) {
	dispatcher.DisconnectWorker(now, id, commitTimeout)
}

// DisconnectWorker ends a session. Its steps are requeued after timeout, unless they are saved or announced by then.
func (dispatcher *Dispatcher) DisconnectWorker(now time.Duration, id WorkerID, timeout time.Duration) {
	ended, calls := dispatcher.endSession(now, id)
	if len(calls) > 0 {
		deadline := now + timeout
		dispatcher.timers.schedule(deadline, func() { dispatcher.awaitEndOfOverload(deadline, ended, calls) })
	}
}

// endSession returns the worker's session, if it had one, and the calls that it held.
func (dispatcher *Dispatcher) endSession(now time.Duration, id WorkerID) (*worker, []*call) {
	ended := dispatcher.workers[id]
	if ended == nil {
		return nil, nil
	}
	dispatcher.DrainWorker(id)
	delete(dispatcher.workers, id)
	delete(dispatcher.drainingWorkers, ended)
	delete(dispatcher.cacheHolders, id)
	isMachineEmpty := dispatcher.cluster.RemoveWorker(&ended.Worker)
	if isMachineEmpty {
		dispatcher.timers.schedule(now+machineRetention, func() {
			dispatcher.cluster.RemoveMachineIfEmpty(&ended.Worker)
		})
	}
	dispatcher.statistics.WorkerCount--
	ended.state, ended.endTime = sessionEnded, now
	if ended.BusySlotCount > 0 {
		ended.state = sessionDisconnected
	}
	dispatcher.retainCallLimits(ended)
	dispatcher.scheduleCountExpiry(ended)
	calls := ended.listCalls()
	for _, call := range calls {
		if call.state.isAttached() {
			dispatcher.setCallState(call, callDisconnected)
		} else {
			dispatcher.setCallState(call, callEnded)
		}
	}
	return ended, calls
}

// hasReturned reports whether a later session has replaced that of previous. Such a worker has announced every call
// that it began and has not saved, so the remaining tasks were dropped before their start, which is no failure.
func (dispatcher *Dispatcher) hasReturned(previous *worker) bool {
	current := dispatcher.workers[WorkerID(previous.ID)]
	return current != nil && current != previous
}

// reportLostCalls reports the calls of an ended session that are still disconnected.
func (dispatcher *Dispatcher) reportLostCalls(ended *worker, calls []*call) {
	ended.state = sessionEnded
	dispatcher.releaseCallLimits(ended)
	for _, lost := range calls {
		if lost.state == callDisconnected {
			if !dispatcher.hasReturned(ended) {
				dispatcher.statistics.LostCallCount++
			}
			lost.run.reportLostCall(lost)
		}
	}
	if dispatcher.endedWorkers[WorkerID(ended.ID)] == ended {
		dispatcher.closeWorker(ended) // It would keep the next coordinator from releasing a reservation.
	}
}
