package coordinator

import (
	"cmp"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

const inconsistencyPrefix = "saved steps were lost or rolled back"

func (found *Inconsistency) isRepairable(entry *pb.Run) bool {
	return !found.isPanic && found.CommonStep >= world.Step(entry.GetSpec().GetFirstStep())
}

// FormatReason returns the cause, and what the user can do about it.
func (found *Inconsistency) FormatReason(entry *pb.Run) string {
	var remedy string
	switch {
	case found.isPanic:
		return found.Cause
	case !found.isRepairable(entry):
		remedy = "put back its newer data directories, or use `outstep restore` in a cluster without this run"
	case entry.GetState() == pb.RunState_RUN_STATE_CANCELED:
		remedy = fmt.Sprintf("only the steps up to %d can be read or forked", found.CommonStep)
	default:
		remedy = fmt.Sprintf("`outstep rewind %s` returns every agent to step %d", entry.GetName(), found.CommonStep)
	}
	return fmt.Sprintf("%s: %s; %s", inconsistencyPrefix, found.Cause, remedy)
}

// refuseHistory pauses a run without loading it. No call or recheck of it starts.
func (core *Core) refuseHistory(run *activeRun, found *Inconsistency) {
	core.endLoad(run.load)
	run.load.phase = phaseOpening
	saveRefusal := func() {
		if run.load.phase != phaseEnded {
			run.load.phase, run.load.inconsistency = phaseInconsistent, found
			core.savePause(run.uid, found.FormatReason(run.description), nil)
			core.addHold(run, 0)
			core.runLoadCallbacks(run)
		}
	}
	if core.catalog.Get(run.uid).GetState() == pb.RunState_RUN_STATE_RUNNING {
		core.afterBarrier(run, saveRefusal) // Workers may hold tasks of the previous coordinator.
	} else {
		saveRefusal()
	}
}

// afterHistoryCheck passes the current inconsistency of a run, or nil, to callback.
func (core *Core) afterHistoryCheck(uid world.RunUID, callback func(*Inconsistency)) {
	core.auditCompletedRun(uid, func() {
		core.afterLoad(uid, func() {
			if run := core.runs[uid]; run != nil && run.load.phase == phaseInconsistent {
				callback(run.load.inconsistency)
			} else {
				callback(nil)
			}
		})
	})
}

// auditCompletedRuns takes one run at a time, so that their number does not delay a failover.
func (core *Core) auditCompletedRuns(uids []world.RunUID) {
	if len(uids) > 0 {
		core.auditCompletedRun(uids[0], func() { core.auditCompletedRuns(uids[1:]) })
	}
}

// auditCompletedRun pauses a run that the catalog lists as completed, but the shards do not.
func (core *Core) auditCompletedRun(uid world.RunUID, onDone func()) {
	entry := core.catalog.Get(uid)
	if entry.GetState() != pb.RunState_RUN_STATE_COMPLETED {
		onDone()
		return
	}
	core.readLineages(nil, uid, func(shards []*pb.Progress) {
		isIntact := CheckLineages(entry.GetSpec(), shards) == nil && !entry.HasLostCompletion(pb.SumProgress(shards))
		// The shards are read at different times, between which an extension may have begun and completed.
		current := core.catalog.Get(uid)
		if !isIntact && current.GetState() == pb.RunState_RUN_STATE_COMPLETED &&
			current.GetSpec().GetSteps() == entry.GetSpec().GetSteps() {
			core.savePause(uid, pb.LostCompletionReason, nil)
			core.activateRun(core.catalog.Get(uid))
		}
		onDone()
	})
}

func (event RewindRequested) applyTo(core *Core) {
	request := &controlRequest{event.Request, event.Run, rewindControl, event.Condition}
	sendReply := func(reply Reply) { core.finishControl(request, reply) }
	if event.DryRun {
		sendReply = core.sendReply
	} else if !core.admitControl(request) {
		return
	}
	core.afterHistoryCheck(event.Run, func(found *Inconsistency) {
		if !event.DryRun && !core.continueControl(request) {
			return
		}
		reply, entry := Reply{Request: event.Request, Rewind: &pb.RewindResponse{}}, core.catalog.Get(event.Run)
		_, reply.Err = catalog.CheckTransition(entry, pb.RunState_RUN_STATE_PAUSED)
		switch {
		case reply.Err != nil || found == nil:
		case !found.isRepairable(entry):
			reply.Err = catalog.NewRefusal(catalog.WrongState, "%s", found.FormatReason(entry))
		default:
			run, spec := core.runs[event.Run], entry.GetSpec()
			keptCount := (int64(found.CommonStep) - int64(spec.GetFirstStep())) * int64(spec.GetAgentCount())
			if spec.HasBirths() {
				keptCount = 0 // Only the shards can count them, so the caller subtracts them.
			}
			reply.Rewind = &pb.RewindResponse{
				Inconsistency: found.Cause, Step: int32(found.CommonStep),
				DiscardedSteps: run.load.sumProgress().GetSavedSteps() - keptCount,
			}
			if !event.DryRun {
				core.rewindRun(run, reply, sendReply)
				return
			}
		}
		sendReply(reply)
	})
}

// rewindRun needs no transaction: if it is interrupted, the next load checks the shards again.
func (core *Core) rewindRun(run *activeRun, reply Reply, sendReply func(Reply)) {
	load, step := run.load, world.Step(reply.Rewind.GetStep())
	countKey := "discarded_steps"
	if run.description.GetSpec().HasBirths() {
		countKey = "saved_steps"
	}
	core.logger.Warn("rewinding run", "run", run.description.GetName(), "step", step,
		countKey, reply.Rewind.GetDiscardedSteps())
	load.phase, load.generation = phaseOpening, core.drawGeneration(step)
	core.editEntry(run.uid, func(entry *pb.Run) {
		entry.RewindGeneration, entry.Reason = load.generation.GetId(), fmt.Sprintf("rewound to step %d", step)
		catalog.CloseSteps(entry, load.sumProgress().GetMaxStep()) // A shard's lowest clock may have fallen.
		entry.ClosedInputStep = max(entry.GetClosedInputStep(),
			min(load.sumProgress().GetMaxStep()+1, cmp.Or(entry.GetPauseStep(), entry.GetSpec().GetSteps())))
	})
	buildCommand := func(shard int) *pb.Command {
		return &pb.Command{Kind: &pb.Command_RewindRun{RewindRun: &pb.RewindRun{
			RunUid: uint64(run.uid), Generation: load.generation,
			PreviousGeneration: load.feeds[shard].progress.GetGeneration(),
			InputCount:         load.feeds[0].progress.GetInputs().GetCount(),
		}}}
	}
	core.proposeToAllShards(load, buildCommand, func() { core.startLoad(run) })
	core.afterLoad(run.uid, func() {
		switch run.load.phase {
		case phaseInconsistent:
			reply.Err = catalog.NewRefusal(catalog.WrongState, "a shard changed during the rewind: %s",
				run.load.inconsistency.FormatReason(run.description))
		case phaseEnded:
			reply.Err = catalog.NewRefusal(catalog.WrongState, "the run ended during the rewind")
		}
		sendReply(reply)
	})
}
