package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func buildExactModel(limit, maxCost float64) *pb.Model {
	return &pb.Model{Budget: usageMap{"tokens": limit}, MaxUsagePerCall: usageMap{"tokens": maxCost}}
}

func (spender *spender) estimateTokens() float64 {
	return spender.entry.ComputeSpending("tokens", spender.progress).EstimateTotal()
}

func TestAReportedZeroDoesNotMakeUnreportedResponsesFree(t *testing.T) {
	for limit, expectedCount := range map[float64]int{20_000: 8, 1e6: 100, 1e9: maxTrialCalls} {
		spender := newSpender(1, &pb.Model{Budget: usageMap{"tokens": limit}})
		spender.saveSteps(20, usageMap{"tokens": 0})
		callCount, cause := spender.saveUntilPaused(t, usageMap{"total_tokens": 1000})
		require.Equal(t, expectedCount, callCount)
		require.Contains(t, cause, "responses with content did not report")
	}
}

func TestAnEstimatedBudgetChargesAFasterModelThatReportsNoUsage(t *testing.T) {
	spender := newSpender(1, &pb.Model{Budget: usageMap{"tokens": 10_000}})
	spender.saveSteps(10, usageMap{"tokens": 100})
	for range 90 {
		require.Equal(t, 1, spender.startCalls())
		spender.endCall(&pb.CallReport{HasContent: true, LatencyMicroseconds: 100_000})
	}
	require.Zero(t, spender.startCalls())
}

func TestOnlyAnEmptyResponseIsFreeWithoutReportingZero(t *testing.T) {
	const affordableCount = 90
	for _, latency := range []time.Duration{time.Microsecond, 40 * time.Millisecond, time.Minute} {
		for hasContent, expectedCount := range map[bool]int{true: affordableCount, false: 10 * affordableCount} {
			spender, callCount := newSpender(1, &pb.Model{Budget: usageMap{"tokens": 10_000}}), 0
			spender.saveSteps(10, usageMap{"tokens": 100})
			for ; callCount < 10*affordableCount && spender.startCalls() > 0; callCount++ {
				spender.endCall(&pb.CallReport{HasContent: hasContent, LatencyMicroseconds: latency.Microseconds()})
			}
			require.Equal(t, expectedCount, callCount, "latency %v", latency)
		}
	}
}

func TestAnExactBudgetStaysSpentByUnreportedResponses(t *testing.T) {
	model := buildExactModel(1000, 100)
	spender := newSpender(4, model)
	spender.saveUntilPaused(t, usageMap{"tokens": 100}, nil)
	require.Error(t, spender.entry.CheckBudgets(spender.progress))
	spender.SetModel(&pb.Model{})
	spender.SetModel(model)
	spender.Resume()
	require.Zero(t, spender.startCalls())
}

func TestACallIsChargedTheMaximumUnderWhichItStartedUntilItReportsItsCost(t *testing.T) {
	spender := newSpender(3, buildExactModel(1e6, 4000))
	spender.startCalls()
	for _, maxCost := range []float64{1000, 200} {
		spender.SetModel(buildExactModel(1e6, maxCost), RunningCall{ID: 1}, RunningCall{ID: 2}, RunningCall{ID: 3})
		require.EqualValues(t, 12_000, spender.estimateTokens())
	}
	spender.endCall(&pb.CallReport{CallId: 1, Usage: usageMap{"tokens": 50}})
	spender.endCall(&pb.CallReport{CallId: 2, Outcome: pb.Outcome_OUTCOME_REJECTED})
	spender.endCall(&pb.CallReport{CallId: 3, Outcome: pb.Outcome_OUTCOME_FAILED})
	spender.failOver()
	require.EqualValues(t, 4050, spender.estimateTokens())
}

func TestALedgerWithoutReportedCostsKeepsItsSpending(t *testing.T) {
	entry := &pb.Run{Spec: &pb.RunSpec{Model: buildExactModel(1e6, 1000)}, Ledger: &pb.Ledger{
		Calls: 14, UnsavedUsage: usageMap{"tokens": 30}, MeasuredUnsavedCalls: 1,
		CostSamples: map[string]*pb.CostSample{"tokens": {Total: 830, ResponseCount: 9, UnreportedCount: 2}},
	}}
	entry.RecordMaxCosts()
	entry.Spec.Model = buildExactModel(1e6, 200)
	spender := new(spender)
	spender.start(entry, &pb.Progress{SavedSteps: 10, Usage: usageMap{"tokens": 800}})
	require.EqualValues(t, 830+(3+2)*1000, spender.estimateTokens())
}

func TestAnEstimatedBudgetStaysSpentByUnreportedResponses(t *testing.T) {
	spender := newSpender(1, &pb.Model{Budget: usageMap{"tokens": 10_000}})
	callCount, cause := spender.saveUntilPaused(t, usageMap{"tokens": 100}, nil, nil, nil, nil)
	require.Equal(t, 100, callCount)
	require.EqualValues(t, 10_000, spender.estimateTokens())
	require.Contains(t, cause, "raise the budget")
	spender.failOver()
	spender.SetModel(&pb.Model{Budget: usageMap{"tokens": 12_000}})
	spender.Resume()
	callCount, _ = spender.saveUntilPaused(t, usageMap{"tokens": 100})
	require.Equal(t, 20, callCount)
}

func TestACanceledCallCountsAtTheHighestCost(t *testing.T) {
	model := &pb.Model{Budget: usageMap{"tokens": 1e6}, MaxUsagePerSecond: usageMap{"tokens": 1}}
	spender, limiter := newSpender(1, model), new(RateLimiter)
	limiter.SetModel(model)
	canceled := &pb.CallReport{Outcome: pb.Outcome_OUTCOME_CANCELED}
	for _, report := range []*pb.CallReport{
		{Usage: usageMap{"tokens": 100}}, {Usage: usageMap{"tokens": 1000}}, {Usage: usageMap{"tokens": 100}},
		canceled, canceled, {Outcome: pb.Outcome_OUTCOME_CANCELED, Unbilled: true},
	} {
		spender.startCalls()
		spender.endCall(report)
		limiter.ObserveStart(0, 1)
		limiter.ObserveReport(report)
	}
	spender.failOver()
	require.InDelta(t, 3200, spender.estimateTokens(), 0.1)
	require.InDelta(t, 3200, limiter.GetNextStartTime().Seconds(), 0.1)
}

func TestSpeculationStopsUntilACallAsSlowAsTheCanceledOnesHasReported(t *testing.T) {
	spender := newSpender(1, &pb.Model{Budget: usageMap{"tokens": 1e5}})
	endCalls := func(count int, report *pb.CallReport) {
		for range count {
			spender.startCalls()
			spender.endCall(report)
		}
	}
	endCalls(10, &pb.CallReport{Usage: usageMap{"tokens": 100}, LatencyMicroseconds: 1e6})
	endCalls(10, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_CANCELED, LatencyMicroseconds: 3e6})
	require.False(t, spender.CoversCalls(10))
	require.True(t, spender.AdmitsCall(0))
	endCalls(1, &pb.CallReport{Usage: usageMap{"tokens": 900}, LatencyMicroseconds: 9e6})
	require.True(t, spender.CoversCalls(10))
}
