package dispatch

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// respondWithSlowWorker has calls of 0.3 to 8 s, which take slowdown times as long on worker 1.
func (service *service) respondWithSlowWorker(slowdown float64, slowCallCount *int) {
	random := rand.New(rand.NewPCG(1, 1))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		seconds := min(8, 0.3+0.39*math.Exp(1.1*random.NormFloat64()))
		if start.Worker == 1 {
			seconds, *slowCallCount = seconds*slowdown, *slowCallCount+1
		}
		latency := numeric.ConvertSeconds(seconds)
		return latency, &pb.CallReport{LatencyMicroseconds: latency.Microseconds()}
	}
}

func TestOneSlowWorkerOfEightCostsLittleAndIsUsedAgainLater(t *testing.T) {
	for _, shape := range []struct{ agentCount, spacing int32 }{{200, 1}, {400, 80}} {
		service, callCount := newServiceWithoutRuns(t, 8, 75), 0
		service.addColdRun(shape.agentCount, shape.spacing, buildModelAt("a"))
		service.respondWithSlowWorker(1, &callCount)
		service.serveCalls(30 * time.Second)
		expectedCount := service.serveCalls(4 * time.Minute)
		assert.InDelta(t, 1.0/8, float64(callCount)/float64(service.runs[0].savedStepCount), 0.02, shape)

		service.respondWithSlowWorker(10, &callCount)
		service.serveCalls(2 * time.Minute)
		assert.Greater(t, service.serveCalls(4*time.Minute), expectedCount*80/100, shape)
		isUsed := func() bool { return service.runs[0].routes.CanCallFrom(&service.workers[1].Worker) }
		assert.False(t, isUsed(), shape)

		service.respondWithSlowWorker(1, &callCount)
		service.serveCalls(3 * time.Minute)
		for range 10 {
			service.serveCalls(time.Second)
			assert.True(t, isUsed(), shape)
		}
	}
}
