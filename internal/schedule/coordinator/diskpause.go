package coordinator

import (
	"slices"
	"strings"

	"outstep/internal/pb"
)

func isPausedForDisks(entry *pb.Run) bool {
	return entry.GetState() == pb.RunState_RUN_STATE_PAUSED && strings.HasSuffix(entry.GetReason(), pb.DiskPauseSuffix)
}

// hasSpaceToResume requires a quarter more than its reserve on a majority of each shard. Without
// that margin, a run would pause and resume with each compaction.
func hasSpaceToResume(routing *pb.Routing, statuses map[uint64]*pb.NodeStatus) bool {
	lacksSpace := func(node uint64) bool {
		status := statuses[node]
		return status == nil || status.GetFreeDiskBytes() < getDiskReserve(status)/4*5
	}
	for _, route := range routing.GetShards() {
		for _, nodes := range [][]uint64{route.GetReplicas(), route.GetVoters()} {
			if len(nodes) > 0 && len(slices.DeleteFunc(slices.Clone(nodes), lacksSpace)) <= len(nodes)/2 {
				return false
			}
		}
	}
	return true
}

// resumeAfterDiskPause, unlike resumeRun, neither passes a pause step nor accepts a change of the model. If those or a
// budget apply, the run pauses again with their reason.
func (core *Core) resumeAfterDiskPause(run *activeRun) {
	hasRequest := func(request *controlRequest) bool { return request.uid == run.uid }
	if !isPausedForDisks(core.catalog.Get(run.uid)) || run.load.phase != phaseLoaded || run.holdCount > 0 ||
		slices.ContainsFunc(core.pendingControls, hasRequest) {
		return
	}
	core.logger.Info("resuming run, since the disks have space", "run", run.description.GetName())
	core.addHold(run, 1)
	core.saveState(run.uid, pb.RunState_RUN_STATE_RUNNING, "", nil)
	core.afterCommands(func() { core.addHold(run, -1) })
	core.stopAtLastStep(run)
}
