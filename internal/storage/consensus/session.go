package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// Replicas exchange statuses before any Raft message, and then periodically.
// A replica accepts one boot of each peer at a time and drops the messages of
// every other. So once a peer has accepted a new boot, everything that earlier
// boots promised to that peer is reflected in its status, or has no effect.

const (
	verdictUnknown    = pb.PeerVerdict_PEER_VERDICT_UNKNOWN
	verdictAdmitted   = pb.PeerVerdict_PEER_VERDICT_ADMITTED
	verdictRolledBack = pb.PeerVerdict_PEER_VERDICT_ROLLED_BACK
	verdictForeign    = pb.PeerVerdict_PEER_VERDICT_FOREIGN
	verdictDiverged   = pb.PeerVerdict_PEER_VERDICT_DIVERGED
)

// haltTicks is how long a replica keeps announcing its verdicts before it stops.
const haltTicks = ticksPerSecond

type sessionState struct {
	statusSerial     uint64
	baseSequence     uint64
	hasUnsavedMemory bool
	// haltError, unless nil, stops the replica at haltTick.
	haltError error
	haltTick  int
}

type peer struct {
	id uint64
	// boot is the accepted boot, and status its latest status. Both are zero at first.
	boot   uint64
	status *pb.ReplicaStatus
	// challenge changes whenever a boot is accepted. A boot that echoes it has
	// run since then, so a delayed message cannot bring back an earlier boot.
	challenge, echo uint64
	// verdict is about the peer. ownVerdict is the peer's, about this boot.
	verdict, ownVerdict pb.PeerVerdict
	// floor is the least position that boot has reported since it accepted this boot.
	floor position

	// checkedBoot and sequence are saved as pb.PeerMemory.
	checkedBoot, sequence uint64
	// requiredSequence is what earlier boots than the accepted one announced.
	requiredSequence uint64

	// The ticks of the latest status and the latest Raft message.
	statusTick, raftTick int
	isStatusDue          bool

	// acknowledgedIndex is from the latest append that boot accepted. While that is
	// not recent, heldResponse keeps its latest heartbeat response from Raft.
	acknowledgedIndex uint64
	heldResponse      *pb.RaftMessage
	// commitNotice is an append without entries. It waits for the next tick or
	// message, since under load the next append makes it and its response redundant.
	commitNotice *pb.ReplicaMessage
}

func (p *peer) isAdmittedVoter() bool {
	return p.verdict == verdictAdmitted && p.status.Role == roleVoter
}

// isConnected reports whether the peer and this replica have admitted each other.
func (p *peer) isConnected() bool {
	return p.verdict == verdictAdmitted && p.ownVerdict == verdictAdmitted
}

func (p *peer) encodeMemory() *pb.PeerMemory {
	return &pb.PeerMemory{NodeId: p.id, Boot: p.checkedBoot, Sequence: p.sequence}
}

func (c *Core) createPeers(memories []*pb.PeerMemory) {
	peers := c.peers[:0]
	for _, id := range c.config.Replicas {
		if id != c.config.NodeID {
			peers = append(peers, &peer{id: id, challenge: c.random.Uint64(), isStatusDue: true})
		}
	}
	for _, memory := range memories {
		peer := c.findPeer(memory.NodeId)
		peer.checkedBoot, peer.sequence = memory.Boot, memory.Sequence
	}
}

func (c *Core) findPeer(id uint64) *peer {
	for _, peer := range c.peers {
		if peer.id == id {
			return peer
		}
	}
	return nil
}

func (c *Core) isLiveVoter(peer *peer) bool {
	return peer.isAdmittedVoter() && c.tick-peer.statusTick < silenceTicks/2
}

func (c *Core) handleStatus(peer *peer, message *pb.ReplicaMessage) {
	status := message.Status
	if message.FromBoot == peer.boot && status.Serial <= peer.status.GetSerial() {
		return
	}
	if peer.echo != status.Challenge {
		peer.echo, peer.isStatusDue = status.Challenge, true
	}
	c.drainReady()
	if message.FromBoot != peer.boot {
		if status.Echo != peer.challenge {
			return
		}
		c.acceptBoot(peer, message.FromBoot)
	}
	peer.status, peer.statusTick = status, c.tick
	if verdict := c.judgePeer(peer); verdict != peer.verdict {
		peer.verdict, peer.isStatusDue = verdict, true
		if verdict != verdictAdmitted {
			c.logger.Warn("refusing a peer because of the state of its disk", "peer", peer.id, "verdict", verdict)
		}
	}
	if peer.verdict == verdictAdmitted && status.Role != roleSuspect {
		peer.checkedBoot = peer.boot
		c.rememberSequence(peer, message.Sequence)
	}
	if message.ToBoot == c.config.BootID {
		if last := (position{term: status.LastTerm, index: status.LastIndex}); peer.ownVerdict == verdictUnknown || last.isBefore(peer.floor) {
			peer.floor = last
		}
		peer.ownVerdict = status.Verdict
	}
	c.actOnVerdicts(peer)
	if peer.id == c.leader && !status.IsLeader && status.Term >= c.term && status.LastTerm >= c.term {
		c.forgetLeader()
	}
}

