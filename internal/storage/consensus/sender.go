package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// sender passes Raft's messages to the sessions of their recipients.
type sender struct {
	self     *localReplica
	sessions *sessionTable
}

func (s *sender) sendRaftMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap {
		// The follower fetches at its own pace. The leader just keeps probing it.
		message.Index = message.Snapshot.Metadata.Index
		s.self.node.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	}
	peer := s.sessions.findByRaftID(message.GetTo())
	if peer != nil && message.GetType() == raftpb.MsgApp && s.isProbingRelay(peer) {
		message.Entries = nil
	}
	if peer != nil && (message.GetType() != raftpb.MsgApp || !s.deferAppend(peer, message)) {
		s.sendLoadedMessage(peer, message)
	}
}

// sendLoadedMessage sends a message that has no placeholders.
func (s *sender) sendLoadedMessage(peer *peer, message *raftpb.Message) {
	switch encoded := s.encodeRaftMessage(message); {
	case encoded == nil:
	case message.GetType() != raftpb.MsgApp:
		s.sendCommitNotice(peer)
		s.sessions.send(encoded)
	case message.GetIndex() == s.self.log.lastIndex:
		peer.commitNotice = encoded
	default:
		peer.commitNotice = nil
		s.sessions.send(encoded)
	}
}

func (s *sender) sendCommitNotices() {
	for _, peer := range s.sessions.peers {
		s.sendCommitNotice(peer)
	}
}

func (s *sender) sendCommitNotice(peer *peer) {
	if peer.commitNotice != nil {
		s.sessions.send(peer.commitNotice)
		peer.commitNotice = nil
	}
}

// encodeRaftMessage addresses a message to its recipient's current boot. It
// returns nil if the recipient is not admitted or the message is a forwarded one.
func (s *sender) encodeRaftMessage(message *raftpb.Message) *pb.ReplicaMessage {
	peer := s.sessions.findByRaftID(message.GetTo())
	if peer == nil || peer.admission != admissionGranted || message.GetFrom() != s.self.raftID {
		return nil
	}
	envelope := s.sessions.makeEnvelope(peer)
	envelope.Raft = &pb.RaftMessage{
		Type: int32(message.GetType()), Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		EntryTerms: make([]uint64, len(message.Entries)), EntryData: make([][]byte, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		envelope.Raft.EntryTerms[i], envelope.Raft.EntryData[i] = entry.GetTerm(), entry.Data
		if entry.GetType() == raftpb.EntryConfChange {
			envelope.Raft.ChangeIndexes = append(envelope.Raft.ChangeIndexes, entry.GetIndex())
		}
	}
	return envelope
}
