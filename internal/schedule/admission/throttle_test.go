package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"outstep/internal/pb"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRejectionsThatDoNotDependOnLoadCostLittle(t *testing.T) {
	for _, share := range []float64{0.005, 0.02, 0.03, 0.05, 0.1, 0.3} {
		service, random := newService(200), rand.New(rand.NewPCG(1, 1))
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			if random.Float64() < share {
				return rejectCall(0)
			}
			return respondInASecond(started)
		}
		service.serveCalls(time.Minute)
		assert.Greater(t, service.serveCalls(time.Minute), 200*60*9/10, share)
	}
}

func TestAnOutageIsPolledAndThenForgotten(t *testing.T) {
	service := newService(500)
	service.serveCalls(10 * time.Second)
	service.respond = func(*call) (time.Duration, *pb.CallReport) { return rejectCall(0) }
	service.serveCalls(time.Minute)
	require.Less(t, service.counts[pb.Outcome_OUTCOME_REJECTED], 200)
	service.respond = respondInASecond
	service.serveCalls(3 * time.Second)
	require.Greater(t, service.serveCalls(10*time.Second), 4900)
}

func TestAThrottleEndsAlthoughCallsStartInBatches(t *testing.T) {
	service := newService(500)
	respondInBatches := func(started *call) (time.Duration, *pb.CallReport) {
		latency, report := respondInASecond(started)
		return (service.now + latency).Truncate(2*time.Millisecond) - service.now, report
	}
	service.respond = func(*call) (time.Duration, *pb.CallReport) {
		if service.openCount == 8 {
			service.respond = respondInBatches
		}
		return rejectCall(time.Millisecond)
	}
	throttle := &service.controller.throttle
	service.serveCalls(time.Second)
	require.True(t, throttle.isOn())
	service.serveCalls(2 * time.Minute)
	require.False(t, throttle.isOn(), "a throttle disables prefetching and speculation")
}

func TestTheRateRecoversSoonAfterMostCallsWereRejectedForAnHour(t *testing.T) {
	service, random := newService(50), rand.New(rand.NewPCG(1, 1))
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		if random.Float64() < 0.7 {
			return rejectCall(0)
		}
		return respondInASecond(started)
	}
	service.serveCalls(time.Hour)
	service.respond = respondInASecond
	service.serveCalls(5 * time.Minute)
	require.Greater(t, service.serveCalls(time.Minute), 50*55)
}

func TestARaisedLimitIsFoundWithinHoursOfALongRetryAfter(t *testing.T) {
	service, freeTime, retryAfter := newService(4), time.Duration(0), time.Duration(0)
	service.addAgents(100)
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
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

// Each error counts toward the run's budget and retry_timeout, which must pause the run soon.
func TestAnOutageOfSlowErrorsIsNotPolled(t *testing.T) {
	service, respond := newService(80), respondAfter(50*time.Millisecond)
	service.respond = respond
	service.serveCalls(time.Second)
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		latency, _ := respond(started)
		return latency, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED}
	}
	service.serveCalls(5 * time.Second)
	require.Greater(t, service.counts[pb.Outcome_OUTCOME_FAILED], 400)
}

func TestALimitFromTheStartEndsWithinTwiceItsDuration(t *testing.T) {
	service, freeTime := newService(128), time.Duration(0)
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		if freeTime > service.now+time.Second {
			return rejectCall(0)
		}
		freeTime = max(freeTime, service.now) + time.Second/2
		return respondInASecond(started)
	}
	service.serveCalls(20 * time.Second)
	service.respond = respondInASecond
	service.serveCalls(40 * time.Second)
	require.Greater(t, service.serveCalls(10*time.Second), 1150)
}

func TestALimitThatCausesErrorsIsFoundAfterAnOutage(t *testing.T) {
	service, respond, busyCount := newService(80), respondAfter(10*time.Second), 0
	service.respond = respond
	service.serveCalls(time.Minute)
	for _, capacity := range []int{0, 2} {
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			if busyCount >= capacity {
				return 30 * time.Millisecond, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED}
			}
			latency, report := respond(started)
			busyCount++
			service.schedule(latency, func() { busyCount-- })
			return latency, report
		}
		service.serveCalls(2 * time.Minute)
	}
	service.serveCalls(time.Hour) // The searches for the former level end.
	successCount := service.serveCalls(time.Hour)
	require.Less(t, service.counts[pb.Outcome_OUTCOME_FAILED], successCount/8)
}
