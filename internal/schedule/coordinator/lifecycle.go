package coordinator

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

// No state change holds a lock, so a run that waits delays no other. Instead, each change
// checks its transition again after every wait, and takes effect when it is proposed.

const requestedPauseReason = "paused on request"

func ignoreResult(error) {}

// putEntry saves entry, which it takes over, with the current ledger of an active run.
func (core *Core) putEntry(entry *pb.Run) {
	run := core.runs[world.RunUID(entry.GetUid())]
	if run != nil {
		entry.Ledger = core.prepareLedger(run)
	}
	if run != nil && !entry.IsActive() {
		entry.RecordFinalUsage(run.load.sumProgress())
	}
	core.addEndedUsage(core.catalog.Get(world.RunUID(entry.GetUid())), -1)
	core.addEndedUsage(entry, 1)
	core.catalog.Put(entry)
	core.proposeCommand(&pb.Command{Kind: &pb.Command_PutRun{PutRun: entry}})
	if run != nil {
		core.afterCommands(func() { run.schedule.HandleLedgerSaved(entry.GetLedger()) })
	}
}

func (core *Core) editEntry(uid world.RunUID, edit func(entry *pb.Run)) {
	entry := proto.CloneOf(core.catalog.Get(uid))
	edit(entry)
	core.putEntry(entry)
}

func (core *Core) saveState(uid world.RunUID, state pb.RunState, reason string, rejectedResponse []byte) {
	core.editEntry(uid, func(entry *pb.Run) {
		entry.State, entry.Reason, entry.RejectedResponse = state, reason, rejectedResponse
	})
}

func (core *Core) savePause(uid world.RunUID, reason string, rejectedResponse []byte) {
	core.logger.Warn("pausing run", "run", core.catalog.Get(uid).GetName(), "reason", reason)
	core.saveState(uid, pb.RunState_RUN_STATE_PAUSED, reason, rejectedResponse)
}

// needsTransition reports whether the run must change to state. If not, it calls onDone.
func (core *Core) needsTransition(uid world.RunUID, state pb.RunState, onDone func(error)) bool {
	isChange, err := catalog.CheckTransition(core.catalog.Get(uid), state)
	if !isChange {
		onDone(err)
	}
	return isChange
}

func (event StateRequested) applyTo(core *Core) {
	request := &controlRequest{event.Request, event.Run, pauseControl, event.Condition}
	if event.State == pb.RunState_RUN_STATE_CANCELED || event.State == pb.RunState_RUN_STATE_DELETING {
		request.kind = endControl
	}
	if !core.admitControl(request) {
		return
	}
	onDone := func(err error) { core.finishControl(request, Reply{Err: err}) }
	switch run := core.runs[event.Run]; {
	case event.State == pb.RunState_RUN_STATE_DELETING && core.isStaging(event.Run): // See afterStagingCheck.
		core.saveEnd(event.Run, event.State)
		core.dropRun(event.Run, func() { onDone(nil) })
	case event.FinishesDeletion:
		core.finishDeletion(event.Run, func() { onDone(nil) })
	case event.State != pb.RunState_RUN_STATE_RUNNING:
		core.stopRun(request, event, run.countPendingStop(onDone))
	case run != nil && run.pendingStopCount > 0: // That stop was decided first, so it must not be saved last.
		core.afterBarrier(run, func() { core.resumeRun(request, event.AllowsModelChange, onDone) })
	default:
		core.resumeRun(request, event.AllowsModelChange, onDone)
	}
}

// afterCallsStop calls saveChange once no further call of the run can start, so none starts after
// a reader has seen the new state. If the transition is a no-op or is refused, it calls onDone instead.
func (core *Core) afterCallsStop(uid world.RunUID, state pb.RunState, onDone func(error), saveChange func()) {
	if !core.needsTransition(uid, state, onDone) {
		return
	}
	run := core.runs[uid]
	if run == nil {
		saveChange()
		return
	}
	core.addHold(run, 1)
	core.afterBarrier(run, func() {
		if core.needsTransition(uid, state, onDone) {
			saveChange()
		}
		core.addHold(run, -1)
	})
}

