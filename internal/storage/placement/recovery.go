package placement

import (
	"errors"
	"fmt"
	"slices"

	"outstep/internal/pb"
)

// ErrPending asks for a retry of a request that depends on what the peers report.
var ErrPending = errors.New("waiting for the servers")

// RecoverCluster lets each shard without a majority continue from its greatest surviving log, and removes the lost
// servers, if any. It does not need shard 0, which may have no quorum.
//
// Every other server must be up, so that this one has the latest surviving map. The new map has a higher
// RecoveryCount than any that the lost servers can hold, so one that returns after all adopts it and stops.
func (c *Core) RecoverCluster(request *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	if err := c.checkLostServers(request.LostIds); err != nil {
		return nil, err
	}
	next := c.removeLostServers(request.LostIds)
	response, b := &pb.RecoveryResponse{MemberIds: ListMemberIDs(next)}, newBalancer(next)
	for index, shard := range next.Shards {
		sourceID, err := c.findSource(next, index)
		if err != nil {
			return nil, err
		}
		shard.SourceBootId = 0
		if c.getRoute(index).GetLeader() == 0 {
			shard.SourceBootId = c.reports[sourceID].GetBootId()
		} else if 2*len(listLostNodes(next, shard)) < len(shard.NodeIds) {
			continue
		}
		if err := b.restoreMajority(index); err != nil {
			return nil, err
		}
		response.Shards = append(response.Shards, int32(index))
		response.SourceIds = append(response.SourceIds, sourceID)
	}
	isNewlyLost := func(id uint64) bool { return !isRemoved(findServer(c.clusterMap, id)) }
	switch {
	case len(response.Shards) == 0 && slices.ContainsFunc(request.LostIds, isNewlyLost):
		return nil, errors.New("every shard has a leader, so no recovery is needed; decommission the lost servers")
	case len(response.Shards) > 0 && !request.DryRun:
		c.AdoptMap(next)
	}
	return response, nil
}

// removeLostServers returns a mutable successor of the map.
func (c *Core) removeLostServers(lostIDs []uint64) *pb.ClusterMap {
	next := newSuccessor(c.clusterMap)
	next.RecoveryCount++
	next.RecoveryId = c.config.BootID + next.RecoveryCount
	for _, id := range lostIDs {
		if index, exists := slices.BinarySearchFunc(next.Servers, id, compareServerID); !exists {
			next.Servers = slices.Insert(next.Servers, index, &pb.Server{Id: id, Address: c.config.Addresses[id]})
		}
		server := findServer(next, id)
		server.State, server.MayServeOriginal = pb.ServerState_SERVER_STATE_REMOVED,
			server.MayServeOriginal || c.isRelocated()
	}
	for _, survivor := range listMembers(next) {
		survivor.RecoveryAddress = c.getServerReport(survivor.Id).GetAddress()
	}
	return next
}

// findSource returns the shard's leader, or else the survivor that reports the greatest log. The map cannot tell who
// has one, since a server may have restarted empty.
func (c *Core) findSource(next *pb.ClusterMap, index int) (sourceID uint64, err error) {
	shard, route := next.Shards[index], c.getRoute(index)
	if route.GetLeader() != 0 { // A route outlasts its leader's quorum.
		followerIDs := slices.DeleteFunc(slices.Clone(route.Voters), func(id uint64) bool {
			_, isWaiting := c.reports[id].GetWaitingLogs()[int32(index)]
			return isWaiting || !IsMember(next, id) || c.lacksReplica(id, index)
		})
		voterCount := max(len(route.Voters), getMinVoterCount(shard))
		if !slices.Contains(followerIDs, route.Leader) || 2*len(followerIDs) <= voterCount {
			return 0, fmt.Errorf("%w: the leader of shard %d has yet to step down", ErrPending, index)
		}
		return route.Leader, nil
	}
	var greatest *pb.LogPosition
	for _, id := range slices.Concat(shard.NodeIds, ListMemberIDs(next)) {
		switch last := c.reports[id].GetWaitingLogs()[int32(index)]; {
		case !IsMember(next, id) || c.lacksReplica(id, index):
		case last == nil:
			return 0, fmt.Errorf("%w: node %d has not reported its log of shard %d to node %d",
				ErrPending, id, index, c.config.NodeID)
		case greatest.IsBefore(last):
			sourceID, greatest = id, last
		}
	}
	if sourceID == 0 && c.hasExisted(index) {
		return 0, fmt.Errorf("no remaining server has the data of shard %d; start one that has, "+
			"or create a new cluster and restore the backups", index)
	}
	return sourceID, nil
}

