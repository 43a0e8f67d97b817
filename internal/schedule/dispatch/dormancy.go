package dispatch

import "slices"

// A cluster may hold thousands of paused runs. Decide and GetDeadline visit only Dispatcher.activeRuns.
//
// Invariant: every other run isDormant. So each method that can end that calls activate.

// isDormant reports whether Decide has nothing to do for the run until its next event.
func (run *Run) isDormant() bool {
	if !run.paused || run.attachedCallCount+run.callCounts.running > 0 || run.hasScoreboardWork() {
		return false
	}
	_, needsLedgerSave := run.ledger.GetSaveDeadline(run.getDemand())
	return !needsLedgerSave && !run.ledger.IsSaving()
}

func (run *Run) activate() {
	if !run.isActive {
		run.isActive, run.dispatcher.activeRuns = true, append(run.dispatcher.activeRuns, run)
	}
}

func (dispatcher *Dispatcher) deactivateDormantRuns() {
	dispatcher.activeRuns = slices.DeleteFunc(dispatcher.activeRuns, func(run *Run) bool {
		run.isActive = !run.isDormant()
		return !run.isActive
	})
}
