package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

// A budget allows this many calls before any has reported a cost.
const minTrialCalls, maxTrialCalls = 8, 256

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
	require.Equal(t, usageMap{"tokens": 100, pb.CallsUsage: 2}, stored.ComputeUsage(run.ledger.GetProgress()))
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
		require.NoError(t, run.ledger.GetEntry().CheckBudgets(run.ledger.GetProgress()))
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
	require.EqualError(t, run.ledger.GetEntry().CheckBudgets(run.ledger.GetProgress()), pause.Cause)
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
		{500, usageMap{"tokens": 100}, minTrialCalls},
		{1e5, usageMap{"tokens": 5000}, 20},
		{1e5, nil, 200},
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

// saveStepsWithContent saves steps whose responses have content and no usage.
func (fixture *fixture) saveStepsWithContent(starts ...Start) {
	for _, start := range starts {
		fixture.sendReport(start, &pb.CallReport{HasContent: true})
		fixture.saveSteps(start) // its second report is ignored
	}
}

// startMostlyFreeRun saves 10 steps of 100 tokens and 1 s, and 100 free steps, under a budget of 10,000 tokens.
func startMostlyFreeRun(t *testing.T) *fixture {
	fixture := newFixture(t, 5)
	fixture.addIsolatedAgents(5, &pb.Model{Budget: usageMap{"tokens": 1e4}, RetryTimeout: durationpb.New(time.Hour)})
	for range 2 {
		fixture.saveStepsWithUsage(usageMap{"tokens": 100}, fixture.takeStarts(time.Second)...)
		for range 10 {
			fixture.saveSteps(fixture.takeStarts(0)...)
		}
	}
	return fixture
}

func TestServiceThatStopsReportingIsPausedAtTheBudgetThroughAFailover(t *testing.T) {
	fixture := startMostlyFreeRun(t)
	for range 10 {
		fixture.saveStepsWithContent(fixture.takeStarts(time.Second)...)
	}
	fixture.saveLedger(fixture.runs[0])
	run := fixture.failOver()
	fixture.addWorker(1, 5)
	callCount, pause := fixture.answerUntilPaused(func(start Start) { fixture.saveStepsWithContent(start) })
	require.Equal(t, 40, callCount)
	require.Contains(t, pause.Cause, `: 90 responses with content did not report "tokens"`)
	require.ErrorContains(t, run.ledger.GetEntry().CheckBudgets(run.ledger.GetProgress()), "90 calls of unknown cost")
	run.Resume()
	require.Empty(t, fixture.takeStarts(time.Second))
}

func TestFreeStepsPauseNoRun(t *testing.T) {
	for name, saveFreeSteps := range map[string]func(*fixture){
		"slow without content": func(fixture *fixture) { fixture.saveSteps(fixture.takeStarts(time.Second)...) },
		"with content and a cost of 0": func(fixture *fixture) {
			for _, start := range fixture.takeStarts(time.Second) {
				fixture.sendReport(start, &pb.CallReport{HasContent: true, Usage: usageMap{"tokens": 0}})
				fixture.runs[0].Advance(start.Agent, fixture.runs[0].GetState(start.Agent))
				fixture.runs[0].SetProgress(addRecord(fixture.runs[0].ledger.GetProgress(), nil))
			}
		},
		"slow with content, between paid steps": func(fixture *fixture) {
			starts := fixture.takeStarts(time.Second)
			fixture.saveStepsWithContent(starts[1:]...)
			fixture.saveStepsWithUsage(usageMap{"tokens": 1}, starts[0])
		},
	} {
		fixture := startMostlyFreeRun(t)
		for range 900 {
			saveFreeSteps(fixture)
		}
		require.Len(t, fixture.takeStarts(0), 5, name)
	}
}

func TestFreeStepsDoNotLowerTheChargeForFailedCalls(t *testing.T) {
	callCount, _ := startMostlyFreeRun(t).failUntilPaused()
	require.Equal(t, 90, callCount)
}

func TestFailedCallsAreBoundedAfterOnlyFreeSteps(t *testing.T) {
	fixture := newFixture(t, 10)
	fixture.addIsolatedAgents(10, &pb.Model{Budget: usageMap{"tokens": 500}, RetryTimeout: durationpb.New(time.Hour)})
	for range 100 {
		fixture.saveStepsWithUsage(usageMap{"tokens": 0}, fixture.takeStarts(0)...)
	}
	callCount, _ := fixture.failUntilPaused()
	require.Equal(t, maxTrialCalls, callCount)
}
