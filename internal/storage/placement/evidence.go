package placement

import (
	"slices"

	"outstep/internal/pb"
)

// Emptied disks and block-level snapshots cannot show what they have lost, but a worker that has outlived them knows
// some of it. Its evidence only makes this server wait for others, and is dropped once the shards have leaders.
type workerEvidence struct {
	// serverIDs and commits are keyed by cluster id, because an empty server has yet to learn its own.
	serverIDs map[uint64][]uint64
	commits   map[clusterShard]*pb.LogPosition
}

type clusterShard struct {
	clusterID uint64
	shard     int
}

// HandleEvidence records what a worker that has just connected remembers of its cluster.
func (c *Core) HandleEvidence(evidence *pb.ClusterEvidence) {
	clusterID := evidence.GetClusterId()
	c.evidence.serverIDs[clusterID] = sortUnion(c.evidence.serverIDs[clusterID], evidence.GetServerIds())
	for shard, commit := range evidence.GetCommits() {
		key := clusterShard{clusterID, int(shard)}
		if known := c.evidence.commits[key]; commit.GetIndex() > known.GetIndex() {
			c.evidence.commits[key] = commit
		}
	}
}

func (c *Core) dropObsoleteEvidence() {
	hasAllLeaders := true
	for shard := range c.config.ShardCount {
		if c.getRoute(shard).HasLeader() {
			delete(c.evidence.commits, clusterShard{c.clusterMap.GetClusterId(), shard})
		} else {
			hasAllLeaders = false
		}
	}
	if hasAllLeaders {
		clear(c.evidence.serverIDs)
		clear(c.evidence.commits)
	}
}

// listEarlierServerIDs returns the servers that workers know and the command line lacks. Those may hold the cluster to
// which this empty server belongs, so it creates none.
func (c *Core) listEarlierServerIDs() (nodeIDs []uint64) {
	for _, knownIDs := range c.evidence.serverIDs {
		nodeIDs = sortUnion(nodeIDs, knownIDs)
	}
	return slices.DeleteFunc(nodeIDs, func(id uint64) bool { return slices.Contains(c.layout.NodeIds, id) })
}
