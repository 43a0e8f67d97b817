package dispatch

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
	"outstep/internal/world"
)

// newHeavyTailService returns 256 busy slots on an unlimited backend, whose calls take 0.3 to 8 s and 1 s on average.
func newHeavyTailService(t *testing.T, seed uint64) (*service, *rand.Rand) {
	service, random := newServiceWithoutRuns(t, 4, 64), rand.New(rand.NewPCG(seed, 1))
	service.addColdRun(1000, 1000, buildModelAt("a"))
	service.respond = func(Start) (time.Duration, *pb.CallReport) {
		return numeric.ConvertSeconds(min(8, 0.3+0.39*math.Exp(1.1*random.NormFloat64()))), &pb.CallReport{}
	}
	service.serveCalls(20 * time.Second)
	return service, random
}

// rejectDuring serves calls for duration, and returns the successes per second.
func (service *service) rejectDuring(duration, retryAfter time.Duration, isRejected func() bool) float64 {
	respond := service.respond
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if isRejected() {
			return rejectCall(retryAfter)
		}
		return respond(start)
	}
	defer func() { service.respond = respond }()
	return float64(service.serveCalls(duration)) / duration.Seconds()
}

// assertRecovery requires 90% of the rate from 10 latencies after the last Retry-After.
func (service *service) assertRecovery(retryAfter time.Duration) {
	service.t.Helper()
	service.serveCalls(retryAfter + 10*time.Second)
	assert.Greater(service.t, service.serveCalls(10*time.Second), 2300, "Retry-After %v", retryAfter)
}

func TestTheRateRecoversAfterRandomRejections(t *testing.T) {
	for seed := range uint64(4) {
		service, random := newHeavyTailService(t, seed)
		assert.Greater(t, service.rejectDuring(2*time.Minute, 0, func() bool { return random.Float64() < 0.6 }), 128.0)
		service.assertRecovery(0)
	}
}

func TestTheRateRecoversAfterATemporaryLimit(t *testing.T) {
	const interval = 100 * time.Millisecond
	for _, retryAfter := range []time.Duration{0, 10 * time.Second, time.Minute} {
		service, _ := newHeavyTailService(t, 1)
		var freeTime time.Duration
		service.rejectDuring(time.Minute, retryAfter, func() bool {
			if freeTime > service.now+time.Second {
				return true
			}
			freeTime = max(freeTime, service.now) + interval
			return false
		})
		service.assertRecovery(retryAfter)
	}
}

func TestAFewRejectionsWithRetryAfterKeepTheRate(t *testing.T) {
	service, random := newHeavyTailService(t, 1)
	callCount := 0
	assert.Greater(t, service.rejectDuring(30*time.Second, 10*time.Second, func() bool {
		callCount++
		return callCount <= 4
	}), 245.0)
	assert.Greater(t, service.rejectDuring(time.Minute, 5*time.Second, func() bool {
		return random.IntN(1000) == 0
	}), 245.0)
}

func TestInstantStepsDoNotOpenTheWindowForSlowOnes(t *testing.T) {
	assertNoTimeoutAfterInstantSteps(t, 256)
	assertNoTimeoutAfterInstantSteps(t, 2000)
}

func assertNoTimeoutAfterInstantSteps(t *testing.T, agentCount int32) {
	const interval = 400 * time.Millisecond
	for _, instantLatency := range []time.Duration{time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond} {
		service, freeTime := newServiceWithoutRuns(t, 4, agentCount/4), time.Duration(0)
		service.addColdRun(agentCount, 80, buildModelAt("a"))
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			if start.Step <= 5 {
				return instantLatency, &pb.CallReport{}
			}
			freeTime = max(freeTime, service.now+interval) + interval
			if freeTime >= service.now+defaultTimeout {
				return timeOutCall(start)
			}
			return freeTime - service.now, &pb.CallReport{}
		}
		require.Greater(t, service.serveCalls(240*time.Second), 5*int(agentCount)+512, instantLatency)
		require.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], instantLatency)
	}
}

