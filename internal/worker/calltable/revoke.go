package calltable

import "outstep/internal/pb"

// revokeGeneration does to the calls of one run what EndSession does to all, except that each is still reported.
func (table *Table) revokeGeneration(uid uint64) {
	for _, call := range table.listCalls(func(call *call) bool { return uint64(call.Run) == uid }) {
		table.endRecheck(call)
		switch {
		case !call.hasBegun || call.validity == validityPredicted:
			table.abortCall(call)
		case call.validity == validityGuessed:
			call.validity = validityUnverified
		case call.validity == validityConfirmed:
			if call.isSaving() {
				table.releaseRecordBytes(call)
			}
			if call.record != nil {
				// The coordinator may have seen the record saved, and would then send no recheck.
				table.heldResults = append(table.heldResults, &pb.HeldResult{CallId: call.CallID})
			}
			call.validity, call.isRecordHeld = validityUnverified, false
			table.releaseWithheldReport(call)
		}
	}
}
