package dispatch

import (
	"time"

	"outstep/internal/cpucache"
)

// While workers collect their reports, many records overtake the report of their call. A cancel would cost each a
// message, and is needed only if the record came from another call. So it waits until the report is overdue.
const reportIntervalsPerCancelDelay = 3

// requestCancel follows the end of an attached call that its worker may still be running or holding.
func (dispatcher *Dispatcher) requestCancel(aborted *call) {
	if aborted.state == callSaved && dispatcher.statistics.ReportInterval > 0 {
		dispatcher.overtakenCalls = append(dispatcher.overtakenCalls, aborted)
	} else {
		dispatcher.pending.Cancels = append(dispatcher.pending.Cancels, aborted.getAssignment())
	}
}

func (dispatcher *Dispatcher) scheduleOvertakenCancels(now time.Duration) {
	calls := dispatcher.overtakenCalls
	if len(calls) == 0 {
		return
	}
	dispatcher.overtakenCalls = nil
	dispatcher.timers.schedule(now+reportIntervalsPerCancelDelay*dispatcher.statistics.ReportInterval, func() {
		for index, overtaken := range calls {
			cpucache.RunAhead(calls, index, func(overtaken **call) { cpucache.Load(&(*overtaken).state) })
			if overtaken.state == callSaved {
				dispatcher.pending.Cancels = append(dispatcher.pending.Cancels, overtaken.getAssignment())
			}
		}
	})
}
