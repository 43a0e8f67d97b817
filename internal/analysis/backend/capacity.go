package backend

import (
	"cmp"
	"math"
	"sort"
	"time"
)

// Demand describes the calls of a run.
type Demand struct {
	// MaxCallCount bounds the open calls, and MaxCallsPerSecond, unless it is 0, their rate, on all endpoints together.
	MaxCallCount      int
	MaxCallsPerSecond float64
	// MeanLatency is the mean of Call.Latency.
	MeanLatency time.Duration
	// LatencyFactor is the mean effect of the time scale and of cache hits.
	LatencyFactor float64
	// With Settings.GPU, MeanLatency and MeanGPUTime are the means of the results of GPU.ComputeMinTimes.
	MeanGPUTime time.Duration
}

// Capacity is the highest rate of calls of mean size over time. Only a client that
// always has a call ready, and knows the condition of every endpoint, attains it.
type Capacity struct {
	periods []period // contiguous from time 0 to Never
	// burst is the number of calls that full token buckets admit in addition.
	burst float64
}

type period struct{ startSeconds, endSeconds, callsPerSecond float64 }

// ComputeCapacity returns the capacity of valid settings.
func ComputeCapacity(settings Settings, demand Demand) (capacity Capacity) {
	endpoints := New(settings, 1)
	if demand.MaxCallsPerSecond > 0 {
		capacity.burst = 1
	}
	for _, endpoint := range endpoints {
		if rate := endpoint.getRateLimit(time.Second); !math.IsInf(rate, 1) {
			capacity.burst += endpoint.getBurst(rate)
		}
	}
	for now := time.Duration(0); now < Never; now = endpoints.GetDeadline() {
		endpoints.AdvanceTime(now, nil)
		rate := min(endpoints.computeMaxRate(demand), cmp.Or(demand.MaxCallsPerSecond, math.Inf(1)))
		capacity.periods = append(capacity.periods, period{now.Seconds(), endpoints.GetDeadline().Seconds(), rate})
	}
	return capacity
}

// CountCalls returns the integral of the rate up to seconds, without the burst.
func (capacity Capacity) CountCalls(seconds float64) (callCount float64) {
	for _, period := range capacity.periods {
		callCount += period.callsPerSecond * max(0, min(seconds, period.endSeconds)-period.startSeconds)
	}
	return callCount
}

// GetMinSeconds returns the least time that callCount calls take, or Never.
func (capacity Capacity) GetMinSeconds(callCount float64) float64 {
	callCount -= capacity.burst
	if callCount <= 0 {
		return 0
	}
	for _, period := range capacity.periods {
		if seconds := period.startSeconds + callCount/period.callsPerSecond; seconds <= period.endSeconds {
			return seconds
		}
		callCount -= period.callsPerSecond * (period.endSeconds - period.startSeconds)
	}
	return Never.Seconds()
}

// computeMaxRate returns the total rate under the best division of the open calls among the endpoints.
//
// Each endpoint's rate is concave in its open calls, so the best division takes the MaxCallCount largest marginal
// gains. Bisection finds the smallest of those, the threshold; calls with exactly that gain make up the remainder.
func (endpoints Backend) computeMaxRate(demand Demand) float64 {
	takeCallsAbove := func(threshold float64) (totalCount int, totalRate float64) {
		for _, endpoint := range endpoints {
			count := sort.Search(demand.MaxCallCount, func(count int) bool {
				return endpoint.getRate(demand, count+1)-endpoint.getRate(demand, count) <= threshold
			})
			totalCount, totalRate = totalCount+count, totalRate+endpoint.getRate(demand, count)
		}
		return totalCount, totalRate
	}
	if count, rate := takeCallsAbove(0); count <= demand.MaxCallCount {
		return rate
	}
	low, high := 0.0, 2/demand.getMeanSeconds()
	for range 60 {
		middle := (low + high) / 2
		if count, _ := takeCallsAbove(middle); count > demand.MaxCallCount {
			low = middle
		} else {
			high = middle
		}
	}
	count, rate := takeCallsAbove(high)
	return rate + high*float64(demand.MaxCallCount-count)
}

// getMeanSeconds is positive even at time scale 0.
func (demand Demand) getMeanSeconds() float64 {
	return max(demand.MeanLatency.Seconds()*demand.LatencyFactor, 1e-18)
}

// getRate returns the calls per second of an endpoint that is always offered openCount calls.
func (endpoint *Endpoint) getRate(demand Demand, openCount int) float64 {
	// More calls than the concurrency add nothing, whether they wait or share.
	runningCount := min(float64(openCount), endpoint.scaleCount(endpoint.settings.Concurrency),
		endpoint.scaleCount(endpoint.settings.Limits.ConcurrentCallCount))
	if demand.MeanGPUTime > 0 {
		runningCount = min(runningCount, float64(demand.MeanLatency)/float64(demand.MeanGPUTime))
	}
	return min(runningCount*endpoint.getSpeed(int(runningCount))/demand.getMeanSeconds(),
		endpoint.getRateLimit(demand.MeanLatency))
}

// getRateLimit returns the calls per second that the limits allow for calls of meanLatency.
func (endpoint *Endpoint) getRateLimit(meanLatency time.Duration) float64 {
	tokenCount := endpoint.getMeanTokenCount(meanLatency)
	limits, unlimited := endpoint.settings.Limits, math.Inf(1)
	return endpoint.condition.CapacityFactor *
		min(cmp.Or(limits.CallsPerSecond, unlimited), cmp.Or(limits.TokensPerSecond, unlimited)/tokenCount)
}
