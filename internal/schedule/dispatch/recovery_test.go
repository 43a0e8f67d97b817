package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// respondAfter returns a responder whose latencies are within 10% of meanLatency.
func respondAfter(meanLatency time.Duration) func(Start) (time.Duration, *pb.CallReport) {
	random := rand.New(rand.NewPCG(1, 1))
	return func(Start) (time.Duration, *pb.CallReport) {
		return numeric.ConvertSeconds(meanLatency.Seconds() * (0.9 + 0.2*random.Float64())), &pb.CallReport{}
	}
}

func timeOutCall(Start) (time.Duration, *pb.CallReport) {
	return defaultTimeout, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED}
}

// newTwoURLService answers the calls to URL i with responders[i].
func newTwoURLService(t *testing.T, responders *[2]func(Start) (time.Duration, *pb.CallReport)) *service {
	service := newService(t, &pb.Model{Urls: []string{"http://a.invalid", "http://b.invalid"}}, 60)
	service.respond = func(start Start) (time.Duration, *pb.CallReport) { return responders[start.URLIndex](start) }
	return service
}

func TestSlowCallsFillAllSlotsOfAnUnlimitedBackendBeforeAndAfterAnOutage(t *testing.T) {
	const slotCount = 500
	for _, latency := range []time.Duration{10 * time.Second, 20 * time.Second, 30 * time.Second, 45 * time.Second} {
		service := newService(t, nil, slotCount)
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
	service := newService(t, nil, 100)
	service.respond = respondAfter(200 * time.Millisecond)
	service.serveCalls(40 * time.Second)
	service.respond = timeOutCall
	service.serveCalls(3 * defaultTimeout)
	service.respond = respondAfter(200 * time.Millisecond)
	service.serveCalls(5 * time.Second)
	require.Greater(t, service.serveCalls(10*time.Second), 4750)
}

func TestAThrottleEndsAlthoughCallsStartInBatches(t *testing.T) {
	service := newService(t, nil, 500)
	respondInBatches := func(start Start) (time.Duration, *pb.CallReport) {
		latency, report := respondInASecond(start)
		return (service.now + latency).Truncate(2*time.Millisecond) - service.now, report
	}
	service.respond = func(Start) (time.Duration, *pb.CallReport) {
		service.respond = respondInBatches
		return rejectCall(time.Millisecond)
	}
	throttle := &service.runs[0].routes[0].throttle
	service.serveCalls(time.Second)
	require.NotEqual(t, throttleOff, throttle.mode)
	service.serveCalls(2 * time.Minute)
	require.Equal(t, throttleOff, throttle.mode, "a throttle disables prefetching and speculation")
}

func TestTheRateRecoversSoonAfterMostCallsWereRejectedForAnHour(t *testing.T) {
	service, random := newService(t, nil, 50), rand.New(rand.NewPCG(1, 1))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if random.Float64() < 0.7 {
			return rejectCall(0)
		}
		return respondInASecond(start)
	}
	service.serveCalls(time.Hour)
	service.respond = respondInASecond
	service.serveCalls(5 * time.Minute)
	require.Greater(t, service.serveCalls(time.Minute), 50*55)
}

func TestARaisedLimitIsFoundWithinHoursOfALongRetryAfter(t *testing.T) {
	service, freeTime, retryAfter := newService(t, nil, 4), time.Duration(0), time.Duration(0)
	service.addIsolatedAgents(100, nil)
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if service.now < freeTime {
			return rejectCall(retryAfter)
		}
		freeTime = service.now + time.Second
		return time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(5 * time.Minute)
	retryAfter = time.Hour
	service.serveCalls(time.Hour)
	service.respond = respondInASecond
	service.serveCalls(2 * time.Hour)
	require.Greater(t, service.serveCalls(time.Minute), 4*55)
}

func TestAFailedEndpointIsProbedDuringTheRetryAfterOfTheOther(t *testing.T) {
	responders := [...]func(Start) (time.Duration, *pb.CallReport){
		respondInASecond,
		func(Start) (time.Duration, *pb.CallReport) {
			return time.Millisecond, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_UNREACHABLE}
		},
	}
	service := newTwoURLService(t, &responders)
	service.serveCalls(10 * time.Second)
	responders[0] = func(Start) (time.Duration, *pb.CallReport) { return rejectCall(time.Hour) }
	service.serveCalls(10 * time.Second)
	responders[1] = respondInASecond
	require.Greater(t, service.serveCalls(time.Minute), 1000)
}

func TestCallsToAFiveTimesSlowerEndpointAreNotCanceled(t *testing.T) {
	respondSlowly := respondAfter(25 * time.Second)
	responders := [...]func(Start) (time.Duration, *pb.CallReport){respondAfter(5 * time.Second), respondSlowly}
	service := newTwoURLService(t, &responders)
	for _, period := range []string{"before", "after"} {
		service.serveCalls(5 * time.Minute)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED], "%s the outage", period)
		responders[1] = timeOutCall
		service.serveCalls(10 * time.Minute)
		responders[1] = respondSlowly
		service.serveCalls(defaultTimeout)
	}
}
