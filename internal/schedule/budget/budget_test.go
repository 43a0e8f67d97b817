package budget

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"outstep/internal/pb"
)

type usageMap = map[string]float64

// spender drives a Ledger with one worker, whose calls end in the order of their starts.
type spender struct {
	*Ledger
	slotCount, inFlightCount int
}

func newSpender(slotCount int, model *pb.Model) *spender {
	spender := &spender{slotCount: slotCount}
	spender.start(&pb.Run{Spec: &pb.RunSpec{Model: model}}, nil)
	return spender
}

func (spender *spender) start(entry *pb.Run, progress *pb.Progress) {
	spender.Ledger, spender.inFlightCount = NewLedger(entry), 0
	spender.SetProgress(progress)
	spender.Start()
}

// failOver continues from a saved version. The calls in flight are lost.
func (spender *spender) failOver() {
	spender.start(&pb.Run{Spec: spender.entry.Spec, Ledger: spender.PrepareVersion(Demand{})}, spender.progress)
}

// startCalls returns the number of calls in flight once no more may start.
func (spender *spender) startCalls() int {
	for spender.inFlightCount < spender.slotCount && spender.AdmitsCall(spender.inFlightCount) {
		spender.ObserveStart(1)
		spender.inFlightCount++
	}
	return spender.inFlightCount
}

func (spender *spender) endCall(report *pb.CallReport) {
	spender.inFlightCount--
	spender.ObserveReport(1, report, time.Second, nil)
	if report.Outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		spender.SetProgress(pb.SumProgress([]*pb.Progress{spender.progress, {SavedSteps: 1, Usage: report.Usage}}))
	}
}

// saveSteps makes count calls, one at a time.
func (spender *spender) saveSteps(count int, usage usageMap) {
	for range count {
		spender.ObserveStart(1)
		spender.inFlightCount++
		spender.endCall(&pb.CallReport{Usage: usage, HasContent: true})
	}
}

// saveUntilPaused reports usages in rotation.
func (spender *spender) saveUntilPaused(t *testing.T, usages ...usageMap) (callCount int, cause string) {
	for ; ; callCount++ {
		spender.startCalls()
		pause := spender.DecidePause(spender.inFlightCount, true)
		if pause != nil {
			return callCount + spender.inFlightCount, pause.Cause
		}
		require.Positive(t, spender.inFlightCount, "the run has stalled")
		require.Less(t, callCount, 100_000, "the run did not pause")
		spender.endCall(&pb.CallReport{Usage: usages[callCount%len(usages)], HasContent: true})
	}
}

func TestCheapCallsAdmitNoWindowOfExpensiveOnes(t *testing.T) {
	for _, test := range []struct{ limit, cheap, expensive float64 }{
		{5000, 0, 1000}, {5000, 1, 1000}, {1e5, 10, 1000}, {1e6, 100, 10_000}, {50, 0, 0.5}, {50, 1.0 / 128, 0.5},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			spender := newSpender(256, &pb.Model{Budget: usageMap{"cost": test.limit}})
			spender.saveSteps(1024, usageMap{"cost": test.cheap})
			callCount, _ := spender.saveUntilPaused(t, usageMap{"cost": test.expensive})
			total := 1024*test.cheap + float64(callCount)*test.expensive
			t.Log("total:", total)
			require.Less(t, total, test.limit+minTrialCalls*test.expensive)
			require.GreaterOrEqual(t, total, test.limit)
		})
	}
}

func TestALongNightAdmitsNoWindowOfCallsThatWouldExceedASmallBudget(t *testing.T) {
	for _, test := range []struct {
		limit, cheap float64
		cheapCount   int
	}{{5000, 0, 50_000}, {5000, 1, 2500}, {5000, 1, 4500}, {50_000, 10, 4000}, {200_000, 10, 10_000}} {
		spender := newSpender(256, &pb.Model{Budget: usageMap{"cost": test.limit}})
		spender.saveSteps(test.cheapCount, usageMap{"cost": test.cheap})
		spender.saveUntilPaused(t, usageMap{"cost": 1000})
		require.Less(t, spender.progress.Usage["cost"], test.limit+minTrialCalls*1000, test)
	}
}

// countLatencies spends the budget in rounds of concurrent calls, each of which costs getCost(round).
func (spender *spender) countLatencies(getCost func(round int) float64) (roundCount int) {
	for ; spender.startCalls() > 0; roundCount++ {
		for spender.inFlightCount > 0 {
			spender.endCall(&pb.CallReport{Usage: usageMap{"cost": getCost(roundCount)}})
		}
	}
	return roundCount
}