func (c *Core) acceptBoot(peer *peer, boot uint64) {
	peer.boot, peer.challenge = boot, c.random.Uint64()
	peer.verdict, peer.ownVerdict = verdictUnknown, verdictUnknown
	peer.acknowledgedIndex, peer.heldResponse = 0, nil
	peer.requiredSequence = peer.sequence
	if boot == peer.checkedBoot {
		peer.requiredSequence = 0
	}
	if c.isLeader() {
		// Raft assumes that a follower never loses what it acknowledged. Removing and
		// adding the peer, here only, clears that record. In between the quorum is
		// both remaining replicas, which is also a majority of all three.
		for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
			c.node.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: &peer.id})
		}
	}
}

func (c *Core) judgePeer(peer *peer) pb.PeerVerdict {
	status := peer.status
	switch {
	case c.commit > 0 && status.FoundingTerm != 0 && status.FoundingTerm != c.log.getTerm(1):
		return verdictForeign
	case peer.verdict == verdictDiverged, status.CommitIndex <= c.commit && status.CommitTerm != c.log.getTerm(status.CommitIndex):
		return verdictDiverged
	case status.Role != roleSuspect && status.BaseSequence < peer.requiredSequence:
		return verdictRolledBack
	}
	return verdictAdmitted
}

// actOnVerdicts never lets a foreign or suspect disk stop the healthy replicas.
func (c *Core) actOnVerdicts(peer *peer) {
	switch {
	case c.haltError != nil:
	case c.peers[0].verdict == verdictForeign && c.peers[1].verdict == verdictForeign:
		c.halt(fmt.Errorf("the data directory belongs to a different cluster than those of nodes %d and %d; check --data-dir and --peers, or %s",
			c.peers[0].id, c.peers[1].id, RebuildAdvice))
	case peer.verdict == verdictDiverged || peer.ownVerdict == verdictDiverged:
		if peer.status.Role == roleVoter || c.role != roleVoter {
			c.haltOnDivergence(peer)
		}
	case peer.ownVerdict == verdictRolledBack && c.role != roleSuspect && peer.status.RememberedSequence > c.baseSequence:
		c.logger.Warn("the data directory was rolled back: a peer remembers later writes", "peer", peer.id)
		c.becomeSuspect()
	}
}

func (c *Core) rememberSequence(peer *peer, sequence uint64) {
	if sequence > peer.sequence {
		peer.checkedBoot, peer.sequence, c.hasUnsavedMemory = peer.boot, sequence, true
	}
}

func (c *Core) haltOnDivergence(peer *peer) {
	c.halt(fmt.Errorf("the saved history has diverged from that of node %d, because a data directory was rolled back or restored; "+
		"choose the history to keep, move away the data directories that hold the other, and restart", peer.id))
}

func (c *Core) halt(err error) {
	c.stopRaft()
	c.haltError, c.haltTick = err, c.tick+haltTicks
	c.announceStatus()
}

func (c *Core) tickSessions() {
	for _, peer := range c.peers {
		c.sendCommitNotice(peer)
	}
	if c.tick%heartbeatTicks == 0 {
		c.announceStatus()
	}
	if c.haltError != nil && c.tick >= c.haltTick {
		c.output.Err = c.haltError
	}
}

func (c *Core) announceStatus() {
	for _, peer := range c.peers {
		peer.isStatusDue = true
	}
}

func (c *Core) sendStatuses() {
	for _, peer := range c.peers {
		if !peer.isStatusDue {
			continue
		}
		peer.isStatusDue = false
		c.statusSerial++
		envelope := c.makeEnvelope(peer)
		envelope.Status = &pb.ReplicaStatus{
			Serial: c.statusSerial, Challenge: peer.challenge, Echo: peer.echo,
			Role: c.role, Term: c.term, IsLeader: c.isLeader(),
			LastTerm: c.log.getPosition().term, LastIndex: c.log.lastIndex,
			CommitTerm: c.log.getTerm(c.commit), CommitIndex: c.commit,
			FoundingTerm: c.log.getTerm(min(c.commit, 1)),
			BaseSequence: c.baseSequence,
			Verdict:      peer.verdict, RememberedSequence: peer.sequence,
			StorageDelayNanoseconds: int64(c.storageDelay),
			WasSlow:                 c.wasSlow(), IsDraining: c.isDraining,
		}
		c.send(envelope)
	}
}
