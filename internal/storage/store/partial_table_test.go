package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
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

func TestRepair_RefillsALostTableAsFarAsAPeerHasIt(t *testing.T) {
	commands := []*pb.Command{
		makeCreate(1, 2, 0, 99), makeSave(1, makeSteps(2, 0, 4, 1)...),
		makeSave(1, append(makeSteps(2, 5, 8, 1), makeRecord(1, 9, 1))...), makeSave(1, makeRecord(0, 9, 1)),
	}
	store, lagging, current := openStore(t, makeStrictConfig(t)), openStore(t, makeStrictConfig(t)),
		openStore(t, makeStrictConfig(t))
	applyCommands(t, lagging, commands[:2]...)
	applyCommands(t, current, commands...)
	applyCommands(t, store, commands[:3]...)
	require.NoError(t, compactAll(store))
	files, err := store.listLiveFiles(store.database)
	require.NoError(t, err)
	lost := files[slices.IndexFunc(files, func(file *liveFile) bool { return file.ranges[0].Start[0] == prefixRecord })]
	applyCommands(t, store, commands[3]) // Its table overlaps the lost one.
	require.NoError(t, errors.Join(store.Close(), store.config.FS.Remove(lost.path)))
	_ = store.config.FS.Remove(lost.path + datadir.CopySuffix)

	store = openStore(t, store.config)
	require.Error(t, store.Repair(t.Context(), nil))
	require.ErrorContains(t, store.GetDamage(), lost.path, "the table is replaced by nothing")
	require.ErrorContains(t, store.Repair(t.Context(), listPeers(lagging)), "no reachable replica can supply step 5")
	_, err = scanRecords(store, 1, 0, 4)
	require.NoError(t, err)
	_, err = scanRecords(store, 1, 5, 5)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	requireRepair(t, store, current)
}
