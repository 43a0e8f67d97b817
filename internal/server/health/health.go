// Package health derives the redundancy of a cluster from one server's view, and exports it as metrics.
package health

import (
	"fmt"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/storage/placement"
)

var stateNames = map[pb.ServerState]string{
	pb.ServerState_SERVER_STATE_ACTIVE:          api.ServerActive,
	pb.ServerState_SERVER_STATE_DECOMMISSIONING: api.ServerDecommissioning,
	pb.ServerState_SERVER_STATE_REMOVED:         api.ServerRemoved,
}

// AssessCluster combines a server's view, which must have a map, with its routing table and the scrubs' states.
func AssessCluster(view *pb.ClusterHealth, table *pb.Routing, scrubs ScrubStates) *api.ClusterHealth {
	clusterMap := view.GetMap()
	health := &api.ClusterHealth{
		Status: api.HealthHealthy, ServerID: table.GetNodeId(), MapVersion: clusterMap.GetVersion(),
		ReplicaCount:        int(clusterMap.GetReplicaCount()),
		HealingDelaySeconds: view.GetHealDelay().AsDuration().Seconds(),
	}
	observations := map[uint64]*pb.ServerHealth{}
	for _, observed := range view.GetServers() {
		observations[observed.GetId()] = observed
	}
	fullTolerance := (health.ReplicaCount - 1) / 2
	health.ToleratedFailures = fullTolerance
	for _, listed := range clusterMap.GetServers() {
		server := assessServer(listed, observations[listed.GetId()], table)
		health.Servers = append(health.Servers, server)
		switch {
		case server.State != api.ServerActive:
		case server.IsDiskHung:
			addProblem(health, "the disk of server %d does not respond", server.ID)
		case !server.IsUp:
			addProblem(health, "server %d is down", server.ID)
		case observations[server.ID].GetReport() == nil:
			addProblem(health, "server %d is up, but server %d does not hear it", server.ID, health.ServerID)
		case !server.IsReady:
			addProblem(health, "server %d is not ready", server.ID)
		}
		if totalBytes := observations[server.ID].GetReport().GetTotalDiskBytes(); server.State == api.ServerActive &&
			server.FreeDiskBytes < pb.ComputeDiskReserve(totalBytes) {
			addProblem(health, "the disk of server %d is nearly full", server.ID)
		}
		if unheardIDs := observations[server.ID].GetUnheardIds(); len(unheardIDs) > 0 && server.ID != health.ServerID {
			addProblem(health, "servers %v are up, but server %d does not hear them", unheardIDs, server.ID)
		}
	}
	for _, problem := range view.GetCapacityProblems() {
		addProblem(health, "%s", problem)
	}
	addWaitProblems(health, view)
	addVerificationProblems(health, view)
	for index, placement := range clusterMap.GetShards() {
		shard := assessShard(index, placement, table.GetShards()[index], observations, scrubs)
		for _, corrupt := range shard.CorruptReplicas {
			addProblem(health, "%s", describeCorruption(index, corrupt.ServerID, corrupt.Cause))
		}
		if shard.Conflict != "" {
			addProblem(health, "%s", describeConflict(index, shard.Conflict))
		}
		health.Shards = append(health.Shards, shard)
		health.ToleratedFailures = min(health.ToleratedFailures, shard.ToleratedFailures)
	}
	for tolerance := health.ToleratedFailures; tolerance < fullTolerance; tolerance++ {
		addShardProblem(health, tolerance)
	}
	addZoneProblems(health)
	if health.ToleratedFailures < 0 {
		health.Status = api.HealthUnavailable
	}
	return health
}

func addProblem(health *api.ClusterHealth, format string, arguments ...any) {
	health.Status, health.Problems = api.HealthDegraded, append(health.Problems, fmt.Sprintf(format, arguments...))
}

