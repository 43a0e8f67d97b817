package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// idleSessionTicks is how long a session lasts once neither side requires it.
const idleSessionTicks = 2 * peerTimeoutTicks

// sessionTable exchanges statuses with other replicas, before any Raft message and then periodically. It opens a
// session to each node that the memberView requires, and accepts one from each node that requires this one: a lagging
// replica may not know its leader, and a removed one has to learn of its removal.
//
// A session fences a peer's earlier processes, whose delayed messages may stem from a state that its disk has since
// lost. Each start draws a random boot id, every message names the boots of both ends, and a replica accepts one boot
// of each node at a time. An empty disk has no counter by which boots could be ordered, so a boot proves that it is the
// latest by echoing a challenge, which is redrawn whenever a boot is accepted. An earlier boot has ended by then, and
// none of its delayed messages can contain the value.
type sessionTable struct {
	self       *localReplica
	watermarks *watermarkTable

	peers        []*peer
	statusSerial uint64
	baseSequence uint64
}

// peer is the replica on another node.
type peer struct {
	nodeID uint64
	// boot is the accepted boot, and status and raftID are from its latest status. All are zero at first.
	boot, raftID uint64
	status       *pb.ReplicaStatus
	// challenge is the value that a new boot of the peer must echo, and echo is the peer's own challenge.
	challenge, echo uint64
	// admission is about the peer. ownAdmission is the peer's, about this replica.
	admission, ownAdmission pb.Admission

	isRequired, isStatusDue bool
	// relayRaftID is raftID as of the latest change of the term or the leader if the peer was a relay, or raft.None.
	relayRaftID uint64
	// The ticks of the latest status, the latest Raft message, and the latest need of either side for the session.
	statusTick, raftTick, requiredTick int

	// acknowledgedIndex is from the latest append that raftID accepted. While that is
	// not recent, heldResponse keeps its latest heartbeat response from Raft.
	acknowledgedIndex uint64
	heldResponse      *raftpb.Message
	// commitNotice is an append without entries. It waits for the next tick or
	// message, since under load the next append makes it and its response redundant.
	commitNotice *pb.ReplicaMessage
	// loadingAppend, unless nil, waits for a LogRead, and queuedAppends follow it in order of index.
	loadingAppend *raftpb.Message
	queuedAppends []*raftpb.Message
}

// isConnected reports whether the peer, which may be nil, and this replica have admitted each other.
func (p *peer) isConnected() bool {
	return p != nil && p.admission == admissionGranted && p.ownAdmission == admissionGranted
}

// isVoter reports the peer's own view.
func (p *peer) isVoter() bool {
	return findMember(p.status.GetConfiguration(), p.raftID).GetIsVoter()
}

func (p *peer) getPosition() position {
	return position{term: p.status.LastTerm, index: p.status.LastIndex}
}

func newSessionTable(self *localReplica, state *pb.ReplicaState) *sessionTable {
	return &sessionTable{self: self, watermarks: newWatermarkTable(state.Watermarks), baseSequence: state.Sequence}
}

func (t *sessionTable) findPeer(matches func(*peer) bool) *peer {
	if i := slices.IndexFunc(t.peers, matches); i >= 0 {
		return t.peers[i]
	}
	return nil
}

func (t *sessionTable) findByNodeID(nodeID uint64) *peer {
	return t.findPeer(func(peer *peer) bool { return peer.nodeID == nodeID })
}

func (t *sessionTable) findByRaftID(raftID uint64) *peer {
	return t.findPeer(func(peer *peer) bool { return peer.raftID == raftID && raftID != raft.None })
}

// getNodeID returns 0 if no session has raftID.
func (t *sessionTable) getNodeID(raftID uint64) uint64 {
	if peer := t.findByRaftID(raftID); peer != nil {
		return peer.nodeID
	} else if raftID == t.self.raftID {
		return t.self.nodeID
	}
	return 0
}

func (t *sessionTable) openSession(nodeID uint64) *peer {
	opened := t.findByNodeID(nodeID)
	if opened == nil {
		opened = &peer{nodeID: nodeID, challenge: t.self.random.Uint64(), isStatusDue: true}
		t.peers = append(t.peers, opened)
	}
	opened.requiredTick = t.self.tick
	return opened
}

// requireNodes replaces the set of nodes to which this replica opens sessions.
func (t *sessionTable) requireNodes(nodeIDs []uint64) {
	for _, peer := range t.peers {
		peer.isRequired = false
	}
	for _, nodeID := range nodeIDs {
		if nodeID != t.self.nodeID {
			t.openSession(nodeID).isRequired = true
		}
	}
}

func (t *sessionTable) isLive(peer *peer) bool {
	return peer.isConnected() && t.self.tick-peer.statusTick < peerTimeoutTicks/2 && !peer.status.IsSuspended
}

func (t *sessionTable) isLiveVoter(peer *peer) bool {
	return t.isLive(peer) && peer.isVoter()
}

// isResponsive reports whether raftID is this replica or has recently sent a Raft message.
func (t *sessionTable) isResponsive(raftID uint64) bool {
	peer := t.findByRaftID(raftID)
	return raftID == t.self.raftID || peer != nil && t.self.tick-peer.raftTick <= peerTimeoutTicks
}

