package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

// answerUntilPaused answers every call after a second, and returns the number of calls and the pause.
func (fixture *fixture) answerUntilPaused(answer func(Start)) (callCount int, pause Pause) {
	fixture.Pauses = nil
	for deadline := fixture.now + time.Hour; len(fixture.Pauses) == 0; {
		require.Less(fixture.t, fixture.now, deadline, "the run did not pause")
		for _, start := range fixture.takeStarts(time.Second) {
			callCount++
			answer(start)
		}
	}
	return callCount, fixture.Pauses[0]
}

func (fixture *fixture) saveUntilPaused(usage usageMap) (callCount int, pause Pause) {
	return fixture.answerUntilPaused(func(start Start) { fixture.saveStepsWithUsage(usage, start) })
}

func (fixture *fixture) failUntilPaused() (callCount int, pause Pause) {
	return fixture.answerUntilPaused(func(start Start) { fixture.reportOutcome(start, pb.Outcome_OUTCOME_FAILED) })
}

func TestCallBudgetIsExactAndCountsOnlyBilledFailures(t *testing.T) {
	fixture := newFixture(t, 10)
	run := fixture.addIsolatedAgents(10, &pb.Model{Budget: usageMap{pb.CallsUsage: 4}})
	starts := fixture.takeStarts(0)
	require.Len(t, starts, 4)
	fixture.reportOutcome(starts[0], pb.Outcome_OUTCOME_FAILED)
	fixture.reportOutcome(starts[1], pb.Outcome_OUTCOME_REJECTED)
	fixture.saveSteps(starts[2:]...)
	last := fixture.takeOneStart(time.Minute)
	require.Empty(t, fixture.Pauses)
	fixture.saveSteps(last)
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.Equal(t, []Pause{{Run: 1, Cause: "the budget for calls is reached: 4 of 4"}}, fixture.Pauses)

	run.SetModel(&pb.Model{Budget: usageMap{pb.CallsUsage: 6.9}})
	run.Resume()
	require.Len(t, fixture.takeStarts(0), 2)
}

func TestLoweredBudgetOverridesTheReservation(t *testing.T) {
	fixture := newFixture(t, 10)
	run := fixture.addIsolatedAgents(10, nil)
	fixture.saveSteps(fixture.takeStarts(0)...)
	run.SetModel(&pb.Model{Budget: usageMap{pb.CallsUsage: 11}})
	fixture.takeOneStart(time.Minute)
}

func TestBudgetsKeepPrefetching(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(100, &pb.Model{Budget: usageMap{pb.CallsUsage: 50, "tokens": 500}})
	require.Len(t, fixture.takeStarts(time.Minute), 2)
}

func TestTokenBudgetIncludesInvalidResponses(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(2, &pb.Model{Budget: usageMap{"tokens": 100}})
	fixture.saveStepsWithUsage(usageMap{"tokens": 10}, fixture.takeOneStart(0))
	fixture.sendReport(fixture.takeOneStart(0),
		&pb.CallReport{Outcome: pb.Outcome_OUTCOME_INVALID, Usage: usageMap{"tokens": 90, pb.CallsUsage: 9}})
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.Equal(t, []Pause{{Run: 1, Cause: "the budget for tokens is reached: 100 of 100"}}, fixture.Pauses)
	stored := &pb.Run{Ledger: fixture.savedLedger}
	require.Equal(t, usageMap{"tokens": 100, pb.CallsUsage: 2}, stored.ComputeUsage(run.progress))
}

func TestCallsInFlightCountAgainstATokenBudget(t *testing.T) {
	for _, expectedCount := range []int{8, 50, 3000} {
		fixture := newFixture(t, 1000)
		fixture.addIsolatedAgents(1000, &pb.Model{Budget: usageMap{"tokens": float64(100 * expectedCount)}})
		callCount, _ := fixture.saveUntilPaused(usageMap{"tokens": 100})
		require.Equal(t, expectedCount, callCount)
	}
}

func TestLargeTokenBudgetFillsEverySlotAtOnce(t *testing.T) {
	fixture := newFixture(t, 1000)
	fixture.addIsolatedAgents(1000, &pb.Model{Budget: usageMap{"tokens": 1e7}})
	require.Len(t, fixture.takeStarts(0), 1000)
}

func TestCallsOfUnknownCostAreBoundedBeforeAnyMeasurement(t *testing.T) {
	fixture := newFixture(t, 100)
	run := fixture.addIsolatedAgents(100, &pb.Model{Budget: usageMap{"tokens": 500}})
	for range 2 {
		callCount, pause := fixture.failUntilPaused()
		require.Equal(t, minTrialCalls, callCount)
		require.Regexp(t, `^OUTCOME_FAILED; \d+ calls of unknown cost may have used up the budget`, pause.Cause)
		require.NoError(t, run.entry.CheckBudgets(run.progress))
		run.Resume()
	}
}

func TestCallsOfUnknownCostAreChargedTheMeanThroughAFailover(t *testing.T) {
	fixture := newFixture(t, 5)
	fixture.addIsolatedAgents(20, &pb.Model{Budget: usageMap{"tokens": 3000}, RetryTimeout: durationpb.New(time.Hour)})
	for range 2 {
		fixture.saveStepsWithUsage(usageMap{"tokens": 10}, fixture.takeStarts(0)...)
	}
	callCount, pause := fixture.failUntilPaused()
	require.Equal(t, 290, callCount)
	require.Contains(t, pause.Cause, "reached: 100 of 3000, plus 290 calls of unknown cost")

	run := fixture.failOver()
	fixture.addWorker(1, 5)
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.EqualError(t, run.entry.CheckBudgets(run.progress), pause.Cause)
}

func TestCompletionsThatStopReportingUsageAreChargedTheMean(t *testing.T) {
	fixture := newFixture(t, 5)
	fixture.addIsolatedAgents(5, &pb.Model{Kind: pb.ModelKind_MODEL_KIND_OPENAI, Budget: usageMap{"tokens": 300}})
	fixture.saveStepsWithUsage(usageMap{"tokens": 10}, fixture.takeStarts(0)...)
	callCount, _ := fixture.saveUntilPaused(nil)
	require.LessOrEqual(t, callCount, 25)
}

func TestBudgetWhoseNameIsNeverReportedPausesTheRun(t *testing.T) {
	for _, testCase := range []struct {
		limit         float64
		usage         usageMap
		expectedCount int
	}{
		{500, nil, minTrialCalls},
		{1e9, usageMap{"tokens": 100}, minTrialCalls},
		{1e9, nil, maxTrialCalls},
	} {
		fixture := newFixture(t, 4)
		run := fixture.addIsolatedAgents(4, &pb.Model{Budget: usageMap{"total_tokens": testCase.limit}})
		callCount, pause := fixture.saveUntilPaused(testCase.usage)
		require.Equal(t, testCase.expectedCount, callCount)
		require.Contains(t, pause.Cause, "the budget for total_tokens cannot be enforced")

		run.Resume()
		fixture.saveStepsWithUsage(usageMap{"total_tokens": 0}, fixture.takeStarts(0)...)
		for range maxTrialCalls {
			fixture.saveSteps(fixture.takeStarts(0)...)
		}
		require.Len(t, fixture.Pauses, 1, "once the name is reported, a response without it is free")
	}
}
