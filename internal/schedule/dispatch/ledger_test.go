package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCallsStartOnlyWithinASavedReservation(t *testing.T) {
	fixture := newFixture(t, 4)
	fixture.isCatalogStalled = true
	fixture.addIsolatedAgents(4, nil)
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.Len(t, fixture.LedgerSaves, 1, "a request is not repeated")

	fixture.isCatalogStalled = false
	starts := fixture.takeStarts(0)
	fixture.isCatalogStalled = true
	startCount := len(starts)
	for ; len(starts) > 0; startCount += len(starts) {
		fixture.saveSteps(starts...)
		starts = fixture.takeStarts(time.Second)
	}
	require.Greater(t, startCount, 4, "the next calls are reserved in advance")
	require.EqualValues(t, startCount, fixture.getStoredCallCount())
}

func TestFailoverReleasesTheReservationOnceEveryWorkerHasAnnounced(t *testing.T) {
	fixture := newFixture(t, 4, 4)
	fixture.addIsolatedAgents(8, nil)
	fixture.saveSteps(fixture.takeStarts(0)...)
	storedCount := fixture.getStoredCallCount()
	require.Greater(t, storedCount, int64(8))

	run := fixture.failOver()
	run.Pause()
	fixture.addWorker(1, 4)
	fixture.takeStarts(time.Minute)
	require.Equal(t, storedCount, fixture.getStoredCallCount(), "worker 2 may have used the reservation")
	fixture.addWorker(2, 4)
	fixture.takeStarts(0)
	require.EqualValues(t, 8, fixture.getStoredCallCount())
}

// After a rollback of the ledger, worker 2 may have used the whole reservation, and worker 1 a later one.
func TestAnnouncedCallReducesTheInheritedReservationOnlyIfItIsBilled(t *testing.T) {
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_SUCCEEDED} {
		fixture := newFixture(t, 4, 4)
		fixture.addIsolatedAgents(8, nil)
		starts := fixture.takeStarts(0)
		storedCount := fixture.getStoredCallCount()

		run := fixture.failOver()
		announced := Start{Assignment: Assignment{1, 99}, Run: 1, AgentStep: starts[0].AgentStep}
		fixture.getCallCounts(1)[1]++
		fixture.addWorker(1, 4, announced)
		fixture.reportOutcome(announced, outcome)
		require.Equal(t, storedCount, run.ledger.CountCalls(), outcome)
	}
}

func TestOvercountOfASteadyRunIsAQuarterOfItsSlots(t *testing.T) {
	fixture := newFixture(t, 1000)
	// Responses in order of arrival look like a queue.
	run := fixture.addIsolatedAgents(1000, &pb.Model{CallsPerEndpoint: 1000})
	running := fixture.takeStarts(0)
	for index := range 5000 {
		fixture.saveSteps(running[0])
		running = append(running[1:], fixture.takeOneStart(time.Millisecond))
		if index > 2000 {
			require.LessOrEqual(t, fixture.getStoredCallCount()-run.ledger.CountCalls(), int64(250))
		}
	}
	require.Less(t, fixture.savedLedger.Version, uint64(50), "saves in 5 s")
}

func TestDrainEndsOnlyOnceTheCountIsSettled(t *testing.T) {
	fixture := newFixture(t, 4)
	fixture.addIsolatedAgents(4, nil)
	starts := fixture.takeStarts(0)
	fixture.isCatalogStalled = true
	fixture.DrainWorker(1)
	fixture.reportOutcome(starts[0], pb.Outcome_OUTCOME_REJECTED)
	fixture.saveSteps(starts[1:]...)
	fixture.takeStarts(time.Minute)
	require.False(t, fixture.IsWorkerIdle(1))

	fixture.isCatalogStalled = false
	fixture.takeStarts(0)
	require.True(t, fixture.IsWorkerIdle(1))
	require.EqualValues(t, 3, fixture.failOver().ledger.CountCalls())
}

