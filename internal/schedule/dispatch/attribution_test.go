package dispatch

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

type responder = func(Start) (time.Duration, *pb.CallReport)

func buildResponder(latency time.Duration, outcome pb.Outcome) responder {
	return func(Start) (time.Duration, *pb.CallReport) { return latency, &pb.CallReport{Outcome: outcome} }
}

func buildRejection(retryAfter time.Duration) responder {
	return func(Start) (time.Duration, *pb.CallReport) { return rejectCall(retryAfter) }
}

// injectFault makes respond answer the calls that isAffected selects. The others succeed.
func (service *service) injectFault(respond responder, isAffected func(Start) bool) {
	service.respond = respondInASecond
	service.addFault(respond, isAffected)
}

// addFault keeps the earlier faults.
func (service *service) addFault(respond responder, isAffected func(Start) bool) {
	previous := service.respond
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if isAffected(start) {
			return respond(start)
		}
		return previous(start)
	}
}

func buildModelAt(hosts ...string) *pb.Model {
	model := &pb.Model{RetryTimeout: durationpb.New(10 * time.Minute)}
	for _, host := range hosts {
		model.Urls = append(model.Urls, "http://"+host+".invalid")
	}
	return model
}

func newServiceWithoutRuns(t *testing.T, workerCount int, slotCount int32) *service {
	fixture := newFixture(t)
	for index := range workerCount {
		fixture.addWorker(WorkerID(index+1), slotCount)
	}
	return &service{fixture: fixture, open: map[CallID]Start{}, respond: respondInASecond}
}

// addColdRun leaves the admission controllers in their initial state.
func (service *service) addColdRun(agentCount, spacing int32, model *pb.Model) *Run {
	spec, board := buildRow(agentCount, spacing, model)
	run := service.AddRun(&pb.Run{Uid: uint64(len(service.runs) + 1), Spec: spec})
	run.Load(board)
	run.Start()
	return run
}

func TestARunKeepsItsRateBesideOneWhoseBackendIsBroken(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, respond := range map[string]responder{
		"refuses connections": buildResponder(time.Millisecond, pb.Outcome_OUTCOME_UNREACHABLE),
		"drops packets":       buildResponder(5*time.Second, pb.Outcome_OUTCOME_UNREACHABLE),
		"hangs":               buildResponder(time.Minute, pb.Outcome_OUTCOME_FAILED),
		"fails":               buildResponder(time.Millisecond, pb.Outcome_OUTCOME_FAILED),
		"fails slowly":        buildResponder(time.Second, pb.Outcome_OUTCOME_FAILED),
		"rejects slowly":      buildResponder(time.Second, pb.Outcome_OUTCOME_REJECTED),
	} {
		// At a spacing of 1 all agents are neighbors, so slots are free at the end of each step.
		for _, spacing := range []int32{1, 1000} {
			for _, wasHealthy := range []bool{false, true} {
				service := newServiceWithoutRuns(t, 20, 2)
				service.addColdRun(100, spacing, buildModelAt("a"))
				service.serveCalls(time.Minute)
				expectedCount := service.serveCalls(5 * time.Minute)
				service.addColdRun(100, 1000, buildModelAt("b"))
				if wasHealthy {
					service.serveCalls(time.Minute)
				}
				service.injectFault(respond, func(start Start) bool { return start.Run == 2 })
				if wasHealthy {
					service.serveCalls(defaultTimeout + 10*time.Second) // Calls in flight keep their slots.
				}
				assert.Greater(t, service.serveCalls(5*time.Minute), expectedCount*95/100,
					"%s, spacing %d, wasHealthy %v", name, spacing, wasHealthy)
			}
		}
	}
}

func TestAWorkerThatCannotReachOneEndpointServesTheOther(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 8)
	service.addColdRun(100, 1000, buildModelAt("a"))
	service.addColdRun(100, 1000, buildModelAt("b"))
	service.injectFault(buildResponder(time.Millisecond, pb.Outcome_OUTCOME_UNREACHABLE),
		func(start Start) bool { return uint64(start.Run) == uint64(start.Worker) })
	service.serveCalls(20 * time.Second)
	require.Greater(t, service.serveCalls(100*time.Second), 16*95)
}

func TestAWorkerThatFailsAtSeveralEndpointsIsSuspendedAtAll(t *testing.T) {
	service := newServiceWithoutRuns(t, 40, 1)
	service.addColdRun(100, 1000, buildModelAt("a", "b", "c", "d", "e", "f", "g", "h"))
	service.injectFault(buildResponder(5*time.Second, pb.Outcome_OUTCOME_UNREACHABLE),
		func(start Start) bool { return start.Worker == 1 })
	service.serveCalls(2 * time.Minute)
	require.LessOrEqual(t, service.counts[pb.Outcome_OUTCOME_UNREACHABLE], 5)
}

