package calltable

import (
	"maps"
	"slices"

	"outstep/internal/pb"
)

// BuildAnnouncement returns the announcement of a new session, without the worker's id and name.
// A call that has not been reported is listed as unfinished, so the new session receives its outcome.
func (table *Table) BuildAnnouncement() *pb.Announcement {
	var announced []*pb.AnnouncedCall
	for _, call := range table.listCalls(func(*call) bool { return true }) {
		announced = append(announced, &pb.AnnouncedCall{
			CallId: call.CallID, RunUid: uint64(call.Run), Agent: int32(call.Agent), Step: int32(call.Step),
			Finished: call.phase == phaseReported, UrlIndex: call.URLIndex, ModelAddress: call.ModelAddress,
		})
	}
	table.sessionNumber++
	return &pb.Announcement{
		SessionNumber: table.sessionNumber, SlotCount: int32(table.limits.SlotCount),
		Calls: announced, CallCounts: maps.Clone(table.counts.byRun),
	}
}

// ApplyControls handles the fields of a message that follow its tasks.
func (table *Table) ApplyControls(message *pb.CoordinatorMessage) {
	for _, id := range message.GetConfirmedCallIds() {
		if call := table.calls[id]; call != nil &&
			(call.validity == validityPredicted || call.validity == validityGuessed) {
			call.validity = validityConfirmed
			table.saveIfConfirmed(call)
		} else if call != nil && call.validity == validityConfirmed {
			table.startNameCheck(call)
		}
	}
	for _, id := range message.GetCanceledCallIds() {
		if call := table.calls[id]; call != nil {
			table.abortCall(call)
		}
	}
	for _, id := range message.GetExtendedCallIds() {
		if call := table.calls[id]; call != nil && call.isRunning() && call.validity != validityAborted {
			table.addAction(ActionExtend, call.Task)
		}
	}
	if ended := message.GetEndedRunUids(); len(ended) > 0 {
		table.abortCalls(func(call *call) bool { return slices.Contains(ended, uint64(call.Run)) })
		for _, uid := range ended {
			table.counts.endRun(uid)
		}
	}
	for _, uid := range message.GetRevokedRunUids() {
		table.revokeGeneration(uid)
	}
	if message.GetBarrier() != 0 {
		table.setBarrier(message.GetBarrier())
	}
}

// mustPrecedeBarrier reports whether the call could still start, or was aborted and has no report yet.
func (call *call) mustPrecedeBarrier() bool {
	return call.phase < phaseWriting || call.validity == validityAborted && call.phase < phaseFinished
}

func (table *Table) setBarrier(barrier uint64) {
	table.barrier = barrier
	table.abortCalls(func(call *call) bool { return call.phase < phaseLoading })
	table.abortWaitingCalls()
	for _, call := range table.calls {
		if call.mustPrecedeBarrier() && call.blockedBarrier == 0 {
			call.blockedBarrier = barrier
			table.barrierCallCount++
		}
	}
	table.addAction(ActionSendMessage, nil)
}

// ExpireBarrier returns the tasks that precede barrier and have no connection yet. The driver
// calls it shortly after each barrier, so that no slow fetch or dial delays the echo.
func (table *Table) ExpireBarrier(barrier uint64) {
	isLate := func(call *call) bool { return call.blockedBarrier != 0 && call.blockedBarrier <= barrier }
	for _, call := range table.listCalls(isLate) {
		if call.phase < phaseConnecting {
			table.abortCall(call)
		} else if call.phase == phaseConnecting {
			// The coordinator has not canceled the call, so it would wait forever for a result that was dropped.
			table.addAction(ActionRelease, call.Task)
		}
	}
}

// ReturnConnectingCalls ends the attempts that have no connection yet. They are reported as canceled and unbilled.
func (table *Table) ReturnConnectingCalls() {
	for _, call := range table.listCalls(func(call *call) bool { return call.phase == phaseConnecting }) {
		table.addAction(ActionRelease, call.Task)
	}
}

func (table *Table) updateBarrier(call *call) {
	if call.blockedBarrier != 0 && !call.mustPrecedeBarrier() {
		call.blockedBarrier = 0
		table.barrierCallCount--
		if table.barrierCallCount == 0 {
			table.addAction(ActionSendMessage, nil)
		}
	}
}

// Drain returns every task whose call has not begun, now and from now on. Rechecks continue.
func (table *Table) Drain() {
	table.draining = true
	table.abortCalls(func(call *call) bool { return call.phase < phaseConnecting })
	table.addAction(ActionSendMessage, nil)
}

// TakeMessage returns the session's next message, which is a heartbeat if nothing is new.
func (table *Table) TakeMessage() *pb.WorkerMessage {
	message := &pb.WorkerMessage{Draining: table.draining, DiscardedCallIds: table.discardedIDs}
	for _, call := range table.finished {
		if call.isRecordHeld {
			table.addSaveAction(call.shard)
		}
		message.Reports = append(message.Reports, call.report)
		table.markReported(call)
	}
	clear(table.finished)
	table.finished, table.discardedIDs = table.finished[:0], nil
	message.ReturnedRecheckIds, table.returnedRecheckIDs = table.returnedRecheckIDs, nil
	message.HeldResults, table.heldResults = table.heldResults, nil
	message.UndecidedResults, table.undecidedResults = table.undecidedResults, nil
	if table.barrierCallCount == 0 {
		message.Barrier, table.barrier = table.barrier, 0
	}
	return message
}

func (table *Table) markReported(call *call) {
	if !call.report.MayBeBilled() {
		table.counts.removeUnbilledCall(call.Run)
	}
	call.report = nil
	table.setPhase(call.Task, phaseReported)
	table.removeIfComplete(call)
}

func (call *call) isSavedButUnreported() bool {
	return call.validity == validityConfirmed && call.record == nil &&
		call.phase == phaseFinished && call.report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED
}

// EndSession forgets the tasks whose call has not begun and the unconfirmed
// predictions. Every other call loses its generation until it is rechecked.
func (table *Table) EndSession() {
	for _, call := range table.listCalls(func(*call) bool { return true }) {
		call.blockedBarrier, call.isRecordHeld = 0, false
		table.endRecheck(call)
		table.releaseWithheldReport(call)
		switch {
		case !call.hasBegun || call.validity == validityPredicted:
			table.abortCall(call)
			if call.isRunning() {
				table.reportCanceled(call)
			}
			table.markReported(call)
		case call.isSavedButUnreported(): // If announced, it would get a recheck that must fail.
			table.markReported(call)
		case call.validity == validityConfirmed, call.validity == validityGuessed:
			call.validity = validityUnverified
		}
	}
	table.finished = slices.DeleteFunc(table.finished, func(call *call) bool { return call.phase == phaseReported })
	table.discardedIDs, table.returnedRecheckIDs, table.barrier, table.barrierCallCount = nil, nil, 0, 0
	table.heldResults, table.undecidedResults = nil, nil
	clear(table.shards)
}
