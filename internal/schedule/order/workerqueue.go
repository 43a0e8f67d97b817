package order

import (
	"container/heap"
	"slices"

	"outstep/internal/schedule/routing"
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
type workerQueues struct {
	byHolder map[*routing.Worker]*workerQueue
	// list has the same queues in a deterministic order. selectHolder continues at cursor.
	list   []*workerQueue
	cursor int
}

type workerQueue struct {
	worker *routing.Worker
	// steps is indexed like affinity.workers.
	steps [holderCount]stepHeap
}

// addQueue also removes the queues of ended sessions, once they are as many as the workerCount others.
func (queues *workerQueues) addQueue(holder *routing.Worker, workerCount int) {
	if len(queues.list) >= 2*workerCount {
		queues.list = slices.DeleteFunc(queues.list, func(other *workerQueue) bool {
			if other.worker.SlotCount == 0 {
				delete(queues.byHolder, other.worker)
			}
			return other.worker.SlotCount == 0
		})
	}
	added := &workerQueue{worker: holder}
	queues.byHolder[holder], queues.list = added, append(queues.list, added)
}

// pushForHolders lets the workers that hold the agent's private value start step out of turn.
func (queue *Queue) pushForHolders(step world.AgentStep, state *Agent) {
	affinity, queues := &state.affinity, &queue.byWorker
	if !state.FetchesPrivate {
		return
	}
	for rank, holder := range affinity.workers {
		if holder == nil || holder.SlotCount == 0 {
			continue
		}
		if queues.byHolder[holder] == nil {
			queues.addQueue(holder, queue.config.Routes.CountWorkers())
		}
		steps := &queues.byHolder[holder].steps[rank]
		queue.removeStaleSteps(steps)
		*steps = append(*steps, step)
		heap.Fix(steps, len(*steps)-1)
	}
}

// popForWorker removes a queued step whose private value the worker has cached, unless a much lower one waits.
func (queue *Queue) popForWorker(worker *routing.Worker) (step world.AgentStep, ok bool) {
	held := queue.byWorker.byHolder[worker]
	if held == nil || !queue.usesWorkerQueues() {
		return step, false
	}
	first, _ := queue.buckets.findFirstStep(queue.board.GetLowestClock(), queue.board.GetLastStep(), queue.isQueued)
	for rank := range held.steps {
		steps := &held.steps[rank]
		queue.removeStaleSteps(steps)
		if len(*steps) > 0 && queue.mayOvertake((*steps)[0].Step, first.Step) {
			step = (*steps)[0]
			heap.Pop(steps)
			return step, true
		}
	}
	return step, false
}

// usesWorkerQueues is false while the order serves or measures a cache of the model.
func (queue *Queue) usesWorkerQueues() bool {
	return queue.blocks.IsEmpty() && !queue.ReliesOnCache() && (len(queue.samples) == 0 || !queue.isSampleDue())
}

func (queue *Queue) mayOvertake(step, lowestStep world.Step) bool {
	lead := step - lowestStep
	return lead <= 0 || queue.allowsBlocks && lead <= maxLeadStepCount &&
		lead*leadDivisor <= min(queue.rules.MaxSkew, queue.config.EstimateLastStep()-lowestStep)
}

func (queue *Queue) removeStaleSteps(steps *stepHeap) {
	for len(*steps) > 0 && !queue.isQueued((*steps)[0]) {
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
