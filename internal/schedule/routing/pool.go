package routing

import "slices"

// poolScope distinguishes the two pools that a worker is in.
type poolScope uint8

const (
	scopeCluster poolScope = iota
	scopeMachine
	scopeCount
)

// workerPool hands out workers with a free slot in rotation. A worker whose last
// call failed is used only when no other is free. Entries are validated lazily,
// so a call may also start on a worker that was not taken from the pool.
type workerPool struct {
	scope            poolScope
	healthy, failing []*Worker
	// full lists the workers that can take a waiting task.
	full []*Worker
}

func (pool *workerPool) add(worker *Worker) {
	if !worker.pooled[pool.scope] && worker.isAvailable() {
		worker.pooled[pool.scope] = true
		pool.healthy = AppendToQueue(pool.healthy, worker)
	}
	if !worker.pooledAsFull[pool.scope] && worker.canPrefetch() {
		worker.pooledAsFull[pool.scope] = true
		pool.full = AppendToQueue(pool.full, worker)
	}
}

// remove frees an ended session, which a list that is never read would keep.
func (pool *workerPool) remove(ended *Worker) {
	for _, list := range []*[]*Worker{&pool.healthy, &pool.failing, &pool.full} {
		*list = slices.DeleteFunc(*list, func(other *Worker) bool { return other == ended })
	}
}

func (pool *workerPool) peek() *Worker {
	for len(pool.healthy) > 0 {
		first := pool.healthy[0]
		if first.isAvailable() && first.ConsecutiveFailureCount == 0 {
			return first
		}
		pool.healthy = pool.healthy[1:]
		first.pooled[pool.scope] = first.isAvailable()
		if first.isAvailable() {
			pool.failing = append(pool.failing, first)
		}
	}
	for ; len(pool.failing) > 0; pool.failing = pool.failing[1:] {
		if pool.failing[0].isAvailable() {
			return pool.failing[0]
		}
		pool.failing[0].pooled[pool.scope] = false
	}
	return nil
}

// peekFull returns a worker that can take a waiting task, or nil.
func (pool *workerPool) peekFull() *Worker {
	for ; len(pool.full) > 0; pool.full = pool.full[1:] {
		if pool.full[0].canPrefetch() {
			return pool.full[0]
		}
		pool.full[0].pooledAsFull[pool.scope] = false
	}
	return nil
}

// take removes the worker that peek returns, or with isPrefetch peekFull. It must exist.
func (pool *workerPool) take(isPrefetch bool) *Worker {
	if isPrefetch {
		first := pool.peekFull()
		pool.full, first.pooledAsFull[pool.scope] = pool.full[1:], false
		return first
	}
	first := pool.peek()
	if len(pool.healthy) > 0 {
		pool.healthy = pool.healthy[1:]
	} else {
		pool.failing = pool.failing[1:]
	}
	first.pooled[pool.scope] = false
	return first
}

// peekNext returns the worker that take would remove, or nil.
func (pool *workerPool) peekNext(isPrefetch bool) *Worker {
	if isPrefetch {
		return pool.peekFull()
	}
	return pool.peek()
}

// AppendToQueue is append for a slice that is consumed from the front. A short one would be reallocated at each use.
func AppendToQueue[Item any](queue []Item, item Item) []Item {
	const minGrowth = 64
	if len(queue) == cap(queue) {
		queue = slices.Grow(queue, minGrowth)
	}
	return append(queue, item)
}
