package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// slowLatencies draws latencies in seconds whose mean is a large share of defaultTimeout.
var slowLatencies = map[string]func(*rand.Rand) float64{
	"lognormal, mean 30":   func(random *rand.Rand) float64 { return 27.7 * math.Exp(0.4*random.NormFloat64()) },
	"lognormal, mean 40":   func(random *rand.Rand) float64 { return 38.8 * math.Exp(0.25*random.NormFloat64()) },
	"heavy tail, mean 15":  func(random *rand.Rand) float64 { return 4.5 + 5.8*math.Exp(1.1*random.NormFloat64()) },
	"exponential, mean 30": func(random *rand.Rand) float64 { return 30 * random.ExpFloat64() },
	"uniform, mean 30":     func(random *rand.Rand) float64 { return 5 + 50*random.Float64() },
}

// measureSlowServer returns the share of the attainable goodput, and the timeouts per
// success, from 20 to 40 minutes after the start on a FIFO server that runs capacity calls at once.
func measureSlowServer(name string, capacity int) (share, timeoutShare float64) {
	const slotCount, duration = 400, 20 * time.Minute
	service, random := newService(slotCount), rand.New(rand.NewPCG(1, 1))
	freeTimes := make([]time.Duration, capacity)
	var unloadedTime, unloadedSuccessCount time.Duration
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		latency := numeric.ConvertSeconds(slowLatencies[name](random))
		unloadedTime += min(latency, defaultTimeout)
		if latency < defaultTimeout {
			unloadedSuccessCount++
		}
		freeTime := &freeTimes[slices.Index(freeTimes, slices.Min(freeTimes))]
		latency += max(0, *freeTime-service.now)
		*freeTime = service.now + min(latency, defaultTimeout)
		if latency >= defaultTimeout {
			return timeOutCall(started)
		}
		return latency, &pb.CallReport{}
	}
	service.serveCalls(duration)
	count := float64(service.serveCalls(duration))
	return count * float64(unloadedTime/unloadedSuccessCount) / float64(duration) / float64(capacity),
		float64(service.counts[pb.Outcome_OUTCOME_FAILED]) / count
}

func TestCallsNearTheTimeoutFillAllSlotsOfAnUnlimitedBackend(t *testing.T) {
	for name := range slowLatencies {
		share, _ := measureSlowServer(name, 400)
		assert.Greater(t, share, 0.9, name)
	}
}

func TestCallsNearTheTimeoutUseMostOfAFiniteBackend(t *testing.T) {
	for _, capacity := range []int{16, 100} {
		share, timeoutShare := measureSlowServer("lognormal, mean 30", capacity)
		assert.Greater(t, share, 0.85, capacity)
		assert.Less(t, timeoutShare, 0.1, "3%% time out without load; capacity %d", capacity)
	}
}

func TestASmallServerWithALatencyAboveTheTargetStaysBusy(t *testing.T) {
	const capacity, latencyCount = 8, 200
	for _, meanSeconds := range []float64{4.5, 5, 6, 8} {
		for seed := range uint64(5) {
			service, random := newService(256), rand.New(rand.NewPCG(seed, 1))
			freeTimes := make([]time.Duration, capacity)
			service.respond = func(*call) (time.Duration, *pb.CallReport) {
				freeTime := &freeTimes[slices.Index(freeTimes, slices.Min(freeTimes))]
				*freeTime = max(*freeTime, service.now) +
					numeric.ConvertSeconds(meanSeconds*math.Exp(0.1*random.NormFloat64()))
				return *freeTime - service.now, &pb.CallReport{}
			}
			successCount := service.serveCalls(numeric.ConvertSeconds(latencyCount * meanSeconds))
			assert.Greater(t, successCount, capacity*latencyCount*9/10, "%v s, seed %d", meanSeconds, seed)
		}
	}
}
