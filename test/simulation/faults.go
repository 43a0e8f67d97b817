package simulation

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

const healthyDiskDelay = time.Millisecond

// A fault returns false if it would exceed what the system promises to survive.
type fault struct {
	name   string
	inject func(*Simulation, *server) bool
}

var faults = []fault{
	{"crash", (*Simulation).crashOne},
	{"crash of all servers", (*Simulation).crashAll},
	{"graceful restart", (*Simulation).drainOne},
	{"pause", (*Simulation).pauseOne},
	{"partition", (*Simulation).partition},
	{"unreliable network", (*Simulation).degradeNetwork},
	{"slow disk", (*Simulation).slowDisk},
	{"empty disk", (*Simulation).wipeOne},
	{"two empty disks", (*Simulation).wipeOthers},
	{"restored copy", (*Simulation).restoreCopy},
	{"rollback with the marker intact", (*Simulation).rollBackSilently},
	{"copy of all disks", (*Simulation).copyAll},
	{"restore of all disks", (*Simulation).restoreAll},
	{"undetected rollback of all disks", (*Simulation).rollBackAllSilently},
	{"rollback of one shard", (*Simulation).rollBackOneShard},
	{"mixed branches", (*Simulation).mixBranches},
	{"connection reset", (*Simulation).resetStreams},
	{"stalled connection", (*Simulation).stallStreams},
	{"second run", (*Simulation).submitSecondRun},
	{"pause and resume", (*Simulation).pauseAndResume},
	{"cancel", (*Simulation).cancelRun},
	{"worker drain", (*Simulation).drainWorker},
	{"worker partition", (*Simulation).partitionWorker},
	{"worker crash", (*Simulation).crashWorker},
	{"worker pause", (*Simulation).pauseWorker},
}

type faultState struct {
	// backups has old images of each server's disk from the current history.
	backups [serverCount + 1][]disk
	// No fault begins before earliestFaultTime.
	earliestFaultTime time.Duration
}

// injectFaults draws a subset of the faults and a rate, since a few kinds at a
// high rate reach states that an even mix of all kinds does not.
func (s *Simulation) injectFaults(duration time.Duration) {
	enabled := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return s.drawBool(0.5) })
	enabled = append(enabled, drawElement(s, faults))
	maxGap := s.drawLogDuration(300*time.Millisecond, 3*time.Second)
	for end := s.now + duration; s.now < end; {
		s.runFor(max(s.drawDuration(0, maxGap), s.earliestFaultTime-s.now))
		target := drawElement(s, s.servers)
		s.backups[target.id] = append(s.backups[target.id], s.takeSnapshot().disks[target.id-1])
		if s.drawBool(0.5) {
			target = cmp.Or(s.interruptElection(), target)
		}
		if fault := drawElement(s, enabled); fault.inject(s, target) {
			s.logger.Info("injected "+fault.name, "node", target.id)
			s.counts[fault.name]++
		}
	}
}

// interruptElection provokes an election and runs until a random one of its
// messages is sent, which a fault at a random time would rarely coincide with.
// It returns the sender, or nil.
func (s *Simulation) interruptElection() *server {
	if leader := s.findLeader(0); leader != nil {
		if s.drawBool(0.5) {
			// The old leader is left behind, and stays connected to one peer.
			follower := s.getServer(leader.server.id%serverCount + 1)
			s.cutLinks([2]uint64{leader.server.id, follower.id}, [2]uint64{follower.id, leader.server.id})
			leader.server.pauseFor(s.drawDuration(0, 500*time.Millisecond))
		}
		s.reportDisconnect(leader.server)
	}
	kind := drawElement(s, []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgApp, raftpb.MsgAppResp})
	for _, awaited := range []raftpb.MessageType{raftpb.MsgPreVoteResp, kind} {
		s.lastSenders[awaited] = nil
		s.runUntil(time.Second, func() bool { return s.lastSenders[awaited] != nil })
	}
	sender := s.lastSenders[kind]
	s.runFor(s.drawLogDuration(10*time.Microsecond, 100*time.Millisecond))
	return sender
}

func (s *Simulation) drawOutage() time.Duration {
	return s.drawLogDuration(5*time.Millisecond, 5*time.Second)
}

