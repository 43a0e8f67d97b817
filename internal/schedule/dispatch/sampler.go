package dispatch

import (
	"cmp"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/locality"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

const (
	// Samples are one tick apart for each pairsPerIntervalTick pairs that the estimate rests on.
	pairsPerIntervalTick = 16
	// A newer cold call replaces an unmatched one at most maxPairsPerLatency times in a mean latency.
	maxPairsPerLatency = 64
	// A sample waits for up to a mean latency divided by sampleDelaysPerLatency.
	sampleDelaysPerLatency = 4
	// With conclusivePairCount pairs, minCacheGain is more than 4 standard errors.
	conclusivePairCount = 256
)

// gainSampler finds out whether anything on the path of a call caches agents. Lowest step first makes no
// warm call, so now and then a step that is ready right after its agent's previous call starts out of
// turn. Such a sample is an ordinary call, and costs nothing. Within blocks, warm calls abound.
type gainSampler struct {
	estimator locality.GainEstimator
	// unmatched has a recent cold call that no warm call has joined, or is nil.
	unmatched      *callPair
	lastSampleTick int64
	// The queued samples start from dueTick on.
	dueTick int64
	// hasFoundCache outlasts the gain, which returns to 0 if the homes together cache the whole town.
	hasFoundCache bool
}

// callPair is a cold call and a warm call that started soon after it. Both are chosen regardless of their latencies.
// They are at most one step apart, because latency changes with the time of day in the town.
type callPair struct {
	cold, warm world.AgentStep
	startTick  int64
	// A result is zero until its call succeeds.
	coldResult, warmResult pairedResult
}

// pairedResult describes a successful call. The token counts are 0 unless it reported them.
type pairedResult struct {
	latency                            time.Duration
	promptTokenCount, cachedTokenCount float64
}

// getCachedShare is at most 1, although some servers leave the cached tokens out of promptTokenCount.
func (result pairedResult) getCachedShare() float64 {
	return min(1, result.cachedTokenCount/result.promptTokenCount)
}

// getTick returns the number of calls started, plus 1. It is the clock by which an LRU cache ages.
// A mean latency lasts as many ticks as there are calls in flight.
func (run *Run) getTick() int64 { return run.statistics.StartedCallCount + 1 }

// isRecentlyUsed reports whether the agent is still in any cache that is large enough to be of use.
func (run *Run) isRecentlyUsed(agent world.AgentIndex) bool {
	lastUseTick := run.agents[agent].affinity.lastUseTick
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
	if len(queue.samples) == 0 {
		// Calls start in batches, and the first of a batch is the fastest even without a cache. A sample
		// that started at once would always be first, whereas a multiple of period is at any index.
		period := int64(min(run.callCounts.running, len(run.agents)/4)/sampleDelaysPerLatency + 1)
		sampler.dueTick = (run.getTick() + period - 1) / period * period
	}
	return true
}

func (run *Run) isSampleDue() bool { return run.getTick() >= run.sampler.dueTick }

// pairCall returns the pair of a call that is not attached yet, or nil.
func (run *Run) pairCall(started *call, target routing.Route) *callPair {
	step := started.AgentStep
	if started.kind != kindOrdinary || run.agents[step.Agent].attempted || !target.IsHealthy() {
		return nil
	}
	keepsEndpoint := target.Endpoint == run.routes.List()[run.getAffinity(step.Agent).lastIndex].Endpoint
	sampler, tick, lastUseTick := &run.sampler, run.getTick(), run.agents[step.Agent].affinity.lastUseTick
	pair, latencyTicks := sampler.unmatched, int64(run.callCounts.running+1)
	if isCold := !keepsEndpoint || lastUseTick == 0 || tick-lastUseTick > int64(len(run.agents)/2); isCold {
		if pair == nil || tick-pair.startTick > latencyTicks/maxPairsPerLatency {
			sampler.unmatched = &callPair{cold: step, startTick: tick}
			return sampler.unmatched
		}
	} else if pair != nil && tick-pair.startTick <= latencyTicks && run.isRecentlyUsed(step.Agent) &&
		max(step.Step-pair.cold.Step, pair.cold.Step-step.Step) <= 1 {
		pair.warm, sampler.unmatched = step, nil
		return pair
	}
	return nil
}

func (sampler *gainSampler) observeOutcome(now time.Duration, ended *call, report *pb.CallReport) {
	pair := ended.pair
	if pair == nil || report.GetOutcome() != pb.Outcome_OUTCOME_SUCCEEDED {
		return
	}
	// The time in the slot includes fetches, so a worker's cache of private values would pass for one of the model.
	usage, latency := report.GetUsage(), cmp.Or(report.GetModelLatency(), now-ended.startTime)
	result := pairedResult{latency, usage["prompt_tokens"], usage["cached_tokens"]}
	if ended.AgentStep == pair.warm {
		pair.warmResult = result
	} else {
		pair.coldResult = result
	}
	if cold, warm := pair.coldResult, pair.warmResult; cold.latency > 0 && warm.latency > 0 {
		estimator := &sampler.estimator
		estimator.AddPair(cold.latency, warm.latency)
		if cold.promptTokenCount > 0 && warm.promptTokenCount > 0 {
			estimator.AddCachedShares(cold.getCachedShare(), warm.getCachedShare())
		}
		if estimator.GetGain() >= minCacheGain && estimator.CountPairs() >= conclusivePairCount {
			sampler.hasFoundCache = true
		}
	}
}
