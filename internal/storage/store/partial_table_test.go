package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/datadir"
	"outstep/test/fixtures/knownbug"
)

func TestRepair_ContinuesAfterATableBlockThatNoReplicaCanRead(t *testing.T) {
	const outputBytes = 30 // Records this small are stored in the table itself.
	openDamaged := func(percents ...int64) *Store {
		store := openStore(t, makeStrictConfig(t))
		applyCommands(t, store, makeCreate(1, 50, 0, 199),
			makeSave(1, makeIncompressibleSteps(1, 50, 0, 199, outputBytes)...))
		require.NoError(t, errors.Join(compactAll(store), store.Close()))
		config := store.config
		path := slices.MaxFunc(listFiles(t, config, tableSuffix), func(a, b string) int {
			return int(getSize(config, a) - getSize(config, b))
		})
		_ = config.FS.Remove(path + datadir.CopySuffix)
		for _, percent := range percents {
			flipBit(t, config.FS, path, getSize(config, path)*percent/100)
		}
		store = openStore(t, config)
		require.ErrorIs(t, verifyStore(store), datadir.ErrCorrupt)
		return store
	}
	store, peer := openDamaged(20, 80), openDamaged(20)
	_, err := scanRecords(peer, 1, 100, 199)
	require.NoError(t, err)
	require.ErrorContains(t, store.Repair(t.Context(), listPeers(peer)), "no reachable replica can supply")
	_, err = scanRecords(store, 1, 100, 199)
	require.NoError(knownbug.ExpectFailure(t), err)
}
