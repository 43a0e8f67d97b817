package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestAResultIsRepeatedElsewhereOnlyOnceItsWorkerCannotSendIt(t *testing.T) {
	fixture := newFixture(t, 1, 1)
	run := fixture.addIsolatedAgents(1, nil)
	first := fixture.takeOneStart(0)
	fixture.reportOutcome(first, pb.Outcome_OUTCOME_SUCCEEDED)
	require.Empty(t, fixture.takeStarts(time.Hour), "the shard may only be slow")
	failure, _ := run.FindCurrentFailure()
	require.Contains(t, failure.Message, "the shard has not saved")

	fixture.AbandonResults(fixture.now, first.Worker)
	for range 3 {
		start := fixture.takeOneStart(time.Second)
		require.NotEqual(t, first.Worker, start.Worker)
		fixture.saveSteps(start)
	}
	fixture.takeStarts(brokenWorkerHold)
	require.True(t, fixture.workers[first.Worker].AcceptsTasks())
}

func TestNoResultIsRepeatedIfMostWorkersCannotSendTheirs(t *testing.T) {
	fixture := newFixture(t, 1, 1, 1)
	fixture.addIsolatedAgents(2, nil)
	starts := fixture.takeStarts(0)
	for _, start := range starts {
		fixture.reportOutcome(start, pb.Outcome_OUTCOME_SUCCEEDED)
	}
	fixture.takeStarts(unsavedResultInterval)
	for _, start := range starts {
		fixture.AbandonResults(fixture.now, start.Worker)
	}
	require.Empty(t, fixture.takeStarts(time.Hour))
}

func TestAResultThatEverySessionAnnouncesAgainLosesItsLease(t *testing.T) {
	fixture := newFixture(t, 1, 1)
	run := fixture.addIsolatedAgents(1, nil)
	first := fixture.takeOneStart(0)
	fixture.reportOutcome(first, pb.Outcome_OUTCOME_SUCCEEDED)
	reconnectWorker := func() []Start {
		fixture.AddWorker(fixture.now, &pb.Announcement{
			WorkerId: uint64(first.Worker), SlotCount: 1, CallCounts: fixture.getCallCounts(first.Worker),
			Calls: []*pb.AnnouncedCall{announceCall(first, true)},
		})
		return fixture.takeStarts(2 * time.Second)
	}
	for range 5 {
		require.Empty(t, reconnectWorker())
	}
	starts := append(reconnectWorker(), reconnectWorker()...)
	require.Len(t, starts, 1)
	require.NotEqual(t, first.Worker, starts[0].Worker)
	require.Contains(t, fixture.Cancels, first.Assignment)
	require.False(t, fixture.workers[first.Worker].AcceptsTasks())
	require.Contains(t, run.GetStatistics().LastError, "sessions keep ending")
}

func TestUnsavedResultGetsNoRecheckWhileItsRunIsUnloaded(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, &pb.Model{})
	fixture.sendReport(fixture.takeOneStart(0), &pb.CallReport{})
	fixture.takeStarts(unsavedResultInterval)
	run.Unload(&pb.RunSpec{AgentCount: 1})
	fixture.now += unsavedResultInterval
	fixture.takeStarts(0)
	require.Empty(t, fixture.rechecks)
}
