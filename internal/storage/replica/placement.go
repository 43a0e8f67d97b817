package replica

import "outstep/internal/storage/consensus"

// replicaSet lists a shard's nodes, the preferred leader first.
type replicaSet = [consensus.MinReplicaCount]uint64

// placeShards spreads replicas and leaders evenly over nodeIDs, which is sorted.
// It is part of the on-disk format: changing it would strand stored shards.
func placeShards(nodeIDs []uint64, shardCount int) []replicaSet {
	nodeCount := len(nodeIDs)
	placement := make([]replicaSet, shardCount)
	for shard := range placement {
		// Replicas take consecutive nodes. If the sets repeat before every node has
		// been first in one, each repetition starts at the next member.
		first, rotation := shard*consensus.MinReplicaCount, 0
		if nodeCount%consensus.MinReplicaCount == 0 {
			rotation = first / nodeCount
		}
		for i := range consensus.MinReplicaCount {
			placement[shard][i] = nodeIDs[(first+(i+rotation)%consensus.MinReplicaCount)%nodeCount]
		}
	}
	return placement
}
