package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

func TestARecoveryKeepsAGreatestLogWhileItsStoreIsBeingReopened(t *testing.T) {
	group, _ := startWithGreatestLogWithoutState(t, Placement{})
	group.failFetch(1)
	require.True(t, group.runUntil(5*ticksPerSecond, func() bool { return group.replicas[1].fetcher.isFetching }))
	require.False(knownbug.ExpectFailure(t), group.recoverCluster(2), "the log was given up during an attempt")
}
