package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestAScanReturnsItsReadAheadBudgetAndFinishesWithoutAny(t *testing.T) {
	const uid, agentCount = 7, 40
	config := makeConfig(vfs.NewMem())
	store, budget := openStore(t, config), config.Resources.readAhead
	records := makeSteps(agentCount, 1, 1, 100<<10)
	applyCommands(t, store, makeCreate(uid, agentCount, 0, 1),
		makeStage(uid, 0, nil, makeSteps(agentCount, 0, 0, 0)...), makeSave(uid, records...))

	errStopped := errors.New("stopped")
	require.ErrorIs(t, store.Scan(uid, ScanRequest{FirstStep: 1, LastStep: 1}, func(*pb.RecordBatch) error {
		require.False(t, budget.TryAcquire(readAheadBudgetBytes), "the scan reads ahead without a reservation")
		return errStopped
	}), errStopped)

	require.True(t, budget.TryAcquire(readAheadBudgetBytes))
	encoded, err := scanRecords(store, uid, 1, 1)
	require.NoError(t, err)
	require.Equal(t, encodeRecords(records...), encoded)
}
