package calltable

import (
	"outstep/internal/pb"
	"outstep/internal/world"
)

// A response may name a child that its request does not show. The record then depends on a step that is not part of its
// input: one that is unsaved, or that a rollback can remove unnoticed because the coordinator has not used it yet. So
// each time the call gets a generation, its record waits for two things, in this order:
//
//  1. The coordinator confirms that it has used the births of the named children, or every step that could have them.
//     No history of this generation can differ in that.
//  2. The driver looks the children up.
//
// The call is reported as a success before that, which frees its slot. If the lookup differs from what the response's
// judgment assumed, the call is discarded. Its step's next call is judged at once, like any invalid response.

// NameCheck is step 2 for one call in one generation. It is immutable.
type NameCheck struct {
	Children   []world.NamedChild
	Generation uint64
	call       *call
}

// SetNamedChildren precedes the FinishCall of a response that depends on children.
func (table *Table) SetNamedChildren(task *Task, children []world.NamedChild) {
	if task.call != nil {
		task.call.namedChildren, task.call.isUndecided = children, len(children) > 0
	}
}

// reportUndecided begins step 1 if the call has a generation and a record.
func (table *Table) reportUndecided(call *call) {
	if call.isUndecided && call.validity == validityConfirmed && call.record != nil {
		result := &pb.UndecidedResult{CallId: call.CallID}
		for _, child := range call.namedChildren {
			result.ChildIds = append(result.ChildIds, child.ID)
		}
		table.undecidedResults = append(table.undecidedResults, result)
		table.addAction(ActionSendMessage, nil)
	}
}

// startNameCheck follows a confirmation of a call that has a generation.
func (table *Table) startNameCheck(call *call) {
	if call.isUndecided && call.record != nil && call.nameCheck == nil {
		call.nameCheck = &NameCheck{call.namedChildren, call.generation, call}
		table.actions = append(table.actions, Action{Kind: ActionCheckNames, Task: call.Task, Check: call.nameCheck})
	}
}

// IsCheckCurrent reports whether a record still waits for FinishNameCheck of check.
func (*Table) IsCheckCurrent(check *NameCheck) bool {
	return check.call.nameCheck == check && check.call.validity == validityConfirmed && check.call.record != nil
}

// FinishNameCheck reports whether the shards agree with each of check.Children.
func (table *Table) FinishNameCheck(check *NameCheck, isEqual bool) {
	switch call := check.call; {
	case !table.IsCheckCurrent(check):
	case isEqual:
		call.isUndecided, call.nameCheck = false, nil
		table.saveIfConfirmed(call)
	default:
		table.discardCall(call.CallID)
	}
}