func TestPausedLedgerCountsRunningCallsAndReservesNothing(t *testing.T) {
	fixture := newFixture(t, 4)
	run := fixture.addIsolatedAgents(4, nil)
	starts := fixture.takeStarts(0)
	run.Pause()
	fixture.savedLedger = run.PrepareLedger()
	require.EqualValues(t, 4, fixture.getStoredCallCount())

	run.Resume()
	fixture.saveSteps(starts...)
	require.Empty(t, fixture.takeStarts(time.Minute), "the prepared version has withdrawn the reservation")
	run.HandleLedgerSaved(fixture.savedLedger)
	require.Len(t, fixture.takeStarts(0), 4)
}

func TestWorkerThatReturnsLateRefundsTheTasksThatItNeverReceived(t *testing.T) {
	fixture := newFixture(t, 4)
	run := fixture.addIsolatedAgents(4, nil)
	fixture.takeStarts(0)
	fixture.ExpireWorker(fixture.now, 1)
	fixture.takeStarts(time.Minute)
	require.EqualValues(t, 4, run.ledger.CountCalls())
	fixture.getCallCounts(1)[1] = 1
	fixture.addWorker(1, 4)
	require.EqualValues(t, 1, run.ledger.CountCalls())
}

func TestFailoverAfterALostWorkerAddsNoCalls(t *testing.T) {
	fixture := newFixture(t, 4, 4)
	fixture.addIsolatedAgents(8, nil)
	fixture.takeStarts(0)
	fixture.RemoveWorker(fixture.now, 1)
	fixture.takeStarts(minReconnectTimeout)
	run := fixture.failOver()
	fixture.addWorker(2, 4)
	require.EqualValues(t, 8, run.ledger.CountCalls())
}

func TestRunThatIsAddedAgainKeepsItsCount(t *testing.T) {
	fixture := newFixture(t, 4)
	run := fixture.addIsolatedAgents(4, nil)
	fixture.saveSteps(fixture.takeStarts(0)...)
	fixture.RemoveRun(run)
	spec, _ := buildRow(4, 1000, nil)
	run = fixture.AddRun(&pb.Run{Uid: 1, Spec: spec, Ledger: fixture.savedLedger})
	require.EqualValues(t, 4, run.ledger.CountCalls())
	fixture.addWorker(1, 4)
	require.EqualValues(t, 4, run.ledger.CountCalls())
}

func TestRunWithoutALedgerBeginsWithItsRecordsAndUnsavedUsage(t *testing.T) {
	fixture := newFixture(t, 10)
	spec, board := buildRow(10, 1000, &pb.Model{Budget: usageMap{pb.CallsUsage: 10}})
	run := fixture.AddRun(&pb.Run{Uid: 1, Spec: spec, UnsavedUsage: usageMap{pb.CallsUsage: 4}})
	board.Advance(0, board.GetState(0))
	run.Load(board)
	run.SetProgress(&pb.Progress{SavedSteps: 1, RewoundSteps: 2})
	run.Start()
	require.Len(t, fixture.takeStarts(time.Minute), 3)
}

func TestRefundOfACallThatARolledBackLedgerLacksCancelsNoOtherCall(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	forgotten := fixture.takeOneStart(0)
	forgotten.Assignment, forgotten.Step = Assignment{Worker: 2, Call: 1}, 9
	fixture.addWorker(2, 1, forgotten)
	fixture.sendReport(forgotten, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED})
	require.EqualValues(t, 1, run.GetStatistics().CallCount)
}

// In a run with births, a load has no index above the highest that the loaded steps use.
func TestLedgerDropsTheKeyVariantOfAnAgentThatTheLoadLacks(t *testing.T) {
	fixture := newFixture(t)
	spec, board := buildRow(4, 1000, nil)
	ledger := &pb.Ledger{KeyVariants: []*pb.KeyVariant{{Agent: 2, Step: 1}, {Agent: 50, Step: 1}}}
	run := fixture.AddRun(&pb.Run{Uid: 1, Spec: spec, Ledger: ledger})
	run.Load(board)
	variants := run.PrepareLedger().GetKeyVariants()
	require.Len(t, variants, 1)
	require.EqualValues(t, 2, variants[0].GetAgent())
}
