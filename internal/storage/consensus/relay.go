package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"outstep/internal/pb"
)

// With more than three voters, the only one that has links to a quorum may lag. Its peers refuse it their votes, and
// none of them reaches a quorum. It then relays their messages until one of them is elected. That leader sends it the
// missing entries or a checkpoint, and steps down for lack of a responsive quorum. The former relay now has the
// greatest log and wins the next election. If it still lags, the cycle repeats.
//
// A relay passes a message on unchanged, and the recipient subjects it to every check of a direct one. So to Raft and
// to the sessions it is a network that delays, duplicates and reorders, and no argument for safety depends on it.

// relayDelayTicks leaves time for an election over direct links, whose leader can stay.
const relayDelayTicks = peerTimeoutTicks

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
		(!c.founding.isElectable() || slices.ContainsFunc(c.sessions.peers, hasGreaterLog)) &&
		hasQuorum(newest, func(voter *pb.ShardMember) bool {
			return voter.RaftId == self.raftID || c.sessions.isLive(c.sessions.findByRaftID(voter.RaftId))
		})
}

func (c *Core) updateRelayTimer() {
	c.blockedTicks++
	if !c.isElectionBlocked() {
		c.blockedTicks = 0
	}
}

func (c *Core) isRelay() bool {
	return c.blockedTicks >= relayDelayTicks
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
