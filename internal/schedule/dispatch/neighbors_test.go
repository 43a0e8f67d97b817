package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/longtest"
)

// countSuccessesOfRun serves calls for duration, and returns the number that succeeded in run.
func (service *service) countSuccessesOfRun(run *Run, duration time.Duration) int {
	previousCount := run.savedStepCount
	service.serveCalls(duration)
	return int(run.savedStepCount - previousCount)
}

// buildRateLimit accepts one call in each interval, and bursts of burstSize further ones.
func (service *service) buildRateLimit(interval time.Duration, burstSize int, retryAfter time.Duration) responder {
	var freeTime time.Duration
	return func(start Start) (time.Duration, *pb.CallReport) {
		if freeTime > service.now+time.Duration(burstSize)*interval {
			return rejectCall(retryAfter)
		}
		freeTime = max(freeTime, service.now) + interval
		return respondInASecond(start)
	}
}

// applyAtRandom lets respond answer a share of the calls. The others succeed.
func applyAtRandom(share float64, respond responder) responder {
	random := rand.New(rand.NewPCG(1, 1))
	return func(start Start) (time.Duration, *pb.CallReport) {
		if random.Float64() < share {
			return respond(start)
		}
		return respondInASecond(start)
	}
}

func (service *service) buildRunFaults() map[string]responder {
	respondWithError := buildRefusal(pb.Outcome_OUTCOME_FAILED, 500)
	return map[string]responder{
		"500": respondWithError, "half 500": applyAtRandom(0.5, respondWithError),
		"slow 500":   buildResponder(3*time.Second, pb.Outcome_OUTCOME_FAILED),
		"mostly 503": applyAtRandom(0.9, buildRejection(0)),
		"rate limit": service.buildRateLimit(500*time.Millisecond, 0, 0),
		"quota":      service.buildRateLimit(500*time.Millisecond, 50, 20*time.Second),
	}
}

func TestARunKeepsItsShareBesideOneThatFailsAtTheSameURL(t *testing.T) {
	longtest.SkipIfShort(t)
	for name := range new(service).buildRunFaults() {
		// The healthy run joins after headStart, or runs before the fault if that is negative.
		for _, headStart := range []time.Duration{-1, 0, time.Second, 2 * time.Minute} {
			for _, spacing := range []int32{1, 1000} {
				t.Run(fmt.Sprint(name, " ", headStart, spacing), func(t *testing.T) {
					service := newServiceWithoutRuns(t, 2, 20)
					isFaulty := headStart >= 0
					service.injectFault(service.buildRunFaults()[name],
						func(start Start) bool { return isFaulty && start.Run == 1 })
					faulty := service.addColdRun(200, 1000, buildModelAt("a"))
					service.serveCalls(headStart)
					healthy := service.addColdRun(200, spacing, buildModelAt("a"))
					if !isFaulty {
						service.serveCalls(20 * time.Second)
						isFaulty = true
					}
					service.serveCalls(20 * time.Second)
					assert.Greater(t, service.countSuccessesOfRun(healthy, 40*time.Second), 18*40, "calls of 1 s")
					isFaulty = false
					service.serveCalls(3 * time.Minute)
					assert.Greater(t, service.countSuccessesOfRun(faulty, 20*time.Second), 18*20, "after the fault")
					require.Empty(t, service.Pauses)
				})
			}
		}
	}
}

func TestARunThatFailsBesideAHealthyOneStillPauses(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 20)
	service.injectFault(service.buildRunFaults()["500"], func(start Start) bool { return start.Run == 1 })
	service.addColdRun(200, 1000, buildModelAt("a"))
	service.addColdRun(200, 1000, buildModelAt("a"))
	service.serveCalls(11 * time.Minute)
	require.Len(t, service.Pauses, 1)
	require.EqualValues(t, 1, service.Pauses[0].Run)
	require.Less(t, service.counts[pb.Outcome_OUTCOME_FAILED], 40*600/3, "one call for each slot and backoff")
}