func TestTheTimeoutsOfOneAgentLeaveTheWindowOpen(t *testing.T) {
	service, timeoutCount := newServiceWithoutRuns(t, 1, 40), 0
	service.addColdRun(40, 1, buildModelAt("a"))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.AgentStep == (world.AgentStep{Step: 5}) && timeoutCount < 2 {
			timeoutCount++
			return timeOutCall(start)
		}
		return respondInASecond(start)
	}
	for service.runs[0].GetLowestClock() < 5 {
		service.serveCalls(100 * time.Millisecond)
	}
	service.serveCalls(100 * time.Millisecond)
	require.Equal(t, 40, service.maxOpenCount)
	require.Greater(t, service.serveCalls(30*time.Second), 40*19, "a step takes at most 1.5 s")
}

func TestTheLowestStepsRunWhileHeldCallsFillTheWindow(t *testing.T) {
	const heldStep = 4
	service := newServiceWithoutRuns(t, 1, 80)
	run := service.addColdRun(60, 1000, buildModelAt("a"))
	// A Retry-After keeps 3 agents at step 1, while the others reach heldStep and fill the window.
	releaseTime := service.now + time.Second
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.Step == heldStep {
			return timeOutCall(start)
		}
		if start.Agent%20 == 19 && service.now < releaseTime {
			return rejectCall(time.Second)
		}
		return 10 * time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(time.Second)
	require.Less(t, len(service.open), 57)
	service.serveCalls(time.Second)
	require.EqualValues(t, heldStep-1, run.GetLowestClock())
}

func TestCallsPerEndpointReplacesTheWindowOfAllRuns(t *testing.T) {
	urls := []string{"http://a.invalid", "http://b.invalid"}
	fixture := newFixture(t, 1000)
	run := fixture.addIsolatedAgents(500, &pb.Model{Urls: urls, CallsPerEndpoint: 100})
	setWindows(run, 2)
	require.Len(t, fixture.takeStarts(time.Second), 200)

	other := fixture.addIsolatedAgents(500, &pb.Model{Urls: urls[:1], CallsPerEndpoint: 110})
	require.Empty(t, fixture.takeStarts(time.Second), "the lowest limit applies, also to the lowest step")
	run.SetModel(&pb.Model{Urls: urls, CallsPerEndpoint: 150})
	require.Len(t, fixture.takeStarts(time.Second), 10+50)
	other.SetModel(&pb.Model{Urls: urls[:1]})
	require.Len(t, fixture.takeStarts(time.Second), 40)
}

func TestAConnectedTownRecoversWithinTenLatenciesOfAnEarlyOutage(t *testing.T) {
	const latency = 300 * time.Millisecond
	for _, startTime := range []time.Duration{0, 400 * time.Millisecond, 5 * time.Second} {
		service := newServiceWithoutRuns(t, 4, 8)
		service.addColdRun(32, 1, buildModelAt("a"))
		service.respond = func(Start) (time.Duration, *pb.CallReport) { return latency, &pb.CallReport{} }
		service.serveCalls(startTime)
		service.rejectDuring(time.Minute, 0, func() bool { return true })
		service.serveCalls(10 * latency)
		assert.GreaterOrEqual(t, service.serveCalls(10*latency), 9*32, "an outage from %v", startTime)
	}
}

func TestOneHeldCallDoesNotFillTheLimitAfterAnOutage(t *testing.T) {
	service, _ := newHeavyTailService(t, 1)
	respond := service.respond
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		service.respond = respond
		return timeOutCall(start)
	}
	service.serveCalls(time.Second)
	// Only the held call remains, and then a whole window is rejected at once.
	service.runs[0].Pause()
	service.serveCalls(9 * time.Second)
	service.runs[0].Resume()
	service.rejectDuring(3*time.Second, 0, func() bool { return true })
	service.assertRecovery(0)
}

func TestImpossibleTokenCountsKeepTheRate(t *testing.T) {
	service, random := newServiceWithoutRuns(t, 2, 64), rand.New(rand.NewPCG(1, 1))
	service.addColdRun(500, 1000, buildModelAt("a"))
	drawCount := func() float64 { return float64(random.IntN(2)) * 1e18 }
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		latency, report := respondInASecond(start)
		report.Usage = usageMap{pb.CachedTokensUsage: drawCount(), pb.CompletionTokensUsage: drawCount()}
		return latency, report
	}
	require.Greater(t, service.serveCalls(2*time.Minute), 100*120)
}
