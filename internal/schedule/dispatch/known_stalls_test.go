package dispatch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
)

func TestTheRetryAfterOfARemovedURLEnds(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 8)
	run := service.addColdRun(10, 1, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.rejectDuring(10*time.Second, 10*time.Hour, func() bool { return true })
	clock := run.GetLowestClock()
	run.SetModel(buildModelAt("b"))
	service.serveCalls(10 * time.Minute)
	require.Greater(t, run.GetLowestClock(), clock,
		"lowest clock after 10 minutes at a new URL")
}

func TestTheCallsPerEndpointOfAPausedRunLimitsNoOther(t *testing.T) {
	service, model := newServiceWithoutRuns(t, 2, 20), buildModelAt("a")
	model.CallsPerEndpoint = 1
	service.addColdRun(2, 1000, model).Pause()
	service.addColdRun(40, 1000, buildModelAt("a"))
	service.serveCalls(time.Minute)
	require.Greater(t, service.maxOpenCount, 1, "concurrent calls")
}

func TestTheOnlyWorkerDoesNotStaySuspended(t *testing.T) {
	service, timeoutCount := newServiceWithoutRuns(t, 2, 1), 0
	service.addColdRun(10, 1000, buildModelAt("a"))
	service.serveCalls(10 * time.Second)
	service.injectFault(respondWithTimeout, func(start Start) bool { return start.Worker == 2 && timeoutCount < 3 })
	for range 10 * 60 {
		service.serveCalls(time.Second)
		if timeoutCount += service.counts[pb.Outcome_OUTCOME_FAILED]; timeoutCount == 3 {
			break
		}
	}
	require.Equal(t, 3, timeoutCount)
	service.DrainWorker(1)
	service.serveCalls(10 * time.Second)
	require.Positive(t, service.serveCalls(2*defaultTimeout), "calls of the remaining worker")
}

func TestARunAdvancesWhenMostCallsAreRejectedAtRandom(t *testing.T) {
	service, random := newServiceWithoutRuns(t, 2, 32), rand.New(rand.NewPCG(1, 1))
	service.addColdRun(200, 1000, buildModelAt("a"))
	isRejected := func() bool { return random.Float64() < 0.85 }
	service.rejectDuring(90*time.Second, 0, isRejected)
	require.Greater(t, service.rejectDuring(time.Minute, 0, isRejected), 5.0, "steps a second")
}

func newServiceWithLargeBatches(t *testing.T) *service {
	const batchSize = 64
	service := newServiceWithoutRuns(t, 2, batchSize)
	service.addColdRun(2*batchSize, 1000, buildModelAt("a"))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if len(service.open) >= batchSize {
			for _, id := range slices.Sorted(maps.Keys(service.open)) {
				service.scheduleReport(id)(time.Second, &pb.CallReport{})
			}
		}
		return timeOutCall(start)
	}
	return service
}

func TestARunAdvancesOnAServerThatAnswersOnlyLargeBatches(t *testing.T) {
	require.Positive(t, newServiceWithLargeBatches(t).serveCalls(10*defaultTimeout), "successes in 10 timeouts")
}

func TestAServerThatAnswersOnlyLargeBatchesCausesNoTimeout(t *testing.T) {
	require.Positive(knownbug.ExpectFailure(t), newServiceWithLargeBatches(t).serveCalls(defaultTimeout))
}

// newServiceWithRejectedLaggard has a run whose only unfinished agent has been rejected for about a minute.
func newServiceWithRejectedLaggard(t *testing.T) *service {
	service := newServiceWithoutRuns(t, 2, 20)
	service.addColdRun(20, 1000, buildModelAt("a")).SetLastStep(3)
	service.injectFault(func(start Start) (time.Duration, *pb.CallReport) {
		if start.Step == 1 {
			return 8 * time.Second, &pb.CallReport{} // The other agents finish meanwhile.
		}
		return rejectCall(0)
	}, func(start Start) bool { return start.Agent == 0 })
	service.serveCalls(time.Minute)
	return service
}

func TestALastStepThatIsAlwaysRejectedPausesTheRun(t *testing.T) {
	service := newServiceWithRejectedLaggard(t)
	service.serveCalls(59 * time.Minute)
	require.EqualValues(t, 19*3+1, service.runs[0].savedStepCount)
	require.NotEmpty(t, service.Pauses, "pauses after 6 times retry_timeout")
}

