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
