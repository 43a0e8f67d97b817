package dispatch

import "time"

// rateBurst is the idle time for which a rate-limited run may catch up. It
// absorbs late timers, which would otherwise lower the rate.
const rateBurst = 10 * time.Millisecond

// hasStartableStep reports whether a call may start once getNextStartTime is reached.
func (run *Run) hasStartableStep() bool { return run.ready.count > 0 && run.hasCapacity() }

func (run *Run) hasCapacity() bool {
	return run.isRunning() && run.countReservedCalls() != 0 && run.isWithinLimits()
}

// getNextStartTime returns the earliest start that the run's rate limits allow.
func (run *Run) getNextStartTime() time.Duration {
	startTime := run.nextStartTime
	for _, pacer := range run.usagePacers {
		startTime = max(startTime, pacer.nextStartTime)
	}
	return startTime
}

// isWithinLimits covers the user's limits and budgets, apart from getNextStartTime.
func (run *Run) isWithinLimits() bool {
	if limit := int(run.model.GetMaxConcurrentCalls()); limit > 0 && run.callCounts.running >= limit {
		return false
	}
	for _, pacer := range run.usagePacers {
		if !pacer.admitsCall(run.callCounts.running) {
			return false
		}
	}
	_, state := run.findBlockingBudget()
	return state == budgetAvailable
}

func (run *Run) recordStart(now time.Duration, started *call) {
	run.lastCallID = started.id
	run.statistics.StartedCallCount++
	run.ledger.addCalls(started.worker, 1)
	run.nextStartTime = run.getStartTimeAfterCall(now)
	for _, pacer := range run.usagePacers {
		pacer.chargeCall(now, run.callCounts.running)
	}
}

// getStartTimeAfterCall returns what nextStartTime becomes if a call starts now.
func (run *Run) getStartTimeAfterCall(now time.Duration) time.Duration {
	rate := run.model.GetMaxCallsPerSecond()
	if rate == 0 {
		return run.nextStartTime
	}
	return max(run.nextStartTime, now-rateBurst) + convertSeconds(1/rate)
}
