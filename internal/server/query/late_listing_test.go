package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/test/fixtures/knownbug"
)

// A resumed export takes another id for a rewind, although all its records are from after the reopening.
func TestAScanKeepsItsHistoryIDIfShardZeroListsAReopeningLate(t *testing.T) {
	var isSameHistory bool
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		firstID, err := f.scanReopenedShard(t, 2*maxListingWait, testClock)
		require.NoError(t, err)
		resumedID, err := f.scanReopenedShard(t, 0, testClock)
		require.NoError(t, err)
		isSameHistory = api.IsSameHistory(firstID.Header, resumedID.Header)
	})
	require.True(knownbug.ExpectFailure(t), isSameHistory)
}