func (t *sessionTable) hasResponsiveQuorum() bool {
	return hasQuorum(t.self.configuration, func(voter *pb.ShardMember) bool { return t.isResponsive(voter.RaftId) })
}

// hasLiveQuorum reports whether this replica and its live peers are a majority of the voters of configuration.
func (t *sessionTable) hasLiveQuorum(configuration *pb.ShardConfiguration) bool {
	return hasQuorum(configuration, func(voter *pb.ShardMember) bool {
		return voter.RaftId == t.self.raftID || t.isLive(t.findByRaftID(voter.RaftId))
	})
}

// hasMutualQuorum is hasLiveQuorum for the peers that also hear this replica, as its voters must.
func (t *sessionTable) hasMutualQuorum(configuration *pb.ShardConfiguration) bool {
	return hasQuorum(configuration, func(voter *pb.ShardMember) bool {
		peer := t.findByRaftID(voter.RaftId)
		return voter.RaftId == t.self.raftID || t.isLive(peer) && peer.status.IsRecipientLive
	})
}

// getReplicatedIndex returns the index up to which no required peer needs the log.
func (t *sessionTable) getReplicatedIndex() uint64 {
	index := uint64(math.MaxUint64)
	for _, peer := range t.peers {
		if peer.isRequired {
			index = min(index, peer.status.GetCommitIndex())
		}
	}
	return index
}

// acceptStatus returns the sender, or nil if the status is outdated or its boot is not yet proven to be the latest.
func (t *sessionTable) acceptStatus(message *pb.ReplicaMessage) *peer {
	peer, status := t.findByNodeID(message.From), message.Status
	if status.IsRecipientRequired {
		peer = t.openSession(message.From)
	}
	if peer == nil || message.FromBoot == peer.boot && status.Serial <= peer.status.GetSerial() {
		return nil
	}
	if peer.echo != status.Challenge {
		peer.echo, peer.isStatusDue = status.Challenge, true
	}
	if message.FromBoot != peer.boot {
		if status.Echo != peer.challenge {
			return nil
		}
		t.acceptBoot(peer, message.FromBoot)
	}
	if message.FromRaftId != peer.raftID {
		peer.raftID, peer.acknowledgedIndex, peer.heldResponse, peer.isStatusDue = message.FromRaftId, 0, nil, true
	}
	peer.status, peer.statusTick = status, t.self.tick
	t.updateAdmission(peer)
	if peer.admission == admissionGranted {
		t.watermarks.advance(peer, message.Sequence)
	}
	if message.ToBoot == t.self.bootID && message.ToRaftId == t.self.raftID {
		peer.ownAdmission = status.Admission
	}
	return peer
}

func (t *sessionTable) acceptBoot(peer *peer, boot uint64) {
	peer.boot, peer.challenge = boot, t.self.random.Uint64()
	peer.admission, peer.ownAdmission, peer.heldResponse = admissionPending, admissionPending, nil
	if t.self.isLeader() && peer.raftID != raft.None {
		t.self.node.ReportUnreachable(peer.raftID) // The appends in flight are lost.
	}
}

// acceptRaftMessage returns the sender, or nil unless the message belongs to the current session.
func (t *sessionTable) acceptRaftMessage(message *pb.ReplicaMessage) *peer {
	peer := t.findByNodeID(message.From)
	if peer == nil || peer.admission != admissionGranted ||
		message.FromBoot != peer.boot || message.ToBoot != t.self.bootID ||
		message.FromRaftId != peer.raftID || message.ToRaftId != t.self.raftID {
		return nil
	}
	t.watermarks.advance(peer, message.Sequence)
	return peer
}

func (t *sessionTable) tick() {
	if t.self.tick%heartbeatTicks == 0 {
		isIdle := func(p *peer) bool { return t.self.tick-p.requiredTick > idleSessionTicks }
		t.peers = slices.DeleteFunc(t.peers, isIdle)
		t.announceStatus()
	}
}

func (t *sessionTable) announceStatus() {
	for _, peer := range t.peers {
		peer.isStatusDue = true
	}
}

// sendStatuses completes the result of describeReplica for each peer that is due.
func (t *sessionTable) sendStatuses(describeReplica func() *pb.ReplicaStatus) {
	for _, peer := range t.peers {
		if !peer.isStatusDue {
			continue
		}
		peer.isStatusDue = false
		t.statusSerial++
		envelope, status := t.makeEnvelope(peer), describeReplica()
		status.Serial, status.Challenge, status.Echo = t.statusSerial, peer.challenge, peer.echo
		status.BaseSequence, status.Admission = t.baseSequence, peer.admission
		status.IsRecipientRequired, status.IsRecipientLive, envelope.Status = peer.isRequired, t.isLive(peer), status
		t.send(envelope)
	}
}

func (t *sessionTable) makeEnvelope(peer *peer) *pb.ReplicaMessage {
	return &pb.ReplicaMessage{
		From: t.self.nodeID, FromBoot: t.self.bootID, FromRaftId: t.self.raftID,
		To: peer.nodeID, ToBoot: peer.boot, ToRaftId: peer.raftID,
	}
}

func (t *sessionTable) send(message *pb.ReplicaMessage) {
	message.Sequence = t.self.durableSequence
	t.self.output.Messages = append(t.self.output.Messages, message)
	t.copyToRelays(message)
}
