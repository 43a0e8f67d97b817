package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

var leaderMessageTypes = []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap}

// HandleMessage processes a message from a peer. It does not modify message.
func (c *Core) HandleMessage(message *pb.ReplicaMessage) {
	if message.Relayed != nil {
		c.handleRelayedMessage(message.Relayed)
	} else if message.Status != nil {
		c.handleStatus(message)
	} else if peer := c.sessions.acceptRaftMessage(message); peer != nil && c.self.node != nil &&
		message.Raft != nil && len(message.Raft.EntryTerms) == len(message.Raft.EntryData) {
		c.handleRaftMessage(peer, decodeRaftMessage(message))
	}
}

// HandleDisconnect reports that a peer's connection has closed, as it does at
// once when the peer's process dies. A false report costs at most a pre-vote.
func (c *Core) HandleDisconnect(nodeID uint64) {
	c.drainReady()
	if peer := c.sessions.findByNodeID(nodeID); peer != nil {
		peer.statusTick = c.self.tick - peerTimeoutTicks
		if nodeID == c.self.leaderNodeID {
			c.election.forgetLeader()
		}
	}
}

// describeReplica returns the fields of a status that are the same for every peer.
func (c *Core) describeReplica() *pb.ReplicaStatus {
	self, history := c.self, c.self.log.history
	status := &pb.ReplicaStatus{
		Term: self.term, IsLeader: self.isLeader(),
		LastTerm: self.log.getPosition().term, LastIndex: self.log.lastIndex,
		CommitTerm: self.log.getTerm(self.commit), CommitIndex: self.commit, AppliedIndex: c.applier.appliedIndex,
		GroupId:    getGroupID(history, self.commit),
		EpochCount: uint32(len(history.Epochs)), EpochId: getLast(history.Epochs).GetId(),
		Configuration: self.getCommittedConfiguration(), DesiredNodes: self.placement.Nodes,
		StorageDelayNanoseconds: int64(c.handover.storageDelay),
		WasSlow:                 c.handover.wasSlow(), IsDraining: self.isDraining,
		MayCampaign: c.election.mayCampaign() && c.sessions.hasMutualQuorum(self.configuration), IsRelay: c.isRelay(),
		IsDiskHung: self.diskState != DiskHealthy, IsSuspended: self.isSuspended,
		IsDamaged: self.isDamaged || self.isStateLost, IsVerified: c.reconfigurer.hasVerifiedFiles(),
	}
	if self.isStateLost {
		status.AppliedIndex = 0
	}
	c.recovery.describeState(status)
	return status
}

func (c *Core) handleStatus(message *pb.ReplicaMessage) {
	c.drainReady()
	self, status, peer := c.self, message.Status, c.sessions.acceptStatus(message)
	if peer == nil || !c.isActive() {
		return
	}
	c.isReviewDue = true
	switch err := c.sessions.checkRefusals(peer); {
	case err != nil:
		c.halt(err)
	case peer.ownAdmission == admissionRolledBack && message.ToRaftId == self.raftID:
		self.logger.Warn("the data directory was rolled back: a peer remembers later writes", "peer", peer.nodeID)
		c.discardRaftID()
	case peer.nodeID == self.leaderNodeID:
		if peer.raftID != self.leader || !status.IsLeader && status.Term >= self.term && status.LastTerm >= self.term {
			c.election.forgetLeader()
		}
	case self.leader == raft.None && peer.isConnected():
		c.learnCommittedChange(status.Configuration)
	}
}

// learnCommittedChange commits the last change in the log if a peer reports it as committed. Raft sends commit indexes
// only from a leader, but an election can depend on this one: the greatest log can belong to a learner that is unaware
// of its promotion, or to a voter that still waits for the vote of a removed member.
func (c *Core) learnCommittedChange(committed *pb.ShardConfiguration) {
	last := c.self.log.getLastConfiguration()
	if last.GetIndex() > c.self.commit && committed.GetIndex() == last.Index && committed.Term == last.Term {
		c.stopRaft()
		c.self.commit = last.Index
		c.writer.issueWrite(nil)
	}
}

