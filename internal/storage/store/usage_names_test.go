package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The CreateRun command of openRun has no MaxUsageNames, like that of an earlier release.
func TestARunOfAnEarlierReleaseTotalsEveryUsageNameOrSaysSo(t *testing.T) {
	for nameCount, isIncomplete := range map[int]bool{MaxUsageNames - 1: false, MaxUsageNames + 1: true} {
		store, record := openRun(t, makeConfig(vfs.NewMem())), makeRecord(0, 10, 1)
		record.Usage = nil
		for index := range nameCount {
			record.Usage = append(record.Usage, world.Usage{Name: fmt.Sprint("name-", index), Amount: 1})
		}
		applyCommands(t, store, makeSave(testUID, record))
		progress, err := store.GetProgress(testUID)
		require.NoError(t, err)
		require.Equal(t, isIncomplete, pb.SumProgress([]*pb.Progress{progress, {}}).GetIsUsageIncomplete())
		require.Len(t, progress.GetUsage(), min(nameCount, MaxUsageNames))
	}
}
