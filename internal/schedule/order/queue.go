package order

import (
	"iter"
	"slices"

	"outstep/internal/cpucache"
	"outstep/internal/world"
)

// cachedLatencyCount is the number of mean latencies for which an agent is assumed to stay cached, since under
// admission control a small cache holds about that many agents for each running call. At most a quarter
// of the agents count as cached, so the sweep still orders the others.
const cachedLatencyCount = 8

func (queue *Queue) pushInOrder(step world.AgentStep) {
	state, position := queue.config.GetAgent(step.Agent), queue.board.GetState(step.Agent).Position
	if step.Step <= queue.blocks.GetLastStep() {
		cachedCount := min(int(cachedLatencyCount*queue.peakRunningCount), queue.config.AgentCount/4)
		minCachedUse := max(1, queue.tick-int64(cachedCount))
		queue.blocks.Push(step, position, state.affinity.lastUseTick, minCachedUse)
	} else {
		queue.buckets.push(step, position, &queue.rules)
		queue.pushForHolders(step, state)
	}
}

func (queue *Queue) isQueued(step world.AgentStep) bool {
	return queue.config.GetAgent(step.Agent).isQueued && queue.board.GetClock(step.Agent)+1 == step.Step
}

// popInOrder removes the first entry of the samples, the blocks and the buckets, which may be stale.
// isWarm says that the agent is probably still cached where it last ran.
func (queue *Queue) popInOrder() (step world.AgentStep, isWarm, ok bool) {
	if len(queue.samples) == 0 || !queue.isSampleDue() {
		step, isWarm, ok = queue.popUnsampled()
		if ok || len(queue.samples) == 0 {
			return step, isWarm, ok
		}
	}
	step, queue.samples = queue.samples[0], queue.samples[1:]
	return step, true, true
}

func (queue *Queue) popUnsampled() (step world.AgentStep, isWarm, ok bool) {
	if !queue.allowsBlocks && queue.blocks.GetLastStep() > 0 {
		queue.removeBlocks()
	}
	if queue.isFillingBlock {
		queue.fillBlock(fillCountPerStart)
	}
	if queue.blocks.IsEmpty() {
		step, ok = queue.buckets.pop(queue.board.GetLowestClock(), queue.board.GetLastStep())
		cell, nextIndex := queue.buckets.getFirstCell(step.Step)
		cpucache.RunAhead(cell, nextIndex, func(agent *world.AgentIndex) { queue.preloadAgent(*agent) })
		if !ok || !queue.isQueued(step) {
			return step, false, ok
		}
		depth := queue.chooseBlockDepth(step.Step)
		if depth == 1 && !queue.needsSingleStepBlock() {
			return step, false, true
		}
		queue.startBlock(step, depth)
	}
	step, isWarm = queue.blocks.Pop()
	if !queue.blocks.IsEmpty() {
		queue.preloadAgent(queue.blocks.Peek().Agent)
	}
	return step, isWarm, true
}

// ListSteps yields the queued steps, possibly with repetitions. Those that hold back the lowest clock are first.
func (queue *Queue) ListSteps() iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		lowestStep := queue.board.GetLowestClock() + 1
		highestStep := lowestStep + world.MaxSkew - 1
		for _, steps := range [][2]world.Step{{lowestStep, lowestStep}, {lowestStep + 1, highestStep}} {
			for _, part := range []iter.Seq[world.AgentStep]{
				slices.Values(queue.repeats), queue.waiting.listSteps(), slices.Values(queue.samples),
				queue.waitingCold.listSteps(), queue.blocks.ListSteps(), queue.buckets.listSteps(steps[0], steps[1]),
			} {
				for step := range part {
					if steps[0] <= step.Step && step.Step <= steps[1] && queue.isQueued(step) && !yield(step) {
						return
					}
				}
			}
		}
	}
}

// preloadAgent loads an agent into the CPU caches before its step is taken. It affects no decision.
func (queue *Queue) preloadAgent(agent world.AgentIndex) {
	cpucache.Load(queue.config.GetAgent(agent))
	queue.board.PreloadAgent(agent)
}
