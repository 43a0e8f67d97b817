package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

func TestAServerThatStartsSlowlyIsUsedFullyWithoutTimeouts(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second} {
		service := newService(500)
		freeTime := service.now + 40*time.Second
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			if freeTime+interval >= service.now+defaultTimeout {
				return timeOutCall(started)
			}
			freeTime = max(freeTime, service.now) + interval
			return freeTime - service.now, &pb.CallReport{}
		}
		service.serveCalls(10 * time.Minute)
		assert.InEpsilon(t, int(5*time.Minute/interval), service.serveCalls(5*time.Minute), 0.05)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED])
	}
}

func TestAServiceThatWasDownGetsOnlyTheInitialWindow(t *testing.T) {
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_REJECTED} {
		for _, downtime := range []time.Duration{25 * time.Second, 45 * time.Second} {
			service := newService(500)
			service.respond = func(*call) (time.Duration, *pb.CallReport) {
				return time.Millisecond, &pb.CallReport{Outcome: outcome}
			}
			service.serveCalls(downtime)
			service.respond = timeOutCall
			service.serveCalls(defaultTimeout / 3)
			assert.LessOrEqual(t, service.maxOpenCount, InitialWindow, "%v for %v", outcome, downtime)
		}
	}
}

func TestAnEndpointThatStartsLateDoesNotRaiseTheWindowOfItsPeer(t *testing.T) {
	const interval = 100 * time.Millisecond
	early, late, freeTime := newService(500), newService(1), time.Duration(0)
	late.controller = NewAdaptive(early.controller).(*Adaptive)
	early.respond = func(*call) (time.Duration, *pb.CallReport) {
		freeTime = max(freeTime+interval, early.now+time.Second)
		return freeTime - early.now, &pb.CallReport{}
	}
	early.serveCalls(30 * time.Minute)
	early.serveCalls(10 * time.Minute)
	previousCount := early.maxOpenCount

	late.now, late.respond = early.now-2*time.Second, respondAfter(1500*time.Millisecond)
	require.Equal(t, 1, late.serveCalls(2*time.Second))
	early.serveCalls(10 * time.Second)
	require.LessOrEqual(t, early.maxOpenCount, previousCount)
}

func TestAnUnlimitedBackendWithALatencyNearTheTargetIsFilledSoon(t *testing.T) {
	const slotCount, latencyCount = 256, 50
	for _, meanSeconds := range []float64{3.5, 4, 4.5, 5} {
		for seed := range uint64(8) {
			service, random := newService(slotCount), rand.New(rand.NewPCG(seed, 1))
			service.respond = func(*call) (time.Duration, *pb.CallReport) {
				return numeric.ConvertSeconds(meanSeconds * (0.5 + random.Float64())), &pb.CallReport{}
			}
			successCount := service.serveCalls(numeric.ConvertSeconds(latencyCount * meanSeconds))
			assert.Greater(t, successCount, slotCount*(latencyCount-15), "%v s, seed %d", meanSeconds, seed)
		}
	}
}