func TestAJumpToTheCeilingPassesTheBudgetByFewCalls(t *testing.T) {
	const affordableCount = 80_000
	for _, test := range []struct {
		name                     string
		cost, callCount, ceiling float64
	}{
		{"dollars", 1.0 / 1024, 1000, 100.0 / 1024}, {"dollars", 1.0 / 1024, 50_000, 20.0 / 1024},
		{"credits", 1, 50, 10_000}, {"credits", 1, 1000, 1000}, {"credits", 1, 50_000, 20},
		{"credits", 64, 1000, 10_000}, {"credits", 20_000, 1000, 20_000},
		{"tokens", 1, 1000, 10_000}, {"tokens", 64, 50_000, 10_000}, {"tokens", 20_000, 1000, 20_000},
	} {
		limit := affordableCount * test.cost
		spender := newSpender(2000, &pb.Model{Budget: usageMap{test.name: limit}})
		spender.saveSteps(int(test.callCount), usageMap{test.name: test.cost})
		expectedCount := min(2000, (limit-test.callCount*test.cost)/test.ceiling)
		assert.InDelta(t, expectedCount, spender.startCalls(), 1, test)
		spender.saveUntilPaused(t, usageMap{test.name: test.ceiling})
		assert.Less(t, spender.progress.Usage[test.name], limit+minTrialCalls*test.ceiling, test)
	}
}

// countSteadyLatencies spends a budget for 80,000 equal calls on 800 slots. Without one, 100 latencies suffice.
func countSteadyLatencies(t *testing.T, cost float64) int {
	spender := newSpender(800, &pb.Model{Budget: usageMap{"cost": 80_000 * cost}})
	roundCount := spender.countLatencies(func(int) float64 { return cost })
	require.Equal(t, 80_000*cost, spender.progress.Usage["cost"])
	return roundCount
}

func TestASteadyHistoryAdmitsManyCallsInAnyUnit(t *testing.T) {
	for _, cost := range []float64{1.0 / 1024, 1, 8, 4096} {
		assert.Less(t, countSteadyLatencies(t, cost), 250, "cost %v", cost)
	}
}

func TestADeclaredMaximumAdmitsManyCallsInAnyUnit(t *testing.T) {
	for _, cost := range []float64{1.0 / 1024, 1, 8, 4096} {
		spender := newSpender(800,
			&pb.Model{Budget: usageMap{"cost": 80_000 * cost}, MaxUsagePerCall: usageMap{"cost": cost}})
		roundCount := spender.countLatencies(func(int) float64 { return cost })
		assert.Less(t, roundCount, 110, "cost %v; 100 latencies suffice without a budget", cost)
		assert.Equal(t, 80_000*cost, spender.progress.Usage["cost"])
	}
}

func TestCostsThatGrowPassTheBudgetByFewCalls(t *testing.T) {
	for _, growth := range []float64{1.01, 2, 10} {
		spender, cost := newSpender(256, &pb.Model{Budget: usageMap{"cost": 1e6}}), 0.0
		spender.countLatencies(func(round int) float64 {
			cost = math.Round(min(maxAssumedCost, math.Pow(growth, float64(max(0, round-500)))))
			return cost
		})
		require.Less(t, spender.progress.Usage["cost"], 1e6+minTrialCalls*cost, growth)
	}
}

func TestAMaximumCostBoundsResponsesThatNeverReportTheName(t *testing.T) {
	spender := newSpender(256, &pb.Model{Budget: usageMap{"tokens": 1e5}, MaxUsagePerCall: usageMap{"tokens": 1e4}})
	callCount, cause := spender.saveUntilPaused(t, nil)
	require.Equal(t, 10, callCount)
	require.Contains(t, cause, "cannot be enforced")
}

func TestTheHighestCostOutlastsCheapCallsAndAFailover(t *testing.T) {
	spender := newSpender(256, &pb.Model{Budget: usageMap{"tokens": 2e6}})
	spender.saveSteps(1, usageMap{"tokens": 1e5})
	spender.saveSteps(1000, usageMap{"tokens": 1})
	spender.failOver()
	require.Equal(t, 19, spender.startCalls())
}

func TestThePauseNamesTheTotalOfAllCalls(t *testing.T) {
	spender := newSpender(256, &pb.Model{Budget: usageMap{"tokens": 5000}})
	callCount, cause := spender.saveUntilPaused(t, usageMap{"tokens": 1000})
	require.Equal(t, 8, callCount)
	require.Equal(t, "the budget for tokens is reached: 8000 of 5000", cause)
}

func TestARunFarFromItsBudgetFillsEverySlot(t *testing.T) {
	for _, test := range []struct{ limit, cost float64 }{{2e7, 0}, {2e7, 1}, {2e7, 3000}, {500, 0.002}} {
		spender := newSpender(1000, &pb.Model{Budget: usageMap{"cost": test.limit}})
		spender.saveSteps(minTrialCalls, usageMap{"cost": test.cost})
		for range 2000 {
			require.Equal(t, 1000, spender.startCalls(), test)
			spender.endCall(&pb.CallReport{Usage: usageMap{"cost": test.cost}})
		}
	}
}

