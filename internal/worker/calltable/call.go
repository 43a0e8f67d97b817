package calltable

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Below this latency a call is cheap to repeat, so its record may wait for a batched report. A SaveRequest then
// carries several records (journal/worker-overhead.md). Until that report the coordinator counts the call as
// running, so no further task is assigned in place of a held record.
const maxHeldLatencyMicroseconds = 50_000

// guessedBytesFactor relates the memory for the results of guesses to Limits.UnacknowledgedBytes.
const guessedBytesFactor = 4

// validity says whether a call's result may be saved.
type validity uint8

const (
	validityConfirmed  validity = iota // the input matches the saved history of call.generation
	validityPredicted                  // waiting for the coordinator's confirmation
	validityGuessed                    // likewise, but outlives its session
	validityUnverified                 // from an earlier session, or of an unlisted responder; waiting for a recheck
	validityAborted                    // the result is never saved
)

// call is the state of a task that calls the model, as opposed to a recheck.
type call struct {
	*Task
	validity validity
	// These three apply while validity is validityConfirmed. A recheck replaces the task's.
	description *pb.Run
	generation  uint64
	shard       *shard
	recheck     *Task // in progress, or nil

	// requestDigest is set with hasBegun, in BeginCall.
	requestDigest uint64
	hasBegun      bool
	hasSlot       bool
	// blockedBarrier is the first barrier that the call still delays, or 0.
	blockedBarrier uint64

	report    *pb.CallReport
	responder *pb.Responder
	// record is set from a successful FinishCall until it is saved or the call is aborted.
	record []byte
	// withheldBytes is the call's part of shard.withheldBytes.
	withheldBytes int
	// guessedBytes is the size of record if that was set under validityGuessed.
	guessedBytes int
	// isRecordHeld is set if the ActionSave for record follows TakeMessage instead of FinishCall.
	isRecordHeld bool
	// isUndecided is set if namedChildren is not empty, until nameCheck has passed in the call's generation.
	isUndecided   bool
	namedChildren []world.NamedChild
	nameCheck     *NameCheck
}

func (call *call) isRunning() bool {
	return phaseConnecting <= call.phase && call.phase <= phaseRunning
}

// AddTask handles a task of the current session.
func (table *Table) AddTask(task *Task) {
	switch {
	case task.Recheck:
		table.addRecheck(task)
	case table.calls[task.CallID] != nil: // Of several tasks with one id, only the first is reported.
		table.setPhase(task, phaseReported)
		table.addAction(ActionRelease, task)
	default:
		table.addCall(task)
	}
}

func (table *Table) addCall(task *Task) {
	added := &call{
		Task: task, description: task.Description, generation: task.Generation, shard: table.getShard(task.Shard),
	}
	if task.Predicted {
		added.validity = validityPredicted
	} else if task.Guessed {
		added.validity = validityGuessed
	}
	table.calls[task.CallID], task.call = added, added
	table.counts.addCall(task.Run)
	if table.draining || task.Guessed && table.guessedBytes > guessedBytesFactor*table.limits.UnacknowledgedBytes {
		table.abortCall(added)
	} else if table.enqueueTask(task) {
		table.addWaitingCall(added)
		table.grantSlots()
		table.admitTasks()
	}
}

// addWaitingCall keeps the order within a run, in which its tasks also get memory. A task could otherwise
// hold the last slot while it waits for the memory of one that it has overtaken.
func (table *Table) addWaitingCall(added *call) {
	index := len(table.waiting)
	for added.IsUrgent && index > 0 && !table.waiting[index-1].IsUrgent && table.waiting[index-1].Run != added.Run {
		index--
	}
	table.waiting = slices.Insert(table.waiting, index, added)
}

func (table *Table) grantSlots() {
	for len(table.waiting) > 0 {
		if first := table.waiting[0]; first.phase <= phaseLoaded {
			if table.freeSlotCount == 0 {
				return
			}
			table.freeSlotCount--
			first.hasSlot = true
			table.callIfReady(first)
		}
		table.waiting.pop()
	}
}

func (table *Table) callIfReady(call *call) {
	if call.hasSlot && call.phase == phaseLoaded {
		table.setPhase(call.Task, phaseEncoding)
		table.addAction(ActionCall, call.Task)
	}
}

// FinishLoad reports that the task's values are in memory, and that its request has requestBytes.
func (table *Table) FinishLoad(task *Task, requestBytes int) {
	if call := task.call; call != nil && task.phase == phaseLoading {
		table.accountTask(task, -1)
		task.phase, task.RequestBytes = phaseLoaded, requestBytes
		table.accountTask(task, 1)
		table.callIfReady(call)
	}
}

