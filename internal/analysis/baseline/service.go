package baseline

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// Service describes what limits a run's calls, apart from its slots.
type Service struct {
	Model     *pb.Model
	Backend   backend.Settings
	TimeScale float64
}

// CountUsableSlots applies model.max_concurrent_calls.
func (service Service) CountUsableSlots(slotCount int) int {
	return min(slotCount, cmp.Or(int(service.Model.GetMaxConcurrentCalls()), slotCount))
}

// countMaxCalls returns the usable ones of unlimited slots.
func (service Service) countMaxCalls() int { return service.CountUsableSlots(world.MaxAgentCount) }

// GetTotalCache returns one cache as large as those of all endpoints, which is what perfect affinity makes of them.
func (service Service) GetTotalCache() backend.Cache {
	cache := service.Backend.Cache
	cache.AgentCount *= service.Backend.CountEndpoints()
	return cache
}

// Comparison holds Times in seconds, as the service allows them.
//
// Each is the larger of the time on an unlimited service and the time that the service's capacity requires. So a
// baseline is never rejected, never times out and knows every endpoint's condition: no real one would be as fast.
type Comparison struct {
	LowerBound, CriticalPath float64
	// WorkSeconds is the time of the calls if enough are always ready, and ServiceSeconds that on unlimited slots.
	WorkSeconds, ServiceSeconds float64
	// These three are 0 on a GPU backend.
	PinnedLockstep, SharedLockstep, ReversingLockstep float64
	// BestLockstep is the shortest time of any lockstep in this package. On a GPU backend, GPULockstep describes it.
	BestLockstep float64
	GPULockstep  GPULockstep
	// Capacity, like LowerBound, assumes that with a cache of any size only an agent's first call misses.
	Capacity backend.Capacity

	// These assume the cache hits of SharedLockstep.
	sweepLatencyFactor, minSweepSeconds float64
}

// CompareTrace returns a comparison for each of slotCounts, on any backend.
func (service Service) CompareTrace(trace *workload.Trace, slotCounts ...int) (comparisons []Comparison) {
	var usableCounts []int
	for _, slotCount := range slotCounts {
		usableCounts = append(usableCounts, service.CountUsableSlots(slotCount))
	}
	if service.Backend.HasGPU() {
		return service.compareOnGPUs(trace, usableCounts)
	}
	frames := slices.Values(trace.Frames)
	for _, times := range ComputeTimes(trace.Rules, frames, service.GetTotalCache(), usableCounts...) {
		comparisons = append(comparisons, service.CompareTimes(times))
	}
	return comparisons
}

// CompareTimes takes times that were computed with CountUsableSlots and GetTotalCache, for a backend without a GPU.
func (service Service) CompareTimes(times Times) Comparison {
	callCount, hitRatio := float64(max(1, times.CallCount)), cmp.Or(service.Backend.Cache.HitLatencyRatio, 1)
	getLatencyFactor := func(hitCount int) float64 {
		return service.TimeScale * (1 - (1-hitRatio)*float64(hitCount)/callCount)
	}
	maxCallCount := min(times.SlotCount, times.AgentCount)
	computeCapacity := func(maxCallCount, hitCount int) backend.Capacity {
		return backend.ComputeCapacity(service.Backend, backend.Demand{
			MaxCallCount:      maxCallCount,
			MaxCallsPerSecond: service.Model.GetMaxCallsPerSecond(),
			MeanLatency:       times.TotalLatency / time.Duration(callCount), LatencyFactor: getLatencyFactor(hitCount),
		})
	}
	getSeconds := func(duration time.Duration, hitCount int) float64 {
		return max(duration.Seconds()*service.TimeScale,
			computeCapacity(maxCallCount, hitCount).GetMinSeconds(callCount))
	}
	hits := times.hitCounts
	return Comparison{
		LowerBound:        getSeconds(times.LowerBound, hits.lowerBound),
		CriticalPath:      times.CriticalPath.Seconds() * service.TimeScale,
		PinnedLockstep:    getSeconds(times.PinnedLockstep, hits.lockstep),
		SharedLockstep:    getSeconds(times.SharedLockstep, hits.lockstep),
		ReversingLockstep: getSeconds(times.ReversingLockstep, hits.reversingLockstep),
		BestLockstep: min(getSeconds(min(times.PinnedLockstep, times.SharedLockstep), hits.lockstep),
			getSeconds(min(times.ReversingLockstep, times.LongestFirstLockstep), hits.reversingLockstep)),
		Capacity:           computeCapacity(maxCallCount, hits.lowerBound),
		WorkSeconds:        computeCapacity(times.SlotCount, hits.lowerBound).GetMinSeconds(callCount),
		ServiceSeconds:     computeCapacity(service.countMaxCalls(), hits.lowerBound).GetMinSeconds(callCount),
		sweepLatencyFactor: getLatencyFactor(hits.lockstep), minSweepSeconds: getSeconds(0, hits.lockstep),
	}
}

// ConvertClusterRule returns the seconds for a result of SimulateClusterRule or ComputeTickLoop, which get the hits of
// SharedLockstep.
func (comparison Comparison) ConvertClusterRule(duration time.Duration) float64 {
	return max(duration.Seconds()*comparison.sweepLatencyFactor, comparison.minSweepSeconds)
}
