package order

import (
	"outstep/internal/world"
)

// From minCacheGain, where a hit takes 0.8 of a miss, a cache is worth giving up other optimizations for.
const minCacheGain = 0.1

// ReliesOnCache reports whether the order serves a prefix cache. A task that waits at a worker or an
// endpoint then does harm, because the agents that depend on it are evicted meanwhile.
func (queue *Queue) ReliesOnCache() bool {
	return queue.allowsBlocks && queue.sampler.getGain() >= minCacheGain
}

// assumesCache is true in lockstep, where pairs are rare and serving a cache delays no snapshot.
// A large run keeps its order by cell.
func (queue *Queue) assumesCache() bool {
	return queue.allowsBlocks && queue.rules.MaxSkew == 1 && queue.config.AgentCount < minGridAgentCount &&
		queue.sampler.trial.callCount >= minCallsBeforeTrial && queue.hasSlowModel()
}

// needsSingleStepBlock reports whether to start a step's cached agents first. A trial compares with the plain order.
func (queue *Queue) needsSingleStepBlock() bool {
	return queue.assumesCache() || queue.ReliesOnCache() && queue.sampler.trial.lastStep == 0
}

// MayHaveCache is true until the first trial has ended, and during each later one.
// It stays true for a run that needs no trial, or whose MaxSkew of 1 allows none.
func (queue *Queue) MayHaveCache() bool {
	trial := &queue.sampler.trial
	return queue.allowsBlocks && queue.hasSlowModel() &&
		(trial.dueCallCount == 0 || trial.lastStep > 0)
}

// hasSlowModel reports whether calls spend most of their time in a server that may run a language model.
func (queue *Queue) hasSlowModel() bool {
	latency := queue.movePacer.modelLatency.Value
	return latency == 0 || latency >= max(float64(minTrialLatency), queue.movePacer.otherOverhead.Value)
}

// needsTrial reports whether calls spend most of their time in a server whose cache the pairs may understate.
func (queue *Queue) needsTrial() bool {
	routes := queue.config.Routes
	mayBatch := routes.HasSaturatedRoute() || routes.List()[0].GetLimits().IsFixed || queue.sampler.omitsCachedTokens
	return mayBatch && !queue.sampler.reportsCachedTokens &&
		queue.sampler.trial.isDue(queue.config.AgentCount) &&
		queue.hasSlowModel() && !queue.sampler.arePairsConclusive()
}

// arePairsConclusive reports whether a trial would add nothing to the pairs. Token counts measure a cache exactly.
func (sampler *gainSampler) arePairsConclusive() bool {
	return sampler.estimator.HasCachedTokens() || sampler.estimator.GetGain() >= minCacheGain
}

// chooseTrialDepth needs a deep block while the window adapts, or after a trial has failed, because
// evictions hide the gain of a shallow one. A deep block idles slots, so it takes a small share of the run.
func (queue *Queue) chooseTrialDepth(firstStep world.Step) world.Step {
	if queue.config.Routes.List()[0].GetLimits().IsFixed && queue.sampler.trial.dueCallCount == 0 {
		return minTrialDepth
	}
	return min(maxTrialDepth, max(minTrialDepth, (queue.config.EstimateLastStep()-firstStep)/maxTrialDepth))
}

// chooseBlockDepth returns the number of steps of a block that begins at firstStep, or 1 if it would gain nothing.
func (queue *Queue) chooseBlockDepth(firstStep world.Step) world.Step {
	gain := queue.sampler.getGain()
	if gain == 0 && queue.needsTrial() {
		gain = float64(queue.chooseTrialDepth(firstStep)-1) / depthPerGain // the inverse of chooseDepth
	}
	if trial := &queue.sampler.trial; trial.lastStep > 0 && queue.sampler.arePairsConclusive() {
		*trial = blockTrial{callCount: trial.callCount}
	}
	if gain == 0 || !queue.allowsBlocks || queue.sampler.trial.lastStep > 0 {
		return 1
	}
	return chooseDepth(depthConditions{
		Gain: gain, MaxSkew: queue.rules.MaxSkew, RemainingStepCount: queue.config.EstimateLastStep() - firstStep + 1,
		AgentCount: queue.config.AgentCount, ConcurrentCallCount: queue.runningCount,
	})
}

// startBlock begins a block with first, which was the lowest step in the buckets.
func (queue *Queue) startBlock(first world.AgentStep, depth world.Step) {
	added := block{firstStep: first.Step, lastStep: first.Step + depth - 1, startTick: queue.tick}
	if depth > 1 {
		added.sweep = newSweep(queue.rules, depth, queue.config.AgentCount, queue.board.GetState)
	}
	queue.blocks.AddBlock(added, queue.board.GetLowestClock())
	if depth > 1 && queue.needsTrial() {
		queue.sampler.trial.lastStep, queue.sampler.trial.depth = added.lastStep, depth
	}
	queue.pushInOrder(first)
	queue.fillBlock(initialFillCount)
}

// A new block takes initialFillCount steps from the buckets, and fillCountPerStart more before each
// start. Moving a million at once would stop all runs for a second. Until all have moved, the order is approximate.
const initialFillCount, fillCountPerStart = 1 << 15, 32

func (queue *Queue) fillBlock(maxCount int) {
	for range maxCount {
		step, ok := queue.buckets.pop(queue.board.GetLowestClock(), queue.blocks.GetLastStep())
		queue.isFillingBlock = ok
		if !ok {
			return
		}
		queue.pushInOrder(step)
	}
}

// removeBlocks returns to lowest step first at once.
func (queue *Queue) removeBlocks() {
	removed := queue.blocks
	queue.blocks = blockQueue{}
	for step := range removed.ListSteps() {
		queue.pushInOrder(step)
	}
}
