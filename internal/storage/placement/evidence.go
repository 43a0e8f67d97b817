package placement

import (
	"slices"

	"outstep/internal/pb"
)

// Emptied disks and block-level snapshots cannot show what they have lost, but a worker that has outlived them knows
// some of it. Its evidence only makes this server wait for others, and is dropped once the shards have leaders.
type workerEvidence struct {
	// The keys have the cluster id, because an empty server has yet to learn its own.
	serverIDs       map[uint64][]uint64
	formerAddresses map[uint64][]string
	commits         map[clusterShard]*pb.LogPosition
}

func newWorkerEvidence() workerEvidence {
	return workerEvidence{map[uint64][]uint64{}, map[uint64][]string{}, map[clusterShard]*pb.LogPosition{}}
}

type clusterShard struct {
	clusterID uint64
	shard     int
}

// HandleEvidence records what a worker that has just connected remembers of its cluster.
func (c *Core) HandleEvidence(evidence *pb.ClusterEvidence) {
	clusterID := evidence.GetClusterId()
	c.evidence.serverIDs[clusterID] = sortUnion(c.evidence.serverIDs[clusterID], evidence.GetServerIds())
	c.evidence.formerAddresses[clusterID] = sortUnion(
		c.evidence.formerAddresses[clusterID], evidence.GetFormerAddresses())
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
		clear(c.evidence.formerAddresses)
	}
}

// isRemovalWitnessed reports whether a worker has seen a map in which this member is removed. Workers know only the
// addresses of removed servers, so an address that an earlier server had proves nothing.
func (c *Core) isRemovalWitnessed(member *pb.Server) bool {
	return slices.Contains(c.evidence.formerAddresses[c.clusterMap.ClusterId], member.Address) &&
		!slices.Contains(listFormerAddresses(c.clusterMap), member.Address)
}
