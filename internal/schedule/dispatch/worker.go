package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// The calls of a closed session keep their leases for a reconnect timeout, because a reset connection
	// looks exactly like a crash until the worker reconnects; journal/worker-sessions.md has the trade-off.
	minReconnectTimeout = 200 * time.Millisecond
	// MaxReconnectTimeout bounds what network delay and other workers' reconnections add to that.
	MaxReconnectTimeout = 500 * time.Millisecond
	// roundTripsPerReconnection covers the handshakes of TCP, TLS and HTTP/2, and the announcement.
	roundTripsPerReconnection = 5
	// commitTimeout is the same for an expired session. In that time a result that was already sent commits.
	commitTimeout = 25 * time.Millisecond
)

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
	id            WorkerID
	name          string
	machine       *machine
	sessionNumber uint64
	state         sessionState
	endTime       time.Duration
	roundTripTime time.Duration

	// busySlotCount counts unreported calls. It includes waiting, the prefetched ones.
	busySlotCount int
	waiting       []*call
	// needsDeepPrefetch is that of the run of the latest report.
	needsDeepPrefetch bool
	// slotCount is announcedSlotCount while the session is active, and then 0.
	slotCount, announcedSlotCount int
	// calls has those whose state isHeld.
	calls []*call
	// cachedValues has the announced values of the runs that are not added.
	cachedValues []*pb.CachedValues

	// callCounts has the worker's count for each run that is not added. An added run's is in its ledger.
	callCounts map[world.RunUID]int64
	// unsavedLedgerCount is the number of ledgerWaiters for this session.
	unsavedLedgerCount int

	silence                 silence
	consecutiveFailureCount int
	lastSuccessTime         time.Duration
	suspended               bool
	pooled, pooledAsFull    [scopeCount]bool
}

func (worker *worker) listCalls() []*call {
	return slices.SortedFunc(slices.Values(worker.calls), compareCallIDs)
}

// AddWorker begins a worker's session, replacing an earlier one, and adopts the calls that it announces.
// It refuses an announcement that a later one has overtaken, since the worker has left that session.
func (dispatcher *Dispatcher) AddWorker(now time.Duration, announcement *pb.Announcement) (isAdded bool) {
	id := WorkerID(announcement.GetWorkerId())
	dispatcher.RemoveWorker(now, id)
	if slices.ContainsFunc(dispatcher.runs, func(run *Run) bool { return run.ledger.HasLaterSession(announcement) }) {
		return false
	}
	// A cancel that was meant for the earlier session would abort a call that this one adopts.
	isForWorker := func(assignment Assignment) bool { return assignment.Worker == id }
	dispatcher.pending.Cancels = slices.DeleteFunc(dispatcher.pending.Cancels, isForWorker)
	slotCount := int(announcement.GetSlotCount())
	added := &worker{
		id: id, name: announcement.GetName(), sessionNumber: announcement.GetSessionNumber(),
		slotCount: slotCount, announcedSlotCount: slotCount, machine: dispatcher.joinMachine(announcement.GetMachine()),
		roundTripTime: announcement.GetRoundTripTime().AsDuration(),
		callCounts:    map[world.RunUID]int64{},
		cachedValues:  slices.Clone(announcement.GetCachedValues()),
	}
	for uid, callCount := range announcement.GetCallCounts() {
		added.callCounts[world.RunUID(uid)] = callCount
	}
	if len(announcement.GetCalls()) > 0 {
		dispatcher.reconnectionDeadline = now + minReconnectTimeout
	}
	dispatcher.workers[id] = added
	dispatcher.statistics.WorkerCount++
	dispatcher.statistics.SlotCount += slotCount
	for _, run := range dispatcher.runs {
		run.adoptCachedValues(added)
		run.reconcileAccount(added, announcement.GetCalls())
		run.inheritLimits(now, added)
	}
	dispatcher.requireLedgerSaves(added)
	for _, announced := range announcement.GetCalls() {
		dispatcher.adoptCall(now, added, announced)
	}
	dispatcher.offerWorker(added)
	return true
}

