package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
)

// The CreateRun command of openRun has no MaxUsageNames, like that of an earlier release.
func TestARunOfAnEarlierReleaseTotalsEveryUsageName(t *testing.T) {
	const nameCount = MaxUsageNames + 1
	store, record := openRun(t, makeConfig(vfs.NewMem())), makeRecord(0, 10, 1)
	record.Usage = nil
	for index := range nameCount {
		record.Usage = append(record.Usage, world.Usage{Name: fmt.Sprint("name-", index), Amount: 1})
	}
	applyCommands(t, store, makeSave(testUID, record))
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	total := 0.0
	for _, amount := range progress.GetUsage() {
		total += amount
	}
	require.GreaterOrEqual(knownbug.ExpectFailure(t), total, float64(nameCount))
}