func TestPaidResponsesThatSometimesOmitTheNameAreCharged(t *testing.T) {
	for _, kind := range []pb.ModelKind{pb.ModelKind_MODEL_KIND_HTTP, pb.ModelKind_MODEL_KIND_OPENAI} {
		for _, incomplete := range []usageMap{nil, {"prompt_tokens": 90}} {
			spender := newSpender(4, &pb.Model{Kind: kind, Budget: usageMap{"tokens": 10_000}})
			callCount, _ := spender.saveUntilPaused(t, usageMap{"tokens": 100}, incomplete, incomplete, incomplete)
			require.Equal(t, 100, callCount, "%v, %v", kind, incomplete)
		}
	}
}

func TestAMaximumCostMakesTheBudgetExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxCost = 1000
		limit := float64(rapid.IntRange(1, 50*maxCost).Draw(t, "limit"))
		spender := newSpender(rapid.IntRange(1, 64).Draw(t, "slot_count"),
			&pb.Model{Budget: usageMap{"tokens": limit}, MaxUsagePerCall: usageMap{"tokens": maxCost}})
		spender.saveSteps(1, usageMap{"tokens": 0})
		// Each call whose cost is not reported is billed at the maximum.
		billed := 0
		events := rapid.SampledFrom([]string{"success", "no usage", "timeout", "rejection", "crash"})
		for spender.startCalls() > 0 {
			switch events.Draw(t, "event") {
			case "success":
				cost := rapid.IntRange(0, maxCost).Draw(t, "cost")
				billed += cost
				spender.endCall(&pb.CallReport{Usage: usageMap{"tokens": float64(cost)}})
			case "no usage":
				billed += maxCost
				spender.endCall(&pb.CallReport{HasContent: true})
			case "timeout":
				billed += maxCost
				spender.endCall(&pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED})
			case "rejection":
				spender.endCall(&pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED})
			case "crash":
				billed += maxCost * spender.inFlightCount
				spender.failOver()
			}
		}
		require.LessOrEqual(t, float64(billed), limit)
		require.Greater(t, float64(billed+maxCost), limit)
		require.NotNil(t, spender.DecidePause(0, true))
	})
}

func TestMaximumCostsFromTheSettings(t *testing.T) {
	const kind = pb.ModelKind_MODEL_KIND_OPENAI
	limited, unlimited := &pb.OpenAI{MaxTokens: 300}, &pb.OpenAI{MaxTokens: 300}
	unlimited.OmitFields = []string{"max_completion_tokens"}
	for _, test := range []struct {
		model          *pb.Model
		name           string
		cost           float64
		expectedEnding string
	}{
		{&pb.Model{Kind: kind, Openai: limited}, "completion_tokens", 300, "900 of 1000; a call may cost up to 300"},
		{&pb.Model{Kind: kind, Openai: unlimited}, "completion_tokens", 300, "2400 of 1000"},
		{&pb.Model{Kind: kind, Openai: limited}, "tokens", 400, "3200 of 1000"},
		{
			&pb.Model{Kind: kind, Openai: limited, MaxUsagePerCall: usageMap{"prompt_tokens": 100}},
			"tokens", 400, "800 of 1000; a call may cost up to 400",
		},
		{&pb.Model{MaxUsagePerCall: usageMap{"tokens": 350}}, "tokens", 400, "800 of 1000; a call may cost up to 400"},
	} {
		test.model.Budget = usageMap{test.name: 1000}
		spender := newSpender(256, test.model)
		_, cause := spender.saveUntilPaused(t, usageMap{test.name: test.cost})
		require.Equal(t, "the budget for "+test.name+" is reached: "+test.expectedEnding, cause)
		require.EqualError(t, spender.entry.CheckBudgets(spender.progress), cause, "a resume must be refused")
	}
}

func TestAMaximumCostAdmitsAllAffordableCallsAtOnce(t *testing.T) {
	spender := newSpender(1000, &pb.Model{Budget: usageMap{"usd": 2.3}, MaxUsagePerCall: usageMap{"usd": 0.1}})
	require.Equal(t, 23, spender.startCalls())
}

func TestMoreCallsRunOnlyWhileEveryCallTimesOut(t *testing.T) {
	for _, test := range []struct {
		cost          float64
		timeout       time.Duration // Each call fails after a second.
		expectedCount int
	}{{10, time.Second, 100}, {0, time.Second, minTrialCalls}, {10, time.Minute, minTrialCalls}} {
		spender := newSpender(256, &pb.Model{Budget: usageMap{"tokens": 5000}, Timeout: durationpb.New(test.timeout)})
		spender.saveSteps(100, usageMap{"tokens": test.cost})
		for range 100 {
			spender.startCalls()
			spender.endCall(&pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED})
		}
		require.Equal(t, test.expectedCount, spender.startCalls(), test)
		for spender.inFlightCount > 0 {
			spender.endCall(&pb.CallReport{Usage: usageMap{"tokens": test.cost}})
		}
		require.Equal(t, minTrialCalls, spender.startCalls(), test)
	}
}
