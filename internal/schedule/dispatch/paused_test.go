package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// The last condition of canPrefetch searches all runs, so thousands of paused ones must not reach it.
func TestAPausedRunIsNoCandidateForPrefetching(t *testing.T) {
	fixture := newFixture(t)
	run := fixture.addIsolatedAgents(10, &pb.Model{})
	require.True(t, run.canPrefetch())
	run.paused = true
	require.False(t, run.canPrefetch())
}
