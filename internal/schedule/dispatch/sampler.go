package dispatch

import (
	"time"

	"outstep/internal/schedule/locality"
	"outstep/internal/world"
)

const (
	// Samples are one tick apart for each pairsPerIntervalTick pairs that the estimate rests on.
	pairsPerIntervalTick = 16
	// A newer cold call replaces an unmatched one at most maxPairsPerLatency times in a mean latency.
	maxPairsPerLatency = 64
)

// gainSampler finds out whether anything on the path of a call caches agents. Lowest step first makes no
// warm call, so now and then a step that is ready right after its agent's previous call starts out of
// turn. Such a sample is an ordinary call, and costs nothing. Within blocks, warm calls abound.
type gainSampler struct {
	estimator locality.GainEstimator
	// unmatched has a recent cold call that no warm call has joined, or is nil.
	unmatched      *callPair
	lastSampleTick int64
}

// callPair is a cold call and a warm call that started soon after it. Both are chosen regardless of their latencies.
type callPair struct {
	cold, warm world.AgentStep
	startTick  int64
	// A latency is 0 until its call succeeds.
	coldLatency, warmLatency time.Duration
}

// getTick returns the number of calls started, plus 1. It is the clock by which an LRU cache ages.
// A mean latency lasts as many ticks as there are calls in flight.
func (run *Run) getTick() int64 { return run.statistics.StartedCallCount + 1 }

// isRecentlyUsed reports whether the agent is still in any cache that is large enough to be of use.
func (run *Run) isRecentlyUsed(agent world.AgentIndex) bool {
	lastUseTick := run.affinities[agent].lastUseTick
	return lastUseTick > 0 && run.getTick()-lastUseTick <= int64(min(run.callCounts.running/2+1, len(run.agents)/8))
}

// selectSample reports whether a step that has just become ready overtakes those of the previous step number.
func (run *Run) selectSample(step world.AgentStep) bool {
	sampler, queue := &run.sampler, &run.ready
	if run.getTick()-sampler.lastSampleTick < int64(sampler.estimator.CountPairs()/pairsPerIntervalTick) ||
		queue.count == 0 || step.Step != queue.buckets.lowestStep+1 || step.Step <= queue.blocks.GetLastStep() ||
		!run.allowsBlocks() || !run.isRecentlyUsed(step.Agent) {
		return false
	}
	sampler.lastSampleTick = run.getTick()
	return true
}

// pairCall precedes the first call of a step, and returns its pair or nil.
func (run *Run) pairCall(step world.AgentStep, keepsEndpoint bool) *callPair {
	sampler, tick, lastUseTick := &run.sampler, run.getTick(), run.affinities[step.Agent].lastUseTick
	pair, latencyTicks := sampler.unmatched, int64(run.callCounts.running+1)
	if isCold := lastUseTick == 0 || tick-lastUseTick > int64(len(run.agents)/2); isCold {
		if pair == nil || tick-pair.startTick > latencyTicks/maxPairsPerLatency {
			sampler.unmatched = &callPair{cold: step, startTick: tick}
			return sampler.unmatched
		}
	} else if pair != nil && tick-pair.startTick <= latencyTicks && keepsEndpoint && run.isRecentlyUsed(step.Agent) {
		pair.warm, sampler.unmatched = step, nil
		return pair
	}
	return nil
}

func (sampler *gainSampler) addLatency(pair *callPair, step world.AgentStep, latency time.Duration) {
	switch step {
	case pair.cold:
		pair.coldLatency = latency
	case pair.warm:
		pair.warmLatency = latency
	}
	if pair.coldLatency > 0 && pair.warmLatency > 0 {
		sampler.estimator.AddPair(pair.coldLatency, pair.warmLatency)
	}
}
