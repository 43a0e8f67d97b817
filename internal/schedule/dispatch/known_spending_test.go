package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

func TestExactBudgetCountsFasterCallsThatReportNoUsage(t *testing.T) {
	const affordableCount, reportingCount = 200, 100
	fixture, callCount := newFixture(t, 50), 0
	run := fixture.addIsolatedAgents(50, &pb.Model{
		Budget: usageMap{"tokens": 1000 * affordableCount}, MaxUsagePerCall: usageMap{"tokens": 1000},
	})
	for range 40 {
		latency, usage := time.Second, usageMap{"tokens": 1000}
		if callCount >= reportingCount {
			latency, usage = 100*time.Millisecond, nil
		}
		for _, start := range fixture.takeStarts(latency) {
			callCount++
			fixture.sendReport(start, &pb.CallReport{HasContent: true, Usage: usage})
			run.Advance(start.Agent, run.GetState(start.Agent))
			run.SetProgress(addRecord(run.ledger.GetProgress(), usage))
		}
	}
	require.LessOrEqual(t, callCount, affordableCount, "paid calls")
}

// countExcessCallsAfterCostJump returns the number of expensive calls by which a run exceeds its budget for name.
func countExcessCallsAfterCostJump(t *testing.T, name string) float64 {
	const budget, cheapCount, highCost = 100_000.0, 25_000, 1000.0
	fixture, spent := newFixture(t, 256), 0.0
	fixture.addIsolatedAgents(256, &pb.Model{Budget: usageMap{name: budget}})
	fixture.answerUntilPaused(func(start Start) {
		cost := highCost
		if spent < cheapCount {
			cost = 1
		}
		spent += cost
		fixture.saveStepsWithUsage(usageMap{name: cost}, start)
	})
	return (spent - budget) / highCost
}

func TestCheapCallsAdmitNoWindowOfExpensiveOnes(t *testing.T) {
	require.LessOrEqual(t, countExcessCallsAfterCostJump(t, "tokens"), float64(minTrialCalls))
}

func TestTheUsageOfAHedgeThatIsNotSavedIsCounted(t *testing.T) {
	costs := []float64{10, 1000}
	for savedIndex := range costs {
		for _, isReportLate := range []bool{false, true} {
			fixture := newFixture(t, 5, 5)
			run, original := fixture.addStraggler(oneHedge)
			starts := []Start{original, fixture.takeOneStart(time.Minute)}
			previousTotal := run.ledger.GetProgress().GetUsage()["tokens"]
			reportCall := func(index int) {
				fixture.sendReport(starts[index],
					&pb.CallReport{Usage: usageMap{"tokens": costs[index]}, LatencyMicroseconds: int64(index + 1)})
			}
			reportCall(1)
			if !isReportLate {
				reportCall(0)
			}
			latency := time.Duration(savedIndex+1) * time.Microsecond
			run.AdvanceWithLatency(original.Agent, run.GetState(original.Agent), latency)
			run.SetProgress(addRecord(run.ledger.GetProgress(), usageMap{"tokens": costs[savedIndex]}))
			if isReportLate {
				reportCall(0)
			}
			usage := (&pb.Run{Ledger: run.PrepareLedger()}).ComputeUsage(run.ledger.GetProgress())
			require.EqualValues(t, 1010, usage["tokens"]-previousTotal,
				"savedIndex=%d, isReportLate=%t", savedIndex, isReportLate)
		}
	}
}

func TestLoweringTheHedgeBudgetTakesEffectAtOnce(t *testing.T) {
	fixture := newFixture(t, 10)
	run, _ := fixture.addStraggler(&pb.Model{HedgeBudget: 1})
	run.SetModel(&pb.Model{HedgeBudget: 0.001})
	require.Empty(t, fixture.takeStarts(time.Minute), "hedges after 41 steps")
}

