package placement

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

// IsServerReady reports whether a server has joined, hears a peer, its disk responds, and each replica that its map
// relies on it for is ready. Those that are moving in or out do not count, so a move takes no server out of a load
// balancer. The map can be trusted for this only once State.MayLackReplicas is false.
func IsServerReady(report *pb.NodeReport, id uint64, isReplicaReady func(shard int) bool) bool {
	for index, shard := range report.Map.GetShards() {
		if slices.Contains(shard.NodeIds, id) && !isJoining(shard, id) && !isReplicaReady(index) {
			return false
		}
	}
	return IsMember(report.Map, id) && IsDiskResponsive(report.Server) && len(report.HeardNodeIds) > 0
}

// updateReadiness completes own, which has not been published yet.
func (c *Core) updateReadiness(own *pb.NodeReport, replicas map[int]Replica) {
	if c.mayLackReplicas && c.clusterMap != nil {
		c.mayLackReplicas = false
		for index := range c.clusterMap.Shards {
			c.mayLackReplicas = c.mayLackReplicas || !replicas[index].IsReady && c.mayMissLocalReplica(index)
		}
	}
	own.Server.IsReady = !c.mayLackReplicas &&
		IsServerReady(own, c.config.NodeID, func(shard int) bool { return replicas[shard].IsReady })
}

// mayMissLocalReplica reports whether the shard may have lost a voter with this server's disk. Only its leader can
// tell: the map may be stale, and does not show which end of a move votes.
func (c *Core) mayMissLocalReplica(index int) bool {
	route, id := c.getRoute(index), c.config.NodeID
	requiredCount := getMinVoterCount(c.clusterMap.Shards[index])
	if slices.Contains(route.GetVoters(), id) {
		requiredCount++
	}
	return !route.GetIsFromLeader() || slices.Contains(route.Replicas, id) && len(route.Voters) < requiredCount
}

func (c *Core) assignReplicas(replicas map[int]Replica) (placements map[int]consensus.Placement, required []int) {
	placements = map[int]consensus.Placement{}
	var removedIDs []uint64
	hasAllReports, unmappedIDs, links := true, c.ListUnmappedIDs(), c.findBrokenLinks()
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
		hasExisted := c.hasExisted(index)
		placements[index] = consensus.Placement{
			Nodes: shard.NodeIds, MayBootstrap: hasAllReports && !hasExisted, AbandonedNodes: removedIDs,
			RecoveryCount:     c.clusterMap.RecoveryCount,
			IsRecoverySource:  shard.SourceBootId == c.config.BootID,
			PossibleHolders:   c.listPossibleHolders(index, unmappedIDs),
			IsRecoveryDelayed: hasExisted && c.uptime < c.config.QuorumRecoveryDelay,
			WitnessedCommit:   c.evidence.commits[clusterShard{c.clusterMap.ClusterId, index}],
			UnlinkedNodes:     c.listUnlinkedNodes(index, links),
		}
	}
	return placements, required
}

func (c *Core) hasExisted(index int) bool {
	return c.clusterMap.Shards[index].Version > 0 || slices.Contains(c.bootstrappedShards, int32(index))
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
