package placement

import (
	"cmp"
	"maps"
	"slices"

	"outstep/internal/pb"
)

// maxHopCount is the number of reports through which a route may pass.
//
// Servers pass on each other's routes, so one that is cut off from a shard's replicas still learns its leader. A
// route must not outlive its origin, though. Each server keeps only its peers' latest reports, and its hop count is
// one more than the lowest among them. Once no replica reports the route, the lowest hop count in the cluster
// therefore grows with every exchange, until it exceeds this limit. Changed reports are exchanged at once.
const maxHopCount = 4

// buildReport combines what the local replicas know with the peers' reports.
func (c *Core) buildReport(input Input) *pb.NodeReport {
	own := &pb.NodeReport{
		Map: c.clusterMap, Layout: c.layout, Routes: map[int32]*pb.ShardRoute{}, HopCounts: map[int32]int32{},
		Server: &pb.ServerReport{
			Address: c.config.Addresses[c.config.NodeID], Zone: c.config.Zone,
			FreeDiskBytes: input.FreeDiskBytes, TotalDiskBytes: input.TotalDiskBytes,
			MaxReplicaCount: int32(input.MaxReplicaCount), ReplicaBytes: map[int32]uint64{},
			DiskLatencyNanoseconds: int64(input.DiskDelays.Latency), IsDiskHung: c.detectHungDisk(input.DiskDelays),
			CorruptShards: map[int32]string{}, CorruptionCount: input.CorruptionCount,
			WaitReasons: map[int32]string{}, UnverifiedShards: map[int32]string{},
		},
		OutsiderIds: c.listOutsiderIDs(), BootId: c.config.BootID, WaitingLogs: map[int32]*pb.LogPosition{},
	}
	bootstrapped := slices.Clone(c.bootstrappedShards)
	for shard, replica := range input.Replicas {
		own.Routes[int32(shard)] = c.buildRoute(shard, replica)
		own.Server.ReplicaBytes[int32(shard)] = replica.SizeBytes
		if replica.Damage != nil {
			own.Server.CorruptShards[int32(shard)] = pb.FormatError(replica.Damage)
		}
		if replica.PendingCheck != "" {
			own.Server.UnverifiedShards[int32(shard)] = replica.PendingCheck
		}
		if replica.WaitReason != "" {
			own.Server.WaitReasons[int32(shard)] = replica.WaitReason
		}
		if replica.IsWaiting {
			own.WaitingLogs[int32(shard)] = &pb.LogPosition{Term: replica.LastTerm, Index: replica.LastIndex}
		}
		if !replica.IsReady {
			own.Server.UnreadyShards = append(own.Server.UnreadyShards, int32(shard))
		}
		if replica.IsBootstrapped {
			bootstrapped = append(bootstrapped, int32(shard))
		}
	}
	slices.Sort(own.Server.UnreadyShards)
	for _, id := range slices.Sorted(maps.Keys(c.reports)) {
		if report := c.reports[id]; id != c.config.NodeID {
			own.HeardNodeIds = append(own.HeardNodeIds, id)
			if CompareMaps(report.Map, c.clusterMap) < 0 {
				own.StaleNodeIds = append(own.StaleNodeIds, id)
			}
			bootstrapped = append(bootstrapped, report.BootstrappedShards...)
			mergeRoutes(own, report)
		}
	}
	own.BootstrappedShards = sortUnion(bootstrapped)
	return own
}

func (c *Core) buildRoute(shard int, replica Replica) *pb.ShardRoute {
	// An emptied server gets no replica of a shard that is leaving it, so the Raft group only finds that voter silent.
	isEmptied := func(id uint64) bool { return id != c.config.NodeID && c.lacksReplica(id, shard) }
	route := &pb.ShardRoute{
		Leader: replica.Leader, Term: replica.Term, IsFromLeader: replica.IsLeading,
		Voters: slices.DeleteFunc(slices.Clone(replica.Voters), isEmptied), Replicas: replica.Members,
	}
	if c.clusterMap != nil && c.hasExactNodes(route, c.clusterMap.Shards[shard].NodeIds) {
		route.ReachedVersion = c.clusterMap.Shards[shard].Version
	}
	return route
}

// hasExactNodes reports whether a shard's leader has a voter on each of nodeIDs, and no other member.
// After a recovery, nodeIDs may have a lost node, which is a member but cannot vote.
func (c *Core) hasExactNodes(route *pb.ShardRoute, nodeIDs []uint64) bool {
	lacksVoter := func(id uint64) bool { return IsMember(c.clusterMap, id) && !slices.Contains(route.Voters, id) }
	return route.GetIsFromLeader() && slices.Equal(route.Replicas, sortUnion(nodeIDs)) &&
		!slices.ContainsFunc(nodeIDs, lacksVoter)
}

// mergeRoutes gives own each route of a peer's report that is better: one with a leader, then the
// higher term, then the leader's own, then the fewer hops. Only a route with a leader
// replaces that of a local replica, whose members isAwaited must see.
func mergeRoutes(own, peer *pb.NodeReport) {
	for shard, route := range peer.Routes {
		known, hopCount := own.Routes[shard], peer.HopCounts[shard]+1
		if isLocal := known != nil && own.HopCounts[shard] == 0; isLocal && route.GetLeader() == 0 {
			continue
		}
		order := cmp.Or(
			compareBools(route.GetLeader() != 0, known.GetLeader() != 0),
			cmp.Compare(route.GetTerm(), known.GetTerm()),
			compareBools(route.GetIsFromLeader(), known.GetIsFromLeader()),
			cmp.Compare(own.HopCounts[shard], hopCount),
		)
		if hopCount <= maxHopCount && (known == nil || order > 0) {
			own.Routes[shard], own.HopCounts[shard] = route, hopCount
		}
	}
}

// getRoute returns the best route as of the last Update, or nil.
func (c *Core) getRoute(shard int) *pb.ShardRoute {
	return c.reports[c.config.NodeID].GetRoutes()[int32(shard)]
}

// getServerReport returns nil for a server that this one does not hear directly.
func (c *Core) getServerReport(id uint64) *pb.ServerReport { return c.reports[id].GetServer() }

func (c *Core) buildRouting() *pb.Routing {
	routing := &pb.Routing{
		NodeId: c.config.NodeID, MapVersion: c.clusterMap.GetVersion(), LoopbackId: c.config.LoopbackID,
		ClusterId: c.clusterMap.GetClusterId(), RecoveryId: c.clusterMap.GetRecoveryId(),
	}
	// After a copy or a move of all servers, the map's addresses lead to the original cluster or to other processes.
	reported := findServer(c.clusterMap, c.config.NodeID).GetReportedAddress()
	if reported == "" || reported == c.config.Addresses[c.config.NodeID] {
		routing.Servers, routing.FormerAddresses = listMembers(c.clusterMap), listFormerAddresses(c.clusterMap)
	}
	for shard := range c.config.ShardCount {
		route := c.getRoute(shard)
		published := &pb.ShardRoute{Leader: route.GetLeader(), Term: route.GetTerm(), Voters: route.GetVoters()}
		if c.clusterMap != nil {
			published.Replicas = sortUnion(route.GetReplicas(), c.clusterMap.Shards[shard].NodeIds)
		}
		routing.Shards = append(routing.Shards, published)
	}
	return routing
}