func TestSlowAgentsThatShareAWorkerOrAnEndpointAreNotRepeated(t *testing.T) {
	for _, model := range []*pb.Model{buildModelAt("a"), buildModelAt("a", "b", "c", "d")} {
		service := newServiceWithoutRuns(t, 4, 8)
		service.addRun(32, 1, model)
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			if start.Agent%4 == 0 {
				return 18 * time.Second, &pb.CallReport{}
			}
			return 300 * time.Millisecond, &pb.CallReport{}
		}
		assert.GreaterOrEqual(t, service.serveCalls(91*time.Second), 5*32)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED], model.Urls)
	}
}

func TestAgentsThatBecomeSlowOnOneWorkerCostOneRepeatedCall(t *testing.T) {
	service, isSlow := newServiceWithoutRuns(t, 4, 8), map[world.AgentIndex]bool{}
	service.addRun(32, 1, buildModelAt("a"))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.Step == 5 && start.Worker == 1 {
			isSlow[start.Agent] = true
		}
		if isSlow[start.Agent] {
			return 18 * time.Second, &pb.CallReport{}
		}
		return 300 * time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(2 * time.Minute)
	require.LessOrEqual(t, service.counts[pb.Outcome_OUTCOME_CANCELED], 1)
}

func TestOneAgentsFailuresDoNotSlowTheOthers(t *testing.T) {
	for name, respond := range map[string]responder{
		"503": buildRejection(0), "Retry-After: 2": buildRejection(2 * time.Second),
		"Retry-After: 86400": buildRejection(24 * time.Hour),
		"500":                buildResponder(time.Millisecond, pb.Outcome_OUTCOME_FAILED),
	} {
		service := newServiceWithoutRuns(t, 20, 1)
		service.addColdRun(20, 1<<15, buildModelAt("a"))
		service.injectFault(respond, func(start Start) bool { return start.Agent == 7 && start.Step > 10 })
		service.serveCalls(8 * time.Second)
		assert.Greater(t, service.serveCalls(50*time.Second), 19*50*95/100, name)
	}
}

func TestAStepThatAloneIsRejectedPausesTheRunAfterTheRetryTimeout(t *testing.T) {
	for _, spacing := range []int32{1, 1000} {
		for _, agents := range [][2]world.AgentIndex{{0, 0}, {19, 19}, {5, 10}} {
			isAffected := func(agent world.AgentIndex) bool { return agents[0] <= agent && agent <= agents[1] }
			service := newServiceWithoutRuns(t, 4, 8)
			run := service.addColdRun(20, spacing, buildModelAt("a"))
			service.injectFault(buildRejection(0), func(start Start) bool { return isAffected(start.Agent) })
			for pauseCount := range 2 {
				service.serveCalls(9 * time.Minute)
				require.Len(t, service.Pauses, pauseCount)
				expected := "backend" // until a later call has ruled out an outage
				if agents[0] == agents[1] && (spacing > 1 || pauseCount > 0) {
					expected = "dependencies"
				}
				assert.Equal(t, expected, run.GetBottleneck(service.now).String())
				service.serveCalls(3 * time.Minute)
				require.Len(t, service.Pauses, pauseCount+1, "spacing %d, agents %v", spacing, agents)
				assert.True(t, isAffected(service.Pauses[pauseCount].Step.Agent))
				assert.Contains(t, service.Pauses[pauseCount].Cause, "although the service answered other steps")
				run.Resume()
			}
		}
	}
}

func TestAnOutageIsNotAttributedToAStep(t *testing.T) {
	for _, agentCount := range []int32{1, 2, 3, 20, 40} {
		for _, spacing := range []int32{1, 100, 1000} {
			service := newServiceWithoutRuns(t, 4, 8)
			run := service.addColdRun(agentCount, spacing, buildModelAt("a"))
			service.serveCalls(20 * time.Second)
			service.respond = buildRejection(0)
			service.serveCalls(11 * time.Minute)
			require.Empty(t, service.Pauses, "%d agents, spacing %d", agentCount, spacing)
			assert.Equal(t, "backend", run.GetBottleneck(service.now).String())
		}
	}
}

func TestTheEndOfAnOutageEndsTheBackoffsOfStepsAndPaths(t *testing.T) {
	service := newServiceWithoutRuns(t, 20, 1)
	service.addColdRun(20, 1, buildModelAt("a"))
	respondQuickly := buildResponder(50*time.Millisecond, pb.Outcome_OUTCOME_SUCCEEDED)
	service.respond = respondQuickly
	service.serveCalls(5 * time.Second)
	service.respond = buildResponder(time.Millisecond, pb.Outcome_OUTCOME_UNREACHABLE)
	service.serveCalls(time.Minute)
	service.respond = respondQuickly
	service.serveCalls(time.Second)
	require.Greater(t, service.serveCalls(time.Second), 400*90/100)
}

