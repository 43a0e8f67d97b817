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
