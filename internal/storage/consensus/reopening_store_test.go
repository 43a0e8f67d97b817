package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARecoveryKeepsAGreatestLogWhileItsStoreIsBeingReopened(t *testing.T) {
	group, _ := startWithGreatestLogWithoutState(t, Placement{})
	group.failFetch(1)
	require.True(t, group.runUntil(5*ticksPerSecond, func() bool { return group.replicas[1].fetcher.isFetching }))
	group.startRecovery(2)
	require.False(t, group.failFetchAndWait(), "the log was given up before a new attempt had failed")
	require.True(t, group.failFetchAndWait())
}
