package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestNoTableSpansALargeRunThatWasNotModifiedRecently(t *testing.T) {
	const agentCount, largeUID = minSeparatedRecordCount, world.RunUID(2)
	store := openFullSizeStore(t, vfs.NewMem(), "/records")
	applyCommands(t, store, makeCreate(largeUID, agentCount, 0, 1),
		makeSave(largeUID, makeSteps(agentCount, 0, 1, 0)...))
	require.NoError(t, store.Flush())
	for _, uid := range []world.RunUID{1, 3, 4} {
		applyCommands(t, store, makeCreate(uid, 1, 0, 0), makeSave(uid, makeRecord(0, 0, 0)))
	}
	store.recentlyModified.Purge()
	require.NoError(t, store.Flush())

	levels, err := store.database.SSTables()
	require.NoError(t, err)
	var uidRanges [][2]world.RunUID
	for _, table := range levels[0] {
		if first, last := table.Smallest.UserKey, table.Largest.UserKey; first[0] == prefixRecord {
			uidRanges = append(uidRanges,
				[2]world.RunUID{decodeTrailingUID(first[:runKeyBytes]), decodeTrailingUID(last[:runKeyBytes])})
		}
	}
	require.Subset(t, uidRanges, [][2]world.RunUID{{1, 1}, {3, 4}})
}

func TestAFlushOfManyUnfinishedRunsSeparatesNoneByRecency(t *testing.T) {
	countRecordTables := func(runCount int) (tableCount int) {
		store := openFullSizeStore(t, vfs.NewMem(), "/records")
		for index := range runCount {
			applyCommands(t, store, makeCreate(getScatteredUID(index), 1, 0, 9))
		}
		require.NoError(t, store.Flush())
		for index := range runCount {
			applyCommands(t, store, makeSave(getScatteredUID(index), makeRecord(0, 0, 0)))
		}
		require.NoError(t, store.Flush())
		levels, err := store.database.SSTables()
		require.NoError(t, err)
		for _, table := range slices.Concat(levels...) {
			if table.Smallest.UserKey[0] == prefixRecord {
				tableCount++
			}
		}
		return tableCount
	}
	require.GreaterOrEqual(t, countRecordTables(maxUnfinishedCountForRecency), separatedRunCount)
	require.Equal(t, 1, countRecordTables(maxUnfinishedCountForRecency+1))
}
