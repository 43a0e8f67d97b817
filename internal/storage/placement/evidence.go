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
		if c.evidence.commits[key].IsBefore(commit) {
			c.evidence.commits[key] = commit
		}
	}
}

// dropObsoleteEvidence keeps a commit until the local replica is ready, since a leader has then checked its disk.
func (c *Core) dropObsoleteEvidence() {
	hasAllLeaders := true
	for shard := range c.config.ShardCount {
		if id := c.config.NodeID; !c.lacksReplica(id, shard) &&
			!slices.Contains(c.getServerReport(id).UnreadyShards, int32(shard)) {
			delete(c.evidence.commits, clusterShard{c.clusterMap.GetClusterId(), shard})
		}
		hasAllLeaders = hasAllLeaders && c.getRoute(shard).HasLeader()
	}
	if hasAllLeaders {
		clear(c.evidence.serverIDs)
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
