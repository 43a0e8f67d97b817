package routing

// A worker without a free slot takes one prefetched task, and one more for each SlotsPerPrefetchedTask
// slots, or for each slotsPerDeepPrefetchedTask slots under NeedsDeepPrefetch (journal/prefetch.md).
const SlotsPerPrefetchedTask, slotsPerDeepPrefetchedTask = 16, 2

// Worker is the part of a worker's session that decides whether it can take a task. The caller
// maintains the exported fields, and calls Cluster.OfferWorker after a change that may let it take one.
type Worker struct {
	// ID is equal in all sessions of a process.
	ID uint64
	// Session leads the caller back to its own state.
	Session any
	// SlotCount is 0 once the session drains. BusySlotCount includes prefetched tasks, so it may be greater.
	SlotCount, BusySlotCount int
	// HoldCount is the number of saves that must complete before the worker gets a task.
	HoldCount                      int
	ConsecutiveFailureCount        int
	IsSuspended, NeedsDeepPrefetch bool
	ResponseGap                    ResponseGap

	machine *machine
	// These say whether the worker has an entry in the lists of a workerPool.
	pooled, pooledAsFull [scopeCount]bool
}

func (worker *Worker) acceptsTasks() bool {
	return !worker.IsSuspended && worker.HoldCount == 0 && worker.SlotCount > 0
}

func (worker *Worker) isAvailable() bool {
	return worker.acceptsTasks() && worker.BusySlotCount < worker.SlotCount
}

func (worker *Worker) canPrefetch() bool {
	waitingCount, maxWaitingCount := worker.BusySlotCount-worker.SlotCount, worker.SlotCount/SlotsPerPrefetchedTask
	if worker.NeedsDeepPrefetch {
		maxWaitingCount = worker.SlotCount / slotsPerDeepPrefetchedTask
	}
	return worker.acceptsTasks() && worker.ConsecutiveFailureCount == 0 &&
		0 <= waitingCount && waitingCount <= maxWaitingCount
}

// CanTakeTask reports whether the worker can start a call now, or with isPrefetch, hold it until a slot is free.
func (worker *Worker) CanTakeTask(isPrefetch bool) bool {
	if isPrefetch {
		return worker.canPrefetch()
	}
	return worker.isAvailable()
}

// IsReliable reports whether the worker accepts tasks and its latest call did not fail. It is false for nil.
func (worker *Worker) IsReliable() bool {
	return worker != nil && worker.acceptsTasks() && worker.ConsecutiveFailureCount == 0
}