func TestLoweringThePredictionBudgetTakesEffectAtOnce(t *testing.T) {
	fixture := newFixture(t, 10)
	run, _ := fixture.addStraggler(&pb.Model{PredictionBudget: 1})
	run.SetModel(&pb.Model{PredictionBudget: 0.001})
	require.Empty(t, fixture.takeStarts(time.Minute), "predictions after 41 steps")
}

func TestHedgesLeaveTheBudgetOfStepsAfterAPauseStep(t *testing.T) {
	fixture := newFixture(t, 5)
	run, _ := fixture.addStraggler(&pb.Model{HedgeBudget: 1, Budget: usageMap{pb.CallsUsage: 2000}})
	run.SetLastStep(100)
	require.Empty(t, fixture.takeStarts(time.Minute), "hedges in a run of 2,000 calls")
}

func TestASlowRunCancelsNoHealthyCallOfAFastOne(t *testing.T) {
	service, random := newServiceWithoutRuns(t, 32, 16), rand.New(rand.NewPCG(1, 1))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		latency := 300 * time.Millisecond
		if start.Run == 1 {
			latency = 25 * time.Second
		} else if random.IntN(5) == 0 {
			latency = 4 * time.Second
		}
		return latency, &pb.CallReport{}
	}
	slowModel := buildModelAt("slow")
	slowModel.CallsPerEndpoint = 256
	service.addColdRun(256, 1000, slowModel)
	service.serveCalls(time.Minute)
	model := buildModelAt("fast")
	model.MaxCallsPerSecond = 1.5
	service.addColdRun(32, 1, model)
	service.serveCalls(30 * time.Minute)
	require.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED], "canceled calls")
}

func TestAServerThatSlowsDownGetsFewRepeatedCalls(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 128)
	service.addColdRun(1000, 1000, buildModelAt("a"))
	service.serveCalls(20 * time.Second)
	service.respond = service.respondInOrder(func() time.Duration { return time.Second })
	successCount := service.serveCalls(10 * time.Minute)
	require.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], "timeouts")
	require.Greater(t, successCount, 590)
}

func TestCallsOfADisconnectedWorkerCountTowardMaxConcurrentCalls(t *testing.T) {
	fixture := newFixture(t, 10)
	fixture.addIsolatedAgents(20, &pb.Model{MaxConcurrentCalls: 4})
	require.Len(t, fixture.takeStarts(0), 4)
	fixture.addWorker(2, 10)
	fixture.RemoveWorker(fixture.now, 1)
	require.Empty(t, fixture.takeStarts(0), "calls beside the 4 that still run")
}

func TestWaitingTasksCountTowardCallsPerEndpoint(t *testing.T) {
	const limit = 8
	service, model := newServiceWithoutRuns(t, 5, 3), buildModelAt("a", "b")
	model.CallsPerEndpoint = limit
	run, peakCount := service.addColdRun(600, 1000, model), 0
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		latency, report := respondInASecond(start)
		return latency << start.URLIndex, report
	}
	service.observeReport = func(Start, *pb.CallReport) {
		for _, route := range run.routes.List() {
			peakCount = max(peakCount, route.RunningCount)
		}
	}
	service.serveCalls(5 * time.Minute)
	require.LessOrEqual(t, peakCount, limit, "concurrent calls at one URL")
}

func TestCallsPerEndpointCoversEveryModelNameAtAURL(t *testing.T) {
	const limit = 4
	service := newServiceWithoutRuns(t, 2, 20)
	for _, name := range []string{"small", "large"} {
		model := buildModelAt("a")
		model.CallsPerEndpoint, model.Openai = limit, &pb.OpenAI{Model: name}
		service.addColdRun(20, 1000, model)
	}
	service.serveCalls(10 * time.Second)
	require.LessOrEqual(t, service.maxOpenCount, limit, "concurrent calls")
}

