package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

const membershipFaultDuration = 40 * time.Second

// changeFaults make replicas move.
var changeFaults = []fault{
	{"added server", (*Simulation).addOne},
	{"decommissioned server", (*Simulation).decommissionOne},
	{"decommissioned leader of shard 0", (*Simulation).decommissionLeader},
	{"canceled decommissioning", (*Simulation).cancelDecommissioning},
	{"changed replica count", (*Simulation).changeReplicaCount},
	{"lost server", (*Simulation).loseOne},
	{"long outage", (*Simulation).crashUntilHealing},
	{"empty disk", (*Simulation).wipeOne},
}

// quorumLossFaults leave a shard without a quorum.
var quorumLossFaults = []fault{
	{"copy of all disks", (*Simulation).copyAll},
	{"several empty disks", (*Simulation).wipeSeveral},
	{"several lost servers", (*Simulation).loseSeveral},
}

// membershipFaults omits the two faults that assume every shard on every server.
var membershipFaults = slices.Concat(
	omitFaults(faults, "two empty disks", "mixed branches"),
	changeFaults, quorumLossFaults,
	[]fault{
		{"stale map", (*Simulation).delayMap},
		{"stale servers alone", (*Simulation).startStaleServersAlone},
		// These are listed a second time, so that more seeds have them.
		{"crash", (*Simulation).crashOne},
		{"crash of all servers", (*Simulation).crashAll},
		{"partition", (*Simulation).partition},
		{"restored copy", (*Simulation).restoreCopy},
	},
)

// minorityFaults leave every shard a quorum of disks.
var minorityFaults = omitFaults(membershipFaults,
	"copy of all disks", "several empty disks", "several lost servers", "restore of all disks", "rollback of one shard")

func omitFaults(faults []fault, names ...string) []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return slices.Contains(names, f.name) })
}

func (s *Simulation) injectMembershipFaults() {
	changes, quorumLosses := s.drawSubset(changeFaults), s.drawSubset(quorumLossFaults)
	quorumLossRate := drawElement(s, []float64{0, 0, 0.05, 0.2, 0.6})
	faults := membershipFaults
	s.hasOnlyMinorityFaults = quorumLossRate == 0
	if s.hasOnlyMinorityFaults {
		faults = minorityFaults
	}
	s.injectFaults(membershipFaultDuration, faults, func() *server {
		switch {
		case s.drawBool(0.15):
			return s.interruptElection()
		case s.drawBool(quorumLossRate):
			return s.interruptAtStage(drawElement(s, quorumLosses), drawElement(s, recoveryStages))
		}
		return s.interruptAtStage(drawElement(s, changes), drawElement(s, changeStages))
	})
}

func (s *Simulation) addOne(*server) bool {
	if len(s.servers) >= maxServerCount || len(s.everyServer) >= maxAddedID {
		return false
	}
	s.addServer()
	return true
}

// decommissionOne adds a replacement if the cluster needs one.
func (s *Simulation) decommissionOne(target *server) bool {
	if s.plan.isDecommissioned[target.id] || s.countPlannedServers() <= s.plan.replicaCount && !s.addOne(nil) {
		return false
	}
	s.decommissionServer(target)
	return true
}

func (s *Simulation) decommissionLeader(*server) bool {
	leader := s.findLeader(0)
	return leader != nil && s.decommissionOne(leader.server)
}

func (s *Simulation) cancelDecommissioning(target *server) bool {
	if !s.decommissionOne(target) {
		return false
	}
	s.schedule(s.drawDuration(0, time.Second), func() { s.plan.isDecommissioned[target.id] = false })
	return true
}

func (s *Simulation) changeReplicaCount(*server) bool {
	replicaCount := placement.MinReplicaCount + placement.MaxReplicaCount - s.plan.replicaCount
	for s.countPlannedServers() < replicaCount {
		if !s.addOne(nil) {
			return false
		}
	}
	s.plan.replicaCount, s.minReplicaCount = replicaCount, placement.MinReplicaCount
	return true
}

func (s *Simulation) loseOne(target *server) bool {
	if !s.haveIntactVoters(hasQuorum, target) {
		return false
	}
	s.removeServer(target, s.drawBool(0.5))
	if s.drawBool(0.3) {
		s.decommissionServer(target)
	}
	if s.drawBool(0.5) {
		s.addOne(nil)
	}
	return true
}