func TestASpentQuotaWithALongRetryAfterPausesTheRun(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 20)
	service.addColdRun(12, 1000, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.respond = func(Start) (time.Duration, *pb.CallReport) {
		latency, report := rejectCall(time.Hour)
		report.MayBeQuotaExhausted = true
		return latency, report
	}
	service.serveCalls(2 * maxRateLimitDuration)
	require.NotEmpty(t, service.Pauses, "pauses after twice maxRateLimitDuration")
}

func TestAThrottledRunRecoversSoonAfterTheLimitEnds(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 64)
	service.addColdRun(1000, 1000, buildModelAt("a"))
	var nextAdmissionTime time.Duration
	service.rejectDuring(5*time.Minute, 0, func() bool {
		if service.now < nextAdmissionTime {
			return true
		}
		nextAdmissionTime = service.now + 100*time.Millisecond
		return false
	})
	service.serveCalls(20 * time.Second)
	require.Greater(t, service.serveCalls(10*time.Second), 10*256/2, "calls in 10 s")
}

func TestAPredictionScanDoesNotVisitEveryLaggardOfEveryWaiter(t *testing.T) {
	const agentCount, laggardCount = 3000, 1000
	spec, _ := buildRow(agentCount, 1, &pb.Model{PredictionBudget: 0.08})
	spec.Radius, spec.MaxSpeed = 0, agentCount // Each agent blocks all others, and sees none.
	states := make([]world.State, agentCount)
	for index := range states {
		states[index] = world.State{Position: world.Position{X: int32(index)}, Public: &world.Value{}}
	}
	fixture := newFixture(t, agentCount)
	run := startRun(fixture.Dispatcher, spec, buildBoard(spec, states))
	fixture.saveSteps(fixture.takeStarts(time.Second)...)
	starts := fixture.takeStarts(time.Second)
	require.Len(t, starts, agentCount)
	fixture.saveSteps(starts[laggardCount:]...)
	for !run.isSettled() {
		run.drainScoreboard()
	}
	policy, predictedAgents := run.speculation.speculators[kindPrediction-kindHedge].(*predictor), map[int]bool{}
	for range agentCount {
		for _, candidate := range policy.appendCandidates(fixture.now, nil) {
			predictedAgents[int(candidate.agent)] = true
		}
		require.Less(t, policy.scanLaggardCount, maxLaggardsPerScan+laggardCount, "visits in one scan")
		if policy.nextAgentIndex == 0 {
			break
		}
	}
	require.Len(t, predictedAgents, agentCount-laggardCount, "candidates of one pass")
}

func TestAStepThatAloneIsRejectedPausesTheRunAfterAFailoverToo(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	service.addColdRun(20, 1000, buildModelAt("a"))
	service.injectFault(buildRejection(0), func(start Start) bool { return start.Agent == 7 })
	service.serveCalls(5 * time.Minute)
	service.failOver()
	service.addWorker(1, 8)
	require.Zero(t, service.serveCalls(9*time.Minute), "no other step is ready")
	require.Empty(t, service.Pauses)
	service.serveCalls(2 * time.Minute)
	require.Len(t, service.Pauses, 1)
	assert.EqualValues(t, 7, service.Pauses[0].Step.Agent)
}

func TestARejectedLastStepPausesTheRunAfterAFailover(t *testing.T) {
	service := newServiceWithRejectedLaggard(t)
	service.failOver().SetLastStep(3)
	service.addWorker(1, 8)
	service.serveCalls(time.Hour)
	require.Len(t, service.Pauses, 1)
}

func TestARunGetsSlotsFromOneThatWasNeverAnswered(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 8)
	service.injectFault(respondWithTimeout, func(start Start) bool { return start.Run == 1 })
	service.addColdRun(200, 1000, buildModelAt("a"))
	service.serveCalls(time.Second)
	service.addColdRun(200, 1000, buildModelAt("b"))
	require.Positive(t, service.serveCalls(defaultTimeout/2))
}