func TestCompletionsWithoutUsageCountTowardMaxUsagePerSecond(t *testing.T) {
	service, model := newServiceWithoutRuns(t, 2, 20), buildModelAt("a")
	model.Kind, model.Openai = pb.ModelKind_MODEL_KIND_OPENAI, &pb.OpenAI{Model: "mock"}
	model.MaxUsagePerSecond = usageMap{"tokens": 5000}
	service.addColdRun(100, 1000, model)
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		report := &pb.CallReport{HasContent: true, LatencyMicroseconds: 100_000}
		if start.Agent%2 == 0 {
			report.Usage = usageMap{"tokens": 1000}
		}
		return 100 * time.Millisecond, report
	}
	service.serveCalls(10 * time.Second)
	require.Less(t, service.serveCalls(100*time.Second), 600, "calls of 1,000 tokens in 100 s")
}

func TestARetryKeepsItsKeyAcrossAFailover(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(1, nil)
	fixture.reportOutcome(fixture.takeOneStart(0), pb.Outcome_OUTCOME_INVALID)
	retry := fixture.takeOneStart(time.Minute)
	fixture.reportOutcome(retry, pb.Outcome_OUTCOME_FAILED)
	fixture.failOver()
	fixture.addWorker(1, 1)
	next := fixture.takeOneStart(time.Minute)
	if next.KeyVariant == 0 { // A service that stores responses by key returns the invalid one without a cost.
		fixture.reportOutcome(next, pb.Outcome_OUTCOME_INVALID)
		next = fixture.takeOneStart(time.Minute)
	}
	require.Equal(t, retry.KeyVariant, next.KeyVariant)
}

func TestARestartAfterAPauseRepeatsNoKeyOfARefusedReply(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	for expectedVariant := range uint64(3) {
		refused := fixture.takeOneStart(time.Minute)
		require.Equal(t, expectedVariant, refused.KeyVariant)
		fixture.reportOutcome(refused, pb.Outcome_OUTCOME_FATAL)
		fixture.saveLedger(run)
		run = fixture.failOver()
		fixture.addWorker(1, 1)
	}
}

func TestTheRetryOfARefusedReplyHasANewKey(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	refused := fixture.takeOneStart(0)
	fixture.reportOutcome(refused, pb.Outcome_OUTCOME_FATAL)
	require.Empty(t, fixture.takeStarts(time.Minute))
	run.Resume()
	retry := fixture.takeOneStart(time.Minute)
	require.NotEqual(t, refused.KeyVariant, retry.KeyVariant)
}

func TestTheRetryOfAQuotaErrorKeepsItsKey(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	failed := fixture.takeOneStart(0)
	fixture.sendReport(failed, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FATAL, HttpStatus: 500})
	require.Empty(t, fixture.takeStarts(time.Minute))
	run.Resume()
	require.Equal(t, failed.KeyVariant, fixture.takeOneStart(time.Minute).KeyVariant)
}

func TestAWaitingTaskIsNoEvidenceOfAHang(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 5)
	service.addColdRun(400, 1000, buildModelAt("a"))
	slowdownTime := service.now + 10*time.Second
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.Worker == 1 && service.now >= slowdownTime {
			return 14 * time.Second, &pb.CallReport{}
		}
		return 200 * time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(30 * time.Second)
	require.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED], "canceled calls")
}

func TestACostJumpKeepsABudgetThatIsNotInTokens(t *testing.T) {
	require.LessOrEqual(knownbug.ExpectFailure(t), countExcessCallsAfterCostJump(t, "credits"), float64(minTrialCalls))
}

func TestASavedCallWhoseReportAFailoverLosesCountsAtItsCost(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, &pb.Model{
		Budget: usageMap{"tokens": 100_000}, MaxUsagePerCall: usageMap{"tokens": 2000},
	})
	fixture.saveStepsWithUsage(usageMap{"tokens": 50}, fixture.takeOneStart(0))
	progress := run.ledger.GetProgress()
	spending := fixture.failOver().ledger.GetEntry().ComputeSpending("tokens", progress)
	require.EqualValues(knownbug.ExpectFailure(t), 50, spending.EstimateTotal())
}
