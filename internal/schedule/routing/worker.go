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
	// HoldCount is the number of saves and timers that must complete before the worker gets a task.
	HoldCount         int
	NeedsDeepPrefetch bool
	// TakesBatches keeps the worker first in the rotation until it is full, so that its tasks share a message.
	TakesBatches bool
	ResponseGap  ResponseGap

	machine *machine
	speed   workerSpeed
	// sharedPaths are the entries for each sharedPool. They never fail.
	sharedPaths [scopeCount]path
}

// AcceptsTasks is false for a worker that is nil, held or draining.
func (worker *Worker) AcceptsTasks() bool {
	return worker != nil && worker.HoldCount == 0 && worker.SlotCount > 0
}

func (worker *Worker) isAvailable() bool {
	return worker.AcceptsTasks() && worker.BusySlotCount < worker.SlotCount
}

func (worker *Worker) canPrefetch() bool {
	waitingCount, maxWaitingCount := worker.BusySlotCount-worker.SlotCount, worker.SlotCount/SlotsPerPrefetchedTask
	if worker.NeedsDeepPrefetch {
		maxWaitingCount = worker.SlotCount / slotsPerDeepPrefetchedTask
	}
	return worker.AcceptsTasks() && !worker.speed.isSlow && 0 <= waitingCount && waitingCount <= maxWaitingCount
}

// CanTakeTask reports whether the worker can start a call now, or with isPrefetch, hold it until a slot is free.
func (worker *Worker) CanTakeTask(isPrefetch bool) bool {
	if isPrefetch {
		return worker.canPrefetch()
	}
	return worker.isAvailable()
}
