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

// respondInOrder returns the responder of a FIFO server that needs drawInterval() for each call.
func (service *service) respondInOrder(drawInterval func() time.Duration) func(Start) (time.Duration, *pb.CallReport) {
	var freeTime time.Duration
	return func(start Start) (time.Duration, *pb.CallReport) {
		freeTime = max(freeTime, service.now) + drawInterval()
		service.scheduleTimeout(start, service.now)
		return freeTime - service.now, &pb.CallReport{}
	}
}

// scheduleTimeout ends the call as its worker would.
func (service *service) scheduleTimeout(start Start, startTime time.Duration) {
	service.responses.schedule(startTime+defaultTimeout, func() {
		if extensionTime := service.extensionTimes[start.Call]; extensionTime > startTime {
			service.scheduleTimeout(start, extensionTime)
		} else {
			service.scheduleReport(start.Call)(0, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED})
		}
	})
}

func TestInstantResponsesAmongSlowOnesCauseNoTimeout(t *testing.T) {
	service, random := newServiceWithoutRuns(t, 4, 64), rand.New(rand.NewPCG(1, 1))
	for range 3 {
		service.addColdRun(300, 1000, buildModelAt("a"))
	}
	respondSlowly := service.respondInOrder(func() time.Duration {
		return numeric.ConvertSeconds(0.5 + random.Float64())
	})
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if random.Float64() < 0.7 {
			return time.Millisecond, &pb.CallReport{}
		}
		return respondSlowly(start)
	}
	assert.Greater(t, service.serveCalls(20*time.Minute), 3500)
	assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED])
}

func TestInstantStepsOfALargeTownDoNotOpenTheWindowForSlowOnes(t *testing.T) {
	const agentCount = 4000
	for _, latency := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
		service := newServiceWithoutRuns(t, 4, 500)
		service.addColdRun(agentCount, 250, buildModelAt("a"))
		respondSlowly, callCount := service.respondInOrder(func() time.Duration { return 400 * time.Millisecond }), 0
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			callCount++
			if callCount <= 5*agentCount {
				return latency, &pb.CallReport{}
			}
			return respondSlowly(start)
		}
		assert.Greater(t, service.serveCalls(240*time.Second), 5*agentCount+550, latency)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], latency)
	}
}

func TestACallThatHangsInAQueueStillTimesOut(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 128)
	service.addColdRun(1000, 1000, buildModelAt("a"))
	service.serveCalls(20 * time.Second)
	respondSlowly, callCount := service.respondInOrder(func() time.Duration { return time.Second }), 0
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if callCount++; callCount == 200 {
			service.scheduleTimeout(start, service.now)
			return time.Hour, &pb.CallReport{}
		}
		return respondSlowly(start)
	}
	service.serveCalls(200 * time.Second)
	require.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], "timeouts while older calls are answered")
	service.serveCalls(3 * defaultTimeout)
	require.Equal(t, 1, service.counts[pb.Outcome_OUTCOME_FAILED])
}

func TestATimeoutStillCutsTheTailOfAServerWithoutAQueue(t *testing.T) {
	service, random := newServiceWithoutRuns(t, 2, 128), rand.New(rand.NewPCG(1, 1))
	service.addColdRun(1000, 1000, buildModelAt("a"))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		service.scheduleTimeout(start, service.now)
		return numeric.ConvertSeconds(15 * random.ExpFloat64()), &pb.CallReport{}
	}
	service.serveCalls(20 * time.Minute)
	require.Positive(t, service.counts[pb.Outcome_OUTCOME_FAILED])
	for _, start := range service.open {
		delete(service.extensionTimes, start.Call)
	}
	require.Less(t, len(service.extensionTimes), service.counts[pb.Outcome_OUTCOME_SUCCEEDED]/1000, "extended calls")
}

func TestAFewDelayedResponsesThatBypassAQueueCauseNoTimeoutInIt(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 128)
	service.addColdRun(1000, 1000, buildModelAt("a"))
	service.serveCalls(20 * time.Second)
	respondSlowly, bypassCount := service.respondInOrder(func() time.Duration { return time.Second }), 0
	bypassTime := service.now + defaultTimeout/4
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if service.now > bypassTime && bypassCount < 3 {
			bypassCount++
			return defaultTimeout / 6, &pb.CallReport{}
		}
		return respondSlowly(start)
	}
	service.serveCalls(10 * time.Minute)
	require.Equal(t, 3, bypassCount)
	require.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], "timeouts")
}
