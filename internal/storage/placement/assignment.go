package placement

import (
	"slices"

	"outstep/internal/pb"
)

// Assignment is what a local replica must know about the cluster.
type Assignment struct {
	// NodeIDs lists the desired nodes, the preferred leader first.
	NodeIDs []uint64
	// VacantNodeIDs lists the nodes that are known to have no replica of the shard, and to be getting none.
	VacantNodeIDs []uint64
	// IsBootstrapAllowed holds if every server has reported, and none knows the shard to have existed.
	IsBootstrapAllowed bool
}

// IsServerReady reports whether a server has joined, and each replica that the cluster relies on it for is ready.
// Replicas that are moving in or out do not count, so a move takes no server out of a load balancer.
func IsServerReady(clusterMap *pb.ClusterMap, id uint64, isReplicaReady func(shard int) bool) bool {
	for index, shard := range clusterMap.GetShards() {
		if slices.Contains(shard.NodeIds, id) && !isJoining(shard, id) && !isReplicaReady(index) {
			return false
		}
	}
	return IsMember(clusterMap, id)
}

func (c *Core) assignReplicas(replicas map[int]Replica) (assignments map[int]Assignment, obsoleteShards []int) {
	assignments = map[int]Assignment{}
	hasAllReports := !slices.ContainsFunc(listMembers(c.clusterMap), func(server *pb.Server) bool {
		return c.reports[server.Id] == nil
	})
	for index, shard := range c.clusterMap.GetShards() {
		switch replica, exists := replicas[index]; {
		case exists && c.isObsolete(index, replica):
			obsoleteShards = append(obsoleteShards, index)
		case exists || slices.Contains(shard.NodeIds, c.config.NodeID):
			hasExisted := shard.Version > 0 || slices.Contains(c.bootstrappedShards, int32(index))
			assignments[index] = Assignment{
				NodeIDs: shard.NodeIds, VacantNodeIDs: c.listVacantNodes(index),
				IsBootstrapAllowed: hasAllReports && !hasExisted,
			}
		}
	}
	return assignments, obsoleteShards
}

// isObsolete reports whether a local replica can be deleted. The map alone is no proof, since the other replicas may
// have been rolled back to a configuration that needs this one. So a running leader, of a term that this replica has
// not passed, must also report a complete configuration without it.
func (c *Core) isObsolete(index int, replica Replica) bool {
	shard, route := c.clusterMap.Shards[index], c.getRoute(index)
	return !isMoving(shard) && !involvesNode(shard, c.config.NodeID) &&
		hasExactNodes(route, shard.NodeIds) && route.Term >= replica.Term
}

// listVacantNodes lets a group without a quorum continue without those nodes. A replica that the shard has left gets
// none: all its fellow members may be vacant because the shard lives on elsewhere.
func (c *Core) listVacantNodes(index int) (nodeIDs []uint64) {
	shard := c.clusterMap.Shards[index]
	if !involvesNode(shard, c.config.NodeID) {
		return nil
	}
	for _, server := range c.clusterMap.Servers {
		report := c.reports[server.Id]
		_, hasReplica := report.GetServer().GetReplicaBytes()[int32(index)]
		hasSameMap := CompareMaps(report.GetMap(), c.clusterMap) == 0
		if isRemoved(server) || hasSameMap && !hasReplica && !slices.Contains(shard.NodeIds, server.Id) {
			nodeIDs = append(nodeIDs, server.Id)
		}
	}
	return nodeIDs
}
