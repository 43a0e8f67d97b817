package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/raftlog"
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
		return s.haveIntactVoters(hasQuorum, target)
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
	s.recordLogLoss()
	target.disk = image.copySynced()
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

// rollBackAmongFaults is rollBackSilently without its protection. It draws a snapshot that every other replica can
// detect, so none of them may form a quorum with it, whichever are down or cut off.
func (s *Simulation) rollBackAmongFaults(target *server) bool {
	images := slices.DeleteFunc(slices.Clone(s.backups[target.id]), func(image disk) bool {
		return !s.isKnownToBeOld(target, image)
	})
	if !s.replaceDisk(target, images) {
		return false
	}
	s.markAsRolledBack(target)
	return s.disturbAnyServer()
}

func (s *Simulation) markAsRolledBack(target *server) {
	target.disk.rolledBackRaftIDs = make([]uint64, s.shardCount)
	for shard := range s.shardCount {
		target.disk.rolledBackRaftIDs[shard] = s.readLog(target, shard).State.RaftId
	}
}

func (s *Simulation) disturbAnyServer() bool {
	return drawElement(s, []func(*server) bool{s.crashOne, s.crashAll, s.partition})(drawElement(s, s.servers))
}

// isKnownToBeOld reports whether all other replicas have a durable watermark beyond the logs in image.
func (s *Simulation) isKnownToBeOld(target *server, image disk) bool {
	stopped := &server{disk: image.copySynced()}
	for shard := range s.shardCount {
		old := s.readLog(stopped, shard).State
		isLater := func(known *pb.PeerWatermark) bool {
			return known.RaftId == old.RaftId && known.Sequence > old.Sequence
		}
		for _, server := range s.listOtherServers(target) {
			other := s.readLog(server, shard).State
			if old.RaftId != 0 && other.RaftId != 0 && !slices.ContainsFunc(other.Watermarks, isLater) {
				return false
			}
		}
	}
	return true
}

// isRolledBack reports whether a replica has yet to learn of rollBackAmongFaults.
func (s *Simulation) isRolledBack(server *server, shard int) bool {
	raftIDs := server.disk.rolledBackRaftIDs
	return raftIDs != nil && raftIDs[shard] != 0 && raftIDs[shard] == s.readLog(server, shard).State.RaftId
}

// restoreShardFiles returns the log of one replica, its record stores or both to an older copy, and leaves the rest of
// the directory alone.
func (s *Simulation) restoreShardFiles(target *server) bool {
	shard := s.random.IntN(s.shardCount)
	if len(s.backups[target.id]) == 0 || target.getReplica(shard) == nil || !s.haveIntactVoters(hasQuorum, target) {
		return false
	}
	source := drawElement(s, s.backups[target.id]).shards[shard]
	if source == nil {
		return false
	}
	drawElement(s, []func(*server) bool{s.crashOne, s.crashAll})(target)
	fs, prefix := target.disk.shards[shard], drawElement(s, []string{"", "log", "state-"})
	isRestored := func(name string) bool { return strings.HasPrefix(name, prefix) }
	check(datadir.RemoveMatching(fs, "/", isRestored))
	for _, name := range must(source.List("/")) {
		if isRestored(name) {
			must(vfs.Clone(source, fs, "/"+name, "/"+name, vfs.CloneSync))
		}
	}
	check(datadir.SyncDirectory(fs, "/"))
	if isRestored("log") { // Files in memory lack the metadata by which the END file reveals that.
		s.recordLogLoss()
		s.visitLog(target, shard, func(log *raftlog.Log) { check(log.RetireRaftID()) })
	}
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
			s.installDisk(server, s.newDisk())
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
