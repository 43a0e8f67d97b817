package coordinator

import (
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

// deleteRun hides a visible run whose calls have stopped, and drops it unless pending is set.
func (core *Core) deleteRun(request *controlRequest, pending *pb.PendingDeletion, onDone func()) {
	uid := request.uid
	core.logger.Info("run ended", "run", core.catalog.Get(uid).GetName(), "state", pb.RunState_RUN_STATE_DELETING)
	core.editEntry(uid, func(entry *pb.Run) {
		catalog.AddRequestID(entry, request.condition)
		if pending != nil {
			entry.PendingDeletion = proto.CloneOf(pending)
			entry.PendingDeletion.PreviousState = entry.GetState()
		}
		entry.State = pb.RunState_RUN_STATE_DELETING
	})
	if run := core.runs[uid]; run != nil {
		core.deactivateRun(run)
	}
	core.dropRun(uid, onDone)
}

// finishDeletion does nothing unless the run has a pending deletion.
func (core *Core) finishDeletion(uid world.RunUID, onDone func()) {
	if core.catalog.Get(uid).GetPendingDeletion() == nil {
		onDone()
		return
	}
	core.editEntry(uid, func(entry *pb.Run) { entry.PendingDeletion = nil })
	core.dropRun(uid, onDone)
}

// dropRun removes an invisible run, unless its deletion is pending. Shard 0 is last, so the catalog entry remains for
// the next coordinator until all records are gone.
func (core *Core) dropRun(uid world.RunUID, onDone func()) {
	command := &pb.Command{Kind: &pb.Command_DropRun{DropRun: uint64(uid)}}
	entry := core.catalog.Get(uid)
	if hasNewUsage := core.keepGroupUsage(entry); core.keepRequestIDs(entry) || hasNewUsage {
		core.proposeRoster()
	}
	if entry.GetPendingDeletion() != nil {
		core.logger.Info("keeping the records of a deleted run for the archive; `outstep delete "+uid.FormatKeptID()+
			"` discards them", "run", entry.GetName())
		onDone()
		return
	}
	core.afterCommands(func() {
		core.afterStagingCheck(uid, func() {
			core.proposeToOtherShards(nil, func(int) *pb.Command { return command }, func() {
				core.catalog.Remove(uid)
				core.proposeCommand(command)
				onDone()
			})
		})
	})
}
