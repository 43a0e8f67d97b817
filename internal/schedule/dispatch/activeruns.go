package dispatch

import (
	"math"
	"slices"
	"time"
)

// A decision costs what has changed, not the number of runs. It visits a run only after an event of that run, or
// at its deadline. What depends on all runs, such as their shares of the slots, is computed by a full pass, which
// visits every active run. So it is at most fullPassInterval old.
//
// Invariants between two decisions:
//
//  1. activeRuns has every run whose needsDecisions is true. It omits most paused runs.
//  2. Unless such a run is in changedRuns, the queue has it if it isStartable, and deadlines has its getDeadline.
//
// Each method that could break one of them calls activate.

const (
	fullPassInterval = 100 * time.Millisecond
	// A decision is a full pass anyway if that visits at most maxExtraVisitCount further runs.
	maxExtraVisitCount = 4
	// Among many runs, a submission, a session or a failure brings no full pass before this time for each of them has
	// passed since the last. Otherwise a few hundred such events a second would take all of the caller's time.
	minFullPassIntervalPerRun = 50 * time.Microsecond
	noDeadline                = time.Duration(math.MaxInt64)
)

type runDeadline struct {
	heapNode
	time time.Duration
	run  *Run
}

func (first *runDeadline) precedes(second *runDeadline) bool { return first.time < second.time }

// needsDecisions is false if Decide has nothing to do for the run until its next event.
func (run *Run) needsDecisions() bool {
	if !run.paused || run.callCounts.attached+run.callCounts.running > 0 || run.hasScoreboardWork() {
		return true
	}
	_, needsLedgerSave := run.ledger.GetSaveDeadline(run.getDemand())
	return needsLedgerSave || run.ledger.IsSaving()
}

func (run *Run) activate() {
	if !run.isChanged {
		run.markChanged()
	}
}

func (run *Run) markChanged() {
	dispatcher := run.dispatcher
	run.isChanged, dispatcher.changedRuns = true, append(dispatcher.changedRuns, run)
	if !run.isActive {
		run.isActive, dispatcher.activeRuns = true, append(dispatcher.activeRuns, run)
	}
}

// visitRuns omits the aborted runs.
func visitRuns(runs []*Run, visit func(*Run)) {
	for _, run := range runs {
		if run.abortCause == nil {
			run.callWithContainment(visit)
		}
	}
}

func (run *Run) callWithContainment(visit func(*Run)) {
	defer run.ContainPanic()
	visit(run)
}

func (dispatcher *Dispatcher) getFullPassTime() time.Duration {
	return max(dispatcher.nextFullPassTime, dispatcher.minFullPassTime)
}

func (dispatcher *Dispatcher) getHealthCheckTime() time.Duration {
	return max(dispatcher.nextHealthCheckTime, dispatcher.minFullPassTime)
}

// beginPass adds to changedRuns the other runs that the decision must visit.
func (dispatcher *Dispatcher) beginPass(now time.Duration) {
	for deadlines := &dispatcher.deadlines; len(*deadlines) > 0 && (*deadlines)[0].time <= now; {
		(*deadlines)[0].run.activate()
		deadlines.update((*deadlines)[0], false)
	}
	dispatcher.isFullPass = now >= min(dispatcher.getFullPassTime(), dispatcher.getHealthCheckTime()) ||
		len(dispatcher.activeRuns) <= len(dispatcher.changedRuns)+maxExtraVisitCount
	if dispatcher.isFullPass {
		dispatcher.nextFullPassTime = now + fullPassInterval
		dispatcher.changedRuns = append(dispatcher.changedRuns[:0], dispatcher.activeRuns...)
		for _, run := range dispatcher.changedRuns {
			run.isChanged = true
		}
	}
}

// endPass restores the invariants for changedRuns, and empties it.
func (dispatcher *Dispatcher) endPass(now time.Duration) {
	count := len(dispatcher.activeRuns)
	if dispatcher.isFullPass && count >= minManyRunCount && now >= dispatcher.minFullPassTime {
		dispatcher.minFullPassTime = now + min(time.Duration(count)*minFullPassIntervalPerRun, fullPassInterval/2)
	}
	for _, run := range dispatcher.changedRuns {
		if run.abortCause != nil {
			dispatcher.pending.AbortedRuns = append(dispatcher.pending.AbortedRuns, run.uid)
		}
		run.isChanged = false
		if run.queued.runningCount != run.callCounts.running || run.queued.position == 0 {
			dispatcher.queue.updateRun(now, run)
		}
		if deadline := run.getDeadline(); deadline != run.deadline.time || run.deadline.position == 0 {
			run.deadline.time = deadline
			dispatcher.deadlines.update(&run.deadline, deadline != noDeadline)
		}
	}
	clear(dispatcher.changedRuns)
	dispatcher.changedRuns = dispatcher.changedRuns[:0]
	if dispatcher.isFullPass {
		dispatcher.activeRuns = slices.DeleteFunc(dispatcher.activeRuns, func(run *Run) bool {
			if run.isActive = run.needsDecisions(); !run.isActive {
				dispatcher.deadlines.update(&run.deadline, false)
			}
			return !run.isActive
		})
	}
}

// unlistRun keeps a removed run out of all lists, whatever events its calls still have.
func (dispatcher *Dispatcher) unlistRun(run *Run) {
	isRemoved := func(other *Run) bool { return other == run }
	dispatcher.runs = slices.DeleteFunc(dispatcher.runs, isRemoved)
	dispatcher.activeRuns = slices.DeleteFunc(dispatcher.activeRuns, isRemoved)
	dispatcher.changedRuns, run.isChanged = slices.DeleteFunc(dispatcher.changedRuns, isRemoved), true
	dispatcher.deadlines.update(&run.deadline, false)
	dispatcher.queue.removeRun(run)
	if !run.paused {
		dispatcher.unpausedCount--
	}
}

// getDeadline returns the time at which the run needs a visit even without an event, or noDeadline.
func (run *Run) getDeadline() time.Duration {
	dispatcher, deadline := run.dispatcher, noDeadline
	addDeadline := func(candidate time.Duration, applies bool) {
		if applies {
			deadline = min(deadline, candidate)
		}
	}
	addDeadline(0, run.hasScoreboardWork())
	addDeadline(run.retries.probeTimers.getEarliest())
	addDeadline(run.retries.backoffTimers.getEarliest())
	addDeadline(run.retries.retryAfterTimers.getEarliest())
	addDeadline(run.ledger.GetSaveDeadline(run.getDemand()))
	addDeadline(run.idleSaves.nextTime, run.hasDeferredIdleSteps())
	addDeadline(dispatcher.nextUnsavedScanTime, run.callCounts.saving > 0)
	for _, startTime := range [...]time.Duration{run.limiter.GetNextStartTime(), run.ready.GetNextMoveTime()} {
		addDeadline(startTime, startTime > dispatcher.decisionTime && run.hasStartableStep())
	}
	addDeadline(dispatcher.getHealthCheckTime(), run.needsHealthCheck())
	addDeadline(run.speculation.nextScanTime, run.speculation.needsScan() && dispatcher.cluster.HasFreeSlot())
	return deadline
}