func (c *Core) handleRaftMessage(peer *peer, message *raftpb.Message) {
	// A peer sends these two types even if it receives nothing, so they do not show that it is responsive.
	if message.GetType() != raftpb.MsgPreVote && message.GetType() != raftpb.MsgReadIndex {
		peer.raftTick = c.self.tick
	}
	if contradictsLog(message, c.self) {
		peer.admission = admissionDiverged
		c.halt(c.sessions.makeDivergenceError(peer))
		return
	}
	if slices.Contains(leaderMessageTypes, message.GetType()) && !c.election.mayFollow(message.GetTerm()) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		last := position{term: message.GetLogTerm(), index: message.GetIndex()}
		if !c.election.mayVoteFor(last) {
			return
		}
		if message.GetType() == raftpb.MsgPreVote {
			c.election.observePreCandidate(peer, message.GetTerm(), last)
		}
	case raftpb.MsgPreVoteResp:
		if c.election.isYielding && !message.GetReject() {
			return
		}
	case raftpb.MsgVoteResp:
		if message.GetReject() && message.GetTerm() == c.self.term {
			c.election.observeRejectedVote()
		}
	case raftpb.MsgTimeoutNow:
		c.drainReady()
		if !c.election.mayCampaign() {
			return
		}
	case raftpb.MsgApp:
		if len(message.Entries) > 0 {
			c.relayTimer.observeEntries(message.GetTerm(), c.self.term)
		}
		if len(message.Entries) > 0 && c.applier.getUnappliedBytes(c.self.commit) > c.self.limits.BacklogBytes {
			return
		}
	case raftpb.MsgAppResp:
		if !message.GetReject() {
			peer.acknowledgedIndex = message.GetIndex()
		}
	case raftpb.MsgHeartbeatResp:
		if peer.acknowledgedIndex < c.handover.recentCommit {
			peer.heldResponse = message
			return
		}
	case raftpb.MsgSnap:
		c.handleSnapshotNotice(peer, message)
		return
	}
	c.self.step(message)
}

// releaseHeldResponses runs once in each heartbeat interval. Raft answers every
// heartbeat response of a lagging follower with a full message of entries, and
// every batch of reads causes a heartbeat, so reads would otherwise flood it.
func (c *Core) releaseHeldResponses() {
	for _, peer := range c.sessions.peers {
		if peer.heldResponse != nil {
			c.self.step(peer.heldResponse)
			peer.heldResponse = nil
		}
	}
}

// contradictsLog reports whether a message is impossible among replicas that
// share one history. Raft would panic on it or acknowledge the wrong entries.
func contradictsLog(message *raftpb.Message, self *localReplica) bool {
	if message.GetTerm() < self.term {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		index, term := message.GetIndex(), message.GetLogTerm()
		if index > self.commit {
			return false
		}
		if count := min(self.commit-index, uint64(len(message.Entries))); count > 0 {
			index, term = index+count, message.Entries[count-1].GetTerm()
		}
		return self.log.getTerm(index) != term
	case raftpb.MsgAppResp:
		return self.isLeader() && message.GetTerm() == self.term && !message.GetReject() &&
			message.GetIndex() > self.log.lastIndex
	case raftpb.MsgHeartbeat:
		return message.GetCommit() > self.log.lastIndex
	}
	return false
}

func decodeRaftMessage(envelope *pb.ReplicaMessage) *raftpb.Message {
	message := envelope.Raft
	entries := make([]*raftpb.Entry, len(message.EntryData))
	for i, data := range message.EntryData {
		index := message.Index + 1 + uint64(i)
		entries[i] = &raftpb.Entry{Index: &index, Term: &message.EntryTerms[i], Data: data}
		if slices.Contains(message.ChangeIndexes, index) {
			entries[i].Type = raftpb.EntryConfChange.Enum()
		}
	}
	return &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Type), From: &envelope.FromRaftId, To: &envelope.ToRaftId,
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
		Entries: entries,
	}
}
