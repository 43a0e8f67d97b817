package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
)

func TestAServerWhoseExcessCallsHangGetsFewOfThem(t *testing.T) {
	for _, capacity := range []int{8, 64, 200} {
		service, answeringCount := newService(2000), 0
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			if answeringCount == capacity {
				return timeOutCall(started)
			}
			answeringCount++
			latency, report := respondInASecond(started)
			service.schedule(latency, func() { answeringCount-- })
			return latency, report
		}
		service.serveCalls(3 * time.Minute)
		successCount := service.serveCalls(20 * time.Minute)
		assert.Greater(t, successCount, capacity*1150, capacity)
		assert.Less(t, service.counts[pb.Outcome_OUTCOME_FAILED], successCount/100, capacity)
	}
}

func TestHangsThatDoNotDependOnLoadKeepAllSlotsBusy(t *testing.T) {
	const slotCount = 100
	for _, share := range []float64{0.005, 0.03, 0.1} {
		service, random := newService(slotCount), rand.New(rand.NewPCG(1, 1))
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			if random.Float64() < share {
				return timeOutCall(started)
			}
			return respondInASecond(started)
		}
		service.serveCalls(10 * time.Minute)
		expectedCount := slotCount * 4200 / (1 + 59*share)
		assert.Greater(t, float64(service.serveCalls(70*time.Minute)), 0.87*expectedCount, share)
	}
}

func TestTheLimitOnHangsEndsWithItsCause(t *testing.T) {
	service, answeringCount := newService(256), 0
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		if answeringCount == 8 {
			return timeOutCall(started)
		}
		answeringCount++
		latency, report := respondInASecond(started)
		service.schedule(latency, func() { answeringCount-- })
		return latency, report
	}
	service.serveCalls(10 * time.Minute)
	service.respond = respondInASecond
	service.serveCalls(90 * time.Second)
	assert.Greater(t, service.serveCalls(10*time.Second), 2300)
}
