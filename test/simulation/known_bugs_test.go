package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// In this seed, one replica loses its store, a second its disk, and the third lags.
func TestAShardResumesIfItsGreatestLogHasNoStore(t *testing.T) {
	_, err := Run(firstCorruptionSeed+930648, getLog())
	if err != nil {
		require.ErrorContains(t, err, "there is no coordinator")
	}
	require.NoError(knownbug.ExpectFailure(t), err)
}

// In this seed, a disk returns to a snapshot, and then gets a log segment that it wrote after that snapshot.
func TestALogWithASegmentOfAnAbandonedHistoryRetiresItsRaftID(t *testing.T) {
	_, err := Run(firstCorruptionSeed+950881, getLog())
	if err != nil {
		require.ErrorContains(t, err, "forgotten promise")
	}
	require.NoError(knownbug.ExpectFailure(t), err)
}
