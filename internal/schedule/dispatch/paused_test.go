package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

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

// needsActivation reports a breach of the invariants in activeruns.go.
func needsActivation(run *Run) bool {
	dispatcher := run.dispatcher
	if run.isChanged || min(dispatcher.nextFullPassTime, dispatcher.nextHealthCheckTime) <= dispatcher.decisionTime {
		return run.isChanged != slices.Contains(dispatcher.changedRuns, run) || !run.isActive && run.needsDecisions()
	}
	// A free slot is no event of the run, so a scan for speculative calls may wait for a full pass.
	deadline := run.getDeadline()
	isLate := run.isActive && deadline < run.deadline.time && deadline != run.speculation.nextScanTime
	return isLate || !run.isActive && run.needsDecisions() ||
		run.isStartable(dispatcher.decisionTime) && run.queued.position == 0
}