func TestTheLongRetryAfterOfSeveralAgentsDelaysTheOthersBriefly(t *testing.T) {
	service := newServiceWithoutRuns(t, 20, 1)
	service.addColdRun(20, 1<<15, buildModelAt("a"))
	service.injectFault(buildRejection(24*time.Hour), func(start Start) bool { return start.Agent < 4 })
	service.serveCalls(10 * time.Second)
	require.Greater(t, service.serveCalls(40*time.Second), 16*40*95/100)
}

func TestAnAmbiguousQuotaErrorPausesOnlyIfItOutlastsAMinute(t *testing.T) {
	service, isExhausted := newServiceWithoutRuns(t, 4, 8), false
	service.addColdRun(1000, 1000, buildModelAt("a"))
	service.injectFault(func(Start) (time.Duration, *pb.CallReport) {
		return time.Millisecond, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED, MayBeQuotaExhausted: true}
	}, func(Start) bool { return isExhausted || service.now%time.Minute > 5*time.Second })
	service.serveCalls(5*time.Minute + 5*time.Second)
	require.Empty(t, service.Pauses)
	isExhausted = true
	service.serveCalls(80 * time.Second)
	require.Len(t, service.Pauses, 1)
	require.Contains(t, service.Pauses[0].Cause, "the quota seems exhausted")
}

func TestResumeEndsTheRetryAfterOfAStep(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	_, report := rejectCall(time.Hour)
	fixture.sendReport(fixture.takeOneStart(0), report)
	run.Pause()
	fixture.takeStarts(time.Minute)
	run.Resume()
	fixture.sendReport(fixture.takeOneStart(time.Second), report)
	require.Empty(t, fixture.takeStarts(time.Hour-time.Second), "the first timer must not end the second delay")
	fixture.takeOneStart(2 * time.Second)
}

func TestARetryAfterDoesNotRetainARemovedRun(t *testing.T) {
	fixture := newFixture(t, 1)
	board := func() weak.Pointer[scoreboard.Scoreboard] {
		run := fixture.addIsolatedAgents(1, nil)
		_, report := rejectCall(24 * time.Hour)
		fixture.sendReport(fixture.takeOneStart(0), report)
		fixture.RemoveRun(run)
		return weak.Make(run.board)
	}()
	runtime.GC()
	require.True(t, board.Value() == nil) //nolint:testifylint // Nil would print the whole scoreboard.
	require.Empty(t, fixture.takeStarts(25*time.Hour))
}

func TestARunKeepsItsRateBesideOneThatTheSameEndpointRejects(t *testing.T) {
	for _, retryAfter := range []time.Duration{0, time.Second, 20 * time.Second, time.Hour} {
		for _, spacing := range []int32{1, 1000} {
			for _, wasHealthy := range []bool{false, true} {
				name := fmt.Sprintf("retryAfter %s, spacing %d, wasHealthy %v", retryAfter, spacing, wasHealthy)
				service := newServiceWithoutRuns(t, 20, 2)
				service.addColdRun(100, spacing, buildModelAt("a"))
				service.serveCalls(20 * time.Second)
				expectedCount := service.serveCalls(2 * time.Minute)
				rejected := service.addColdRun(100, 1000, buildModelAt("a"))
				if wasHealthy {
					service.serveCalls(20 * time.Second)
				}
				service.injectFault(buildRejection(retryAfter), func(start Start) bool { return start.Run == 2 })
				assert.Greater(t, service.serveCalls(2*time.Minute), expectedCount*95/100, name)
				assert.Equal(t, "backend", rejected.GetBottleneck(service.now).String(), name)

				service.respond = respondInASecond
				service.serveCalls(30 * time.Second)
				savedCount := rejected.savedStepCount
				service.serveCalls(10 * time.Second)
				if retryAfter < time.Hour { // Otherwise the rejected steps still wait.
					assert.Greater(t, rejected.savedStepCount-savedCount, int64(10*20*90/100), name)
				}
			}
		}
	}
}

func TestARunThatJoinsARejectedOneReachesItsRate(t *testing.T) {
	service := newServiceWithoutRuns(t, 20, 2)
	service.addColdRun(100, 1000, buildModelAt("a"))
	service.injectFault(buildRejection(20*time.Second), func(start Start) bool { return start.Run == 1 })
	service.serveCalls(2 * time.Minute)
	service.addColdRun(100, 1000, buildModelAt("a"))
	service.serveCalls(30 * time.Second)
	require.Greater(t, service.serveCalls(time.Minute), 60*40*95/100)
}

