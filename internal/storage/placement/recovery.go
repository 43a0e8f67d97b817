package placement

import (
	"errors"
	"fmt"
	"slices"

	"outstep/internal/pb"
)

// ErrStarting asks for a retry of a request that depends on which servers are up.
var ErrStarting = errors.New("this server has not joined the cluster, or has not had time to hear from its peers")

// RecoverCluster removes lost servers without shard 0, which may have no quorum. It returns the shards that have no
// leader. Their replicas then see the lost nodes as vacant, and continue from the greatest surviving log.
//
// Every other server must be up, so that this one has the latest surviving map. The new map has a higher
// RecoveryCount than any that the lost servers can hold, so one that returns after all adopts it and stops.
func (c *Core) RecoverCluster(request *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	if err := c.checkLostServers(request.LostIds); err != nil {
		return nil, err
	}
	response := &pb.RecoveryResponse{}
	if !slices.ContainsFunc(request.LostIds, func(id uint64) bool { return IsMember(c.clusterMap, id) }) {
		return response, nil
	}
	next := newSuccessor(c.clusterMap)
	next.RecoveryCount++
	for _, id := range request.LostIds {
		findServer(next, id).State = pb.ServerState_SERVER_STATE_REMOVED
	}
	for index, shard := range next.Shards {
		if !dropRemovedNodes(next, shard) {
			return nil, fmt.Errorf("shard %d has no replica on the remaining servers; "+
				"create a new cluster and restore the backups", index)
		}
		if c.getRoute(index).GetLeader() == 0 {
			response.Shards = append(response.Shards, int32(index))
		}
	}
	if len(response.Shards) == 0 {
		return nil, errors.New("every shard has a leader, so no recovery is needed; decommission the lost servers")
	}
	if !request.DryRun {
		c.AdoptMap(next)
	}
	return response, nil
}

func (c *Core) checkLostServers(lostIDs []uint64) error {
	if len(lostIDs) == 0 {
		return errors.New("no lost server was named")
	}
	if c.clusterMap == nil || c.uptime < stableUptime {
		return ErrStarting
	}
	for _, id := range lostIDs {
		if findServer(c.clusterMap, id) == nil {
			return fmt.Errorf("node %d %w", id, ErrNotMember)
		}
	}
	for _, server := range listMembers(c.clusterMap) {
		switch isLost := slices.Contains(lostIDs, server.Id); {
		case isLost && c.isUp(server.Id):
			return fmt.Errorf("node %d is up, so it is not lost", server.Id)
		case !isLost && !c.isUp(server.Id):
			return fmt.Errorf("node %d is down; start it, or name it as lost too", server.Id)
		}
	}
	return nil
}

// dropRemovedNodes reports whether the shard has a node left.
func dropRemovedNodes(next *pb.ClusterMap, shard *pb.ShardPlacement) bool {
	for _, nodeIDs := range [][]uint64{shard.NodeIds, shard.PreviousNodeIds} {
		survivors := slices.DeleteFunc(slices.Clone(nodeIDs), func(id uint64) bool { return !IsMember(next, id) })
		if len(survivors) == 0 {
			continue
		}
		if !slices.Equal(survivors, shard.NodeIds) {
			startMove(shard, survivors, next.Version)
		}
		return true
	}
	return false
}
