package dispatch

import "time"

// rateBurst is the idle time for which a rate-limited run may catch up. It
// absorbs late timers, which would otherwise lower the rate.
const rateBurst = 10 * time.Millisecond

// hasStartableStep reports whether a call may start once nextStartTime is reached.
func (run *Run) hasStartableStep() bool { return run.ready.count > 0 && run.hasCapacity() }

func (run *Run) hasCapacity() bool {
	limit := int(run.model.GetMaxConcurrentCalls())
	if !run.isRunning() || limit > 0 && run.callCounts.running >= limit || run.countReservedCalls() == 0 {
		return false
	}
	_, state := run.findBlockingBudget()
	return state == budgetAvailable
}

func (run *Run) recordStart(now time.Duration, started *call) {
	run.lastCallID = started.id
	run.statistics.StartedCallCount++
	run.ledger.addCalls(started.worker, 1)
	run.nextStartTime = run.getStartTimeAfterCall(now)
}

// getStartTimeAfterCall returns what nextStartTime becomes if a call starts now.
func (run *Run) getStartTimeAfterCall(now time.Duration) time.Duration {
	rate := run.model.GetMaxCallsPerSecond()
	if rate == 0 {
		return run.nextStartTime
	}
	return max(run.nextStartTime, now-rateBurst) + time.Duration(min(float64(time.Second)/rate, 1<<60))
}
