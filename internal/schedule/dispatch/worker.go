package dispatch

import (
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
)

// requeueDelay separates the end of a session from the requeue of its steps. In
// that time a result that was already sent commits, and its call is not repeated.
const requeueDelay = 25 * time.Millisecond

type worker struct {
	id   WorkerID
	name string
	// busySlotCount counts unfinished calls. It includes waiting, the prefetched ones.
	busySlotCount int
	waiting       []*call
	// slotCount is announcedSlotCount until a drain, and then 0.
	slotCount, announcedSlotCount int
	// calls holds unfinished calls, and finished ones whose result is not saved yet.
	calls map[CallID]*call

	consecutiveFailureCount int
	lastSuccessTime         time.Duration
	suspended               bool
	pooled, pooledAsFull    bool
}

func (worker *worker) isAvailable() bool {
	return !worker.suspended && worker.busySlotCount < worker.slotCount
}

// workerPool hands out workers with a free slot in rotation. A worker whose last
// call failed is used only when no other is free. Entries are validated lazily.
type workerPool struct {
	healthy, failing []*worker
	// full lists the workers that can take a waiting task.
	full []*worker
}

func (pool *workerPool) add(worker *worker) {
	if !worker.pooled && worker.isAvailable() {
		worker.pooled = true
		pool.healthy = append(pool.healthy, worker)
	}
	if !worker.pooledAsFull && worker.canPrefetch() {
		worker.pooledAsFull = true
		pool.full = append(pool.full, worker)
	}
}

func (pool *workerPool) peek() *worker {
	for len(pool.healthy) > 0 {
		first := pool.healthy[0]
		if first.isAvailable() && first.consecutiveFailureCount == 0 {
			return first
		}
		pool.healthy = pool.healthy[1:]
		if first.pooled = first.isAvailable(); first.pooled {
			pool.failing = append(pool.failing, first)
		}
	}
	for ; len(pool.failing) > 0; pool.failing = pool.failing[1:] {
		if pool.failing[0].isAvailable() {
			return pool.failing[0]
		}
		pool.failing[0].pooled = false
	}
	return nil
}

// pop removes the worker that peek returns, which must exist.
func (pool *workerPool) pop() *worker {
	first := pool.peek()
	if len(pool.healthy) > 0 {
		pool.healthy = pool.healthy[1:]
	} else {
		pool.failing = pool.failing[1:]
	}
	first.pooled = false
	return first
}

// AddWorker begins a worker's session, replacing an earlier one, and adopts the
// calls that it announces.
func (dispatcher *Dispatcher) AddWorker(now time.Duration, announcement *pb.Announcement) {
	id := WorkerID(announcement.GetWorkerId())
	dispatcher.RemoveWorker(now, id)
	added := &worker{
		id: id, name: announcement.GetName(),
		slotCount: int(announcement.GetSlotCount()), calls: map[CallID]*call{},
	}
	added.announcedSlotCount = added.slotCount
	dispatcher.workers[id] = added
	dispatcher.statistics.WorkerCount++
	dispatcher.statistics.SlotCount += added.slotCount
	for _, announced := range announcement.GetCalls() {
		dispatcher.adoptCall(now, added, announced)
	}
	dispatcher.pool.add(added)
}

// DrainWorker stops assigning calls to a worker, and cancels its extra calls.
func (dispatcher *Dispatcher) DrainWorker(id WorkerID) {
	if drained := dispatcher.workers[id]; drained != nil {
		dispatcher.statistics.SlotCount -= drained.slotCount
		drained.slotCount = 0
		for _, callID := range slices.Sorted(maps.Keys(drained.calls)) {
			if call := drained.calls[callID]; call.isExtra() {
				call.run.dropExtraCall(call)
			} else if call.unchecked {
				dispatcher.drainingCalls = append(dispatcher.drainingCalls, call)
			}
		}
	}
}

// IsWorkerIdle reports whether a worker holds neither a call nor an unsaved result.
func (dispatcher *Dispatcher) IsWorkerIdle(id WorkerID) bool {
	worker := dispatcher.workers[id]
	return worker == nil || len(worker.calls) == 0
}

// RemoveWorker ends a worker's session. Its steps are requeued after
// requeueDelay, unless they are saved or announced again by then.
func (dispatcher *Dispatcher) RemoveWorker(now time.Duration, id WorkerID) {
	removed := dispatcher.workers[id]
	if removed == nil {
		return
	}
	dispatcher.DrainWorker(id)
	delete(dispatcher.workers, id)
	dispatcher.pool.full = slices.DeleteFunc(dispatcher.pool.full, func(other *worker) bool { return other == removed })
	dispatcher.statistics.WorkerCount--
	for _, callID := range slices.Sorted(maps.Keys(removed.calls)) {
		lost := removed.calls[callID]
		dispatcher.releaseSlot(lost)
		dispatcher.forgetCall(lost)
		dispatcher.timers.schedule(now+requeueDelay, func() {
			if lost.attached {
				dispatcher.statistics.LostCallCount++
				lost.run.detachCall(lost)
				lost.run.discardCall(lost)
				lost.run.enqueueStep(lost.Agent)
			}
		})
	}
}
