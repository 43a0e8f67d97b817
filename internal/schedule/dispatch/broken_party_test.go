package dispatch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/longtest"
)

func buildRefusal(outcome pb.Outcome, status int32) responder {
	return func(Start) (time.Duration, *pb.CallReport) {
		return time.Millisecond, &pb.CallReport{Outcome: outcome, HttpStatus: status, Unbilled: status == 0}
	}
}

var refusalsByName = map[string]responder{
	"401": buildRefusal(pb.Outcome_OUTCOME_INVALID, 401), "404": buildRefusal(pb.Outcome_OUTCOME_INVALID, 404),
	"not JSON": buildRefusal(pb.Outcome_OUTCOME_INVALID, 200), "TLS": buildRefusal(pb.Outcome_OUTCOME_FATAL, 0),
}

// townShapes has crowds and isolated agents, which fill the 32 slots of these tests or do not.
var townShapes = []struct{ agentCount, spacing int32 }{{1, 1}, {2, 1}, {20, 1}, {33, 1}, {20, 1000}, {200, 1000}}

func TestARunKeepsItsRateWithOneBrokenURLAndUsesItAgainLater(t *testing.T) {
	faults := map[string]responder{
		"drops packets":   buildResponder(5*time.Second, pb.Outcome_OUTCOME_UNREACHABLE),
		"504":             buildResponder(6*time.Second, pb.Outcome_OUTCOME_FAILED),
		"hangs":           buildResponder(time.Minute, pb.Outcome_OUTCOME_FAILED),
		"slow 503":        buildResponder(5*time.Second, pb.Outcome_OUTCOME_REJECTED),
		"503":             buildRejection(0),
		"Retry-After: 10": buildRejection(10 * time.Second), "Retry-After: 3600": buildRejection(time.Hour),
		"404": refusalsByName["404"], "not JSON": refusalsByName["not JSON"],
	}
	for name, respond := range faults {
		for _, shape := range townShapes {
			t.Run(fmt.Sprint(name, shape), func(t *testing.T) {
				service := newServiceWithoutRuns(t, 4, 8)
				run := service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a", "b"))
				expectedCount := 3 * service.serveCalls(time.Minute)
				service.injectFault(respond, func(start Start) bool { return start.URLIndex == 0 })
				service.serveCalls(4 * time.Minute)
				assert.Greater(t, service.serveCalls(3*time.Minute), expectedCount*60/100)
				require.Empty(t, service.Pauses)
				if shape.agentCount <= 2 { // They may never call that URL again.
					return
				}
				assert.EqualValues(t, 1, run.BuildCallMetrics().FailingEndpointCount)
				service.respond = respondInASecond
				service.serveCalls(70 * time.Second)
				assert.Zero(t, run.BuildCallMetrics().FailingEndpointCount)
			})
		}
	}
}

func TestOneWorkingURLAmongManyThatRefusePausesNoRun(t *testing.T) {
	longtest.SkipIfShort(t)
	hosts := strings.Split("abcdefghijkl", "")
	for name, respond := range refusalsByName {
		for _, shape := range townShapes {
			for _, urlCount := range []int32{3, 6, 12} {
				for _, healthyDuration := range []time.Duration{0, 10 * time.Second} {
					t.Run(fmt.Sprint(name, shape, urlCount, healthyDuration), func(t *testing.T) {
						service := newServiceWithoutRuns(t, 16, 2)
						service.addColdRun(shape.agentCount, shape.spacing, buildModelAt(hosts[:urlCount]...))
						service.serveCalls(healthyDuration)
						service.injectFault(respond, func(start Start) bool { return start.URLIndex != urlCount-1 })
						service.serveCalls(time.Minute)
						assert.Greater(t, service.serveCalls(time.Minute), 20*int(min(shape.agentCount, 32)))
						require.Empty(t, service.Pauses)
					})
				}
			}
		}
	}
}

func TestAnAvoidedURLIsTriedAgainBeforeAPause(t *testing.T) {
	for _, shape := range townShapes {
		service := newServiceWithoutRuns(t, 1, 8)
		service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a", "b"))
		service.injectFault(refusalsByName["404"], func(start Start) bool { return start.URLIndex == 0 })
		service.serveCalls(10 * time.Second)
		service.injectFault(refusalsByName["TLS"], func(start Start) bool { return start.URLIndex == 1 })
		service.serveCalls(time.Minute)
		require.Empty(t, service.Pauses, shape)
	}
}

