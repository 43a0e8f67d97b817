package simulation

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const healthyDiskDelay = time.Millisecond

// A fault returns false if it would exceed what the system promises to survive.
type fault struct {
	name   string
	inject func(*Simulation, *server) bool
}

// transientFaults affect servers, and lose no synced data.
var transientFaults = []fault{
	{"crash", (*Simulation).crashOne},
	{"crash of all servers", (*Simulation).crashAll},
	{"graceful restart", (*Simulation).drainOne},
	{"pause", (*Simulation).pauseOne},
	{"partition", (*Simulation).partition},
	{"unreliable network", (*Simulation).degradeNetwork},
	{"slow disk", (*Simulation).slowDisk},
}

var faults = slices.Concat(transientFaults, []fault{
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
})

type faultState struct {
	// backups has old images of each server's disk from the current history.
	backups [maxServerID + 1][]disk
	// No fault begins before earliestFaultTime.
	earliestFaultTime time.Duration
}

// injectFaults draws a subset of the faults and a rate, since a few kinds at a
// high rate reach states that an even mix of all kinds does not. Half of the
// faults follow a call of interrupt, and hit the server that it returns, if any.
func (s *Simulation) injectFaults(duration time.Duration, faults []fault, interrupt func() *server) {
	enabled := s.drawSubset(faults)
	maxGap := s.drawLogDuration(300*time.Millisecond, 3*time.Second)
	for end := s.now + duration; s.now < end; {
		s.runFor(max(s.drawDuration(0, maxGap), s.earliestFaultTime-s.now))
		target := drawElement(s, s.servers)
		s.backups[target.id] = append(s.backups[target.id], s.takeSnapshot().disks[target.id])
		if s.drawBool(0.5) {
			target = cmp.Or(interrupt(), target)
		}
		s.injectFault(drawElement(s, enabled), target)
	}
}

func (s *Simulation) drawSubset(faults []fault) []fault {
	subset := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return s.drawBool(0.5) })
	return append(subset, drawElement(s, faults))
}

func (s *Simulation) injectFault(fault fault, target *server) bool {
	if s.isGone(target.id) || !fault.inject(s, target) {
		return false
	}
	s.logger.Info("injected "+fault.name, "node", target.id)
	s.counts[fault.name]++
	return true
}

// interruptElection provokes an election and runs until a random one of its
// messages is sent, which a fault at a random time would rarely coincide with.
// It returns the sender, or nil.
func (s *Simulation) interruptElection() *server {
	if leader := s.findLeader(0); leader != nil {
		if s.drawBool(0.5) {
			// The old leader is left behind, and stays connected to one peer.
			follower := s.servers[(slices.Index(s.servers, leader.server)+1)%len(s.servers)]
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
		server.diskGate.endHang()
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
	replicas := target.listReplicas()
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