// addWaitProblems reports each reason once, with all shards that wait for it.
func addWaitProblems(health *api.ClusterHealth, view *pb.ClusterHealth) {
	shardsByReason := map[string][]int32{}
	for _, server := range view.GetServers() {
		for shard, reason := range server.GetReport().GetWaitReasons() {
			shardsByReason[reason] = append(shardsByReason[reason], shard)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(shardsByReason)) {
		slices.Sort(shardsByReason[reason])
		addProblem(health, "shards %v: %s", slices.Compact(shardsByReason[reason]), reason)
	}
}

// addShardProblem reports the shards, if any, that have the given reduced tolerance.
func addShardProblem(health *api.ClusterHealth, tolerance int) {
	shardCount := 0
	for _, shard := range health.Shards {
		if shard.ToleratedFailures == tolerance {
			shardCount++
		}
	}
	conditions := map[int]string{
		-1: "without a leader or a majority", 0: "that survive no further failure", 1: "that survive only 1 failure",
	}
	if shardCount > 0 {
		addProblem(health, "shards %s: %d of %d", conditions[tolerance], shardCount, len(health.Shards))
	}
}

func assessServer(listed *pb.Server, observed *pb.ServerHealth, table *pb.Routing) api.ServerHealth {
	report := observed.GetReport()
	server := api.ServerHealth{
		ServerAddress: api.ServerAddress{ID: listed.GetId(), Address: listed.GetAddress()},
		Zone:          listed.GetZone(), State: stateNames[listed.GetState()],
		IsUp: observed.GetIsUp(), DownSeconds: observed.GetDowntime().AsDuration().Seconds(),
		IsReady: report.GetIsReady(), FreeDiskBytes: report.GetFreeDiskBytes(),
		IsDiskHung:      !placement.IsDiskResponsive(report),
		CorruptionCount: report.GetCorruptionCount(),
	}
	if server.State == api.ServerRemoved {
		return server
	}
	for _, byteCount := range report.GetReplicaBytes() {
		server.StoredBytes += byteCount
	}
	for _, route := range table.GetShards() {
		if slices.Contains(route.GetReplicas(), server.ID) {
			server.ReplicaCount++
		}
		if route.GetLeader() == server.ID {
			server.LeaderCount++
		}
	}
	return server
}

// assessShard never overstates the tolerated failures, since operators rely on them to stop servers. A voter counts
// only if its server is ready, although the replica that is not ready may be that of another shard. Of two voters
// with a broken link only one counts, since they cannot elect each other.
func assessShard(
	index int, placement *pb.ShardPlacement, route *pb.ShardRoute, observations map[uint64]*pb.ServerHealth,
	scrubs ScrubStates,
) api.ShardHealth {
	shard := api.ShardHealth{
		ID: index, Leader: route.GetLeader(), Voters: route.GetVoters(), ToleratedFailures: -1,
		DesiredIDs: slices.Sorted(slices.Values(placement.GetNodeIds())),
		IsMoving:   len(placement.GetPreviousNodeIds()) > 0,
	}
	assessIntegrity(&shard, observations, scrubs)
	upCount, readyIDs := 0, []uint64(nil)
	for _, id := range shard.Voters {
		if observed := observations[id]; observed.GetIsUp() {
			upCount++
			// A server is ready whatever the state of a replica that is moving in or out.
			isReplicaReady := !slices.Contains(observed.GetReport().GetUnreadyShards(), int32(index))
			hasBrokenLink := slices.ContainsFunc(readyIDs, func(otherID uint64) bool {
				return slices.Contains(observed.UnheardIds, otherID) ||
					slices.Contains(observations[otherID].UnheardIds, id)
			})
			report := observed.GetReport()
			if report.GetIsReady() && isReplicaReady && isIntact(index, report) && !hasBrokenLink {
				readyIDs = append(readyIDs, id)
			}
		}
	}
	// Voters omits a member whose disk was replaced, which still counts toward the size of a majority.
	groupSize := len(shard.DesiredIDs)
	if shard.IsMoving {
		groupSize = min(groupSize, len(placement.GetPreviousNodeIds()))
	}
	if majority := max(groupSize, len(shard.Voters))/2 + 1; shard.Leader != 0 && upCount >= majority {
		shard.ToleratedFailures = max(len(readyIDs)-majority, 0)
	}
	// After a recovery, a removed server counts toward a majority until it is replaced, but it can never vote.
	isRemoved := func(id uint64) bool { return observations[id] == nil }
	shard.DesiredIDs = slices.DeleteFunc(shard.DesiredIDs, isRemoved)
	shard.Voters = slices.DeleteFunc(slices.Clone(shard.Voters), isRemoved)
	return shard
}
