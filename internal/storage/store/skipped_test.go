package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestSkippedStepsCountAsNoCallBeforeOrAfterARewind(t *testing.T) {
	store, records := openStore(t, makeConfig(vfs.NewMem())), makeSteps(1, 0, 6, 1)
	for _, step := range []int{1, 4, 5} {
		records[step].Error, records[step].Usage = []byte("failed"), nil
	}
	requireCounts := func(skippedCount int) {
		progress, err := store.GetProgress(testUID)
		require.NoError(t, err)
		require.EqualValues(t, skippedCount, progress.GetSkippedSteps())
		require.EqualValues(t, 3, progress.CountRecordedCalls())
	}
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, records...))
	requireCounts(3)
	applyCommands(t, store, makeRewind(testUID, 0, &pb.Generation{Id: 1, MinStep: 2}))
	requireCounts(1)
}
