package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// newRejectingService has 64 slots and calls of 0.5 s. It reports each rejection after a random delay.
func newRejectingService(t *testing.T, seed uint64, meanDelay time.Duration, rejectedShare *float64) *service {
	service, random := newServiceWithoutRuns(t, 2, 32), rand.New(rand.NewPCG(seed, 1))
	service.addColdRun(300, 1000, buildModelAt("a"))
	service.respond = func(Start) (time.Duration, *pb.CallReport) {
		delay := time.Duration(random.ExpFloat64() * float64(meanDelay))
		if random.Float64() < *rejectedShare {
			return delay, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED, HttpStatus: 503}
		}
		return delay + numeric.ConvertSeconds(0.25+random.Float64()/2), &pb.CallReport{}
	}
	return service
}

func TestARunKeepsAdvancingFromTheOnsetOfRandomRejections(t *testing.T) {
	for seed := range uint64(16) {
		var share float64
		service := newRejectingService(t, seed, 2*time.Millisecond, &share)
		service.serveCalls(time.Duration(seed%2) * 5 * time.Second)
		share = 0.9
		service.serveCalls(time.Second)
		// The backoffs of the steps allow about 15 a second, of the usual 128.
		assert.Greater(t, service.serveCalls(15*time.Second), 5*15, "seed %d", seed)
	}
}

func TestAnOutageWhoseRejectionsAreReportedLateGetsFewCallsAndEndsSoon(t *testing.T) {
	for seed := range uint64(16) {
		var share float64
		service := newRejectingService(t, seed, 40*time.Millisecond, &share)
		service.serveCalls(5 * time.Second)
		usualCount := service.serveCalls(5 * time.Second)
		for _, duration := range []time.Duration{time.Second, 12 * time.Second, 3 * time.Second} {
			share = 1
			service.serveCalls(duration)
			assert.Less(t, service.counts[pb.Outcome_OUTCOME_REJECTED], 4*64, "seed %d, outage of %v", seed, duration)
			share = 0
			service.serveCalls(7 * time.Second)
			assert.Greater(t, service.serveCalls(5*time.Second), usualCount*9/10, "seed %d, after %v", seed, duration)
		}
	}
}