// FailLoad ends a task whose values cannot be fetched. For a recheck, it discards the call.
func (table *Table) FailLoad(task *Task, message string) {
	if task.phase != phaseLoading {
		return
	}
	if call := table.calls[task.CallID]; task.Recheck {
		table.discardCall(task.CallID)
	} else {
		call.report = &pb.CallReport{CallId: task.CallID, Outcome: pb.Outcome_OUTCOME_INPUT_UNAVAILABLE, Error: message}
		table.queueReport(call)
	}
}

// BeginCall reports whether the request, whose body has requestDigest, may be sent.
// If so, the call outlives its session.
func (table *Table) BeginCall(task *Task, requestDigest uint64) bool {
	if task.phase != phaseEncoding {
		return false
	}
	call := task.call
	call.requestDigest, call.hasBegun = requestDigest, true
	table.setPhase(task, phaseConnecting)
	return true
}

// MarkConnected reports that the call has a connection. If ActionRelease came first, the driver sends nothing.
func (table *Table) MarkConnected(task *Task) { table.advanceRunningCall(task, phaseConnected) }

// MarkStarted reports that the writing of the request has begun.
func (table *Table) MarkStarted(task *Task) { table.advanceRunningCall(task, phaseWriting) }

// MarkSent reports that the request has been written and its memory is free. It implies MarkStarted.
func (table *Table) MarkSent(task *Task) { table.advanceRunningCall(task, phaseRunning) }

func (table *Table) advanceRunningCall(task *Task, next phase) {
	if phaseConnecting <= task.phase && task.phase < next {
		table.setPhase(task, next)
		table.updateBarrier(task.call)
	}
}

// FinishCall reports the end of an ActionCall. record is nil unless the attempt succeeded.
func (table *Table) FinishCall(task *Task, report *pb.CallReport, record []byte) {
	if task.phase < phaseEncoding || task.phase > phaseRunning {
		return
	}
	call := task.call
	call.report = report
	if call.validity != validityAborted {
		call.record = record
	}
	if call.validity == validityGuessed {
		call.guessedBytes, table.guessedBytes = len(record), table.guessedBytes+len(record)
	}
	if call.hasUnlistedResult() {
		report.Responder = call.responder
	}
	if record == nil && report.GetOutcome() != pb.Outcome_OUTCOME_CANCELED {
		// The coordinator may respond by backing off or by avoiding this worker.
		defer table.abortWaitingCalls()
	}
	call.selectQueue()
	isOverLimit := call.shard.unacknowledgedBytes+len(record) > table.limits.UnacknowledgedBytes
	call.isRecordHeld = call.isSaving() && !isOverLimit && task.HasBatchedReport &&
		report.GetLatencyMicroseconds() < maxHeldLatencyMicroseconds
	if table.saveIfConfirmed(call) && isOverLimit {
		// The coordinator assigns no task to this slot until it gets the report, so withholding it bounds the
		// unacknowledged bytes.
		table.setPhase(task, phaseWithheld)
		table.updateBarrier(call)
		call.shard.withheld, call.withheldBytes = append(call.shard.withheld, call), len(record)
		call.shard.withheldBytes += call.withheldBytes
	} else {
		table.queueReport(call)
	}
}

// queueReport frees everything but the call's record.
func (table *Table) queueReport(call *call) {
	table.setPhase(call.Task, phaseFinished)
	if !call.hasBegun {
		call.report.Unbilled = true
	}
	if call.hasSlot {
		table.freeSlotCount++
	}
	table.finished = append(table.finished, call)
	table.updateBarrier(call)
	table.addAction(ActionRelease, call.Task)
	table.addAction(ActionSendMessage, nil)
}

// abortCall ensures that the call's result is never saved. The call is still reported: at
// once, or if it is running then by FinishCall, which knows what the attempt has used.
func (table *Table) abortCall(call *call) {
	table.endRecheck(call)
	table.dropRecord(call)
	call.validity = validityAborted
	switch {
	case call.phase < phaseConnecting:
		table.reportCanceled(call)
	case call.isRunning():
		table.addAction(ActionRelease, call.Task)
	}
}

func (table *Table) reportCanceled(call *call) {
	call.report = &pb.CallReport{CallId: call.CallID, Outcome: pb.Outcome_OUTCOME_CANCELED}
	table.queueReport(call)
}

func (table *Table) abortCalls(matches func(*call) bool) {
	for _, call := range table.listCalls(matches) {
		table.abortCall(call)
	}
}

func (table *Table) abortWaitingCalls() {
	for len(table.waiting) > 0 {
		call := table.waiting.pop()
		if call.phase <= phaseLoaded {
			table.abortCall(call)
		}
	}
}

func (table *Table) removeIfComplete(call *call) {
	if call.phase == phaseReported && call.record == nil {
		table.endRecheck(call)
		delete(table.calls, call.CallID)
		call.call = nil
	}
}
