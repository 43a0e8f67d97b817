package simulation

import (
	"slices"
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

// This file has the loss of a majority of a shard's logs, and the administrator's answer to it.

type recoveryState struct {
	// hasMissingVolumes holds while the administrator knows that the lost disks will return.
	hasMissingVolumes bool
	// fixedRecoveryCount counts the recoveries of a cluster without membership changes.
	fixedRecoveryCount uint64
}

// recordLogLoss is called by each fault that removes or damages log files.
func (s *Simulation) recordLogLoss() {
	for _, h := range s.history {
		h.hasLostLog = true
	}
}

// needsRecovery reports whether the shard asks for the command, and a fault justifies that. Crashes and copies do not,
// so a shard that asks after those stalls.
func (s *Simulation) needsRecovery(shard int) bool {
	return s.history[shard].hasLostLog && !s.hasMissingVolumes &&
		slices.ContainsFunc(s.listReplicas(), func(r *replica) bool {
			return r.shard == shard && strings.Contains(r.status.WaitReason, "leaves no majority")
		})
}

func (s *Simulation) needsAnyRecovery() bool {
	for shard := range s.shardCount {
		if s.needsRecovery(shard) {
			return true
		}
	}
	return false
}

// clearRepairedLosses ends the justification of a recovery once every server has all entries again.
func (s *Simulation) clearRepairedLosses() {
	for shard, h := range s.history {
		members := h.configuration.GetMembers()
		// An emptied server is a member for a while before it creates its replica.
		isGone := func(member *pb.ShardMember) bool {
			return s.isGone(member.NodeId) || s.getServer(member.NodeId).getReplica(shard) == nil
		}
		isIncomplete := func(server *server) bool {
			r := server.getReplica(shard)
			return server.replicas == nil || r != nil && (!r.status.IsReady || r.isDamaged() ||
				len(r.status.Voters) != len(members) || r.log.GetState().Commit < h.configuration.Index ||
				!findMember(h.configuration, r.savedRaftID).GetIsVoter())
		}
		h.hasLostLog = h.hasLostLog && (len(members) == 0 || slices.ContainsFunc(members, isGone) ||
			slices.ContainsFunc(s.servers, isIncomplete) || s.findLeader(shard) == nil)
	}
}

// recoverFixedCluster has the effect of the command in a cluster that has no placement.Core.
func (s *Simulation) recoverFixedCluster() {
	for shard := range s.shardCount {
		replicas := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool { return r.shard != shard })
		if !s.needsRecovery(shard) || len(replicas) < fixedServerCount {
			continue
		}
		source := slices.MaxFunc(replicas, func(a, b *replica) int {
			return slices.Compare(getLastEntry(a.status), getLastEntry(b.status))
		})
		s.fixedRecoveryCount++
		s.counts["recovery command"]++
		assigned := getFixedPlacement(shard)
		assigned.RecoveryCount, assigned.IsRecoverySource = s.fixedRecoveryCount, true
		source.handle(func() { source.core.SetPlacement(assigned) })
	}
}

func getLastEntry(status consensus.Status) []uint64 {
	return []uint64{status.LastTerm, status.LastIndex}
}

const missingVolumesName = "missing volumes"

// unmountVolumes restarts so many servers on empty directories that no shard has a majority, and later on their own.
// The other servers may lag by any amount, and nothing may be committed or lost meanwhile.
func (s *Simulation) unmountVolumes(*server) bool { return s.replaceVolumes(false) }

// unmountVolumesBesideAnOldCopy starts one of those servers on an older copy instead.
func (s *Simulation) unmountVolumesBesideAnOldCopy(*server) bool { return s.replaceVolumes(true) }

func (s *Simulation) replaceVolumes(hasOldCopy bool) bool {
	survivors := s.drawSurvivors()
	if !s.haveAllShardsLeaders() || !s.haveIntactVoters(hasQuorum) || !s.knowAllShards(survivors) {
		return false
	}
	s.hasMissingVolumes = true
	for _, survivor := range survivors {
		if s.drawBool(0.7) {
			s.crashServer(survivor, true)
		}
	}
	var copied *server
	var oldCopy disk
	if hasOldCopy {
		copied = drawElement(s, s.listOtherServers(survivors...))
		oldCopy = copied.disk.copySynced()
	}
	s.runFor(s.drawLogDuration(time.Millisecond, time.Second))
	victims, volumes := s.listOtherServers(survivors...), map[uint64]disk{}
	for _, victim := range victims {
		s.crashServer(victim, s.drawBool(0.5))
		volumes[victim.id], victim.disk = victim.disk, s.newDisk()
		if victim == copied {
			victim.disk = oldCopy
			s.markAsCopy(victim)
		}
	}
	s.heal()
	for range 1 + s.random.IntN(3) {
		s.runFor(s.drawDuration(0, 3*time.Second))
		s.injectFault(drawElement(s, transientFaults), drawElement(s, s.servers))
	}
	for _, victim := range victims {
		s.crashServer(victim, s.drawBool(0.5))
		if !s.isGone(victim.id) {
			victim.disk = volumes[victim.id]
			s.schedule(s.drawOutage(), func() { s.startServer(victim) })
		}
	}
	s.hasMissingVolumes = false
	return true
}

func (s *Simulation) drawSurvivors() (survivors []*server) {
	for _, index := range s.random.Perm(len(s.servers))[:1+s.random.IntN(s.minReplicaCount/2)] {
		survivors = append(survivors, s.servers[index])
	}
	return survivors
}

// knowAllShards excludes the moment between the creation of a cluster and its first commits.
func (s *Simulation) knowAllShards(servers []*server) bool {
	return !slices.ContainsFunc(servers, func(server *server) bool {
		if s.hasMembershipChanges {
			return s.history[0].clusterMap == nil || len(server.disk.record.GetBootstrappedShards()) < s.shardCount
		}
		return !s.areOthersIntact(nil)
	})
}

// checkVolumesAreAwaited applies when a replica proposes an epoch.
func (r *replica) checkVolumesAreAwaited() {
	if r.hasMissingVolumes {
		fail("lost majority: node %d continues shard %d without the missing volumes", r.node, r.shard)
	}
}
