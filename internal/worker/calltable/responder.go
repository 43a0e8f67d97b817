package calltable

import (
	"outstep/internal/pb"
	"outstep/internal/world/provenance"
)

// SetResponder precedes the FinishCall of a valid response. A record without one is saved under any description.
func (table *Table) SetResponder(task *Task, responder *pb.Responder) {
	if task.call != nil {
		task.call.responder = responder
	}
}

// hasUnlistedResult reports whether the call has a record that its latest description does not allow to be saved.
func (call *call) hasUnlistedResult() bool {
	return call.record != nil && call.responder != nil && !provenance.IsListed(call.description, call.responder)
}

// holdUnlistedResult makes a confirmed call with such a result wait for a recheck, and tells the coordinator.
func (table *Table) holdUnlistedResult(call *call) {
	if call.validity == validityConfirmed && call.hasUnlistedResult() {
		call.validity, call.isRecordHeld = validityUnverified, false
		table.heldResults = append(table.heldResults, &pb.HeldResult{CallId: call.CallID, Responder: call.responder})
		table.addAction(ActionSendMessage, nil)
	}
}
