package dispatch

import (
	"testing"
	"time"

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

func TestDecideVisitsAPausedRunOnlyUntilItsCallsAndLedgerAreSaved(t *testing.T) {
	fixture := newFixture(t, 2)
	run := fixture.addIsolatedAgents(10, &pb.Model{})
	starts := fixture.takeStarts(0)
	run.Pause()
	fixture.takeStarts(time.Second)
	require.Len(t, fixture.activeRuns, 1)

	fixture.saveSteps(starts[0])
	fixture.reportOutcome(starts[1], pb.Outcome_OUTCOME_UNREACHABLE)
	fixture.takeStarts(time.Second)
	require.Empty(t, fixture.activeRuns)
	require.EqualValues(t, 1, fixture.getStoredCallCount())

	fixture.addWorker(2, 1, starts[1])
	fixture.takeStarts(time.Second)
	require.Len(t, fixture.rechecks, 1)
	require.EqualValues(t, 2, fixture.getStoredCallCount())
	fixture.RemoveWorker(fixture.now, 2)
	fixture.takeStarts(time.Second)
	require.Empty(t, fixture.activeRuns)

	run.Resume()
	require.Len(t, fixture.takeStarts(time.Second), 2)
}

// needsActivation reports a breach of the invariant in activeruns.go.
func needsActivation(run *Run) bool { return !run.isActive && run.needsDecisions() }
