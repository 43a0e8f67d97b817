package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

func TestReadMessages_VerifiesNoMessageByADiscardedRecordOfItsSender(t *testing.T) {
	store, discarded := openRewound(t)
	step := world.AgentStep{Step: 4} // It lies within the span of agent 0.
	for _, entry := range discarded {
		if entry.key[0] == prefixRecord && decodeRecordKey(entry.key) == step ||
			entry.key[0] == prefixMessage && decodeMessageKey(entry.key).AgentStep == step {
			setEntry(t, store, entry)
		}
	}
	_, err := store.ReadMessages(&pb.ReadMessagesRequest{
		Run: &pb.ShardRun{RunUid: uint64(testUID)}, Cursors: []*pb.MailboxKey{{}, {Recipient: 1}}, LastStep: 4,
	})
	require.ErrorIs(t, err, datadir.ErrCorrupt)
}
