package consensus

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// raftLogger keeps the library's panics and skips the formatting of its notices.
type raftLogger struct{ raft.Logger }

func (raftLogger) Infof(string, ...any) {}

var quietLogger = raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

// HandleMessage processes a message from a peer. It does not modify message.
func (c *Core) HandleMessage(message *pb.ReplicaMessage) {
	peer := c.findPeer(message.From)
	switch {
	case peer == nil:
	case message.Status != nil:
		c.handleStatus(peer, message)
	case message.FromBoot == peer.boot && message.ToBoot == c.config.BootID && peer.admission == admissionGranted:
		c.advanceWatermark(peer, message.Sequence)
		if c.node != nil && message.Raft != nil && len(message.Raft.EntryTerms) == len(message.Raft.EntryData) {
			c.handleRaftMessage(peer, message.Raft)
		}
	}
}

func (c *Core) handleRaftMessage(peer *peer, message *pb.RaftMessage) {
	// A peer sends these two even if it hears nothing from this replica.
	if message.Type != int32(raftpb.MsgPreVote) && message.Type != int32(raftpb.MsgReadIndex) {
		peer.raftTick = c.tick
	}
	if c.contradictsLog(message) {
		peer.admission = admissionDiverged
		c.haltOnDivergence(peer)
		return
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !c.mayVoteFor(position{term: message.LogTerm, index: message.Index}) {
			return
		}
	case raftpb.MsgVoteResp:
		if message.Reject && message.Term == c.term {
			c.scheduleCampaign() // A split vote need not wait for the election timeout.
		}
	case raftpb.MsgTimeoutNow:
		if c.drainReady(); !c.mayCampaign() {
			return
		}
	case raftpb.MsgApp:
		if len(message.EntryData) > 0 && c.log.getSize(c.appliedIndex, c.commit) > c.config.Limits.BacklogBytes {
			return
		}
	case raftpb.MsgAppResp:
		if !message.Reject {
			peer.acknowledgedIndex = message.Index
		}
	case raftpb.MsgHeartbeatResp:
		if peer.acknowledgedIndex < c.recentCommit {
			peer.heldResponse = message
			return
		}
	case raftpb.MsgSnap:
		if message.Index > c.commit {
			c.requestCheckpoint(peer, message.Index)
			return
		}
		// The acknowledgment of a checkpoint was lost. Raft answers an append
		// below the commit index with that index.
		message = &pb.RaftMessage{Type: int32(raftpb.MsgApp), Term: message.Term}
	}
	c.step(decodeRaftMessage(message, peer.id, c.config.NodeID))
}

// releaseHeldResponses runs once in each heartbeat interval. Raft answers every
// heartbeat response of a lagging follower with a full message of entries, and
// every batch of reads causes a heartbeat, so reads would otherwise flood it.
func (c *Core) releaseHeldResponses() {
	for _, peer := range c.peers {
		if peer.heldResponse != nil {
			c.step(decodeRaftMessage(peer.heldResponse, peer.id, c.config.NodeID))
			peer.heldResponse = nil
		}
	}
}

// contradictsLog reports whether a message is impossible among replicas that
// share one history. Raft would panic on it or acknowledge the wrong entries.
func (c *Core) contradictsLog(message *pb.RaftMessage) bool {
	if message.Term < c.term {
		return false
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp:
		index, term := message.Index, message.LogTerm
		if index > c.commit {
			return false
		}
		if count := min(c.commit-index, uint64(len(message.EntryTerms))); count > 0 {
			index, term = index+count, message.EntryTerms[count-1]
		}
		return c.log.getTerm(index) != term
	case raftpb.MsgAppResp:
		return c.isLeader() && message.Term == c.term && !message.Reject && message.Index > c.log.lastIndex
	case raftpb.MsgHeartbeat:
		return message.Commit > c.log.lastIndex
	}
	return false
}

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgVote:
		// A candidate could otherwise win with its peers' votes alone, send entries,
		// lose its unsynced term in a crash, and lead the same term a second time.
		c.deliverWhenDurable(message)
		return
	case raftpb.MsgSnap:
		// The follower fetches at its own pace. The leader just keeps probing it.
		message.Index = message.Snapshot.Metadata.Index
		c.node.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	case raftpb.MsgApp:
		if c.deferAppend(message) {
			return
		}
	}
	c.sendLoadedMessage(message)
}

// sendLoadedMessage sends a message that has no placeholders.
func (c *Core) sendLoadedMessage(message *raftpb.Message) {
	encoded, peer := c.encodeRaftMessage(message), c.findPeer(message.GetTo())
	switch {
	case encoded == nil:
	case message.GetType() != raftpb.MsgApp:
		c.sendCommitNotice(peer)
		c.send(encoded)
	case message.GetIndex() == c.log.lastIndex:
		peer.commitNotice = encoded
	default:
		peer.commitNotice = nil
		c.send(encoded)
	}
}

func (c *Core) sendCommitNotice(peer *peer) {
	if peer.commitNotice != nil {
		c.send(peer.commitNotice)
		peer.commitNotice = nil
	}
}

func (c *Core) send(message *pb.ReplicaMessage) {
	if message.Raft.GetCommit() != 0 {
		// Raft also commits an entry that only the followers have synced. If one of them then loses
		// its disk, the other may have reported its log before it received the entry, and the leader
		// may crash before its fsync. No recovery target would cover the entry, so none may apply it yet.
		message.Raft.Commit = min(message.Raft.Commit, c.getSyncedIndex())
	}
	message.Sequence = c.durableSequence
	c.output.Messages = append(c.output.Messages, message)
}

func (c *Core) makeEnvelope(peer *peer) *pb.ReplicaMessage {
	return &pb.ReplicaMessage{From: c.config.NodeID, To: peer.id, FromBoot: c.config.BootID, ToBoot: peer.boot}
}

// encodeRaftMessage addresses a message to its recipient's current boot. It
// returns nil if the recipient is not admitted or the message is a forwarded one.
func (c *Core) encodeRaftMessage(message *raftpb.Message) *pb.ReplicaMessage {
	peer := c.findPeer(message.GetTo())
	if peer.admission != admissionGranted || message.GetFrom() != c.config.NodeID {
		return nil
	}
	envelope := c.makeEnvelope(peer)
	envelope.Raft = &pb.RaftMessage{
		Type: int32(message.GetType()), Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		EntryTerms: make([]uint64, len(message.Entries)), EntryData: make([][]byte, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		envelope.Raft.EntryTerms[i], envelope.Raft.EntryData[i] = entry.GetTerm(), entry.Data
	}
	return envelope
}

func decodeRaftMessage(message *pb.RaftMessage, from, to uint64) *raftpb.Message {
	entries := make([]*raftpb.Entry, len(message.EntryData))
	for i, data := range message.EntryData {
		entries[i] = &raftpb.Entry{Index: new(message.Index + 1 + uint64(i)), Term: &message.EntryTerms[i], Data: data}
	}
	return &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Type), From: &from, To: &to, Term: &message.Term,
		LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
		Entries: entries,
	}
}
