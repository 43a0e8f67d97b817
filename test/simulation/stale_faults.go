package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

// startStaleServersAlone lets the three replicas of a shard fail in turn, so that its majority moves to other servers.
// The three then run alone: the first with its old log and map, and the other two with empty disks.
func (s *Simulation) startStaleServersAlone(*server) bool {
	shard, clusterMap := s.random.IntN(s.shardCount), s.history[0].clusterMap
	if clusterMap == nil || len(clusterMap.Shards[shard].NodeIds) != placement.MinReplicaCount {
		return false
	}
	var victims []*server
	for _, index := range s.random.Perm(placement.MinReplicaCount) {
		victims = append(victims, s.getServer(clusterMap.Shards[shard].NodeIds[index]))
	}
	if len(s.listOtherServers(victims...)) < 2 {
		return false
	}
	defer s.heal()
	for _, victim := range victims[:2] {
		s.crashServer(victim, s.drawBool(0.5))
		isOnVictim := func(member *pb.ShardMember) bool { return member.NodeId == victim.id }
		s.runUntil(s.healingDelay+3*time.Second, func() bool {
			return !slices.ContainsFunc(s.history[shard].configuration.GetMembers(), isOnVictim)
		})
		s.runFor(s.drawDuration(0, time.Second))
	}
	// Servers that have heard of no other cannot tell this from the loss of two disks in a cluster of three.
	isKnownToStaleServer := func(other *server) bool {
		return !other.wasDecommissioned && placement.IsMember(victims[0].disk.record.GetMap(), other.id) &&
			placement.CompareMaps(other.disk.record.GetMap(), s.findLatestMap()) == 0
	}
	if !s.haveIntactVoters(hasQuorum, victims...) ||
		!slices.ContainsFunc(s.listOtherServers(victims...), isKnownToStaleServer) {
		return false
	}
	for _, server := range s.servers {
		s.crashServer(server, true)
	}
	for index, victim := range victims {
		if index > 0 {
			s.installDisk(victim, s.newDisk())
		}
		s.startServer(victim)
	}
	s.runFor(s.drawDuration(time.Second, 4*time.Second))
	return true
}
