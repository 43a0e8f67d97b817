package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/budget"
)

// countRetention is how long after its last session a returning worker can still correct the ledgers.
const countRetention = 10 * time.Minute

// Among many runs, a saveRound takes the caller about a tenth of saveRoundIntervalPerLedger for each. Without such a
// pause between two, workers that lose their sessions to an overload would prolong it.
const saveRoundIntervalPerLedger = 500 * time.Microsecond

func (run *Run) getDemand() budget.Demand {
	demand := budget.Demand{HasUnreportedCalls: run.callCounts.running+run.unreportedCallCount > 0}
	if run.isRunning() && !run.yieldsReservation() {
		demand.SlotCount = int64(min(run.dispatcher.statistics.SlotCount, run.countAgents()))
		demand.RemainingStepCount = run.getRemainingStepCount()
	}
	return demand
}

func (run *Run) renewReservation(now time.Duration) {
	isRequested := run.ledger.RequestSaveIfDue(now, run.getDemand())
	if isRequested {
		run.dispatcher.pending.LedgerSaves = append(run.dispatcher.pending.LedgerSaves, run.uid)
	}
}

// PrepareLedger returns the next version of the ledger. The caller writes every version to the
// run's catalog entry, in order, and then calls HandleLedgerSaved. A paused run reserves nothing.
func (run *Run) PrepareLedger() *pb.Ledger {
	defer run.uid.TagPanic()
	run.activate()
	next := run.ledger.PrepareVersion(run.getDemand())
	next.EndpointLimits, next.KeyVariants = run.inheritedLimits, run.exportKeyVariants()
	next.ServedUrls, next.KeptInput = run.exportServedURLs(), run.exportKeptInput()
	if run.started {
		next.EndpointLimits = run.exportLimits()
	}
	return next
}

// HandleLedgerSaved reports that a version from PrepareLedger is durable. It ignores nil and old versions.
func (run *Run) HandleLedgerSaved(saved *pb.Ledger) {
	run.activate()
	run.ledger.HandleSaved(saved.GetVersion())
	run.releaseWaiters(run.ledger.GetSavedVersion())
}

// saveRound holds the sessions whose workers were opened or closed between two decisions. They may neither get tasks
// nor end before every ledger has saved that.
type saveRound struct {
	sessions []*worker
	// hasClosedWorker is false if only the ledgers that permit calls need a save.
	hasClosedWorker bool
	pendingCount    int
}

// ledgerWaiter is a round that waits for version.
type ledgerWaiter struct {
	round   *saveRound
	version uint64
}

// requireLedgerSaves follows the opening or closing of the session's worker.
func (dispatcher *Dispatcher) requireLedgerSaves(session *worker) {
	session.HoldCount++
	dispatcher.nextRound.sessions = append(dispatcher.nextRound.sessions, session)
}

// closeWorker saves the final counts of a worker that no later coordinator will hear from.
func (dispatcher *Dispatcher) closeWorker(session *worker) {
	dispatcher.registry.CloseWorker(session.counts)
	dispatcher.requireLedgerSaves(session)
	dispatcher.nextRound.hasClosedWorker = true
}

func (dispatcher *Dispatcher) closeWorkerIfDrained(session *worker) {
	if session.state == sessionDraining && session.BusySlotCount == 0 {
		dispatcher.closeWorker(session)
	}
}

// scheduleCountExpiry follows the end of a session.
func (dispatcher *Dispatcher) scheduleCountExpiry(ended *worker) {
	id := WorkerID(ended.ID)
	dispatcher.endedWorkers[id] = ended
	dispatcher.timers.schedule(ended.endTime+countRetention, func() {
		if last := dispatcher.endedWorkers[id]; last != nil && dispatcher.decisionTime >= last.endTime+countRetention {
			delete(dispatcher.endedWorkers, id)
			dispatcher.registry.RemoveWorker(last.counts)
		}
	})
}

func (dispatcher *Dispatcher) startSaveRound(now time.Duration) {
	if len(dispatcher.nextRound.sessions) == 0 || now < dispatcher.minSaveRoundTime {
		return
	}
	round := new(dispatcher.nextRound)
	dispatcher.nextRound, round.pendingCount = saveRound{}, 1
	for _, run := range dispatcher.runs {
		if !round.hasClosedWorker && !run.ledger.IsStarted() {
			continue
		}
		if version := run.ledger.RequireSave(); version > 0 {
			run.activate()
			run.ledgerWaiters = append(run.ledgerWaiters, ledgerWaiter{round, version})
			round.pendingCount++
		}
	}
	if round.pendingCount > minManyRunCount {
		dispatcher.minSaveRoundTime = now + time.Duration(round.pendingCount)*saveRoundIntervalPerLedger
	}
	dispatcher.countDown(round)
}

func (dispatcher *Dispatcher) countDown(round *saveRound) {
	if round.pendingCount--; round.pendingCount == 0 {
		for _, session := range round.sessions {
			session.HoldCount--
			dispatcher.offerWorker(session)
		}
	}
}

func (run *Run) releaseWaiters(savedVersion uint64) {
	run.ledgerWaiters = slices.DeleteFunc(run.ledgerWaiters, func(waiter ledgerWaiter) bool {
		if waiter.version <= savedVersion {
			run.dispatcher.countDown(waiter.round)
		}
		return waiter.version <= savedVersion
	})
}
