package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

func (event PutRequested) applyTo(core *Core) {
	entry := proto.CloneOf(event.Entry)
	if err := core.catalog.CheckGroup(entry, event.Condition.GetGroup()); err != nil {
		core.sendReply(Reply{Request: event.Request, Err: err})
		return
	}
	existing := core.catalog.FindVisible(entry.GetName())
	if existing == nil && entry.IsVisible() {
		if core.isRequestOfDeletedRun(entry.GetName(), event.Condition.GetRequestId()) {
			core.sendReply(Reply{Request: event.Request, Err: catalog.NewRefusal(catalog.WrongState,
				"this request has already created run %q, which was deleted since", entry.GetName())})
			return
		}
		if err := core.advanceVersion(entry.GetName(), event.Condition); err != nil {
			core.sendReply(Reply{Request: event.Request, Err: err})
			return
		}
		catalog.AddRequestID(entry, event.Condition)
	}
	if existing == nil {
		core.bindOrigin(entry)
		core.putEntry(entry)
		if entry.IsActive() {
			core.activateRun(entry)
			core.runs[world.RunUID(entry.GetUid())].hasNoEarlierCalls = true
		}
	}
	core.sendReply(Reply{Request: event.Request, Run: cmp.Or(existing, entry)})
}

func (core *Core) isStaging(uid world.RunUID) bool {
	entry := core.catalog.Get(uid)
	return entry != nil && entry.GetState() == pb.RunState_RUN_STATE_STAGING
}

func (event SubmissionEnded) applyTo(core *Core) {
	if core.isStaging(event.Run) {
		core.dropRun(event.Run, func() {})
	}
}

// afterStagingCheck calls onUncommitted unless a shard has a generation of a run that the catalog lists as staging.
// Only a visible run gets one, so the catalog was then rolled back, and that shard's records may be the only copy.
// Earlier releases gave none to a restored run that had ended. Their staging entries lack OriginalUid, and are kept if
// another shard has a saved step.
func (core *Core) afterStagingCheck(uid world.RunUID, onUncommitted func()) {
	entry := core.catalog.Get(uid)
	if entry.GetState() != pb.RunState_RUN_STATE_STAGING {
		onUncommitted()
		return
	}
	core.readLineages(nil, uid, func(shards []*pb.Progress) {
		hasGeneration := func(progress *pb.Progress) bool { return progress.GetGeneration() != 0 }
		hasSteps := func(progress *pb.Progress) bool { return progress.GetSavedSteps() > 0 }
		isEarlierRestore := entry.GetOriginalUid() == 0 && slices.ContainsFunc(shards[1:], hasSteps)
		if !isEarlierRestore && !slices.ContainsFunc(shards, hasGeneration) {
			onUncommitted()
			return
		}
		core.logger.Error("keeping the records of an unfinished upload, because shard 0 may have been rolled back; "+
			"put back its newer data directories, or run `outstep delete "+uid.FormatKeptID()+"`",
			"run", entry.GetName())
	})
}

// The catalog entry commits an extension. Every load opens the shards with the entry's last step, so the next one
// finishes an extension that a crash has interrupted, and a generation has one last step on all shards.
//
// An extension therefore needs a new load (reload.go), which also restores the moves that truncatePath has freed.

func (event UpdateRequested) applyTo(core *Core) {
	request := &controlRequest{event.Request, event.Run, settingsControl, event.Condition}
	if event.Condition == nil {
		core.updateRun(event, func() bool { return true }, core.sendReply)
	} else if core.admitControl(request) {
		core.updateRun(event, func() bool { return core.continueControl(request) },
			func(reply Reply) { core.finishControl(request, reply) })
	}
}

