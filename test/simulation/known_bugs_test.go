package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// In this seed, a disk returns to a snapshot, and then gets a log segment that it wrote after that snapshot.
func TestALogWithASegmentOfAnAbandonedHistoryRetiresItsRaftID(t *testing.T) {
	_, err := Run(firstCorruptionSeed+950881, getLog())
	if err != nil {
		require.ErrorContains(t, err, "forgotten promise")
	}
	require.NoError(knownbug.ExpectFailure(t), err)
}
