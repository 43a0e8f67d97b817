package calltable

// A response may name a child that another agent's unsaved step could spawn. It is then reported as a success, which
// frees its slot, and its record waits until the driver knows whether the name is valid. If it is not, the call is
// discarded. Its step's next call is judged at once, so that failure is counted like any invalid response.

// HoldRecord precedes the FinishCall of a response with an undecided name.
func (table *Table) HoldRecord(task *Task) {
	if task.call != nil {
		task.call.hasUndecidedName = true
	}
}

// reportUndecided tells each session that the record may wait for a call that has not started.
func (table *Table) reportUndecided(call *call) {
	if call.hasUndecidedName && call.validity == validityConfirmed && call.record != nil {
		table.undecidedIDs = append(table.undecidedIDs, call.CallID)
		table.addAction(ActionSendMessage, nil)
	}
}

// IsUndecided reports whether the task's record still waits for DecideNames.
func (table *Table) IsUndecided(task *Task) bool {
	return task.call != nil && task.call.hasUndecidedName && task.call.record != nil
}

// DecideNames saves or discards a record that HoldRecord has held.
func (table *Table) DecideNames(task *Task, areValid bool) {
	switch call := task.call; {
	case !table.IsUndecided(task):
	case areValid:
		call.hasUndecidedName = false
		table.saveIfConfirmed(call)
	default:
		table.discardCall(call.CallID)
	}
}
