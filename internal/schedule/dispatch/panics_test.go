package dispatch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestAPanicOfOneRunCostsAnotherNoCall(t *testing.T) {
	for name, breakRun := range map[string]func(*fixture, *Run, Start){
		"start": func(_ *fixture, run *Run, _ Start) { run.agents = run.agents[:1] },
		"timer": func(_ *fixture, run *Run, _ Start) { run.retries.backoffTimers.schedule(0, nil) },
		"report": func(fixture *fixture, run *Run, start Start) {
			run.retries.states = nil
			fixture.reportOutcome(start, pb.Outcome_OUTCOME_FAILED)
		},
	} {
		fixture := newFixture(t, 4)
		fixture.ContainsPanics = true
		runs, starts := fixture.addRuns(2, 10, &pb.Model{}), fixture.takeStarts(0)
		healthy, broken := runs[0], runs[1]
		isBroken := func(start Start) bool { return start.Run == broken.uid }
		fixture.addWorker(2, 100)
		breakRun(fixture, broken, starts[slices.IndexFunc(starts, isBroken)])
		abortedRuns := map[world.RunUID]bool{}
		for range 4 { // Each ledger version reserves more calls.
			for _, uid := range fixture.Decide(fixture.now).AbortedRuns {
				abortedRuns[uid] = true
			}
			fixture.saveLedger(healthy)
			fixture.saveLedger(broken)
		}
		require.Equal(t, map[world.RunUID]bool{broken.uid: true}, abortedRuns, name)
		require.IsType(t, &world.RunPanic{}, broken.GetAbortCause(), name)
		require.Equal(t, 10, healthy.callCounts.running, name)
		require.Equal(t, 10+broken.callCounts.running, fixture.GetStatistics().BusySlotCount, name)
	}
}

func TestAPanicInALedgerIsNotContained(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.ContainsPanics = true
	run := fixture.addIsolatedAgents(1, nil)
	start := fixture.takeOneStart(0)
	run.ledger = nil
	require.Panics(t, func() { fixture.sendReport(start, &pb.CallReport{}) })
}
