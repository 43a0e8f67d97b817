package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func buildFailure(latency time.Duration, outcome pb.Outcome, status int32) responder {
	return func(Start) (time.Duration, *pb.CallReport) {
		return latency, &pb.CallReport{Outcome: outcome, HttpStatus: status, Error: fmt.Sprint("status ", status)}
	}
}

var outagesByName = map[string]responder{
	"401":      buildFailure(2*time.Millisecond, pb.Outcome_OUTCOME_INVALID, 401),
	"429":      buildFailure(2*time.Millisecond, pb.Outcome_OUTCOME_REJECTED, 429),
	"409":      buildFailure(2*time.Millisecond, pb.Outcome_OUTCOME_REJECTED, 409),
	"502":      buildFailure(2*time.Millisecond, pb.Outcome_OUTCOME_FAILED, 502),
	"slow 504": buildFailure(6*time.Second, pb.Outcome_OUTCOME_FAILED, 504),
	"not JSON": buildFailure(time.Second, pb.Outcome_OUTCOME_INVALID, 200),
	"refused":  buildFailure(time.Millisecond, pb.Outcome_OUTCOME_UNREACHABLE, 0),
	"other model": func(Start) (time.Duration, *pb.CallReport) {
		return time.Second, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_INVALID, IsEndpointFault: true, Error: "model"}
	},
}

func TestAnOutageOfAnyStatusGetsOnlyProbesAndEndsByItself(t *testing.T) {
	const duration = 3 * time.Minute
	for name, respond := range outagesByName {
		for _, spacing := range []int32{80, 1000} {
			for _, hasFailover := range []bool{false, true} {
				t.Run(fmt.Sprint(name, spacing, hasFailover), func(t *testing.T) {
					service, model := newServiceWithoutRuns(t, 4, 64), buildModelAt("a")
					model.MaxSkippedSteps, model.RetryTimeout = 100, nil
					run := service.addColdRun(600, spacing, model)
					service.serveCalls(15 * time.Second)
					usualRate := float64(service.serveCalls(10*time.Second)) / 10

					callCount, latestTime, steps := 0, service.now, map[world.AgentStep]bool{}
					service.respond = func(start Start) (time.Duration, *pb.CallReport) {
						assert.True(t, callCount < 1000 || service.now-latestTime <= 5*time.Second)
						callCount, latestTime, steps[start.AgentStep] = callCount+1, service.now, true
						return respond(start)
					}
					service.serveCalls(duration / 2)
					assert.Less(t, float64(callCount), 0.02*usualRate*duration.Seconds())
					if hasFailover {
						run = service.failOver()
						service.addWorker(1, 256)
					}
					service.serveCalls(duration / 4)
					callCount, steps = 1000, map[world.AgentStep]bool{}
					service.serveCalls(duration / 4)
					assert.LessOrEqual(t, callCount-1000, int(duration.Seconds()/4))
					assert.Greater(t, len(steps), 1)
					assert.Equal(t, "backend", run.GetBottleneck(service.now).String())
					assert.NotEmpty(t, run.GetStatistics().LastError)

					service.respond = respondInASecond
					service.serveCalls(8 * time.Second)
					assert.Greater(t, float64(service.serveCalls(4*time.Second))/4, 0.9*usualRate)
					require.Empty(t, service.Pauses)
					require.Empty(t, service.skipped)
				})
			}
		}
	}
}

func TestAShortOutageOfImmediateErrorsCostsFewCalls(t *testing.T) {
	for _, name := range []string{"401", "429", "502", "refused"} {
		service, _ := newHeavyTailService(t, 1)
		usualCount, respond := service.serveCalls(20*time.Second), service.respond
		callCount := 0
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			callCount++
			return outagesByName[name](start)
		}
		service.serveCalls(20 * time.Second)
		assert.Less(t, 50*callCount, usualCount, name)
		service.respond = respond
		service.assertRecovery(0)
	}
}

func TestAPermanentErrorOfANewURLPausesARunThatAnotherHasServed(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 8)
	run := service.addColdRun(20, 1000, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.respond = outagesByName["401"]
	run.SetModel(buildModelAt("b"))
	service.serveCalls(10 * time.Second)
	require.Len(t, service.Pauses, 1)
}

func TestALackingSettingPausesAServedRunOnlyIfEveryWorkerLacksIt(t *testing.T) {
	for _, shape := range townShapes {
		for _, faultyCount := range []WorkerID{3, 4} {
			service := newServiceWithoutRuns(t, 4, 8)
			service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a"))
			service.serveCalls(5 * time.Second)
			service.injectFault(func(Start) (time.Duration, *pb.CallReport) {
				report := &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FATAL, Unbilled: true, LacksSetting: true}
				return time.Millisecond, report
			}, func(start Start) bool { return start.Worker <= faultyCount })
			service.serveCalls(30 * time.Second)
			assert.Len(t, service.Pauses, int(faultyCount/4), "%v, %d workers", shape, faultyCount)
		}
	}
}

func TestTheRunOfAnEarlierLedgerCountsAsServedIfItHasRecords(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 8)
	service.addColdRun(20, 1000, buildModelAt("a")).SetProgress(&pb.Progress{SavedSteps: 1})
	service.respond = outagesByName["401"]
	service.serveCalls(time.Hour)
	require.Empty(t, service.Pauses)
}

func TestAModelThatFailsTheFirstAttemptAtEveryStepHasNoOutage(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 16)
	service.addColdRun(500, 1000, buildModelAt("a"))
	service.serveCalls(10 * time.Second)
	service.injectFault(outagesByName["not JSON"], func(start Start) bool { return start.KeyVariant == 0 })
	service.serveCalls(time.Minute)
	require.Greater(t, service.serveCalls(time.Minute), 60*32*8/10)
}

func TestAdjacentFailingStepsDoNotStopTheOthers(t *testing.T) {
	service, model := newServiceWithoutRuns(t, 4, 16), buildModelAt("a")
	model.MaxSkippedSteps = 1000
	service.addColdRun(500, 1000, model)
	service.injectFault(outagesByName["502"], func(start Start) bool { return start.Step == 3 && start.Agent < 50 })
	require.Greater(t, service.serveCalls(time.Minute), 60*64*7/10)
	service.serveCalls(2 * time.Minute)
	require.Len(t, service.skipped, 50)
}

func TestAFallbackModelThatAnswersAFewCallsCostsOnlyThose(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 16)
	service.addColdRun(500, 1000, buildModelAt("a"))
	service.serveCalls(10 * time.Second)
	service.respond = applyAtRandom(0.05, func(start Start) (time.Duration, *pb.CallReport) {
		latency, _ := respondInASecond(start)
		return latency, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_INVALID, HttpStatus: 200, IsEndpointFault: true}
	})
	require.Greater(t, service.serveCalls(time.Minute), 60*64*9/10)
}