func TestRunsShareALimitOfTheirEndpointEqually(t *testing.T) {
	for _, runCount := range []int{2, 5} {
		service := newServiceWithoutRuns(t, 4, 32)
		service.respond = service.buildRateLimit(50*time.Millisecond, 10, 0)
		for range runCount {
			service.addColdRun(200, 1000, buildModelAt("a"))
			service.serveCalls(30 * time.Second)
		}
		for _, run := range service.runs {
			assert.InEpsilon(t, 20*180/runCount, service.countSuccessesOfRun(run, 3*time.Minute), 0.2)
			assert.Less(t, service.counts[pb.Outcome_OUTCOME_REJECTED], 20*180/10)
		}
	}
}

func TestRunsReachTheSeparateLimitsOfTheirKeys(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 128)
	limits := []responder{
		service.buildRateLimit(100*time.Millisecond, 10, time.Second),
		service.buildRateLimit(10*time.Millisecond, 100, time.Second),
	}
	service.respond = func(start Start) (time.Duration, *pb.CallReport) { return limits[start.Run-1](start) }
	service.addColdRun(400, 1000, buildModelAt("a"))
	faster := service.addColdRun(400, 1000, buildModelAt("a"))
	service.serveCalls(3 * time.Minute)
	require.Greater(t, service.countSuccessesOfRun(faster, 10*time.Minute), 70*600)
}

func TestACrowdKeepsItsSlotsWhenAnotherRunBeginsToHang(t *testing.T) {
	for _, host := range []string{"a", "b"} {
		for _, share := range []float64{1, 0.3} {
			service := newServiceWithoutRuns(t, 2, 20)
			crowd := service.addColdRun(10, 1, buildModelAt("a"))
			service.addColdRun(200, 1000, buildModelAt(host))
			healthyCount := service.countSuccessesOfRun(crowd, 50*time.Second)
			service.injectFault(applyAtRandom(share, respondWithTimeout),
				func(start Start) bool { return start.Run == 2 })
			name := fmt.Sprintf("host %s, share %v", host, share)
			assert.Greater(t, service.countSuccessesOfRun(crowd, 50*time.Second), healthyCount*3/4, name)
			assert.LessOrEqual(t, service.counts[pb.Outcome_OUTCOME_CANCELED], 10, name)
			assert.Greater(t, service.countSuccessesOfRun(crowd, 250*time.Second), healthyCount*9/2, name)
			assert.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED], name)
		}
	}
}

func TestARunThatJoinsAHangingOneGetsItsShare(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 20)
	service.addColdRun(200, 1000, buildModelAt("a"))
	service.serveCalls(20 * time.Second)
	service.injectFault(respondWithTimeout, func(start Start) bool { return start.Run == 1 })
	service.serveCalls(15 * time.Second)
	require.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED], "no other run needs the slots")
	joined := service.addColdRun(200, 1000, buildModelAt("b"))
	require.Greater(t, service.countSuccessesOfRun(joined, 30*time.Second), 20*24)
}

func TestARunKeepsItsShareBesideOneThatHangsAtTheSameURL(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, slotCount := range []int32{20, 200} {
		for _, headStart := range []time.Duration{-20 * time.Second, 0, 5 * time.Second, 150 * time.Second} {
			service := newServiceWithoutRuns(t, 2, slotCount)
			runs := [2]*Run{
				service.addColdRun(1000, 1000, buildModelAt("a")), service.addColdRun(100, 1, buildModelAt("a")),
			}
			service.injectFault(respondWithTimeout, func(start Start) bool { return start.Run == 1 })
			later := runs[1]
			if headStart < 0 {
				later = runs[0]
			}
			later.Pause()
			service.serveCalls(headStart.Abs())
			later.Resume()
			assert.Greater(t, service.serveCalls(defaultTimeout), 6*60, "%d slots, headStart %v", slotCount, headStart)
			assert.Greater(t, service.serveCalls(3*time.Minute), 180*int(min(slotCount, 55)),
				"%d slots, headStart %v", slotCount, headStart)
		}
	}
}
