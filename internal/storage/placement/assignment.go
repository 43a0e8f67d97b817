package placement

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

// IsServerReady reports whether a server has joined, its disk responds, and each replica that the cluster relies on it
// for is ready. Replicas that are moving in or out do not count, so a move takes no server out of a load balancer.
func IsServerReady(report *pb.NodeReport, id uint64, isReplicaReady func(shard int) bool) bool {
	for index, shard := range report.Map.GetShards() {
		if slices.Contains(shard.NodeIds, id) && !isJoining(shard, id) && !isReplicaReady(index) {
			return false
		}
	}
	return IsMember(report.Map, id) && IsDiskResponsive(report.Server)
}

func (c *Core) assignReplicas(replicas map[int]Replica) (placements map[int]consensus.Placement, required []int) {
	placements = map[int]consensus.Placement{}
	var removedIDs []uint64
	hasAllReports, unmappedIDs := true, c.ListUnmappedIDs()
	for _, server := range c.clusterMap.GetServers() {
		if isRemoved(server) {
			removedIDs = append(removedIDs, server.Id)
		} else if c.reports[server.Id] == nil {
			hasAllReports = false
		}
	}
	for index, shard := range c.clusterMap.GetShards() {
		if slices.Contains(shard.NodeIds, c.config.NodeID) || c.isAwaited(index) {
			required = append(required, index)
		} else if _, exists := replicas[index]; !exists {
			continue
		}
		hasExisted := shard.Version > 0 || slices.Contains(c.bootstrappedShards, int32(index))
		placements[index] = consensus.Placement{
			Nodes: shard.NodeIds, MayBootstrap: hasAllReports && !hasExisted, AbandonedNodes: removedIDs,
			PossibleHolders:   c.listPossibleHolders(index, unmappedIDs),
			IsFoundingDelayed: hasExisted && c.uptime < c.config.FoundingDelay,
			WitnessedCommit:   c.evidence.commits[clusterShard{c.clusterMap.ClusterId, index}],
		}
	}
	return placements, required
}

// isAwaited reports whether a shard without a leader counts this node as a member. That happens when its replicas are
// restored to a time before it moved away. They then continue only once this node has answered, if with an empty log.
func (c *Core) isAwaited(index int) bool {
	if c.getRoute(index).GetLeader() != 0 {
		return false
	}
	for _, report := range c.reports {
		if slices.Contains(report.GetRoutes()[int32(index)].GetReplicas(), c.config.NodeID) {
			return true
		}
	}
	return false
}
