package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

func TestCompareContent_TrustsNoKeyOfAPeerThatHasNoChecksum(t *testing.T) {
	compare := func(store, peer *Store, copiesPeerValues bool) error {
		return store.CompareContent(t.Context(), &statemachine.Comparison{
			Peers: []statemachine.PageReader{peer.ReadPage}, CopiesPeerValues: copiesPeerValues,
			BeforeRestore: func(int) error { return nil },
		})
	}
	openReplica := func() *Store { return openRun(t, makeConfig(vfs.NewMem())) }
	correct, damaged, fetched := openReplica(), openReplica(), openReplica()
	key := append(appendRecordKey(nil, prefixMessage, testUID, world.AgentStep{Step: 3}), make([]byte, 12)...)
	require.NoError(t, damaged.database.Set(key, []byte("1"), pebble.NoSync))
	require.NoError(t, compare(fetched, damaged, true))

	for _, peer := range []*Store{damaged, fetched} {
		require.ErrorAs(t, compare(correct, peer, false), new(statemachine.MismatchError))
		_, _, err := correct.database.Get(key)
		require.ErrorIs(t, err, pebble.ErrNotFound)
	}
}