func TestAMisconfiguredWorkerIsNamedAndPausesNoRun(t *testing.T) {
	for name, respond := range refusalsByName {
		for _, shape := range townShapes {
			for _, healthyDuration := range []time.Duration{0, time.Minute} {
				t.Run(fmt.Sprint(name, shape, healthyDuration), func(t *testing.T) {
					service, isBroken := newServiceWithoutRuns(t, 5, 8), false
					run := service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a"))
					service.respond = func(start Start) (time.Duration, *pb.CallReport) {
						if isBroken && start.Worker == 1 {
							return respond(start)
						}
						latency, report := respondInASecond(start)
						return 10 * latency, report
					}
					service.serveCalls(healthyDuration)
					isBroken = true
					service.serveCalls(5 * time.Minute)
					if service.counts[pb.Outcome_OUTCOME_INVALID] > minOwnFailureCount {
						assert.Contains(t, run.GetStatistics().LastError, "worker")
					}
					assert.Greater(t, service.serveCalls(5*time.Minute), 15*int(min(shape.agentCount, 32)))
					assert.LessOrEqual(t, service.counts[pb.Outcome_OUTCOME_INVALID], 5*8, "one call a slot and minute")
					require.Empty(t, service.Pauses)
				})
			}
		}
	}
}

func TestAWorkerThatHasFailedBeforeReplacesOneThatIsRefused(t *testing.T) {
	longtest.SkipIfShort(t)
	faults := maps.Clone(refusalsByName)
	faults["503"], faults["429"] = buildRejection(0), buildRejection(time.Second)
	for name, respond := range faults {
		for _, shape := range townShapes {
			for _, earlier := range []pb.Outcome{
				pb.Outcome_OUTCOME_SUCCEEDED, pb.Outcome_OUTCOME_FAILED,
				pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_INVALID,
			} {
				t.Run(fmt.Sprint(name, shape, earlier), func(t *testing.T) {
					service := newServiceWithoutRuns(t, 2, 8)
					service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a"))
					service.serveCalls(5 * time.Second)
					service.injectFault(buildResponder(100*time.Millisecond, earlier),
						func(start Start) bool { return start.Worker == 1 })
					service.serveCalls(3 * time.Second)
					service.injectFault(respond, func(start Start) bool { return start.Worker == 2 })
					service.serveCalls(time.Minute)
					assert.Greater(t, service.serveCalls(time.Minute), 30*int(min(shape.agentCount, 8)))
					require.Empty(t, service.Pauses)
				})
			}
		}
	}
}

func TestPermanentErrorsOnEveryPathSoonPauseARunThatWasNeverServed(t *testing.T) {
	for name, respond := range refusalsByName {
		for _, shape := range townShapes {
			for _, workerCount := range []int{2, 100} {
				t.Run(fmt.Sprint(name, shape, workerCount), func(t *testing.T) {
					service := newServiceWithoutRuns(t, workerCount, 8)
					service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a", "b"))
					service.respond = respond
					service.serveCalls(30 * time.Second)
					require.Len(t, service.Pauses, 1)
				})
			}
		}
	}
}

func TestPermanentErrorsOfOneStepSoonPauseTheRun(t *testing.T) {
	for name, respond := range refusalsByName {
		for _, shape := range townShapes {
			for _, workerCount := range []int{2, 100} {
				t.Run(fmt.Sprint(name, shape, workerCount), func(t *testing.T) {
					service := newServiceWithoutRuns(t, workerCount, 8)
					service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a", "b"))
					service.serveCalls(5 * time.Second)
					service.injectFault(respond, func(start Start) bool { return start.Agent == 0 && start.Step > 1 })
					service.serveCalls(30 * time.Second)
					require.Len(t, service.Pauses, 1)
					require.Contains(t, service.Pauses[0].Cause, "model.max_skipped_steps")
				})
			}
		}
	}
}