func countPausesWithFaultyWorkerAndURL(t *testing.T, refusalName string) int {
	pauseCount, respondWithError := 0, buildRefusal(pb.Outcome_OUTCOME_FAILED, 500)
	for _, shape := range townShapes {
		for _, healthyDuration := range []time.Duration{0, 10 * time.Second} {
			service := newServiceWithoutRuns(t, 2, 8)
			service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a", "b"))
			service.serveCalls(healthyDuration)
			service.injectFault(respondWithError, func(start Start) bool { return start.URLIndex == 0 })
			service.serveCalls(10 * time.Second)
			service.injectFault(func(start Start) (time.Duration, *pb.CallReport) {
				if start.Worker == 2 {
					return refusalsByName[refusalName](start)
				}
				return respondWithError(start)
			}, func(start Start) bool { return start.Worker == 2 || start.URLIndex == 1 })
			service.serveCalls(2 * time.Minute)
			pauseCount += len(service.Pauses)
		}
	}
	return pauseCount
}

func TestAFaultyWorkerBesideAFaultyURLPausesNoRun(t *testing.T) {
	require.Zero(t, countPausesWithFaultyWorkerAndURL(t, "TLS"))
}

func TestAWorkerWithoutAKeyBesideAFaultyURLPausesNoRun(t *testing.T) {
	require.Zero(t, countPausesWithFaultyWorkerAndURL(t, "401"))
}

func TestAWorkerWithInvalidRepliesBesideAFaultyURLPausesNoRun(t *testing.T) {
	require.Zero(t, countPausesWithFaultyWorkerAndURL(t, "not JSON"))
}

// countLateSuccesses covers the last 30 of 120 s in which 85% of calls are rejected after varying delays.
func countLateSuccesses(t *testing.T, seed uint64) int {
	service, random := newServiceWithoutRuns(t, 2, 32), rand.New(rand.NewPCG(seed, 1))
	service.addColdRun(200, 1000, buildModelAt("a"))
	service.respond = func(Start) (time.Duration, *pb.CallReport) {
		delay := time.Duration(random.ExpFloat64() * float64(10*time.Millisecond))
		if random.Float64() < 0.85 {
			return delay, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED}
		}
		return delay + 500*time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(90 * time.Second)
	return service.serveCalls(30 * time.Second)
}

func TestARunKeepsAdvancingWhenMostCallsAreRejectedAtRandom(t *testing.T) {
	require.Greater(t, countLateSuccesses(t, 138), 5*30)
}

func TestRandomRejectionsAreAlwaysRecognizedWithinTwoMinutes(t *testing.T) {
	require.Greater(t, countLateSuccesses(t, 82), 5*30)
}

func TestManyAdjacentRejectedStepsOfASlowRunDoNotStopTheOthers(t *testing.T) {
	service, model := newServiceWithoutRuns(t, 2, 16), buildModelAt("a")
	model.MaxCallsPerSecond = 1
	service.addColdRun(200, 1000, model)
	service.injectFault(buildRejection(time.Minute), func(start Start) bool { return start.Agent/10 == 1 })
	require.Greater(t, service.serveCalls(5*time.Minute), 150)
}

func TestInvalidRepliesOfMostWorkersPauseNoRunWithFewAgents(t *testing.T) {
	service := newServiceWithoutRuns(t, 10, 8)
	service.addColdRun(20, 1000, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.injectFault(refusalsByName["not JSON"], func(start Start) bool { return start.Worker <= 8 })
	service.serveCalls(time.Minute)
	require.Empty(t, service.Pauses)
}

func TestAFaultyURLPausesNoRunDuringAnOutageOfTheOther(t *testing.T) {
	service := newServiceWithoutRuns(t, 8, 8)
	service.addColdRun(200, 1000, buildModelAt("a", "b"))
	service.serveCalls(5 * time.Second)
	service.injectFault(refusalsByName["not JSON"], func(start Start) bool { return start.URLIndex == 0 })
	service.serveCalls(20 * time.Second)
	require.Empty(t, service.Pauses)
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.URLIndex == 0 {
			return refusalsByName["not JSON"](start)
		}
		return rejectCall(0)
	}
	service.serveCalls(30 * time.Second)
	require.Empty(t, service.Pauses)
}
