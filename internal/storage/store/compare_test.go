package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/datadir"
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

func TestRepair_RestoresAKeyThatTheFirstPeerLacks(t *testing.T) {
	openReplica := func() *Store { return openRun(t, makeConfig(vfs.NewMem())) }
	damaged, incomplete, intact := openReplica(), openReplica(), openReplica()
	key := appendRecordKey(nil, prefixRecord, testUID, world.AgentStep{Agent: 5, Step: 4})
	require.NoError(t, errors.Join(incomplete.Flush(), incomplete.database.Delete(key, pebble.NoSync), damaged.Close()))
	files, _ := listDataFiles(t, damaged.config)
	for path := range files {
		if content, err := datadir.ReadUncached(damaged.config.FS, path); err == nil && len(content) > 4000 {
			flipBit(t, damaged.config.FS, path, 100)
		}
	}
	damaged = openStore(t, damaged.config)
	_, err := scanRecords(damaged, testUID, 0, 9)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	require.NoError(t, damaged.Repair(t.Context(), []statemachine.PageReader{incomplete.ReadPage, intact.ReadPage}))
	_, err = scanRecords(damaged, testUID, 0, 9)
	require.NoError(t, err)
}
