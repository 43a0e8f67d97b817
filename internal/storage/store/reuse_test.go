package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestReusedStepsCountAsNoCallBeforeOrAfterARewind(t *testing.T) {
	store, records := openStore(t, makeConfig(vfs.NewMem())), makeSteps(1, 0, 6, 1)
	for _, step := range []int{1, 4, 5} {
		records[step].ReusedFrom, records[step].Usage = []byte("origin"), nil
	}
	requireCounts := func(reusedCount int) {
		progress, err := store.GetProgress(testUID)
		require.NoError(t, err)
		require.EqualValues(t, reusedCount, progress.GetReusedSteps())
		require.EqualValues(t, 3, progress.CountRecordedCalls())
	}
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, records...))
	requireCounts(3)
	kept, err := store.GetProgressUpTo(testUID, 4)
	require.NoError(t, err)
	require.Equal(t, []int64{4, 2, 3}, []int64{kept.GetSavedSteps(), kept.GetReusedSteps(), kept.CountRecordedCalls()})
	applyCommands(t, store, makeRewind(testUID, 0, &pb.Generation{Id: 1, MinStep: 2}))
	requireCounts(1)
}

func TestProgressUpToAStepIgnoresRecordsThatAreSavedDuringTheRead(t *testing.T) {
	store, records := openStore(t, makeConfig(vfs.NewMem())), makeSteps(1, 0, 6, 1)
	for step := 1; step <= 6; step++ {
		records[step].ReusedFrom, records[step].Usage = []byte("origin"), nil
	}
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, records[:4]...))
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	applyCommands(t, store, makeSave(testUID, records[4:]...))
	require.NoError(t, store.Flush())
	require.NoError(t, store.useRun(testUID, func(run *run) error {
		return run.subtractStepsAbove(store.database, 2, []world.Step{3}, nil, progress)
	}))
	require.Equal(t, []int64{2, 2}, []int64{progress.GetSavedSteps(), progress.GetReusedSteps()})
}
