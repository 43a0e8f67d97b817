package history

import "slices"

// covers reports whether the rollback may have discarded the version of step that existed at eventTime.
func (rollback Rollback) covers(step int, eventTime Time) bool {
	return step > rollback.KeptStep && eventTime < rollback.Time
}

// dropRolledBackObservations removes the reads and statuses of an abandoned history. Its calls stay,
// because their keys must never return with another body, and their responses may still be saved.
func (history *History) dropRolledBackObservations() {
	rollback := history.Rollback
	history.Reads = slices.DeleteFunc(slices.Clone(history.Reads),
		func(read Read) bool { return rollback.covers(read.Step, read.Start) })
	history.Statuses = slices.DeleteFunc(slices.Clone(history.Statuses),
		func(status Status) bool { return status.Start < rollback.Time })
	history.Observed.Start = max(history.Observed.Start, rollback.Time)
}

// checkBeforeRollback compares the observations that precede the first rollback with each other.
func checkBeforeRollback(history History, limits Limits, report *Report) {
	end := history.FirstRollbackTime
	history.Reads = slices.DeleteFunc(slices.Clone(history.Reads), func(read Read) bool { return read.End >= end })
	history.Statuses = slices.DeleteFunc(slices.Clone(history.Statuses),
		func(status Status) bool { return status.End >= end })
	if len(history.Statuses) == 0 {
		return
	}
	history.Export, history.Rollback = &Export{}, Rollback{}
	checker := checker{History: &history, Report: report}
	checker.checkInputsWereSaved()
	checker.checkServedReads()
	checker.checkRefusedReads()
	checker.checkStatusOrder()
	checker.checkCompletion()
	checker.checkSkew()
	checker.checkLiveCallCounts()
	// The disks are replaced after the last status. A restored run has a later observer.
	history.Observed.End = history.Statuses[len(history.Statuses)-1].End
	if history.Observed.Start < history.Observed.End {
		checker.checkProgress(limits)
	}
}

// dropUndoneLosses removes the statuses, and the denials of missing steps, that overlap the UndoneRollback.
func (history *History) dropUndoneLosses() {
	undone := history.UndoneRollback
	overlaps := func(start, end Time) bool { return undone.Start < end && start < undone.End }
	history.Reads = slices.DeleteFunc(slices.Clone(history.Reads), func(read Read) bool {
		return read.isDenied() && read.Step > undone.KeptStep && overlaps(read.Start, read.End)
	})
	history.Statuses = slices.DeleteFunc(slices.Clone(history.Statuses),
		func(status Status) bool { return overlaps(status.Start, status.End) })
}
