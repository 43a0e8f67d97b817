package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"outstep/internal/pb"
)

// With more than three voters, the only one that has links to a quorum may lag. Its peers refuse it their votes, and
// none of them reaches a quorum. It then relays their messages until one of them is elected. That leader sends it the
// missing entries or a checkpoint, and steps down for lack of a responsive quorum. The former relay now has the
// greatest log and wins the next election. If it still lags, the cycle repeats.
//
// A relay passes a message on unchanged, and the recipient subjects it to every check of a direct one. So to Raft and
// to the sessions it is a network that delays, duplicates and reorders, and no argument for safety depends on it.

const (
	// relayDelayTicks leaves time for an election over direct links, whose leader can stay.
	relayDelayTicks = peerTimeoutTicks
	// The delay doubles up to this many times while entries arrive too late.
	maxRelayBackoffCount = 5
)

// relayTimer decides when a replica relays. Each relayed election begins a term, which makes the entries that are still
// in transit obsolete. So on a slow link the replica must wait for longer than one append takes.
type relayTimer struct {
	// blockedTicks counts for how long isElectionBlocked has held, and no entries have arrived.
	blockedTicks int
	// backoffCount is the number of terms, up to backoffTerm, in which entries of an earlier term have arrived.
	backoffCount int
	backoffTerm  uint64
}

// observeEntries is called for each append with entries. currentTerm is that of the recipient.
func (r *relayTimer) observeEntries(messageTerm, currentTerm uint64) {
	r.blockedTicks = 0
	if messageTerm < currentTerm && r.backoffTerm < currentTerm {
		r.backoffCount, r.backoffTerm = min(r.backoffCount+1, maxRelayBackoffCount), currentTerm
	}
}

// isElectionBlocked reports whether this voter has no leader and reaches a quorum that may not elect it. One greater
// log suffices, since a live peer whose vote would replace that one's may not hear this voter. A quorum of two needs
// no relay, since the peer with the greater log reaches it too.
func (c *Core) isElectionBlocked() bool {
	self, newest := c.self, c.memberView.newest
	hasGreaterLog := func(peer *peer) bool {
		return c.sessions.isLiveVoter(peer) && self.log.getPosition().isBefore(peer.getPosition())
	}
	return self.leader == raft.None && findMember(newest, self.raftID).GetIsVoter() &&
		len(makeConfState(newest).Voters) > MinReplicaCount &&
		(!c.recovery.isElectable() || slices.ContainsFunc(c.sessions.peers, hasGreaterLog)) &&
		c.sessions.hasLiveQuorum(newest)
}

func (c *Core) updateRelayTimer() {
	c.relayTimer.blockedTicks++
	if !c.isElectionBlocked() {
		c.relayTimer.blockedTicks = 0
	}
	if c.self.log.getTerm(c.self.commit) == c.self.term { // An interim leader commits nothing.
		c.relayTimer.backoffCount = 0
	}
}

// isRelay also leaves time for a direct election after a restart, which may have to wait for the rollback check.
func (c *Core) isRelay() bool {
	return c.relayTimer.blockedTicks >= relayDelayTicks<<c.relayTimer.backoffCount &&
		c.self.tick >= c.election.rollbackCheckEndTick+relayDelayTicks/2
}

// isProbingRelay reports whether an append for peer should carry no entries. Raft repeats a probe at each heartbeat,
// and sends further entries only after an answer. An empty probe is answered before an interim leader steps down, so
// the relay gets a whole window of entries in each term, each of them once.
//
// A relay is a voter, so its log matches at some index above 0, and its first acceptance ends this for the term.
// Otherwise answers could make Raft send windows of empty appends without end.
func (s *sender) isProbingRelay(peer *peer) (isProbing bool) {
	if peer.relayRaftID == peer.raftID && s.self.isLeader() {
		s.self.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if raftID == peer.raftID {
				isProbing = progress.Match == 0 && progress.Next > 1 && progress.State == tracker.StateProbe
			}
		})
	}
	return isProbing
}

// recordRelays is called when the term or the leader has changed.
func (t *sessionTable) recordRelays() {
	for _, peer := range t.peers {
		peer.relayRaftID = raft.None
		if peer.status.GetIsRelay() {
			peer.relayRaftID = peer.raftID
		}
	}
}

// copyToRelays sends nothing while there is a leader, so a leader that needs a relay cannot stay.
func (t *sessionTable) copyToRelays(message *pb.ReplicaMessage) {
	if t.self.leader != raft.None {
		return
	}
	for _, peer := range t.peers {
		if peer.status.GetIsRelay() && peer.nodeID != message.To && t.isLive(peer) {
			t.self.sendRelayedMessage(peer.nodeID, message)
		}
	}
}

func (r *localReplica) sendRelayedMessage(nodeID uint64, message *pb.ReplicaMessage) {
	r.output.Messages = append(r.output.Messages, &pb.ReplicaMessage{From: r.nodeID, To: nodeID, Relayed: message})
}

// handleRelayedMessage runs on the relay and then on the recipient. The driver has checked only that the relay is in
// the cluster, so the recipient checks the sender.
func (c *Core) handleRelayedMessage(message *pb.ReplicaMessage) {
	switch self := c.self; {
	case message.To != self.nodeID:
		if c.sessions.isLive(c.sessions.findByNodeID(message.To)) {
			self.sendRelayedMessage(message.To, message)
		}
	case self.placement.isKnown() && slices.Contains(c.memberView.listRequiredNodes(), message.From) &&
		!slices.Contains(self.placement.AbandonedNodes, message.From):
		c.HandleMessage(message)
	}
}