// crashUntilHealing restarts the server while its replicas are being replaced, or long after.
func (s *Simulation) crashUntilHealing(target *server) bool {
	s.crashServer(target, s.drawBool(0.5))
	outage := s.healingDelay + s.drawLogDuration(100*time.Millisecond, 20*time.Second)
	s.schedule(outage, func() { s.startServer(target) })
	return true
}

// delayMap leaves a server's replicas running with an old placement. Either its reports or its NODE file stall.
func (s *Simulation) delayMap(target *server) bool {
	h, delay := target.host, s.drawLogDuration(200*time.Millisecond, 10*time.Second)
	if h == nil {
		return false
	}
	if s.drawBool(0.5) {
		h.pauseFor(delay)
	} else {
		h.recordPipe.send(s, delay, func() {})
	}
	return true
}

func (s *Simulation) wipeSeveral(target *server) bool {
	return s.destroyDisks(target, func(victim *server) {
		s.crashOne(victim)
		s.installDisk(victim, s.newDisk())
	})
}

func (s *Simulation) loseSeveral(target *server) bool {
	return s.destroyDisks(target, func(victim *server) { s.removeServer(victim, s.drawBool(0.5)) })
}

// destroyDisks passes the target and random other servers to destroy, which may be a majority of any shard.
func (s *Simulation) destroyDisks(target *server, destroy func(*server)) bool {
	victims := []*server{target}
	if !s.canFoundWithout(victims) {
		return false
	}
	for _, other := range s.listOtherServers(target) {
		if s.drawBool(0.7) && s.canFoundWithout(append(victims, other)) {
			victims = append(victims, other)
		}
	}
	for _, victim := range victims {
		s.logger.Info("disk is destroyed", "node", victim.id)
		destroy(victim)
	}
	clear(s.backups[:]) // As in wipeOthers.
	return true
}

// canFoundWithout reports whether no applied entry depends on the victims' disks. Every other server must know the
// latest map, and in each shard one of its desired nodes must have all those entries.
func (s *Simulation) canFoundWithout(victims []*server) bool {
	survivors, latestMap, stayingCount := s.listOtherServers(victims...), s.findLatestMap(), 0
	for _, survivor := range survivors {
		if placement.CompareMaps(survivor.disk.record.GetMap(), latestMap) != 0 {
			return false
		} else if !survivor.wasDecommissioned {
			stayingCount++
		}
	}
	for shard, desired := range latestMap.GetShards() {
		if !slices.ContainsFunc(survivors, func(survivor *server) bool {
			return slices.Contains(desired.NodeIds, survivor.id) &&
				s.history[shard].isCoveredBy(s.readLog(survivor, shard))
		}) {
			return false
		}
	}
	return stayingCount >= 2 && latestMap != nil
}

// voterCondition tests the voters of a configuration for which matches holds.
type voterCondition func(configuration *pb.ShardConfiguration, matches func(*pb.ShardMember) bool) bool

// haveIntactVoters reports whether the disks of all but the excluded servers satisfy condition in every shard: in the
// newest configuration that one of them knows to be committed, and in each later one.
func (s *Simulation) haveIntactVoters(condition voterCondition, excluded ...*server) bool {
	for shard, h := range s.history {
		var committed *pb.ShardConfiguration
		var raftIDs []uint64
		configurations := []*pb.ShardConfiguration{h.configuration}
		for _, server := range s.listOtherServers(excluded...) {
			log := s.readLog(server, shard)
			known := findConfiguration(log, log.State.Commit)
			if known.GetIndex() > committed.GetIndex() {
				committed = known
			}
			if findMember(known, log.State.RaftId) != nil && !s.hasLostData(server, shard) {
				raftIDs = append(raftIDs, log.State.RaftId)
			}
			configurations = append(configurations, log.History.Configurations...)
		}
		isIntact := func(member *pb.ShardMember) bool { return slices.Contains(raftIDs, member.RaftId) }
		if committed == nil || slices.ContainsFunc(configurations, func(configuration *pb.ShardConfiguration) bool {
			return configuration.GetIndex() >= committed.Index && !condition(configuration, isIntact)
		}) {
			return false
		}
	}
	return true
}
