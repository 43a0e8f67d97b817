package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCommitsMayWaitOnlyWhileEveryRunningRunHasABacklog(t *testing.T) {
	fixture := newFixture(t, 10)
	fixture.addIsolatedAgents(40, &pb.Model{})
	starts := fixture.takeStarts(32 * time.Millisecond)
	require.Zero(t, fixture.GetSaveDelay(), "the latency is unknown")
	fixture.saveSteps(starts...)
	fixture.takeStarts(0)
	require.Equal(t, 2*time.Millisecond, fixture.GetSaveDelay())

	small := fixture.addIsolatedAgents(1, &pb.Model{})
	fixture.takeStarts(0)
	require.Zero(t, fixture.GetSaveDelay())
	small.Pause()
	fixture.takeStarts(0)
	require.Equal(t, 2*time.Millisecond, fixture.GetSaveDelay())
}

func TestSaveDelayEndsBeforeTheCallsOfAnExpiredWorkerAreLost(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(1000, &pb.Model{})
	fixture.saveSteps(fixture.takeStarts(time.Second)...)
	fixture.takeStarts(0)
	require.Positive(t, fixture.GetSaveDelay())
	require.Less(t, fixture.GetSaveDelay(), commitTimeout/2)
}
