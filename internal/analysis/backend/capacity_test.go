package backend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// measureRate offers the endpoint openCount calls of 1 s at all times, and repeats a rejected call after 50 ms.
func measureRate(endpoint *Endpoint, openCount int) float64 {
	const duration = 200 * time.Second
	responseCount := 0
	for now := time.Duration(0); now <= duration; now = min(now+50*time.Millisecond, endpoint.GetDeadline()) {
		endpoint.AdvanceTime(now, func(*Call) { responseCount, openCount = responseCount+1, openCount+1 })
		for openCount > 0 && endpoint.SubmitCall(&Call{Latency: time.Second}) {
			openCount--
		}
	}
	return float64(responseCount) / duration.Seconds()
}

func TestCapacityEqualsTheBestSimulatedDivisionOfCalls(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawInteger := func(name string, minimum, maximum int) int {
			return rapid.IntRange(minimum, maximum).Draw(t, name)
		}
		settings := Settings{
			EndpointCount: 2, Concurrency: drawInteger("concurrency", 2, 5),
			Overload:      rapid.SampledFrom([]string{OverloadQueue, OverloadShare}).Draw(t, "overload"),
			BatchSlowdown: float64(drawInteger("batch slowdown", 1, 2)),
			Limits: Limits{
				CallsPerSecond: float64(drawInteger("calls", 0, 4)), ConcurrentCallCount: drawInteger("limit", 0, 4),
				TokensPerSecond: 1000 * float64(drawInteger("tokens", 0, 4)), Burst: 2,
			},
			Changes: []Change{{
				EndpointNumber: 2, Slowdown: float64(drawInteger("slowdown", 1, 3)),
				CapacityFactor: float64(drawInteger("factor", 1, 4)) / 2, Hang: drawInteger("hang", 0, 4) == 4,
			}},
		}
		callCount, bestRate := drawInteger("open calls", 1, 8), 0.0
		for firstCount := range callCount + 1 {
			endpoints := New(settings, 1)
			rate := measureRate(endpoints[0], firstCount) + measureRate(endpoints[1], callCount-firstCount)
			bestRate = max(bestRate, rate)
		}
		demand := Demand{MaxCallCount: callCount, MeanLatency: time.Second, LatencyFactor: 1}
		require.InEpsilon(t, bestRate, ComputeCapacity(settings, demand).CountCalls(1), 0.04)
	})
}

func TestCapacityFollowsChanges(t *testing.T) {
	capacity := ComputeCapacity(Settings{Concurrency: 100, Changes: []Change{
		{AtSeconds: 10, CapacityFactor: 0.5}, {AtSeconds: 20, Hang: true}, {AtSeconds: 30},
	}}, Demand{MaxCallCount: 80, MeanLatency: 4 * time.Second, LatencyFactor: 0.25})
	require.InDelta(t, 800+500, capacity.CountCalls(25), 1e-6)
	require.InDelta(t, 35, capacity.GetMinSeconds(800+500+400), 1e-6)
}
