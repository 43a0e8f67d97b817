package routing

import (
	"maps"

	"outstep/internal/pb"
)

// recordCommits takes the commits of a stream that was opened with sent, and reports whether it must be reopened.
//
// A lower position may come from a deposed leader or a delayed message, or may follow a deliberate rollback. A server
// sends one below sent only after a quorum has confirmed it, so only that value can be lowered.
func (tables *watchedTables) recordCommits(
	clusterID uint64, commits map[int32]*pb.LogPosition, sent *pb.ClusterEvidence,
) (needsConfirmation bool) {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	if clusterID != tables.clusterID.Load() {
		return false
	}
	for shard, commit := range commits {
		if known := tables.commits[shard]; !commit.IsBefore(known) || known == sent.Commits[shard] {
			tables.commits[shard] = commit
		} else {
			needsConfirmation = true
		}
	}
	return needsConfirmation
}

func (tables *watchedTables) buildEvidence() *pb.ClusterEvidence {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	return &pb.ClusterEvidence{
		ClusterId: tables.clusterID.Load(), ServerIds: tables.directory.ListServerIDs(),
		Commits: maps.Clone(tables.commits), FormerAddresses: tables.directory.ListFormerAddresses(),
	}
}

func buildNoEvidence() *pb.ClusterEvidence { return &pb.ClusterEvidence{} }
