package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestAnOvertakenCallIsCanceledOnlyIfItsReportIsOverdue(t *testing.T) {
	sweep := newSweepFixture(t, minBatchingWorkerCount, sweepLatency)
	interval := sweep.GetStatistics().ReportInterval
	require.Positive(t, interval)
	reported, overdue := sweep.unreported[0], sweep.unreported[1]
	for _, start := range []Start{reported, overdue} {
		run := sweep.findRun(start.Run)
		run.Advance(start.Agent, run.GetState(start.Agent))
	}
	require.Empty(t, sweep.Decide(sweep.now).Cancels)
	sweep.now += interval
	sweep.reportOutcome(reported, pb.Outcome_OUTCOME_SUCCEEDED)
	require.Empty(t, sweep.Decide(sweep.now).Cancels)
	require.Equal(t, []Assignment{overdue.Assignment}, sweep.Decide(sweep.now+2*interval).Cancels)
}

func TestDeferredSharedEffectsChangeNothingOutsideTheRun(t *testing.T) {
	fixture := newFixture(t, 2)
	run := fixture.addIsolatedAgents(2, &pb.Model{})
	starts := fixture.takeStarts(0)
	fixture.reportOutcome(starts[0], pb.Outcome_OUTCOME_SUCCEEDED)
	run.DeferSharedEffects()
	for agent := range world.AgentIndex(2) {
		run.Advance(agent, run.GetState(agent))
	}
	require.Equal(t, 2, fixture.heldCalls.count)
	require.Empty(t, fixture.pending.Cancels)
	fixture.ApplySharedEffects([]*Run{run})
	require.Equal(t, 1, fixture.heldCalls.count)
	require.Equal(t, []Assignment{starts[1].Assignment}, fixture.pending.Cancels)
}

func TestNewSessionsAmongManyRunsShareFullPassesAndLedgerSaves(t *testing.T) {
	const runCount, sessionCount, sessionInterval = 200, 100, time.Millisecond
	fixture := newFixture(t, 1)
	runs := fixture.addRuns(runCount, 4, &pb.Model{})
	fixture.takeStarts(time.Second)
	firstVersion, fullPassCount := runs[0].ledger.GetSavedVersion(), 0
	for id := range WorkerID(sessionCount) {
		fixture.addWorker(id+2, 1)
		previousTime := fixture.nextHealthCheckTime
		fixture.nextHealthCheckTime = 0
		fixture.takeStarts(sessionInterval)
		if fixture.nextHealthCheckTime > previousTime {
			fullPassCount++
		}
	}
	duration := sessionCount * sessionInterval
	require.LessOrEqual(t, fullPassCount, int(duration/(runCount*minFullPassIntervalPerRun))+1)
	require.LessOrEqual(t, runs[0].ledger.GetSavedVersion()-firstVersion, uint64(2))
	fixture.takeStarts(duration)
	require.Equal(t, sessionCount+1, fixture.GetStatistics().BusySlotCount)
}

func TestTheScanForAffectedWorkersIsNotRepeatedAtOnce(t *testing.T) {
	fixture := newFixture(t, slices.Repeat([]int32{1}, minLimitedWorkerCount)...)
	fixture.AbandonResults(0, 1) // Every worker is held until the first decision.
	fixture.takeStarts(0)
	fixture.AbandonResults(affectedScanInterval-1, 1)
	require.Empty(t, fixture.holdEndTimes)
	fixture.AbandonResults(affectedScanInterval, 1)
	require.Len(t, fixture.holdEndTimes, 1)
}

func TestTheCountsOfARoundsStartsEqualThoseThatTheWorkersAnnounce(t *testing.T) {
	sweep := newManyRunFixture(t)
	require.Positive(t, sweep.GetRoundInterval())
	added := sweep.addIsolatedAgents(20, &pb.Model{})
	sweep.finishRunningCalls(sweepLatency)
	holders := slices.Compact(slices.Sorted(slices.Values(added.ListWorkersWithCalls())))
	require.NotEmpty(t, holders)
	require.Equal(t, holders, added.ListUsedWorkers())
	for id := range WorkerID(minBatchingWorkerCount) {
		sweep.addWorker(id+1, minBatchingSlotsPerWorker)
	}
	for _, run := range sweep.runs {
		require.Equal(t, run.statistics.StartedCallCount, run.ledger.CountCalls())
	}
}
