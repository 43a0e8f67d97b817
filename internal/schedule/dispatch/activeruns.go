package dispatch

import "slices"

// A cluster may hold thousands of paused runs. Decide and GetDeadline visit only Dispatcher.activeRuns.
//
// Invariant: activeRuns has every run whose needsDecisions is true. Each method that can make it true calls activate.

// needsDecisions is false if Decide has nothing to do for the run until its next event.
func (run *Run) needsDecisions() bool {
	if !run.paused || run.callCounts.attached+run.callCounts.running > 0 || run.hasScoreboardWork() {
		return true
	}
	_, needsLedgerSave := run.ledger.GetSaveDeadline(run.getDemand())
	return needsLedgerSave || run.ledger.IsSaving()
}

func (run *Run) activate() {
	if !run.isActive {
		run.isActive, run.dispatcher.activeRuns = true, append(run.dispatcher.activeRuns, run)
	}
}

func (dispatcher *Dispatcher) pruneActiveRuns() {
	dispatcher.activeRuns = slices.DeleteFunc(dispatcher.activeRuns, func(run *Run) bool {
		run.isActive = run.needsDecisions()
		return !run.isActive
	})
}
