package coordinator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world/provenance"
)

// This file carries out the decisions of package provenance. A worker reports an unlisted responder twice: with the
// call's outcome, so that a refused response counts as a failure of its endpoint, and whenever the result could
// otherwise be saved. The second report follows each recheck, so a failover loses nothing.

// heldResult waits for its responder to be listed. call is zero if only the responder is of interest.
type heldResult struct {
	call      dispatch.Assignment
	responder *pb.Responder
}

type provenanceState struct {
	// heldResults is empty unless the run is in Core.runsWithHeldResults, where it may be listed twice.
	heldResults []heldResult
	// isUpdating is set from updateProvenance until tasks have the new description.
	isUpdating     bool
	revertDetector provenance.RevertDetector
}

// checkResponder returns report, or a failure in its place if the response must not be saved.
func (core *Core) checkResponder(worker dispatch.WorkerID, report *pb.CallReport) *pb.CallReport {
	if report.GetResponder() == nil {
		return report
	}
	call := dispatch.Assignment{Worker: worker, Call: dispatch.CallID(report.GetCallId())}
	uid, step, _ := core.dispatcher.LocateCall(call.Worker, call.Call)
	run, responder := core.runs[uid], report.GetResponder()
	if run == nil {
		return report
	}
	decision := core.classifyResponder(run, responder)
	isProbe := run.reuse != nil && run.reuse.probe == step
	if isProbe {
		core.holdResult(run, heldResult{responder: responder})
	} else if decision <= provenance.Add {
		return report
	}
	core.canceledResults = append(core.canceledResults, call)
	failure := proto.CloneOf(report)
	failure.Outcome = pb.Outcome_OUTCOME_CANCELED
	if decision >= provenance.EarlierVersion {
		failure.Outcome, failure.IsEndpointFault = pb.Outcome_OUTCOME_INVALID, true
		failure.Error = provenance.DescribeOutage(core.catalog.Get(uid), responder)
	}
	return failure
}

// classifyResponder pauses the run if its decision is Pause.
func (core *Core) classifyResponder(run *activeRun, responder *pb.Responder) provenance.Decision {
	entry := core.catalog.Get(run.uid)
	decision := provenance.Classify(entry, responder)
	if decision == provenance.EarlierVersion && run.revertDetector.ObserveEarlierVersion(
		core.now, run.load.sumProgress().GetSavedSteps(), entry.GetSpec().GetModel(), responder) {
		decision = provenance.Pause
	}
	if decision == provenance.Pause {
		core.pauseForConsent(run, func(entry *pb.Run) { provenance.PauseForVersion(entry, responder) })
	}
	return decision
}

// pauseForConsent saves the pause that edit makes. It does not if the settings or the provenance change before calls
// have stopped, or if the run is stopping for another reason. The cause then recurs, unless it has been removed.
func (core *Core) pauseForConsent(run *activeRun, edit func(entry *pb.Run)) {
	if run.pendingStopCount > 0 {
		return
	}
	earlier, onDone := core.catalog.Get(run.uid), run.countPendingStop(ignoreResult)
	core.afterCallsStop(run.uid, pb.RunState_RUN_STATE_PAUSED, onDone, func() {
		onDone(nil)
		current := core.catalog.Get(run.uid)
		if proto.Equal(earlier.GetSpec().GetModel(), current.GetSpec().GetModel()) &&
			proto.Equal(earlier.GetProvenance(), current.GetProvenance()) {
			core.editEntry(run.uid, edit)
			core.logger.Warn("pausing run", "run", current.GetName(), "reason", core.catalog.Get(run.uid).GetReason())
		}
	})
}

func (core *Core) handleHeldResult(worker dispatch.WorkerID, held *pb.HeldResult) {
	call := dispatch.Assignment{Worker: worker, Call: dispatch.CallID(held.GetCallId())}
	if uid, _, _ := core.dispatcher.LocateCall(call.Worker, call.Call); core.runs[uid] == nil {
		core.canceledResults = append(core.canceledResults, call)
	} else if held.GetResponder() != nil {
		core.holdResult(core.runs[uid], heldResult{call, held.GetResponder()})
	}
}

