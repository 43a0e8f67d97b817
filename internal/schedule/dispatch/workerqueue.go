package dispatch

import (
	"container/heap"
	"maps"

	"outstep/internal/world"
)

const (
	// A worker starts a step of its own agents up to maxLeadStepCount above the lowest queued step. That
	// costs 0.1% of the wall time, and more gains few hits (journal/private-deltas.md).
	maxLeadStepCount = 4
	// The lead is at most 1/leadDivisor of the skew limit and of the remaining steps, which must absorb it.
	leadDivisor = 8
)

// workerQueues has a further entry for each step in the buckets whose private value a worker has cached.
type workerQueues map[*worker]*workerQueue

// workerQueue is indexed like affinity.workers.
type workerQueue [holderCount]stepHeap

// pushForHolders lets the workers that hold the agent's private value start step out of turn.
func (run *Run) pushForHolders(step world.AgentStep) {
	affinity, queues := &run.agents[step.Agent].affinity, run.ready.byWorker
	if !run.agents[step.Agent].fetchesPrivate {
		return
	}
	for rank, holder := range affinity.workers {
		if holder == nil || holder.slotCount == 0 {
			continue
		}
		if queues[holder] == nil {
			if len(queues) >= 2*len(run.dispatcher.workers) {
				maps.DeleteFunc(queues, func(other *worker, _ *workerQueue) bool { return other.slotCount == 0 })
			}
			queues[holder] = new(workerQueue)
		}
		steps := &queues[holder][rank]
		run.removeStaleSteps(steps)
		*steps = append(*steps, step)
		heap.Fix(steps, len(*steps)-1)
	}
}

// popForWorker removes a queued step whose private value free has cached, unless a much lower one waits.
func (run *Run) popForWorker(free *worker) (step world.AgentStep, ok bool) {
	queue := &run.ready
	heaps := queue.byWorker[free]
	if heaps == nil || !queue.blocks.IsEmpty() || run.reliesOnCache() || len(queue.samples) > 0 && run.isSampleDue() {
		return step, false
	}
	lowestStep := queue.buckets.findLowestStep(run.board.GetLowestClock(), run.lastStep, run.isQueued)
	for rank := range heaps {
		steps := &heaps[rank]
		if run.removeStaleSteps(steps); len(*steps) > 0 && run.mayOvertake((*steps)[0].Step, lowestStep) {
			step = (*steps)[0]
			heap.Pop(steps)
			return step, true
		}
	}
	return step, false
}

func (run *Run) mayOvertake(step, lowestStep world.Step) bool {
	lead := step - lowestStep
	return lead <= 0 || run.allowsBlocks() && lead <= maxLeadStepCount &&
		lead*leadDivisor <= min(run.rules.MaxSkew, run.estimateLastAffordableStep()-lowestStep)
}

func (run *Run) removeStaleSteps(steps *stepHeap) {
	for len(*steps) > 0 && !run.isQueued((*steps)[0]) {
		heap.Pop(steps)
	}
}

// stepHeap has its lowest step first. Pop returns nil, because an interface value would allocate.
type stepHeap []world.AgentStep

func (steps *stepHeap) Len() int           { return len(*steps) }
func (steps *stepHeap) Less(i, j int) bool { return (*steps)[i].Compare((*steps)[j]) < 0 }
func (steps *stepHeap) Swap(i, j int)      { (*steps)[i], (*steps)[j] = (*steps)[j], (*steps)[i] }
func (steps *stepHeap) Push(step any)      { *steps = append(*steps, step.(world.AgentStep)) }

func (steps *stepHeap) Pop() any {
	*steps = (*steps)[:len(*steps)-1]
	return nil
}
