package order

import (
	"cmp"
	"time"

	"outstep/internal/pb"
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

// gainSampler measures whether the model caches prompts. It compares warm calls, which closely follow the agent's
// previous call, with cold ones. Lowest step first makes no warm call, so occasionally a step that is ready right after
// its agent's previous call starts out of turn. Such a sample is an ordinary call, and costs nothing.
// Blocks make enough warm calls without samples.
type gainSampler struct {
	estimator gainEstimator
	// unmatched has a recent cold call that no warm call has joined, or is nil.
	unmatched      *callPair
	lastSampleTick int64
	// The queued samples start from dueTick on.
	dueTick int64
	// hasFoundCache stays set when the gain returns to 0, as it does if the endpoints together cache all agents.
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

// isRecentlyUsed reports whether the agent is still in any cache that is large enough to be of use.
func (queue *Queue) isRecentlyUsed(agent world.AgentIndex) bool {
	lastUseTick := queue.config.GetAgent(agent).affinity.lastUseTick
	return lastUseTick > 0 && queue.tick-lastUseTick <= int64(min(queue.runningCount/2+1, queue.config.AgentCount/8))
}

// needsSample reports whether a step that has just become ready should overtake those of the previous step number.
func (queue *Queue) needsSample(step world.AgentStep) bool {
	sampler := &queue.sampler
	return queue.tick-sampler.lastSampleTick >= int64(sampler.estimator.CountPairs()/pairsPerIntervalTick) &&
		queue.count > 0 && step.Step == queue.buckets.lowestStep+1 && step.Step > queue.blocks.GetLastStep() &&
		queue.allowsBlocks && queue.isRecentlyUsed(step.Agent)
}

func (queue *Queue) pushSample(step world.AgentStep) {
	queue.sampler.lastSampleTick = queue.tick
	if len(queue.samples) == 0 {
		// Calls start in batches, and the first of a batch is the fastest even without a cache. A sample
		// that started at once would always be first, whereas a multiple of period is at any index.
		period := int64(min(queue.runningCount, queue.config.AgentCount/4)/sampleDelaysPerLatency + 1)
		queue.sampler.dueTick = (queue.tick + period - 1) / period * period
	}
	queue.samples = append(queue.samples, step)
}

func (queue *Queue) isSampleDue() bool { return queue.tick >= queue.sampler.dueTick }

// pairCall returns the pair that a call joins before ObserveAttempt, or nil.
func (queue *Queue) pairCall(step world.AgentStep, state *Agent, target routing.Route) *callPair {
	if state.wasAttempted || !target.IsHealthy() {
		return nil
	}
	lastRoute := queue.config.Routes.List()[queue.getAffinity(step.Agent, state).lastIndex]
	keepsEndpoint := target.Endpoint == lastRoute.Endpoint
	sampler, tick, lastUseTick := &queue.sampler, queue.tick, state.affinity.lastUseTick
	pair, latencyTicks := sampler.unmatched, int64(queue.runningCount+1)
	if isCold := !keepsEndpoint || lastUseTick == 0 || tick-lastUseTick > int64(queue.config.AgentCount/2); isCold {
		if pair == nil || tick-pair.startTick > latencyTicks/maxPairsPerLatency {
			sampler.unmatched = &callPair{cold: step, startTick: tick}
			return sampler.unmatched
		}
	} else if pair != nil && tick-pair.startTick <= latencyTicks && queue.isRecentlyUsed(step.Agent) &&
		max(step.Step-pair.cold.Step, pair.cold.Step-step.Step) <= 1 {
		pair.warm, sampler.unmatched = step, nil
		return pair
	}
	return nil
}

func (sampler *gainSampler) observeReport(
	step world.AgentStep, pair *callPair, report *pb.CallReport, slotTime time.Duration,
) {
	if pair == nil || report.GetOutcome() != pb.Outcome_OUTCOME_SUCCEEDED {
		return
	}
	// The time in the slot includes fetches, so a worker's cache of private values would look like the model's cache.
	usage, latency := report.GetUsage(), cmp.Or(report.GetModelLatency(), slotTime)
	result := pairedResult{latency, usage["prompt_tokens"], usage["cached_tokens"]}
	if step == pair.warm {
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
