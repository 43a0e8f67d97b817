package baseline

import (
	"slices"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
)

// countSweepHits returns the hits in a step that calls the agents in the same order as the step
// before it. Unless all of them fit, an LRU cache evicts each before its next call.
func countSweepHits(cache backend.Cache, agentCount int) int {
	if cache.AgentCount < agentCount {
		return 0
	}
	return agentCount
}

// applyHits returns a frame in which the first hitCount calls are cache hits.
func applyHits(frame *workload.Frame, cache backend.Cache, hitCount int) *workload.Frame {
	if cache.AgentCount == 0 || hitCount == 0 {
		return frame
	}
	result := *frame
	result.LatencyMicroseconds = slices.Clone(frame.LatencyMicroseconds)
	for index, latency := range result.LatencyMicroseconds[:min(hitCount, len(frame.Positions))] {
		result.LatencyMicroseconds[index] = uint32(float64(latency) * cache.HitLatencyRatio)
	}
	return &result
}

// orderReversingSweep returns a frame with the latencies in the order of a sweep that reverses at each step.
//
// Such a sweep begins with the agents that were called last, so every cached agent hits. No lockstep has more hits,
// because an agent has one call in a step, and that can hit only if the agent was cached at the barrier.
func orderReversingSweep(frame *workload.Frame, cache backend.Cache) *workload.Frame {
	ordered := *frame
	if frame.Step%2 == 0 {
		ordered.LatencyMicroseconds = slices.Clone(frame.LatencyMicroseconds)
		slices.Reverse(ordered.LatencyMicroseconds)
	}
	return applyHits(&ordered, cache, cache.AgentCount)
}