func (core *Core) holdResult(run *activeRun, held heldResult) {
	if len(run.heldResults) == 0 {
		core.runsWithHeldResults = append(core.runsWithHeldResults, run)
	}
	run.heldResults = append(run.heldResults, held)
}

// resolveHeldResults precedes each decision of the dispatcher.
func (core *Core) resolveHeldResults() {
	core.runsWithHeldResults = slices.DeleteFunc(core.runsWithHeldResults, func(run *activeRun) bool {
		if core.runs[run.uid] != run {
			return true
		}
		run.endProbe()
		// A model change holds the run until every shard would reveal the loss of its entry.
		if run.load.phase == phaseLoaded && run.holdCount == 0 && !run.isUpdating {
			core.resolveResultsOfRun(run)
		}
		return len(run.heldResults) == 0
	})
}

// resolveResultsOfRun keeps the results that need an update of the entry, and starts one for all of them.
func (core *Core) resolveResultsOfRun(run *activeRun) {
	var unlisted []*pb.Responder
	run.heldResults = slices.DeleteFunc(run.heldResults, func(held heldResult) bool {
		_, _, isHeld := core.dispatcher.LocateCall(held.call.Worker, held.call.Call)
		switch isRefused := core.classifyResponder(run, held.responder) > provenance.Add; {
		case !isRefused && !provenance.IsListed(run.description, held.responder):
			unlisted = append(unlisted, held.responder)
			return false
		case !isRefused && isHeld:
			core.dispatcher.RepeatRecheck(held.call.Worker, held.call.Call)
		default:
			core.dispatcher.DiscardCall(core.now, held.call.Worker, held.call.Call)
			core.canceledResults = append(core.canceledResults, held.call)
		}
		return true
	})
	if len(unlisted) == 0 {
		return
	}
	isProbing := run.description.GetProvenance().GetIsProbing()
	core.updateProvenance(run, func(entry *pb.Run, progress *pb.Progress) {
		if isProbing {
			provenance.AddProbeResult(entry, unlisted[0])
		}
		// One change of the service version at a time, so that each has the clocks at which it took effect.
		for _, responder := range unlisted {
			if responder.GetServiceVersion() == unlisted[0].GetServiceVersion() &&
				provenance.Classify(entry, responder) == provenance.Add {
				provenance.AddResponder(entry, responder, progress)
			}
		}
	})
}

// updateProvenance saves the entry of a loaded run as changed by edit, and then gives it to the workers.
func (core *Core) updateProvenance(run *activeRun, edit func(entry *pb.Run, progress *pb.Progress)) {
	run.isUpdating = true
	update := UpdateRequested{Run: run.uid, Edit: func(entry *pb.Run) error {
		edit(entry, run.load.sumProgress())
		return nil
	}}
	core.updateRun(update, func() bool { return true }, func(Reply) {
		core.afterCommands(func() { run.isUpdating = false })
	})
}

// acceptPendingChange precedes the resume of a loaded run, and returns an error if that is refused.
func (core *Core) acceptPendingChange(run *activeRun, allowsModelChange bool) (err error) {
	if provenance.HasPendingChange(core.catalog.Get(run.uid)) {
		update := UpdateRequested{Run: run.uid, Edit: func(entry *pb.Run) error {
			return provenance.ApplyResume(entry, allowsModelChange, run.load.sumProgress())
		}}
		core.updateRun(update, func() bool { return true }, func(reply Reply) { err = reply.Err })
	}
	return err
}

// lowerModelChanges must be called at the end of a load. No call starts before its entry is saved.
func (core *Core) lowerModelChanges(run *activeRun) {
	if lowestClock := int32(run.schedule.GetLowestSavedClock()); provenance.HasChangeAbove(
		core.catalog.Get(run.uid), lowestClock) {
		core.addHold(run, 1)
		core.editEntry(run.uid, func(entry *pb.Run) { provenance.LowerChanges(entry, lowestClock) })
		core.afterCommands(func() { core.addHold(run, -1) })
	}
}

// isModelChange reports whether after allows responses that before did not, and that a rollback must not forget.
func isModelChange(before, after *pb.Run) bool {
	return len(after.ListAnswerChanges()) != len(before.ListAnswerChanges()) ||
		len(before.GetProvenance().GetServiceVersions()) == 0 && len(after.GetProvenance().GetServiceVersions()) > 0
}