func (c *Core) checkLostServers(lostIDs []uint64) error {
	if c.clusterMap == nil || c.uptime < stableUptime {
		return fmt.Errorf("%w: node %d has not joined the cluster, or has just started", ErrPending, c.config.NodeID)
	}
	for _, id := range lostIDs {
		if findServer(c.clusterMap, id) == nil && !slices.Contains(c.ListUnmappedIDs(), id) {
			return fmt.Errorf("node %d %w", id, ErrNotMember)
		}
	}
	for _, server := range listMembers(c.clusterMap) {
		switch isLost := slices.Contains(lostIDs, server.Id); {
		case isLost && !IsDiskResponsive(c.getServerReport(server.Id)):
			return fmt.Errorf("node %d still runs, although its disk does not respond; stop it first", server.Id)
		case isLost && (c.isUp(server.Id) || c.reports[server.Id] != nil):
			return fmt.Errorf("node %d is up, so it is not lost", server.Id)
		case !isLost && !c.isUp(server.Id):
			return fmt.Errorf("node %d is down; start it, or name it as lost too if its disk is gone or it was removed",
				server.Id)
		case !isLost && c.isRemovalWitnessed(server):
			return fmt.Errorf("a worker reports that node %d was removed; stop that node and name it as lost too, "+
				"or to use it again, stop the workers and restart the surviving servers", server.Id)
		}
	}
	for _, id := range c.ListUnmappedIDs() {
		if !slices.Contains(lostIDs, id) {
			return fmt.Errorf("node %d is in a server's --peers and may hold later steps, but it is down; "+
				"start it, or name it as lost too", id)
		}
	}
	return nil
}

// A recovery replaces the maps of shard 0 without knowing the latest ones. If one of those removes a server, the
// operator switches it off, so the recovery must not give it a replica. A removal therefore has two phases. First a
// map shows the server as drained, and no recovery from that map uses it. It is removed once all servers have that map.

// isDrained reports whether the server is being decommissioned, and the map has no replica on it.
func isDrained(clusterMap *pb.ClusterMap, id uint64) bool {
	return !isActive(findServer(clusterMap, id)) &&
		!slices.ContainsFunc(clusterMap.Shards, func(shard *pb.ShardPlacement) bool { return involvesNode(shard, id) })
}

// isRemovalFinal reports whether every server that could run a recovery knows that this one is drained.
// A server that has been down for ReportTimeout must hear from every survivor again before it can run one. So the map
// must be on the drained server itself, or on most of the remaining ones. A recovery that follows the loss of all those
// loses the removal, like any other entry that only the lost servers held.
func (c *Core) isRemovalFinal(id uint64) bool {
	if !isDrained(c.clusterMap, id) {
		return false
	}
	mayHaveOlderMap := func(server *pb.Server) bool {
		return !c.hasCurrentMap(server.Id) && (c.isUp(server.Id) || c.liveness[server.Id].downtime < ReportTimeout)
	}
	informedCount, uninformedCount := 0, 0
	for _, server := range c.clusterMap.Servers {
		switch {
		case !isActive(server):
		case c.hasCurrentMap(server.Id):
			informedCount++
		case !IsPending(c.clusterMap, server.Id):
			uninformedCount++
		}
	}
	return !slices.ContainsFunc(listMembers(c.clusterMap), mayHaveOlderMap) &&
		(c.hasCurrentMap(id) || informedCount > uninformedCount)
}

// hasCurrentMap reports whether the server is known to have this one's map, from its own report or a third server's.
func (c *Core) hasCurrentMap(id uint64) bool {
	for senderID, report := range c.reports {
		hasSendersMap := senderID == id || slices.Contains(report.HeardNodeIds, id) &&
			!slices.Contains(report.StaleNodeIds, id)
		if hasSendersMap && CompareMaps(report.Map, c.clusterMap) >= 0 {
			return true
		}
	}
	return id == c.config.NodeID
}

func listLostNodes(clusterMap *pb.ClusterMap, shard *pb.ShardPlacement) []uint64 {
	return slices.DeleteFunc(slices.Clone(shard.NodeIds), func(id uint64) bool { return IsMember(clusterMap, id) })
}

// restoreMajority changes as few of a shard's desired nodes as it takes for most of them to be survivors.
// Healing replaces the other lost ones once the shard has a leader.
func (b balancer) restoreMajority(index int) error {
	shard := b.next.Shards[index]
	var survivors, holders []uint64
	for _, server := range listMembers(b.next) {
		if !isDrained(b.next, server.Id) {
			survivors = append(survivors, server.Id)
		}
		if involvesNode(shard, server.Id) {
			holders = append(holders, server.Id)
		}
	}
	for {
		lost := listLostNodes(b.next, shard)
		if 2*len(lost) < len(shard.NodeIds) {
			return nil
		}
		chosen, exists := b.chooseMove(index, lost, holders)
		if !exists {
			chosen, exists = b.chooseMove(index, lost, survivors)
		}
		if !exists && len(shard.NodeIds) > MinReplicaCount {
			chosen, exists = move{shard: index, source: lost[0]}, true
		}
		if !exists {
			return fmt.Errorf("a step must be saved on two servers, but only one remains; start a server with "+
				"--id %d on an empty data directory, and name only the others as lost", lost[0])
		}
		startMove(shard, b.countMove(chosen), b.next.Version)
	}
}
