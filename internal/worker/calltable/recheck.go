package calltable

import (
	"slices"

	"outstep/internal/pb"
)

func (table *Table) addRecheck(task *Task) {
	call := table.calls[task.CallID]
	switch {
	case call == nil || call.validity == validityAborted:
		table.discardCall(task.CallID)
	case call.validity == validityUnverified && call.recheck == nil && (call.isRunning() || call.record != nil):
		call.recheck = task
		table.enqueueTask(task)
		table.admitTasks()
		return
	}
	table.setPhase(task, phaseReported)
	table.addAction(ActionRelease, task)
}

// FinishRecheck reports the digest of the request body that the recheck's input yields.
func (table *Table) FinishRecheck(recheck *Task, requestDigest uint64) {
	if recheck.phase != phaseLoading {
		return
	}
	call := table.calls[recheck.CallID]
	if requestDigest != call.requestDigest || !call.hasValueStepsOf(recheck) || !call.hasModelOf(recheck) {
		table.discardCall(call.CallID)
		return
	}
	table.endRecheck(call)
	call.validity, call.generation, call.shard = validityConfirmed, recheck.Generation, table.getShard(recheck.Shard)
	call.description, call.isUndecided, call.nameCheck = recheck.Description, len(call.namedChildren) > 0, nil
	table.saveIfConfirmed(call)
}

// hasValueStepsOf compares PublicStep and PrivateStep, which the request's digest does not cover. A record names an
// unchanged value by the step that stores it, and another history may have reached the same bytes at another step.
func (call *call) hasValueStepsOf(recheck *Task) bool {
	return call.PublicStep == recheck.PublicStep && call.PrivateStep == recheck.PrivateStep
}

// hasModelOf reports whether the run's recorded history allows the call's model at its step: the model is
// the current one, or was replaced when the highest clock was such that the step could be in flight.
func (call *call) hasModelOf(recheck *Task) bool {
	return call.ModelDigest == recheck.ModelDigest ||
		slices.ContainsFunc(recheck.ModelChanges, func(change *pb.ModelChange) bool {
			return call.ModelDigest == change.GetPreviousDigest() && int32(call.Step) <= change.GetMaxStep()+1
		})
}

func (table *Table) discardCall(id uint64) {
	if call := table.calls[id]; call != nil {
		table.abortCall(call)
	}
	table.discardedIDs = append(table.discardedIDs, id)
	table.addAction(ActionSendMessage, nil)
}

// returnRecheck requests a refused recheck again. Its call stays unverified, and keeps its result.
func (table *Table) returnRecheck(recheck *Task) {
	table.endRecheck(table.calls[recheck.CallID])
	table.returnedRecheckIDs = append(table.returnedRecheckIDs, recheck.CallID)
	table.addAction(ActionSendMessage, nil)
}

func (table *Table) endRecheck(call *call) {
	if call.recheck != nil {
		table.setPhase(call.recheck, phaseReported)
		table.addAction(ActionRelease, call.recheck)
		call.recheck = nil
	}
}