func (s *Simulation) heal() {
	s.networkFaults = networkFaults{}
	for _, server := range s.servers {
		server.diskDelay = healthyDiskDelay
		s.startServer(server)
	}
}

func (s *Simulation) crashOne(target *server) bool {
	s.crashServer(target, s.drawBool(0.5))
	s.schedule(s.drawOutage(), func() { s.startServer(target) })
	return true
}

func (s *Simulation) crashAll(*server) bool {
	for _, server := range s.servers {
		s.crashOne(server)
	}
	return true
}

func (s *Simulation) drainOne(target *server) bool {
	if target.replicas == nil {
		return false
	}
	s.drainServer(target)
	return s.crashOne(target)
}

func (s *Simulation) drainServer(target *server) {
	replicas := target.replicas
	for _, replica := range replicas {
		replica.handle(replica.core.Drain)
	}
	s.runUntil(2*time.Second, func() bool {
		return !slices.ContainsFunc(replicas, func(replica *replica) bool { return !replica.status.IsDrained })
	})
}

func (s *Simulation) pauseOne(target *server) bool {
	if target.replicas == nil {
		return false
	}
	target.pauseFor(s.drawOutage())
	return true
}

// partition isolates the target, or cuts a random set of directed links.
func (s *Simulation) partition(target *server) bool {
	isIsolation := s.drawBool(0.5)
	var links [][2]uint64
	for _, from := range s.servers {
		for _, to := range s.servers {
			if isIsolation && (from == target || to == target) || !isIsolation && s.drawBool(0.4) {
				links = append(links, [2]uint64{from.id, to.id})
			}
		}
	}
	s.cutLinks(links...)
	return true
}

// cutLinks temporarily drops the messages of each pair of sender and recipient.
func (s *Simulation) cutLinks(links ...[2]uint64) {
	setCut := func(isCut bool) {
		for _, link := range links {
			s.isCut[link[0]][link[1]] = isCut
		}
	}
	setCut(true)
	s.schedule(s.drawDuration(0, 4*time.Second), func() { setCut(false) })
}

func (s *Simulation) degradeNetwork(*server) bool {
	s.faultRate = drawElement(s, []float64{0, 0.01, 0.1, 0.3})
	return true
}

func (s *Simulation) slowDisk(target *server) bool {
	target.diskDelay = s.drawLogDuration(10*time.Millisecond, time.Second)
	s.schedule(s.drawDuration(0, 8*time.Second), func() { target.diskDelay = healthyDiskDelay })
	return true
}

// isVoter reports whether a log's committed configuration has its own Raft id as a voter.
func isVoter(log raftlog.Contents) (isVoter bool) {
	for _, configuration := range log.History.Configurations {
		if configuration.Index <= log.State.Commit {
			isVoter = slices.ContainsFunc(configuration.Members, func(member *pb.ShardMember) bool {
				return member.IsVoter && member.RaftId == log.State.RaftId
			})
		}
	}
	return isVoter
}

// areOthersIntact reports whether both other servers have durably recovered from any loss of data.
func (s *Simulation) areOthersIntact(target *server) bool {
	areIntact := true
	for _, server := range s.servers {
		for shard := 0; shard < s.shardCount && server != target; shard++ {
			s.visitLog(server, shard, func(log *raftlog.Log) {
				areIntact = areIntact && isVoter(log.GetContents())
			})
		}
	}
	return areIntact
}

func (s *Simulation) replaceDisk(target *server, images []disk) bool {
	if len(images) == 0 || !s.areOthersIntact(target) {
		return false
	}
	s.crashOne(target)
	target.disk = drawElement(s, images).copySynced()
	return true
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
	if slices.ContainsFunc(s.listReplicas(), isPaused) || !s.replaceDisk(target, s.backups[target.id]) {
		return false
	}
	s.heal()
	s.earliestFaultTime = s.now + 5*time.Second
	return true
}

// wipeOthers loses nothing if the survivor's log has every applied entry.
func (s *Simulation) wipeOthers(survivor *server) bool {
	isComplete := true
	for shard, history := range s.history {
		s.visitLog(survivor, shard, func(log *raftlog.Log) {
			isComplete = isComplete && history.isCoveredBy(log.GetContents())
		})
	}
	if !isComplete {
		return false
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
