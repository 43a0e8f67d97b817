package order

import (
	"cmp"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// From minCacheGain, where a hit takes 0.8 of a miss, a cache is worth giving up other optimizations for.
const minCacheGain = 0.1

// ReliesOnCache reports whether the order serves a prefix cache. A task that waits at a worker or an
// endpoint then does harm, because the agents that depend on it are evicted meanwhile.
func (queue *Queue) ReliesOnCache() bool {
	return queue.allowsBlocks && queue.sampler.getGain() >= minCacheGain
}

const (
	// A response within minModelLatency has needed no model.
	minModelLatency = 2 * time.Millisecond
	// No language model answers within minBatchLatency under load, and a block costs a fast run CPU time.
	minBatchLatency = 100 * time.Millisecond
)

// advanceTrial takes the report of a successful call.
func (queue *Queue) advanceTrial(report *pb.CallReport, slotTime time.Duration) {
	sampler := &queue.sampler
	if cmp.Or(report.GetModelLatency(), slotTime) < max(minModelLatency, slotTime/2) {
		return
	}
	isRoundComplete := sampler.trial.addCall(queue.runningCount)
	if !isRoundComplete {
		return
	}
	reliedOnCache := queue.ReliesOnCache()
	mayStart, hasPairGain := queue.needsTrial(report.GetUsage()), sampler.estimator.GetGain() >= minCacheGain
	sampler.trial.finishRound(sampler.batchTime, mayStart, hasPairGain, queue.runningCount, queue.config.AgentCount)
	sampler.hasFoundCache = sampler.hasFoundCache || sampler.trial.phase == trialAccepted
	if reliedOnCache && !queue.ReliesOnCache() {
		queue.removeBlocks()
	}
}

// needsTrial reports whether the run has a backlog at a server whose cache the pairs may understate.
func (queue *Queue) needsTrial(usage map[string]float64) bool {
	routes := queue.config.Routes
	// Token counts show a cache exactly, so a trial would only measure noise.
	_, reportsCachedTokens := usage[pb.CachedTokensUsage]
	if reportsCachedTokens || queue.count == 0 || !queue.allowsBlocks || len(routes.List()) == 0 {
		return false
	}
	mayBatch := routes.List()[0].GetLimits().IsFixed || usage[pb.PromptTokensUsage] > 0
	return routes.HasSaturatedRoute() || mayBatch && routes.GetTypicalLatency() >= minBatchLatency
}

// chooseBlockDepth returns the number of steps of a block that begins at firstStep, or 1 if it would gain nothing.
func (queue *Queue) chooseBlockDepth(firstStep world.Step) world.Step {
	gain := queue.sampler.getGain()
	if gain == 0 || !queue.allowsBlocks {
		return 1
	}
	return chooseDepth(depthConditions{
		Gain: gain, MaxSkew: queue.rules.MaxSkew, RemainingStepCount: queue.config.EstimateLastStep() - firstStep + 1,
		AgentCount: queue.config.AgentCount, ConcurrentCallCount: queue.runningCount,
	})
}

// startBlock begins a block with first, which was the lowest step in the buckets.
func (queue *Queue) startBlock(first world.AgentStep, depth world.Step) {
	sweep := newSweep(queue.rules, depth, queue.config.AgentCount, queue.board.GetState)
	added := block{firstStep: first.Step, lastStep: first.Step + depth - 1, startTick: queue.tick, sweep: sweep}
	queue.blocks.AddBlock(added, queue.board.GetLowestClock())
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