// countPendingStop increments pendingStopCount until its result, which wraps onDone, is called. run may be nil.
func (run *activeRun) countPendingStop(onDone func(error)) func(error) {
	if run == nil {
		return onDone
	}
	run.pendingStopCount++
	return func(err error) {
		run.pendingStopCount--
		onDone(err)
	}
}

// pauseRun saves a pause that no client has requested. It does not change the reason of a run that is already paused.
// If the model settings change before the barrier ends, the run continues, and pauses only if the cause recurs.
func (core *Core) pauseRun(run *activeRun, reason string, rejectedResponse []byte) {
	model := run.description.GetSpec().GetModel()
	onDone := run.countPendingStop(ignoreResult)
	core.afterCallsStop(run.uid, pb.RunState_RUN_STATE_PAUSED, onDone, func() {
		onDone(nil)
		if proto.Equal(model, core.catalog.Get(run.uid).GetSpec().GetModel()) {
			core.savePause(run.uid, reason, rejectedResponse)
			return
		}
		core.addHold(run, 1) // The dispatcher gets the settings only once they are saved.
		core.afterCommands(func() { core.addHold(run, -1) })
	})
}

func (core *Core) resumeRun(request *controlRequest, allowsModelChange bool, onDone func(error)) {
	uid := request.uid
	core.afterHistoryCheck(uid, func(found *Inconsistency) {
		if !core.continueControl(request) || !core.needsTransition(uid, pb.RunState_RUN_STATE_RUNNING, onDone) {
			return
		}
		run := core.runs[uid]
		resumeErr := core.catalog.Get(uid).CheckBudgets(run.load.sumProgress())
		if cause := run.schedule.DescribeGroupExhaustion(); resumeErr == nil && cause != "" {
			resumeErr = errors.New(cause)
		}
		if found != nil {
			resumeErr = errors.New(found.FormatReason(run.description))
		} else if resumeErr != nil && run.schedule.IsIdleUntil(run.getFinalStep()) {
			resumeErr = nil // If an agent wakes, the budget pauses the run again.
		}
		if resumeErr == nil {
			resumeErr = core.acceptPendingChange(run, allowsModelChange)
		}
		if resumeErr != nil {
			name := run.description.GetName()
			onDone(catalog.NewRefusal(catalog.WrongState, "run %q cannot resume: %s", name, resumeErr))
			return
		}
		if core.isAtPauseStep(run) {
			core.savePauseStep(run, 0)
		}
		// Calls wait for the commit, since readers see the run paused until then.
		core.addHold(run, 1)
		core.editEntry(uid, func(entry *pb.Run) {
			entry.State, entry.Reason, entry.RejectedResponse = pb.RunState_RUN_STATE_RUNNING, "", nil
			catalog.AddRequestID(entry, request.condition) // Atomically, or a repetition could pass the pause step.
		})
		core.afterCommands(func() { core.addHold(run, -1) })
		onDone(nil)
	})
}

func (core *Core) saveEnd(uid world.RunUID, state pb.RunState) {
	core.logger.Info("run ended", "run", core.catalog.Get(uid).GetName(), "state", state)
	core.saveState(uid, state, "", nil)
	if run := core.runs[uid]; run != nil {
		core.deactivateRun(run)
	}
}

// stopRun pauses, cancels or deletes a run. The last two abort its calls.
func (core *Core) stopRun(request *controlRequest, event StateRequested, onDone func(error)) {
	uid, state := request.uid, event.State
	onUnchanged := func(err error) {
		if err == nil && isPausedForDisks(core.catalog.Get(uid)) && core.continueControl(request) {
			core.savePause(uid, requestedPauseReason, nil) // This one must not end by itself.
		}
		onDone(err)
	}
	core.afterCallsStop(uid, state, onUnchanged, func() {
		switch {
		case !core.continueControl(request):
		case state == pb.RunState_RUN_STATE_PAUSED:
			core.savePause(uid, requestedPauseReason, nil)
		case state == pb.RunState_RUN_STATE_CANCELED:
			core.saveEnd(uid, state)
		default:
			core.deleteRun(request, event.PendingDeletion, func() { onDone(nil) })
			return
		}
		onDone(nil)
	})
}
