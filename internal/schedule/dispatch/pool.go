package dispatch

func (worker *worker) acceptsTasks() bool {
	return !worker.suspended && worker.unsavedLedgerCount == 0 && worker.slotCount > 0
}

func (worker *worker) isAvailable() bool {
	return worker.acceptsTasks() && worker.busySlotCount < worker.slotCount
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
