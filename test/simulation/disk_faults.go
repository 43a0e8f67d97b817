package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

// areOthersIntact reports whether both other servers of a fixed cluster have durably recovered from any loss of data.
func (s *Simulation) areOthersIntact(target *server) bool {
	for _, server := range s.listOtherServers(target) {
		for shard := range s.shardCount {
			log := s.readLog(server, shard)
			if !findMember(findConfiguration(log, log.State.Commit), log.State.RaftId).GetIsVoter() {
				return false
			}
		}
	}
	return true
}

func (s *Simulation) mayReplaceDisk(target *server) bool {
	if s.hasMembershipChanges {
		return s.mayForgetMap(target) && s.haveIntactVoters(hasQuorum, target)
	}
	return s.areOthersIntact(target)
}

func (s *Simulation) replaceDisk(target *server, images []disk) bool {
	if len(images) == 0 || !s.mayReplaceDisk(target) {
		return false
	}
	s.crashOne(target)
	s.installDisk(target, drawElement(s, images))
	return true
}

func (s *Simulation) installDisk(target *server, image disk) {
	latestMap := s.findLatestMap()
	target.disk = image.copySynced()
	target.disk.forgottenMap = latestMap
}

// mayForgetMap keeps the servers that have lost the cluster map a minority of any placement. If all servers of an old
// placement return to it, nothing tells that from a restore of the cluster.
func (s *Simulation) mayForgetMap(target *server) bool {
	count := 1
	for _, server := range s.listOtherServers(target) {
		if placement.CompareMaps(server.disk.record.GetMap(), server.disk.forgottenMap) < 0 {
			count++
		}
	}
	return 2*count < s.minReplicaCount
}

func (s *Simulation) wipeOne(target *server) bool {
	return s.replaceDisk(target, []disk{s.newDisk()})
}

func (s *Simulation) restoreCopy(target *server) bool {
	if !s.replaceDisk(target, s.backups[target.id]) {
		return false
	}
	s.markAsCopy(target)
	return true
}

// rollBackSilently restores a block-level snapshot. Only the peers can detect
// that, so they are kept reachable until the replica has recovered.
func (s *Simulation) rollBackSilently(target *server) bool {
	isPaused := func(r *replica) bool { return !r.isRunning() }
	hasAllOtherVoters := func(configuration *pb.ShardConfiguration, isIntact func(*pb.ShardMember) bool) bool {
		return !slices.ContainsFunc(configuration.GetMembers(), func(member *pb.ShardMember) bool {
			return member.IsVoter && member.NodeId != target.id && !isIntact(member)
		})
	}
	if s.hasMembershipChanges && !s.haveIntactVoters(hasAllOtherVoters, target) {
		return false
	}
	if slices.ContainsFunc(s.listReplicas(), isPaused) || !s.replaceDisk(target, s.backups[target.id]) {
		return false
	}
	s.heal()
	s.earliestFaultTime = s.now + 5*time.Second
	return true
}

// wipeOthers loses nothing if the survivor's log has every applied entry.
func (s *Simulation) wipeOthers(survivor *server) bool {
	for shard, history := range s.history {
		if !history.isCoveredBy(s.readLog(survivor, shard)) {
			return false
		}
	}
	s.crashAll(nil)
	for _, server := range s.servers {
		if server != survivor {
			server.disk = s.newDisk()
		}
	}
	// The old disks may hold entries that were committed, never applied, and are now lost.
	clear(s.backups[:])
	return true
}

func (s *Simulation) copyAll(*server) bool {
	s.crashAll(nil)
	for _, server := range s.servers {
		s.markAsCopy(server)
	}
	return true
}
