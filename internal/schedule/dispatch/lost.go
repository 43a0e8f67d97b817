package dispatch

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/world"
)

// A worker forgets a result once its shard has acknowledged it, which can be long before the
// scoreboard hears of the step. So a call that its worker no longer has may be saved, and only the
// shard can tell. Conversely, a shard that is rolled back in that interval loses a result for
// which the dispatcher would wait forever, and only the worker can tell that it is gone.

// A result that stays unsaved for a whole unsavedResultInterval is rechecked.
const unsavedResultInterval = 10 * time.Second

// A worker that cannot send records gets no task for brokenWorkerHold. It repeats that report sooner.
const brokenWorkerHold = time.Minute

// Once most of many workers are affected, each of their sessions would repeat the scan of all calls that has shown it.
const affectedScanInterval = 200 * time.Millisecond

// A result is abandoned once maxAdoptionCount sessions have announced it, over at least unsavedResultInterval.
const maxAdoptionCount = 4

// LostCall is a call that no worker will save. It keeps its lease until RequeueCall.
type LostCall struct {
	Run   world.RunUID
	Agent world.AgentIndex
	call  *call
}

func (run *Run) reportLostCall(call *call) {
	dispatcher, lost := run.dispatcher, LostCall{run.uid, call.Agent, call}
	dispatcher.setCallState(call, callDisconnected)
	if run.board == nil {
		dispatcher.RequeueCall(lost) // Load brings every saved step.
	} else {
		dispatcher.pending.LostCalls = append(dispatcher.pending.LostCalls, lost)
	}
}

// RequeueCall gives up a lost call, unless it has since been saved or announced. It remains counted.
func (dispatcher *Dispatcher) RequeueCall(lost LostCall) {
	if call := lost.call; call.state == callDisconnected {
		if !dispatcher.hasReturned(call.worker) {
			call.run.callCounters.lostCount++
			call.run.recordFailure(dispatcher.decisionTime, call, "worker "+call.worker.name+" lost the call")
		}
		call.run.cancelCall(call)
		call.run.enqueueStep(call.Agent)
	}
}

// AbandonResults gives the steps of a worker that cannot send records to others. It does nothing if most workers are
// affected, because the shard is then the cause, and the repeated calls would not be saved either.
func (dispatcher *Dispatcher) AbandonResults(now time.Duration, id WorkerID) {
	if now < dispatcher.nextAbandonmentTime {
		return
	}
	broken, affectedCount := dispatcher.workers[id], 0
	isOverdue := func(call *call) bool { return call.wasUnsavedAtScan || call.adoptionCount > 0 }
	for _, worker := range dispatcher.workers {
		if worker == broken || worker.HoldCount > 0 || slices.ContainsFunc(worker.calls, isOverdue) {
			affectedCount++
		}
	}
	if broken == nil || 2*affectedCount > len(dispatcher.workers) {
		if broken != nil && len(dispatcher.workers) >= minLimitedWorkerCount {
			dispatcher.nextAbandonmentTime = now + affectedScanInterval
		}
		return
	}
	for _, call := range broken.listCalls() {
		if call.state == callSucceeded && call.kind == kindOrdinary && !call.isUndecided {
			dispatcher.statistics.LostCallCount++
			call.run.reportLostCall(call)
		}
	}
	if dispatcher.holdEndTimes == nil {
		dispatcher.holdEndTimes = map[WorkerID]time.Duration{}
	}
	dispatcher.holdEndTimes[id] = now + brokenWorkerHold
	dispatcher.holdWorker(broken)
}

func (dispatcher *Dispatcher) holdWorker(broken *worker) {
	id := WorkerID(broken.ID)
	endTime := dispatcher.holdEndTimes[id]
	broken.HoldCount++
	dispatcher.timers.schedule(endTime, func() {
		if dispatcher.holdEndTimes[id] == endTime {
			delete(dispatcher.holdEndTimes, id)
		}
		broken.HoldCount--
		dispatcher.offerWorker(broken)
	})
}

// checkAdoptedResults bounds the leases of a worker whose sessions keep ending before it can save their results.
func (dispatcher *Dispatcher) checkAdoptedResults(now time.Duration, added *worker) {
	isStuck := func(call *call) bool {
		return call.adoptionCount >= maxAdoptionCount && now-call.adoptionTime >= unsavedResultInterval
	}
	if id := WorkerID(added.ID); now < dispatcher.holdEndTimes[id] {
		dispatcher.holdWorker(added)
	} else if now >= dispatcher.overloadEndTime && slices.ContainsFunc(added.calls, isStuck) {
		dispatcher.RecordWarning(id, "its sessions keep ending before its results are saved")
		dispatcher.AbandonResults(now, id)
	}
}

// recheckUnsavedResults asks the workers whether they still have them. One that does ignores the recheck.
func (dispatcher *Dispatcher) recheckUnsavedResults(now time.Duration) {
	if now < dispatcher.nextUnsavedScanTime {
		return
	}
	dispatcher.nextUnsavedScanTime = now + unsavedResultInterval
	var overdueCalls []*call
	for _, worker := range dispatcher.workers {
		for _, call := range worker.calls {
			if call.wasUnsavedAtScan {
				overdueCalls = append(overdueCalls, call)
			}
			call.wasUnsavedAtScan = call.state == callSucceeded && call.kind == kindOrdinary && !call.isUndecided
		}
	}
	slices.SortFunc(overdueCalls, compareCallIDs)
	for _, call := range overdueCalls {
		const cause = "it has the result, which the shard has not saved"
		call.run.recordFailure(now, call, call.worker.formatError(cause))
	}
	dispatcher.recheckQueue = append(dispatcher.recheckQueue, overdueCalls...)
}

func compareCallIDs(a, b *call) int { return cmp.Compare(a.id, b.id) }