func (core *Core) updateRun(event UpdateRequested, mayContinue func() bool, sendReply func(Reply)) {
	entry, err := proto.CloneOf(core.catalog.Get(event.Run)), catalog.ErrNotFound
	if entry.IsVisible() {
		entry.RecordMaxCosts()
		err = event.Edit(entry)
	}
	previous, run := core.catalog.Get(event.Run), core.runs[event.Run]
	changedStep := findFirstChangedStep(previous.GetSpec().GetParamChanges(), entry.GetSpec().GetParamChanges())
	needsLoad := err == nil && (changedStep > 0 || isModelChange(previous, entry) || stopsPrediction(previous, entry))
	if needsLoad && run != nil && run.load.phase < phaseLoaded {
		core.afterLoad(event.Run, func() {
			if mayContinue() {
				core.updateRun(event, mayContinue, sendReply)
			}
		})
		return
	}
	if err == nil && changedStep > 0 {
		err = core.checkOpenStep(event.Run, changedStep)
	}
	if err != nil {
		sendReply(Reply{Request: event.Request, Err: err})
		return
	}
	catalog.AddRequestID(entry, event.Condition)
	isHeld := core.holdForModelChange(entry)
	onDescribed := func() {}
	if changedStep > 0 && run != nil {
		onDescribed = core.keepStepOpen(run, world.Step(changedStep))
	}
	core.closePredictedSteps(run, entry)
	core.putEntry(entry)
	if entry.IsActive() && core.runs[event.Run] == nil {
		core.activateRun(entry) // Its OpenRun follows the entry in the log of shard 0.
		run = core.runs[event.Run]
		run.hasNoEarlierCalls = true
	}
	// No call uses a setting before it is saved.
	core.afterCommands(func() {
		if run != nil && core.runs[event.Run] == run {
			run.description = describeRun(entry)
			run.schedule.SetModel(entry.GetSpec().GetModel())
			run.schedule.SetReruns(core.catalog.Get(event.Run).GetReruns()) // A later reservation counts already.
			run.schedule.SetPriority(entry.GetSpec().GetPriority())
			if !haveEqualCallLimitsAndURLs(previous.GetSpec().GetModel(), entry.GetSpec().GetModel()) {
				core.afterBarrier(run, func() {}) // Workers return the tasks prefetched under the previous ones.
			}
			if isHeld {
				// Every shard would then reveal a rollback of shard 0 that loses the change, as keepStepOpen explains.
				core.afterReopening(run, 0, func() { core.addHold(run, -1) })
			}
			onDescribed()
			core.reloadIfExtended(run)
			core.updateStepCap(run)
		}
	})
	sendReply(Reply{Request: event.Request, Run: entry})
}

func haveEqualCallLimitsAndURLs(first, second *pb.Model) bool {
	return first.GetMaxConcurrentCalls() == second.GetMaxConcurrentCalls() &&
		first.GetMaxCallsPerSecond() == second.GetMaxCallsPerSecond() &&
		first.GetCallsPerEndpoint() == second.GetCallsPerEndpoint() &&
		maps.Equal(first.GetMaxUsagePerSecond(), second.GetMaxUsagePerSecond()) &&
		slices.Equal(first.GetUrls(), second.GetUrls())
}

// holdForModelChange reports whether entry changes the model of an active run, and if so adds a hold.
//
// Rechecks and forks rely on the previous model computing no step above MaxStep + 1. The submission read its progress
// earlier, so MaxStep is raised to the clocks that calls have started from, and none starts until entry is saved.
func (core *Core) holdForModelChange(entry *pb.Run) bool {
	uid := world.RunUID(entry.GetUid())
	run, previous := core.runs[uid], core.catalog.Get(uid)
	if run == nil || !isModelChange(previous, entry) {
		return false
	}
	if run.load.phase == phaseLoaded {
		for _, change := range entry.GetModelChanges()[len(previous.GetModelChanges()):] {
			for agent := range run.load.values.agents {
				change.MaxStep = max(change.MaxStep, int32(run.load.values.agents[agent].clock))
			}
		}
	}
	core.addHold(run, 1)
	return true
}
