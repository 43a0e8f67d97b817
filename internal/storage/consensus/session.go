package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// Replicas exchange statuses before any Raft message, and then periodically. Recovery (recovery.go)
// needs two things from this handshake.
//
// Fencing: no message of a replica's earlier process may take effect after a peer has answered the new
// one. So each start draws a random boot id, every message names the boots of both ends, and a replica
// accepts one boot of each peer at a time. An empty disk has no counter by which boots could be ordered,
// so a boot proves that it is the latest by echoing a challenge, which is redrawn whenever a boot is
// accepted. An earlier boot has ended by then, and none of its delayed messages can contain the value.
//
// Rollback detection: a disk that was reverted in place is valid in itself, so only a peer can tell.
// Every write on which a peer may rely increments the replica's sequence, and every message carries the
// durable sequence. A peer that counted a vote or an acknowledgment therefore has a watermark at or
// above the write that recorded it. An intact disk never starts below a sequence that it announced; a
// boot that does has lost writes, and is refused until it has recovered.

const (
	admissionPending      = pb.Admission_ADMISSION_PENDING
	admissionGranted      = pb.Admission_ADMISSION_GRANTED
	admissionRolledBack   = pb.Admission_ADMISSION_ROLLED_BACK
	admissionWrongCluster = pb.Admission_ADMISSION_WRONG_CLUSTER
	admissionDiverged     = pb.Admission_ADMISSION_DIVERGED
)

// haltTicks is how long a replica keeps sending its status before it stops.
const haltTicks = ticksPerSecond

type sessionState struct {
	statusSerial        uint64
	baseSequence        uint64
	hasUnsavedWatermark bool
	// haltError, unless nil, stops the replica at haltTick.
	haltError error
	haltTick  int
}

type peer struct {
	id uint64
	// boot is the accepted boot, and status its latest status. Both are zero at first.
	boot   uint64
	status *pb.ReplicaStatus
	// challenge is the value that a new boot of the peer must echo, and echo is the peer's own challenge.
	challenge, echo uint64
	// admission is about the peer. ownAdmission is the peer's, about this boot.
	admission, ownAdmission pb.Admission
	// reportedPosition is the least position that boot has reported since it accepted this boot.
	reportedPosition position

	// checkedBoot and sequence are saved as pb.PeerWatermark.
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
	// loadingAppend, unless nil, waits for a LogRead, and queuedAppends follow it in order of index.
	loadingAppend *raftpb.Message
	queuedAppends []*raftpb.Message
}

func (p *peer) isAdmittedVoter() bool {
	return p.admission == admissionGranted && p.status.Role == roleVoter
}

// isConnected reports whether the peer and this replica have admitted each other.
func (p *peer) isConnected() bool {
	return p.admission == admissionGranted && p.ownAdmission == admissionGranted
}

func (p *peer) encodeWatermark() *pb.PeerWatermark {
	return &pb.PeerWatermark{NodeId: p.id, Boot: p.checkedBoot, Sequence: p.sequence}
}

func (c *Core) createPeers(watermarks []*pb.PeerWatermark) {
	peers := c.peers[:0]
	for _, id := range c.config.Replicas {
		if id != c.config.NodeID {
			peers = append(peers, &peer{id: id, challenge: c.random.Uint64(), isStatusDue: true})
		}
	}
	for _, watermark := range watermarks {
		peer := c.findPeer(watermark.NodeId)
		peer.checkedBoot, peer.sequence = watermark.Boot, watermark.Sequence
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
	if admission := c.validatePeer(peer); admission != peer.admission {
		peer.admission, peer.isStatusDue = admission, true
		if admission != admissionGranted {
			c.logger.Warn("refusing a peer because of the state of its disk", "peer", peer.id, "admission", admission)
		}
	}
	if peer.admission == admissionGranted && status.Role != roleRecovering {
		peer.checkedBoot = peer.boot
		c.advanceWatermark(peer, message.Sequence)
	}
	if message.ToBoot == c.config.BootID {
		last := position{term: status.LastTerm, index: status.LastIndex}
		if peer.ownAdmission == admissionPending || last.isBefore(peer.reportedPosition) {
			peer.reportedPosition = last
		}
		peer.ownAdmission = status.Admission
	}
	c.handleRefusals(peer)
	if peer.id == c.leader && !status.IsLeader && status.Term >= c.term && status.LastTerm >= c.term {
		c.forgetLeader()
	}
}

func (c *Core) acceptBoot(peer *peer, boot uint64) {
	peer.boot, peer.challenge = boot, c.random.Uint64()
	peer.admission, peer.ownAdmission = admissionPending, admissionPending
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

func (c *Core) validatePeer(peer *peer) pb.Admission {
	status := peer.status
	switch {
	case c.commit > 0 && status.BootstrapTerm != 0 && status.BootstrapTerm != c.log.getTerm(1):
		return admissionWrongCluster
	case peer.admission == admissionDiverged,
		status.CommitIndex <= c.commit && status.CommitTerm != c.log.getTerm(status.CommitIndex):
		return admissionDiverged
	case status.Role != roleRecovering && status.BaseSequence < peer.requiredSequence:
		return admissionRolledBack
	}
	return admissionGranted
}

// handleRefusals never lets a disk of another cluster, or a recovering one, stop the healthy replicas.
func (c *Core) handleRefusals(peer *peer) {
	switch {
	case c.haltError != nil:
	case c.peers[0].admission == admissionWrongCluster && c.peers[1].admission == admissionWrongCluster:
		c.halt(fmt.Errorf("the data directory belongs to a different cluster than those of nodes %d and %d; "+
			"check --data-dir and --peers, or %s", c.peers[0].id, c.peers[1].id, RebuildAdvice))
	case peer.admission == admissionDiverged || peer.ownAdmission == admissionDiverged:
		if peer.status.Role == roleVoter || c.role != roleVoter {
			c.haltOnDivergence(peer)
		}
	case peer.ownAdmission == admissionRolledBack && c.role != roleRecovering &&
		peer.status.SequenceWatermark > c.baseSequence:
		c.logger.Warn("the data directory was rolled back: a peer remembers later writes", "peer", peer.id)
		c.startRecovery()
	}
}

func (c *Core) advanceWatermark(peer *peer, sequence uint64) {
	if sequence > peer.sequence {
		peer.checkedBoot, peer.sequence, c.hasUnsavedWatermark = peer.boot, sequence, true
	}
}

func (c *Core) haltOnDivergence(peer *peer) {
	c.halt(fmt.Errorf("the saved history has diverged from that of node %d, "+
		"because a data directory was rolled back or restored; "+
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
			BootstrapTerm: c.log.getTerm(min(c.commit, 1)),
			BaseSequence:  c.baseSequence,
			Admission:     peer.admission, SequenceWatermark: peer.sequence,
			StorageDelayNanoseconds: int64(c.storageDelay),
			WasSlow:                 c.wasSlow(), IsDraining: c.isDraining,
		}
		c.send(envelope)
	}
}
