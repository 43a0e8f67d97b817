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