// DrainWorker stops assigning calls to a worker, and cancels its speculative calls.
func (dispatcher *Dispatcher) DrainWorker(id WorkerID) {
	drained := dispatcher.workers[id]
	if drained == nil || drained.state != sessionActive {
		return
	}
	dispatcher.statistics.SlotCount -= drained.slotCount
	drained.state, drained.slotCount = sessionDraining, 0
	for _, call := range drained.listCalls() {
		if call.isSpeculating() {
			call.run.cancelCall(call)
		}
	}
	dispatcher.closeAccountsIfDrained(drained)
}

// closeAccountsIfDrained saves the final counts of a worker that no later coordinator will hear from.
func (dispatcher *Dispatcher) closeAccountsIfDrained(worker *worker) {
	if worker.state == sessionDraining && worker.busySlotCount == 0 {
		dispatcher.requireLedgerSaves(worker)
	}
}

// IsWorkerIdle reports whether a worker holds no call, no result that can be saved and no count that a ledger needs.
func (dispatcher *Dispatcher) IsWorkerIdle(id WorkerID) bool {
	worker, needsWorker := dispatcher.workers[id], func(held *call) bool { return !held.isBlockedResult() }
	return worker == nil || worker.unsavedLedgerCount == 0 && !slices.ContainsFunc(worker.calls, needsWorker)
}

// HoldsCalls reports whether a worker has an unreported call or an unsaved result.
func (dispatcher *Dispatcher) HoldsCalls(id WorkerID) bool {
	worker := dispatcher.workers[id]
	return worker != nil && len(worker.calls) > 0
}

// RemoveWorker ends a session whose stream has closed. Its steps are requeued after
// the reconnect timeout, unless they are saved or announced again by then.
func (dispatcher *Dispatcher) RemoveWorker(now time.Duration, id WorkerID) {
	if ended, calls := dispatcher.endSession(now, id); len(calls) > 0 {
		timeout := min(minReconnectTimeout+roundTripsPerReconnection*ended.roundTripTime, MaxReconnectTimeout)
		dispatcher.awaitReconnection(now+timeout, ended, calls)
	}
}

func (dispatcher *Dispatcher) awaitReconnection(deadline time.Duration, ended *worker, calls []*call) {
	dispatcher.timers.schedule(deadline, func() {
		if extended := min(dispatcher.reconnectionDeadline, ended.endTime+MaxReconnectTimeout); extended > deadline {
			dispatcher.awaitReconnection(extended, ended, calls)
		} else {
			dispatcher.reportLostCalls(ended, calls)
		}
	})
}

// ExpireWorker ends a session that has timed out. The worker has had its time to reconnect.
func (dispatcher *Dispatcher) ExpireWorker(now time.Duration, id WorkerID) {
	if ended, calls := dispatcher.endSession(now, id); len(calls) > 0 {
		dispatcher.timers.schedule(now+commitTimeout, func() { dispatcher.reportLostCalls(ended, calls) })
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
	dispatcher.pool.remove(ended)
	ended.machine.pool.remove(ended)
	dispatcher.leaveMachine(now, ended.machine)
	dispatcher.statistics.WorkerCount--
	ended.state, ended.endTime = sessionEnded, now
	if ended.busySlotCount > 0 {
		ended.state = sessionDisconnected
	}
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

// reportLostCalls reports the calls of an ended session that are still disconnected.
func (dispatcher *Dispatcher) reportLostCalls(ended *worker, calls []*call) {
	ended.state = sessionEnded
	for _, lost := range calls {
		if lost.state == callDisconnected {
			dispatcher.statistics.LostCallCount++
			lost.run.reportLostCall(lost)
		}
	}
	if dispatcher.workers[ended.id] == nil {
		// The worker's open accounts would keep the next coordinator from releasing a reservation.
		for _, run := range dispatcher.runs {
			run.requireLedgerSave()
		}
	}
}
