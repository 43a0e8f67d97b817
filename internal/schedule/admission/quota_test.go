package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// quotaCase admits calls until they have cost size in the current interval. Their mean cost is 1.
type quotaCase struct {
	size     float64
	interval time.Duration
	// Retry-After is the rest of the interval in whole seconds, but at most maxRetryAfter.
	maxRetryAfter time.Duration
	countsTokens  bool
}

func (test quotaCase) startService() *service {
	service, random := newService(200), rand.New(rand.NewPCG(1, 1))
	used, resetTime := 0.0, service.now-time.Duration(random.Int64N(int64(test.interval)))
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		for resetTime <= service.now {
			used, resetTime = 0, resetTime+test.interval
		}
		if used >= test.size {
			return rejectCall(min(test.maxRetryAfter, (resetTime - service.now + time.Second).Truncate(time.Second)))
		}
		used++
		if test.countsTokens {
			used += 0.4 * (random.ExpFloat64() - 1)
		}
		return respondInASecond(started)
	}
	return service
}

// measureRun returns the share of the quota that a run of 30 minutes uses, and its rejections per success.
func (test quotaCase) measureRun(service *service) (share, rejections float64) {
	const duration = 30 * time.Minute
	count := float64(service.serveCalls(duration))
	return count / test.size / float64(duration/test.interval),
		float64(service.counts[pb.Outcome_OUTCOME_REJECTED]) / count
}

func TestAQuotaForEachIntervalIsUsedWithFewRejections(t *testing.T) {
	for _, test := range []quotaCase{{600, time.Minute, 0, false}, {100, 10 * time.Second, time.Second, true}} {
		share, rejections := test.measureRun(test.startService())
		assert.Greater(t, share, 0.92, "%+v", test)
		assert.Less(t, rejections, 0.05, "%+v", test)
	}
}

func TestPeriodicOutagesAreNotMistakenForAQuota(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 10 * time.Second, 30 * time.Second} {
		service := newService(10)
		service.addAgents(100)
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			if service.now%time.Minute < outage {
				return rejectCall(0)
			}
			return respondInASecond(started)
		}
		share := float64(service.serveCalls(time.Hour)) / 10 / 60 / (time.Minute - outage).Seconds()
		assert.Greater(t, share, 0.9, outage)
	}
}

func TestTheRateRecoversAfterAQuotaIsLifted(t *testing.T) {
	service := quotaCase{size: 1000, interval: 10 * time.Second}.startService()
	service.serveCalls(2 * time.Minute)
	require.True(t, service.controller.throttle.isPacing())
	service.respond = respondInASecond
	service.serveCalls(3 * time.Minute)
	require.Greater(t, service.serveCalls(10*time.Second), 1900)
}
