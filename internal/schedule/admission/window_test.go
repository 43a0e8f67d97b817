package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAQueueIsFoundWhateverCallOfTheFirstBurstArrivesFirst(t *testing.T) {
	const interval = 200 * time.Millisecond
	for seed := range uint64(10) {
		service := newService(InitialWindow)
		arrivalIndexes := rand.New(rand.NewPCG(seed, 1)).Perm(InitialWindow)
		freeTime := service.now + InitialWindow*interval
		service.respond = func(*call) (latency time.Duration, _ *pb.CallReport) {
			if len(arrivalIndexes) > 0 {
				latency, arrivalIndexes = time.Duration(arrivalIndexes[0]+1)*interval, arrivalIndexes[1:]
				return latency, &pb.CallReport{}
			}
			freeTime = max(freeTime, service.now) + interval
			return freeTime - service.now, &pb.CallReport{}
		}
		service.serveCalls(3 * InitialWindow * interval)
		assert.Equal(t, InitialWindow, service.serveCalls(InitialWindow*interval), "seed %d", seed)
		assert.LessOrEqual(t, service.maxOpenCount, 4, "seed %d", seed)
	}
}

func TestCallsThatHangAmongFastOnesDoNotShrinkTheWindow(t *testing.T) {
	service, callCount := newService(100), 0
	service.timeout = 2 * time.Second
	service.respond = func(*call) (time.Duration, *pb.CallReport) {
		callCount++
		if callCount%10 == 0 {
			return 2 * time.Second, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED}
		}
		return time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(10 * time.Second)
	service.serveCalls(10 * time.Second)
	require.Equal(t, 100, service.maxOpenCount)
}

func TestSlowCallsFillAllSlotsOfAnUnlimitedBackendBeforeAndAfterAnOutage(t *testing.T) {
	const slotCount = 500
	for _, latency := range []time.Duration{10 * time.Second, 20 * time.Second, 30 * time.Second, 45 * time.Second} {
		service := newService(slotCount)
		for _, period := range []string{"before", "after"} {
			service.respond = respondAfter(latency)
			service.serveCalls(defaultTimeout + 12*latency)
			assert.Greater(t, service.serveCalls(20*latency), 19*slotCount, "%v, %s the outage", latency, period)
			service.respond = timeOutCall
			service.serveCalls(5 * time.Minute)
		}
	}
}

func TestFastCallsFillAllSlotsSoonAfterAnOutage(t *testing.T) {
	service := newService(100)
	service.respond = respondAfter(200 * time.Millisecond)
	service.serveCalls(40 * time.Second)
	service.respond = timeOutCall
	service.serveCalls(3 * defaultTimeout)
	service.respond = respondAfter(200 * time.Millisecond)
	service.serveCalls(5 * time.Second)
	require.Greater(t, service.serveCalls(10*time.Second), 4750)
}

// A longer queue would evict the prefixes of a server that has a cache.
func TestTheFirstWindowsOfAFastServerStayNearItsCapacity(t *testing.T) {
	const capacity, latency = 16, 60 * time.Millisecond
	service, freeTimes := newService(256), make([]time.Duration, capacity)
	respond := respondAfter(latency)
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		duration, report := respond(started)
		freeTime := &freeTimes[slices.Index(freeTimes, slices.Min(freeTimes))]
		*freeTime = max(*freeTime, service.now) + duration
		return *freeTime - service.now, report
	}
	require.Greater(t, service.serveCalls(100*latency), 95*capacity)
	require.LessOrEqual(t, service.maxOpenCount, 6*capacity)
}

func TestCallsOf20MillisecondsFillManySlotsSoon(t *testing.T) {
	service := newService(1000)
	service.respond = respondAfter(20 * time.Millisecond)
	service.serveCalls(2 * time.Second)
	require.Equal(t, 1000, service.maxOpenCount)
}

func TestADelayOutsideTheEndpointIsNoQueue(t *testing.T) {
	const slotCount = 1000
	service := newService(slotCount)
	service.serveCalls(time.Minute)
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		latency, _ := respondInASecond(started)
		return latency + 6*time.Second, &pb.CallReport{LatencyMicroseconds: latency.Microseconds()}
	}
	for range 120 {
		service.serveCalls(time.Second)
		limits := service.controller.GetLimits()
		require.False(t, limits.HasQueue)
		require.Greater(t, min(limits.MaxRunningCount, limits.SaturatingCount), float64(slotCount))
	}
}

func TestAnEndpointIsNoLongerSaturatedOnceItsQueueIsGone(t *testing.T) {
	const slotCount = 2000
	service := newService(slotCount)
	var freeTime time.Duration
	serveAtRate := func(callsPerSecond, scale float64, duration time.Duration) Limits {
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			latency, report := respondInASecond(started)
			freeTime = max(freeTime, service.now) + numeric.ConvertSeconds(1/callsPerSecond)
			return freeTime - service.now + numeric.ConvertSeconds(scale*latency.Seconds()), report
		}
		service.serveCalls(duration)
		return service.controller.GetLimits()
	}
	serveAtRate(1e6, 0.6, 10*time.Second) // The lowest latency is then measured among all calls.
	serveAtRate(1e6, 0.3, 10*time.Second)
	require.Less(t, serveAtRate(500, 0.3, 20*time.Second).SaturatingCount, float64(slotCount))
	require.Greater(t, serveAtRate(1e6, 0.3, 5*time.Second).SaturatingCount, float64(slotCount))
}