func TestRetryAfterIsHonoredWhileAllRunsAreRejected(t *testing.T) {
	const retryAfter = 20 * time.Second
	for _, runCount := range []int{2, 8} {
		service := newServiceWithoutRuns(t, 20, 2)
		for range runCount {
			service.addColdRun(100, 1000, buildModelAt("a"))
		}
		service.serveCalls(20 * time.Second)
		service.respond = buildRejection(retryAfter)
		service.serveCalls(retryAfter)
		service.serveCalls(10 * retryAfter)
		assert.LessOrEqual(t, service.counts[pb.Outcome_OUTCOME_REJECTED], 10, "%d runs", runCount)
		service.respond = respondInASecond
		service.serveCalls(retryAfter + 10*time.Second)
		assert.Greater(t, service.serveCalls(time.Minute), 60*40*95/100, "%d runs", runCount)
	}
}

func TestTheBackendIsTheBottleneckWhileARunWaitsForOneRetryAfter(t *testing.T) {
	for _, spacing := range []int32{1, 1000} {
		service := newServiceWithoutRuns(t, 4, 8)
		run := service.addColdRun(20, spacing, buildModelAt("a"))
		service.injectFault(buildRejection(time.Hour),
			func(start Start) bool { return start.Agent == 7 && start.Step == 5 })
		service.serveCalls(5 * time.Minute)
		assert.Equal(t, "backend", run.GetBottleneck(service.now).String(), "spacing %d", spacing)
		service.respond = respondInASecond
		service.serveCalls(58 * time.Minute)
		assert.Equal(t, "dependencies", run.GetBottleneck(service.now).String(), "spacing %d", spacing)
	}
}

func TestARunKeepsItsRateAtALimitBesideOneThatIsAlwaysRejected(t *testing.T) {
	for _, latency := range []time.Duration{100 * time.Millisecond, time.Second, 10 * time.Second} {
		service, freeTime := newServiceWithoutRuns(t, 20, 4), time.Duration(0)
		interval := latency / 20
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			if start.Run == 2 || freeTime > service.now+10*interval {
				return rejectCall(time.Second)
			}
			freeTime = max(freeTime, service.now) + interval
			seconds, report := respondInASecond(start)
			return time.Duration(seconds.Seconds() * float64(latency)), report
		}
		service.addColdRun(200, 1000, buildModelAt("a"))
		service.serveCalls(100 * latency)
		expectedCount := service.serveCalls(300 * latency)
		service.addColdRun(200, 1000, buildModelAt("a"))
		assert.Greater(t, service.serveCalls(300*latency), expectedCount*95/100, latency)
	}
}

func TestAnExhaustedQuotaPausesOnlyItsRun(t *testing.T) {
	service := newServiceWithoutRuns(t, 20, 2)
	service.addColdRun(100, 1000, buildModelAt("a"))
	service.addColdRun(100, 1000, buildModelAt("a"))
	service.injectFault(func(Start) (time.Duration, *pb.CallReport) {
		return time.Millisecond, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED, MayBeQuotaExhausted: true}
	}, func(start Start) bool { return start.Run == 2 })
	service.serveCalls(80 * time.Second)
	require.Len(t, service.Pauses, 1)
	assert.EqualValues(t, 2, service.Pauses[0].Run)
}

func TestARunThatOneEndpointRejectsKeepsCallingItsOther(t *testing.T) {
	service := newServiceWithoutRuns(t, 20, 2)
	service.addColdRun(1, 1000, buildModelAt("a", "b"))
	run := service.addColdRun(5, 1, buildModelAt("a", "b"))
	service.serveCalls(20 * time.Second)
	service.injectFault(buildRejection(0), func(start Start) bool { return start.Run == 2 && start.URLIndex == 0 })
	service.serveCalls(30 * time.Second)
	savedCount := run.savedStepCount
	service.serveCalls(200 * time.Second)
	require.Greater(t, run.savedStepCount-savedCount, int64(700))
}

func TestASpentQuotaWithAShortRetryAfterPausesTheRunAtTheNextAttempt(t *testing.T) {
	const retryAfter = 20 * time.Second
	service := newServiceWithoutRuns(t, 2, 20)
	service.addColdRun(12, 1000, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.respond = func(Start) (time.Duration, *pb.CallReport) {
		latency, report := rejectCall(retryAfter)
		report.MayBeQuotaExhausted = true
		return latency, report
	}
	service.serveCalls(maxRateLimitDuration + retryAfter)
	require.Len(t, service.Pauses, 1)
}
