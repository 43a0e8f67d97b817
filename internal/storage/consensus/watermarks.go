package consensus

import (
	"slices"

	"outstep/internal/pb"
)

// maxFormerMemberCount bounds the watermarks of Raft ids that the configuration does not list.
const maxFormerMemberCount = 8

// watermarkTable detects the rollback of a peer's disk.
//
// A disk that was reverted in place is valid in itself, so only a peer can tell. Every write on which a peer may rely
// increments the replica's sequence, and every message carries the durable sequence. A peer that counted a vote or an
// acknowledgment therefore has a watermark at or above the write that recorded it. An intact disk never starts below a
// sequence that it announced; a boot that does has lost writes, and is refused until it has a new Raft id.
type watermarkTable struct {
	// watermarks is in order of creation.
	watermarks []watermark
	isUnsaved  bool
}

// watermark is saved as pb.PeerWatermark.
type watermark struct {
	raftID, boot, sequence uint64
}

func newWatermarkTable(saved []*pb.PeerWatermark) *watermarkTable {
	table := &watermarkTable{}
	for _, peer := range saved {
		table.watermarks = append(table.watermarks, watermark{peer.RaftId, peer.Boot, peer.Sequence})
	}
	return table
}

func (t *watermarkTable) find(raftID uint64) *watermark {
	for i := range t.watermarks {
		if t.watermarks[i].raftID == raftID {
			return &t.watermarks[i]
		}
	}
	return nil
}

func (t *watermarkTable) isRolledBack(peer *peer) bool {
	known := t.find(peer.raftID)
	return known != nil && known.boot != peer.boot && peer.status.BaseSequence < known.sequence
}

// advance records a sequence of an admitted peer.
func (t *watermarkTable) advance(peer *peer, sequence uint64) {
	latest := watermark{peer.raftID, peer.boot, sequence}
	if known := t.find(peer.raftID); known != nil && sequence > known.sequence {
		*known, t.isUnsaved = latest, true
	} else if known == nil && sequence > 0 {
		t.watermarks, t.isUnsaved = append(t.watermarks, latest), true
	}
}

// dropOldest drops the watermarks of former members beyond the limit.
func (t *watermarkTable) dropOldest(configuration *pb.ShardConfiguration) {
	isFormer := func(known watermark) bool { return findMember(configuration, known.raftID) == nil }
	excessCount := len(t.watermarks) - len(configuration.GetMembers()) - maxFormerMemberCount
	for ; excessCount > 0; excessCount-- {
		i := slices.IndexFunc(t.watermarks, isFormer)
		t.watermarks = slices.Delete(t.watermarks, i, i+1)
	}
}

func (t *watermarkTable) encodeForSaving() []*pb.PeerWatermark {
	encoded := make([]*pb.PeerWatermark, len(t.watermarks))
	for i, known := range t.watermarks {
		encoded[i] = &pb.PeerWatermark{RaftId: known.raftID, Boot: known.boot, Sequence: known.sequence}
	}
	t.isUnsaved = false
	return encoded
}
