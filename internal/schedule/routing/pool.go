package routing

import "slices"

// poolScope distinguishes the two shared pools that a worker is in.
type poolScope uint8

const (
	scopeCluster poolScope = iota
	scopeMachine
	scopeCount
)

// workerPool hands out workers with a free slot in rotation. A slow worker, or one whose
// path is failing, is used only when no other is free. Entries are validated lazily,
// so a call may also start on a worker that was not taken from the pool.
type workerPool struct {
	healthy, failing []*path
	// full lists the workers that can take a waiting task.
	full []*path
}

func (pool *workerPool) add(added *path) {
	if !added.isPooled && added.isAvailable() {
		added.isPooled = true
		pool.healthy = AppendToQueue(pool.healthy, added)
	}
	if !added.isPooledAsFull && added.canPrefetch() {
		added.isPooledAsFull = true
		pool.full = AppendToQueue(pool.full, added)
	}
}

// remove frees an ended session, which a list that is never read would keep.
func (pool *workerPool) remove(ended *Worker) {
	for _, list := range []*[]*path{&pool.healthy, &pool.failing, &pool.full} {
		*list = slices.DeleteFunc(*list, func(entry *path) bool { return entry.worker == ended })
	}
}

func (pool *workerPool) peek() *Worker {
	for len(pool.healthy) > 0 {
		first := pool.healthy[0]
		if first.isAvailable() && first.isHealthy() && !first.worker.speed.isAvoided {
			return first.worker
		}
		pool.healthy = pool.healthy[1:]
		first.isPooled = first.isAvailable()
		if first.isPooled {
			pool.failing = append(pool.failing, first)
		}
	}
	for ; len(pool.failing) > 0; pool.failing = pool.failing[1:] {
		if pool.failing[0].isAvailable() {
			return pool.failing[0].worker
		}
		pool.failing[0].isPooled = false
	}
	return nil
}

// peekFull returns a worker that can take a waiting task, or nil.
func (pool *workerPool) peekFull() *Worker {
	for ; len(pool.full) > 0; pool.full = pool.full[1:] {
		if pool.full[0].canPrefetch() {
			return pool.full[0].worker
		}
		pool.full[0].isPooledAsFull = false
		pool.preloadFullWorkers()
	}
	return nil
}

// take removes the worker that peekNext returns. It must exist.
func (pool *workerPool) take(isPrefetch bool) *Worker {
	first := pool.peekNext(isPrefetch)
	switch {
	case isPrefetch:
		pool.full[0].isPooledAsFull = false
		pool.full = pool.full[1:]
	case len(pool.healthy) > 0:
		pool.healthy[0].isPooled = false
		pool.healthy = pool.healthy[1:]
	default:
		pool.failing[0].isPooled = false
		pool.failing = pool.failing[1:]
	}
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
