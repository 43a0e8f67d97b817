package replica

import (
	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

// ListCommits returns pb.Routing.Commits for a table of this server.
func (h *Host[M]) ListCommits() map[int32]*pb.LogPosition {
	commits := map[int32]*pb.LogPosition{}
	for shard, group := range h.groups.getCurrent() {
		if group.view.Load().IsLeading {
			// The term is read first, so an entry that is applied in between cannot make the position too great.
			current := group.machines.getCurrent()
			commits[int32(shard)] = &pb.LogPosition{Term: current.GetAppliedTerm(), Index: current.GetAppliedIndex()}
		}
	}
	return commits
}

// HandleEvidence records what a worker remembers of its cluster.
func (h *Host[M]) HandleEvidence(evidence *pb.ClusterEvidence) {
	if evidence.GetClusterId() == 0 {
		return
	}
	h.reporter.useCore(func(core *placement.Core) { core.HandleEvidence(evidence) })
	h.reporter.isStale.Notify()
}
