package dispatch

import (
	"outstep/internal/pb"
	"outstep/internal/schedule/locality"
	"outstep/internal/world"
)

// From minCacheGain, where a hit takes 0.8 of a miss, a cache is worth giving up other optimizations for.
const minCacheGain = 0.1

func (run *Run) allowsBlocks() bool {
	return run.model.GetDispatchOrder() == pb.DispatchOrder_DISPATCH_ORDER_AUTO
}

// From minCostlyBlockAgentCount agents on, the queue of a block exceeds the CPU caches, and slows the coordinator.
const minCostlyBlockAgentCount = 100_000

// getUsableGain ignores the gain of a large run whose calls spend most of their time in outstep.
func (run *Run) getUsableGain() float64 {
	if len(run.agents) >= minCostlyBlockAgentCount && run.bottleneckMeter.isMostlyOverhead() {
		return 0
	}
	return run.sampler.estimator.GetGain()
}

// reliesOnCache is true if a task that waits at a worker or an endpoint does harm: its neighbors age out of the cache.
func (run *Run) reliesOnCache() bool {
	return run.allowsBlocks() && run.getUsableGain() >= minCacheGain
}

// startBlock begins a block with first, which was the lowest step in the buckets, unless that would gain nothing.
func (run *Run) startBlock(first world.AgentStep) bool {
	gain := run.getUsableGain()
	if gain == 0 || !run.allowsBlocks() {
		return false
	}
	depth := locality.ChooseDepth(locality.Conditions{
		Gain: gain, MaxSkew: run.rules.MaxSkew, RemainingStepCount: run.estimateLastAffordableStep() - first.Step + 1,
		AgentCount: len(run.agents), ConcurrentCallCount: run.callCounts.running,
	})
	if depth == 1 {
		return false
	}
	queue, lowestClock, lastStep := &run.ready, run.board.GetLowestClock(), first.Step+depth-1
	sweep := locality.NewSweep(run.rules, depth, len(run.agents), run.board.GetState)
	queue.blocks.AddBlock(first.Step, lastStep, lowestClock, sweep)
	run.pushInOrder(first)
	run.fillBlock(initialFillCount)
	return true
}

// A new block takes initialFillCount steps from the buckets, and fillCountPerStart more before each
// start. Moving a million at once would stop all runs for a second. Until all have moved, the order is approximate.
const initialFillCount, fillCountPerStart = 1 << 15, 32

func (run *Run) fillBlock(maxCount int) {
	queue := &run.ready
	for range maxCount {
		step, ok := queue.buckets.pop(run.board.GetLowestClock(), queue.blocks.GetLastStep())
		if queue.isFillingBlock = ok; !ok {
			return
		}
		run.pushInOrder(step)
	}
}

// removeBlocks returns to lowest step first at once.
func (run *Run) removeBlocks() {
	removed := run.ready.blocks
	run.ready.blocks = locality.Queue{}
	for step := range removed.ListSteps() {
		run.pushInOrder(step)
	}
}
