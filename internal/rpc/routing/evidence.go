package routing

import (
	"maps"

	"outstep/internal/pb"
)

// recordCommits keeps the latest positions, not the greatest, so that they follow a deliberate rollback.
func (tables *watchedTables) recordCommits(clusterID uint64, commits map[int32]*pb.LogPosition) {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	if clusterID == tables.clusterID.Load() {
		maps.Copy(tables.commits, commits)
	}
}

func (tables *watchedTables) buildEvidence() *pb.ClusterEvidence {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	return &pb.ClusterEvidence{
		ClusterId: tables.clusterID.Load(), ServerIds: tables.directory.ListServerIDs(),
		Commits: maps.Clone(tables.commits),
	}
}