func TestInvalidRepliesToManyStepsCostFewAttemptsAtEach(t *testing.T) {
	for _, workerCount := range []int{2, 4, 20} {
		for _, faultyInterval := range []int{1, 2} {
			service := newServiceWithoutRuns(t, workerCount, int32(400/workerCount))
			attemptCounts, random := make([]int, 2000), rand.New(rand.NewPCG(1, 1))
			service.addColdRun(int32(len(attemptCounts)), 500, buildModelAt("a"))
			service.respond = func(start Start) (time.Duration, *pb.CallReport) {
				latency, report := time.Second/2+time.Duration(random.Int64N(int64(time.Second))), &pb.CallReport{}
				if start.Step >= 3 && int(start.Agent)%faultyInterval == 0 {
					attemptCounts[start.Agent]++
					_, report = refusalsByName["not JSON"](start)
				}
				return latency, report
			}
			service.serveCalls(10 * time.Minute)
			// A failure of all steps is an outage. Otherwise 23 own failures are enough for a pause.
			name := fmt.Sprintf("workerCount=%d, faultyInterval=%d", workerCount, faultyInterval)
			assert.Len(t, service.Pauses, faultyInterval-1, name)
			assert.LessOrEqual(t, slices.Max(attemptCounts), []int{1: minOwnFailureCount, 2: 45}[faultyInterval], name)
		}
	}
}

func TestTheRetryAfterOfAURLEndsWhenTheRunGetsAnother(t *testing.T) {
	for _, model := range []*pb.Model{buildModelAt("b"), buildModelAt("a", "b")} {
		service := newServiceWithoutRuns(t, 4, 8)
		run := service.addColdRun(20, 1, buildModelAt("a"))
		service.respond = buildRejection(10 * time.Hour)
		service.serveCalls(time.Minute)
		service.injectFault(buildRejection(10*time.Hour),
			func(start Start) bool { return model.Urls[start.URLIndex] == "http://a.invalid" })
		run.SetModel(model)
		assert.Greater(t, service.serveCalls(10*time.Second), 5*20, model.Urls)
	}
}

func TestTheLastWorkerDoesNotStaySuspended(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 1)
	service.addColdRun(10, 1000, buildModelAt("a"))
	service.serveCalls(10 * time.Second)
	service.injectFault(buildResponder(time.Minute, pb.Outcome_OUTCOME_FAILED),
		func(start Start) bool { return start.Worker == 2 })
	service.serveCalls(3*time.Minute + 10*time.Second)
	service.respond = respondInASecond
	require.Less(t, service.serveCalls(time.Minute), 70, "worker 2 is suspended")
	service.DrainWorker(1)
	require.Greater(t, service.serveCalls(20*time.Second), 10)
}

func TestAStepDoesNotReturnToAURLBeforeItsRetryAfter(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	service.addColdRun(20, 1, buildModelAt("a", "b"))
	var attemptCounts [2]int
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		isFailingStep := start.Agent == 0 && start.Step == 5
		if isFailingStep {
			attemptCounts[start.URLIndex]++
		}
		switch {
		case start.URLIndex == 0:
			return rejectCall(time.Hour)
		case isFailingStep:
			return rejectCall(0)
		default:
			return respondInASecond(start)
		}
	}
	service.serveCalls(5 * time.Minute)
	require.LessOrEqual(t, attemptCounts[0], 1)
	require.Greater(t, attemptCounts[1], 20)
}

func TestARunWithoutAResponseTakesNoMoreThanItsShare(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 4)
	service.addColdRun(100, 1000, buildModelAt("a"))
	hanging := service.addColdRun(100, 1000, buildModelAt("b"))
	service.injectFault(buildResponder(time.Minute, pb.Outcome_OUTCOME_FAILED),
		func(start Start) bool { return start.Run == hanging.uid })
	service.serveCalls(time.Millisecond)
	service.isCatalogStalled = true
	service.serveCalls(30 * time.Second)
	require.Equal(t, 4, hanging.callCounts.running)
}

func TestInvalidRepliesOfOneURLPauseNoRunWhileTheOtherIsLimited(t *testing.T) {
	for _, workerCount := range []int{1, 8} {
		for _, shape := range townShapes {
			service := newServiceWithoutRuns(t, workerCount, 8)
			service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a", "b"))
			service.serveCalls(5 * time.Second)
			respondAtB := applyAtRandom(0.3, buildRejection(0))
			service.respond = func(start Start) (time.Duration, *pb.CallReport) {
				if start.URLIndex == 0 {
					return refusalsByName["not JSON"](start)
				}
				return respondAtB(start)
			}
			service.serveCalls(time.Minute)
			assert.Empty(t, service.Pauses, "workerCount=%d, shape=%v", workerCount, shape)
		}
	}
}

func TestTheEarlierCallsOfFaultyWorkersDoNotClearThem(t *testing.T) {
	service := newServiceWithoutRuns(t, 10, 8)
	service.addColdRun(100, 1000, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.injectFault(refusalsByName["not JSON"], func(start Start) bool { return start.Worker <= 8 })
	service.serveCalls(time.Minute)
	require.Empty(t, service.Pauses)
}
