package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// queueingServer handles capacity calls a second, and reports the time that its backlog takes.
type queueingServer struct {
	limiter startLimiter
	now     time.Duration
	backlog float64
	// baseDelay applies without a backlog too, as in a loop that collects its events.
	baseDelay time.Duration
}

func (server *queueingServer) serveCalls(
	duration time.Duration, offeredRate int, capacity float64,
) (handledRate float64, maxDelay time.Duration) {
	for range duration.Milliseconds() {
		server.now += time.Millisecond
		for count := 0; count < offeredRate/1000 && server.limiter.allowsStart(server.now); count++ {
			server.limiter.countStart(server.now)
			server.backlog++
		}
		handledCount := min(server.backlog, capacity/1000)
		server.backlog -= handledCount
		handledRate += handledCount / duration.Seconds()
		delay := server.baseDelay + time.Duration(server.backlog/capacity*float64(time.Second))
		maxDelay = max(maxDelay, delay)
		if server.now%(200*time.Millisecond) == 0 {
			server.limiter.updateLimit(server.now, delay)
		}
	}
	return handledRate, maxDelay
}

func TestStartLimiterKeepsAnOverloadedServerBusyAndResponsive(t *testing.T) {
	for _, capacity := range []float64{2000, 20_000, 36_000} {
		var server queueingServer
		server.serveCalls(30*time.Second, 40_000, capacity)
		rate, delay := server.serveCalls(20*time.Second, 40_000, capacity)
		require.Greater(t, rate, 0.98*capacity)
		require.Less(t, delay, 2*targetReadDelay)

		server.serveCalls(6*time.Second, 40_000, 100_000)
		require.Zero(t, server.limiter.limit, "the limit ends with the overload")
	}
}

func TestStartLimiterRestoresTheRateSoonAfterAStall(t *testing.T) {
	for _, offeredRate := range []int{40_000, 100_000} {
		const capacity = 50_000
		server := queueingServer{baseDelay: 35 * time.Millisecond}
		server.serveCalls(30*time.Second, offeredRate, capacity)
		for range 10 {
			server.serveCalls(1200*time.Millisecond, offeredRate, 0.3*capacity)
			rate, _ := server.serveCalls(4800*time.Millisecond, offeredRate, capacity)
			require.Greater(t, rate, 0.97*float64(min(offeredRate, capacity)))
		}
	}
}

func TestReadDelayLimitsStartsOnlyWithManyWorkers(t *testing.T) {
	for workerCount, expectedCount := range map[int]int{
		minLimitedWorkerCount - 1: 1000, minLimitedWorkerCount: minStartRate * 11 / 10,
	} {
		fixture := newFixture(t, slices.Repeat([]int32{8}, workerCount)...)
		run := fixture.addIsolatedAgents(1000, &pb.Model{})
		fixture.ObserveReadDelay(fixture.now-time.Second, time.Second)
		require.Zero(t, fixture.startLimiter.limit, "a delay without calls has another cause")
		fixture.startLimiter.startCount = 2 * minStartRate
		fixture.ObserveReadDelay(fixture.now, time.Second)
		require.InDelta(t, expectedCount, len(fixture.takeStarts(time.Second)), 5)
		require.Equal(t, expectedCount < 1000, run.GetBottleneck(fixture.now) == BottleneckOutstep)
	}
}

func TestOverloadExtendsTheLeasesOfAnExpiredSession(t *testing.T) {
	const interval = 200 * time.Millisecond
	for overloadDuration, expectedTimeout := range map[time.Duration]time.Duration{
		0: commitTimeout, time.Second: time.Second + overloadRecoveryTime, time.Hour: maxOverloadReconnectTimeout,
	} {
		fixture := newFixture(t, slices.Repeat([]int32{1}, minLimitedWorkerCount)...)
		fixture.addIsolatedAgents(1, nil)
		held, expiryTime := fixture.takeOneStart(0), fixture.now
		observeDelay := func() {
			if fixture.now < expiryTime+overloadDuration {
				fixture.ObserveReadDelay(fixture.now, time.Second)
			}
		}
		observeDelay()
		fixture.ExpireWorker(fixture.now, held.Worker)
		for len(fixture.takeStarts(interval)) == 0 {
			observeDelay()
		}
		require.InDelta(t, expectedTimeout, fixture.now-expiryTime, float64(interval), "after %v", overloadDuration)
	}
}
