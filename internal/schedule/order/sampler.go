package order

import (
	"cmp"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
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
	// A response within maxInstantLatency has needed no model if others take instantRatio times as long.
	maxInstantLatency, instantRatio = 50 * time.Millisecond, 16
	// Pairs without a gain are discarded once the running calls have fallen by outdatedLoadRatio.
	outdatedLoadRatio = 2.5
)

// gainSampler measures whether the model caches prompts. It compares warm calls, which closely follow the agent's
// previous call, with cold ones. Lowest step first makes no warm call, so occasionally a step that is ready right after
// its agent's previous call starts out of turn. Such a sample is an ordinary call, and costs nothing.
// Blocks make enough warm calls without samples.
type gainSampler struct {
	estimator gainEstimator
	trial     blockTrial
	// activeShare is the cached share of the calls with Measurement.expectsHit.
	activeShare numeric.RunningMean
	// These are the means of the latency and of the running calls over the pairs of the estimator.
	// recentLoad covers only the latest ones.
	pairLatency, pairLoad, recentLoad numeric.RunningMean
	// skippedPairCount counts the latest consecutive pairs that had an instant response.
	skippedPairCount int
	// unmatched has a recent cold call that no warm call has joined, or is nil.
	unmatched      *callPair
	lastSampleTick int64
	// The queued samples start from dueTick on.
	dueTick int64
	// The latest batch of calls began at batchTime and batchTick. In a block, each batch has its warm calls first,
	// which makes them faster even without a cache. So there the calls of a pair need equal indexes in their batches.
	batchTime time.Duration
	batchTick int64
	// hasFoundCache stays set when the gain returns to 0, as it does if the endpoints together cache all agents.
	hasFoundCache bool
	// omitsCachedTokens is set if the latest paired call reported its prompt tokens, but not how many were cached.
	omitsCachedTokens bool
	// reportsCachedTokens is set if it did report that, even as 0. A trial would then only measure noise.
	reportsCachedTokens bool
}

func (sampler *gainSampler) getGain() float64 {
	return max(sampler.estimator.GetGain(), sampler.trial.gain)
}

// callPair is a cold call and a warm call that started soon after it. Both are chosen regardless of their latencies.
// They are at most one step apart, because latency changes with the time of day in the town.
type callPair struct {
	cold, warm            world.AgentStep
	startTick, batchIndex int64
	// A result is zero until its call succeeds.
	coldResult, warmResult callResult
}

// callResult describes a successful call. The token counts are 0 unless it reported them.
type callResult struct {
	latency, slotTime                                    time.Duration
	promptTokenCount, cachedTokenCount, outputTokenCount float64
}

func newCallResult(report *pb.CallReport, slotTime time.Duration) callResult {
	// The time in the slot includes fetches, so a worker's cache of private values would pass for one of the model.
	usage, latency := report.GetUsage(), cmp.Or(report.GetModelLatency(), slotTime)
	return callResult{
		latency: latency, slotTime: max(latency, slotTime), promptTokenCount: usage[pb.PromptTokensUsage],
		cachedTokenCount: usage[pb.CachedTokensUsage], outputTokenCount: usage[pb.CompletionTokensUsage],
	}
}

// getCachedShare is at most 1, although some servers leave the cached tokens out of promptTokenCount.
func (result callResult) getCachedShare() float64 {
	return min(1, result.cachedTokenCount/max(1, result.promptTokenCount))
}

// isRecentlyUsed reports whether the agent is still in any cache that is large enough to be of use.
func (queue *Queue) isRecentlyUsed(agent world.AgentIndex) bool {
	lastUseTick := queue.config.GetAgent(agent).affinity.lastUseTick
	return lastUseTick > 0 && queue.tick-lastUseTick <= int64(min(queue.runningCount/2+1, queue.config.AgentCount/8))
}

