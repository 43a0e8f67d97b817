package balance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const workerCount = 10_000

func TestSelectRelay_DividesTheRelayedShareEqually(t *testing.T) {
	for relayedShare, expectedShare := range map[float64]float64{0: 0, 0.5: 0.25, 1: 1 / (2 + coordinatorWeight)} {
		shares := map[uint64]float64{}
		for workerID := range uint64(workerCount) {
			shares[SelectRelay(workerID, relayedShare, []uint64{2, 3})] += 1.0 / workerCount
		}
		require.InDelta(t, expectedShare, shares[2], expectedShare/20)
		require.InDelta(t, expectedShare, shares[3], expectedShare/20)
	}
	require.Zero(t, SelectRelay(1, 1, nil))
}

func TestSelectRelay_MovesWorkersOfRelaysOnlyToAnAddedOne(t *testing.T) {
	for workerID := range uint64(workerCount) {
		if before := SelectRelay(workerID, 1, []uint64{2, 3}); before != 0 {
			require.Contains(t, []uint64{before, 4}, SelectRelay(workerID, 1, []uint64{4, 3, 2}))
		}
	}
}
