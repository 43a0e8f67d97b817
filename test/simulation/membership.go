package simulation

import (
	"fmt"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

// This file has the administrator, who changes the set of servers as the manual says.

const (
	// From firstMembershipSeed, a placement.Core on each server decides where the replicas are.
	firstMembershipSeed = 3_000_000_000
	// No fault adds a server beyond maxServerCount, or with an id above maxAddedID.
	maxServerCount = 7
	maxAddedID     = 14
	// maxServerID leaves room for addMissingServers.
	maxServerID = maxAddedID + placement.MaxReplicaCount

	administratorPollInterval = 200 * time.Millisecond
)

type membershipState struct {
	hasMembershipChanges, hasOnlyMinorityFaults, haveFaultsEnded bool

	plan         membershipPlan
	healingDelay time.Duration
	zones        []string
	// minReplicaCount is the least replica count that the cluster has been asked to have.
	minReplicaCount int
	// lastActors has the server that last reached each stage.
	lastActors map[stage]*server
}

// membershipPlan is what the administrator requests until the cluster map has it. Every server in
// Simulation.servers that it does not decommission is to be active.
type membershipPlan struct {
	replicaCount int
	// isDecommissioned is indexed by node id.
	isDecommissioned [maxServerID + 1]bool
}

func (s *Simulation) drawCluster() {
	s.hasMembershipChanges = true
	s.healingDelay = drawElement(s, []time.Duration{500 * time.Millisecond, 2 * time.Second, 6 * time.Second})
	s.zones = drawElement(s, [][]string{{""}, {""}, {"a", "b", "c"}, {"", "a", "b"}})
	serverCount := drawElement(s, []int{3, 3, 4, 5, 5, 6, 6, maxServerCount})
	if serverCount >= placement.MaxReplicaCount && s.drawBool(0.6) {
		s.minReplicaCount = placement.MaxReplicaCount
	}
	s.plan.replicaCount = s.minReplicaCount
	for range serverCount {
		s.createServer()
	}
	for _, server := range s.servers {
		server.config = s.drawConfig(server)
		server.config.ReplicaCount = s.plan.replicaCount
	}
	s.repeat(administratorPollInterval, func() bool {
		s.addMissingServers()
		s.requestNextChange()
		s.switchOffRemovedServers()
		s.clearRepairedLosses()
		s.recoverLostMajority()
		return true
	})
}

func getAddress(id uint64) string {
	return fmt.Sprintf("server-%d", id)
}

// drawConfig returns a command line that lists the current servers. It never changes afterwards.
func (s *Simulation) drawConfig(server *server) placement.Config {
	config := placement.Config{
		NodeID: server.id, Addresses: map[uint64]string{}, ShardCount: s.shardCount,
		Zone: drawElement(s, s.zones), HealingDelay: s.healingDelay,
	}
	for _, peer := range s.servers {
		config.Addresses[peer.id] = getAddress(peer.id)
	}
	return config
}

// addServer starts the new server before or after the cluster accepts it.
func (s *Simulation) addServer() {
	added := s.createServer()
	added.config = s.drawConfig(added)
	s.schedule(s.drawLogDuration(10*time.Millisecond, time.Second), func() { s.startServer(added) })
}

func (s *Simulation) decommissionServer(server *server) {
	s.plan.isDecommissioned[server.id], server.wasDecommissioned = true, true
}

func (s *Simulation) countPlannedServers() (count int) {
	for _, server := range s.servers {
		if !s.plan.isDecommissioned[server.id] {
			count++
		}
	}
	return count
}

// addMissingServers waits for the runs, since those must complete on the remaining majority.
func (s *Simulation) addMissingServers() {
	for s.haveFaultsEnded && s.countPlannedServers() < s.plan.replicaCount && s.areRunsComplete() {
		s.addServer()
	}
}

// listChanges returns the requests that make clusterMap follow the plan.
func (s *Simulation) listChanges(clusterMap *pb.ClusterMap) (changes []*pb.MembershipChange) {
	for _, server := range s.everyServer {
		hasID := func(listed *pb.Server) bool { return listed.Id == server.id }
		index := slices.IndexFunc(clusterMap.GetServers(), hasID)
		hasState := func(state pb.ServerState) bool { return index >= 0 && clusterMap.Servers[index].State == state }
		switch isDecommissioned := s.plan.isDecommissioned[server.id]; {
		case isDecommissioned && hasState(pb.ServerState_SERVER_STATE_ACTIVE):
			changes = append(changes, &pb.MembershipChange{DecommissionedIds: []uint64{server.id}})
		case s.isGone(server.id):
		case index < 0 || !isDecommissioned && hasState(pb.ServerState_SERVER_STATE_DECOMMISSIONING):
			added := &pb.Server{Id: server.id, Address: getAddress(server.id)}
			changes = append(changes, &pb.MembershipChange{AddedServers: []*pb.Server{added}})
		}
	}
	if int(clusterMap.GetReplicaCount()) != s.plan.replicaCount {
		changes = append(changes, &pb.MembershipChange{ReplicaCount: int32(s.plan.replicaCount)})
	}
	return changes
}

func (s *Simulation) requestNextChange() {
	if leader := s.drawLeader(0); leader != nil && leader.server.host.isRunning() {
		if changes := s.listChanges(leader.server.host.core.GetMap()); len(changes) > 0 {
			leader.server.host.commitMap(drawElement(s, changes))
		}
	}
}

// switchOffRemovedServers mostly leaves them time to exit by themselves.
func (s *Simulation) switchOffRemovedServers() {
	for _, listed := range s.history[0].clusterMap.GetServers() {
		if listed.State == pb.ServerState_SERVER_STATE_REMOVED && !s.isGone(listed.Id) && s.drawBool(0.1) {
			s.removeServer(s.getServer(listed.Id), false)
		}
	}
}

// recoverLostMajority uses the explicit command only if the disks leave no other way, so that it hides no stall.
func (s *Simulation) recoverLostMajority() {
	h, request := drawElement(s, s.servers).host, &pb.RecoveryRequest{}
	if h == nil || !h.isRunning() || s.haveAllShardsLeaders() || s.hasMissingVolumes {
		return
	}
	knownIDs := h.core.ListUnmappedIDs()
	knownIDs = append(knownIDs, placement.ListMemberIDs(h.core.GetMap())...)
	request.LostIds = slices.DeleteFunc(knownIDs, func(id uint64) bool { return !s.isGone(id) })
	if !s.needsAnyRecovery() && (len(request.LostIds) == 0 || s.haveIntactVoters(hasQuorum)) {
		return
	}
	usableCount := s.countUsableServers(h.core.GetMap())
	response, err := h.core.RecoverCluster(request)
	s.logger.Info("recovery", "node", h.node, "lost", request.LostIds, "shards", response.GetShards(), "error", err)
	if len(response.GetShards()) == 0 {
		return
	}
	s.counts["recovery command"]++
	if s.hasOnlyMinorityFaults {
		s.counts["recovery command after minority faults"]++
	}
	h.scheduleUpdate()
	if 2*usableCount < s.minReplicaCount {
		s.minReplicaCount = placement.MinReplicaCount
	}
}

// countUsableServers counts the survivors to which a recovery from clusterMap may assign a replica. That excludes a
// decommissioned one without replicas, because the lost servers may have committed its removal.
func (s *Simulation) countUsableServers(clusterMap *pb.ClusterMap) (count int) {
	for _, listed := range clusterMap.GetServers() {
		hasReplica := slices.ContainsFunc(clusterMap.Shards, func(shard *pb.ShardPlacement) bool {
			return slices.Contains(slices.Concat(shard.NodeIds, shard.PreviousNodeIds), listed.Id)
		})
		if !s.isGone(listed.Id) && (listed.State == pb.ServerState_SERVER_STATE_ACTIVE || hasReplica) {
			count++
		}
	}
	return count
}

func (s *Simulation) haveAllShardsLeaders() bool {
	for shard := range s.shardCount {
		if s.findLeader(shard) == nil {
			return false
		}
	}
	return true
}

// findLatestMap returns the greatest map that shard 0 or any server has, or nil.
func (s *Simulation) findLatestMap() *pb.ClusterMap {
	known := []*pb.ClusterMap{s.history[0].clusterMap}
	for _, server := range s.servers {
		known = append(known, server.disk.record.GetMap())
		if server.host != nil {
			known = append(known, server.host.core.GetMap())
		}
	}
	return slices.MaxFunc(known, placement.CompareMaps)
}

// findUnfinishedChange returns "" once the cluster has converged to the plan.
func (s *Simulation) findUnfinishedChange() string {
	if !s.hasMembershipChanges {
		return ""
	}
	clusterMap := s.history[0].clusterMap
	for _, server := range s.servers {
		if s.plan.isDecommissioned[server.id] {
			return "a decommissioned server is not removed"
		} else if placement.CompareMaps(server.disk.record.GetMap(), clusterMap) != 0 {
			return "a server's map is not that of shard 0"
		}
	}
	for shard, desired := range clusterMap.GetShards() {
		if description := s.findUnfinishedMove(shard, desired); description != "" {
			return description
		}
	}
	if len(s.listChanges(clusterMap)) > 0 {
		return "a membership change is not committed"
	}
	return ""
}

func (s *Simulation) findUnfinishedMove(shard int, desired *pb.ShardPlacement) string {
	members := s.history[shard].configuration.GetMembers()
	isMisplaced := func(server *server) bool {
		return slices.Contains(desired.NodeIds, server.id) != (server.disk.shards[shard] != nil)
	}
	isNotRunningVoter := func(member *pb.ShardMember) bool {
		r := s.getServer(member.NodeId).getReplica(shard)
		return !member.IsVoter || r == nil || r.savedRaftID != member.RaftId
	}
	switch {
	case len(desired.NodeIds) != s.plan.replicaCount || slices.ContainsFunc(desired.NodeIds, s.isGone):
		return "a shard is not placed on the requested number of servers"
	case len(members) != len(desired.NodeIds) || slices.ContainsFunc(members, isNotRunningVoter):
		return "a shard's members are not its desired replicas"
	case slices.ContainsFunc(s.servers, isMisplaced):
		return "a replica is missing, or is not deleted"
	case len(desired.PreviousNodeIds) > 0:
		return "a move is not marked as complete"
	}
	return ""
}