// needsSample reports whether a step that has just become ready should overtake those of the previous step number.
func (queue *Queue) needsSample(step world.AgentStep) bool {
	sampler := &queue.sampler
	interval := sampler.estimator.CountPairs()/pairsPerIntervalTick + sampler.skippedPairCount/2
	return queue.tick-sampler.lastSampleTick >= int64(min(interval, pairWindow/pairsPerIntervalTick)) &&
		queue.count > 0 && step.Step == queue.buckets.lowestStep+1 && step.Step > queue.blocks.GetLastStep() &&
		queue.allowsBlocks && queue.isRecentlyUsed(step.Agent) &&
		len(queue.samples) <= max(minBusyCallCount, queue.runningCount/sampleDelaysPerLatency) // More would get cold.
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

// measureCall precedes ObserveAttempt.
func (queue *Queue) measureCall(
	now time.Duration, step world.AgentStep, state *Agent, target routing.Route,
) Measurement {
	if now != queue.sampler.batchTime {
		queue.sampler.batchTime, queue.sampler.batchTick = now, queue.tick
	}
	if state.wasAttempted || !target.IsHealthy() {
		return Measurement{}
	}
	lastRoute := queue.config.Routes.List()[queue.getAffinity(step.Agent, state).lastIndex]
	keepsEndpoint := target.Endpoint == lastRoute.Endpoint
	lastUseTick := state.affinity.lastUseTick
	return Measurement{
		pair: queue.pairCall(step, lastUseTick, keepsEndpoint),
		expectsHit: keepsEndpoint && queue.sampler.estimator.HasCachedTokens() &&
			queue.blocks.ContinuesBlock(step.Step, lastUseTick) && lastUseTick >= queue.getMinRecentTick(),
	}
}

// pairCall returns the pair that a call joins, or nil.
func (queue *Queue) pairCall(step world.AgentStep, lastUseTick int64, keepsEndpoint bool) *callPair {
	sampler, tick := &queue.sampler, queue.tick
	batchIndex := tick - sampler.batchTick
	pair, latencyTicks := sampler.unmatched, int64(queue.runningCount+1)
	// Within a block, most calls hit and evict nothing, so an agent can stay cached for many ticks.
	isOld := tick-lastUseTick > int64(queue.config.AgentCount/2) && !queue.blocks.IsInterior(step.Step)
	// Once agents keep their endpoints, the miss of one that moves says nothing about the order.
	if isCold := lastUseTick == 0 || keepsEndpoint && isOld || !keepsEndpoint && !sampler.hasFoundCache; isCold {
		if pair == nil || tick-pair.startTick > latencyTicks/maxPairsPerLatency {
			sampler.unmatched = &callPair{cold: step, startTick: tick, batchIndex: batchIndex}
			return sampler.unmatched
		}
	} else if pair != nil && tick-pair.startTick <= latencyTicks && keepsEndpoint && queue.isRecentlyUsed(step.Agent) &&
		max(step.Step-pair.cold.Step, pair.cold.Step-step.Step) <= 1 &&
		(batchIndex >= pair.batchIndex || step.Step > queue.blocks.GetLastStep()) {
		pair.warm, sampler.unmatched = step, nil
		return pair
	}
	return nil
}

// admitPair reports whether both calls have reached the model. It also discards the pairs that have shown
// no gain because they could not: those of instant responses, and those among so many calls that all missed.
func (sampler *gainSampler) admitPair(cold, warm callResult, runningCount int) bool {
	latency, meanLatency := float64(min(cold.latency, warm.latency)), sampler.pairLatency.Value
	modelLatency := max(meanLatency, float64(cold.latency+warm.latency))
	if latency < float64(maxInstantLatency) && instantRatio*latency < modelLatency {
		sampler.skippedPairCount++
		return false
	}
	sampler.skippedPairCount = 0
	sampler.recentLoad.AddSample(float64(runningCount), pairsPerIntervalTick)
	isOutdated := instantRatio*meanLatency < latency ||
		outdatedLoadRatio*sampler.recentLoad.Value < sampler.pairLoad.Value
	if isOutdated && sampler.getGain() < minCacheGain {
		sampler.estimator = gainEstimator{totalPairCount: sampler.estimator.totalPairCount}
		sampler.pairLatency, sampler.pairLoad = numeric.RunningMean{}, numeric.RunningMean{}
		sampler.trial.dueCallCount = 0
	}
	sampler.pairLatency.AddSample(float64(cold.latency), pairWindow)
	sampler.pairLoad.AddSample(sampler.recentLoad.Value, pairWindow)
	return true
}

func (sampler *gainSampler) addPairedResult(step world.AgentStep, pair *callPair, result callResult, runningCount int) {
	if step == pair.warm {
		pair.warmResult = result
	} else {
		pair.coldResult = result
	}
	if cold, warm := pair.coldResult, pair.warmResult; cold.latency > 0 && warm.latency > 0 {
		if isAdmitted := sampler.admitPair(cold, warm, runningCount); !isAdmitted {
			return
		}
		estimator := &sampler.estimator
		estimator.AddPair(cold, warm)
		if cold.promptTokenCount > 0 && warm.promptTokenCount > 0 {
			estimator.AddCachedShares(cold.getCachedShare(), warm.getCachedShare())
		}
		if sampler.getGain() >= minCacheGain && estimator.CountPairs() >= conclusivePairCount {
			sampler.hasFoundCache = true
		}
	}
}
