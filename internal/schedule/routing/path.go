package routing

import (
	"slices"
	"time"
)

// path is a (worker, endpoint) pair. Its failures affect neither the worker's other endpoints nor the endpoint's
// other workers.
type path struct {
	worker *Worker
	// Breaker.RetryTime is 0 unless the path is suspended, and then it gets no call.
	Breaker
	// These say whether the path has an entry in the lists of its workerPool.
	isPooled, isPooledAsFull bool
}

// isHealthy is true for nil, a path that has never failed.
func (path *path) isHealthy() bool {
	return path == nil || path.Breaker == Breaker{}
}

func (path *path) isAvailable() bool { return path.RetryTime == 0 && path.worker.isAvailable() }

func (path *path) canPrefetch() bool { return path.isHealthy() && path.worker.canPrefetch() }

// sharedPool serves all endpoints of a scope whose paths are healthy, so that freeing a slot takes constant time.
type sharedPool struct {
	workerPool
	scope poolScope
	// degraded lists the other endpoints of the scope. Each has its own paths and its own pool.
	degraded []*Endpoint
}

func (shared *sharedPool) offerWorker(worker *Worker) {
	shared.add(&worker.sharedPaths[shared.scope])
	for _, endpoint := range shared.degraded {
		endpoint.pool.add(endpoint.ensurePath(worker))
	}
}

func (shared *sharedPool) removeWorker(worker *Worker) {
	shared.remove(worker)
	for _, endpoint := range shared.degraded {
		endpoint.pool.remove(worker)
		delete(endpoint.paths, worker)
	}
}

// ensurePath returns the worker's path, and first makes the endpoint degraded if it is not.
func (endpoint *Endpoint) ensurePath(worker *Worker) *path {
	if shared := endpoint.shared; endpoint.paths == nil {
		endpoint.paths, endpoint.pool = map[*Worker]*path{}, &workerPool{}
		shared.degraded = append(shared.degraded, endpoint)
		for _, entry := range slices.Concat(shared.healthy, shared.full) {
			endpoint.pool.add(endpoint.ensurePath(entry.worker))
		}
	}
	found := endpoint.paths[worker]
	if found == nil {
		found = &path{worker: worker}
		endpoint.paths[worker] = found
	}
	return found
}

func (endpoint *Endpoint) rejoinSharedPoolIfHealthy() {
	for _, path := range endpoint.paths {
		if !path.isHealthy() {
			return
		}
	}
	endpoint.rejoinSharedPool()
}

func (endpoint *Endpoint) rejoinSharedPool() {
	if shared := endpoint.shared; endpoint.paths != nil {
		endpoint.paths, endpoint.pool = nil, &shared.workerPool
		shared.degraded = slices.DeleteFunc(shared.degraded, func(other *Endpoint) bool { return other == endpoint })
	}
}

// CloseBreakers closes those of all paths and routes. Each degraded endpoint of a paused run would slow the other runs.
func (table *Table) CloseBreakers() {
	for _, route := range table.routes {
		route.closeBreaker()
		route.rejoinSharedPool()
	}
}

// CanUseWorker reports whether worker, which may be nil, accepts tasks, is not slow and has a healthy path.
func (endpoint *Endpoint) CanUseWorker(worker *Worker) bool {
	return worker.AcceptsTasks() && !worker.speed.isAvoided && endpoint.IsReachableFrom(worker) &&
		endpoint.paths[worker].isHealthy()
}

// GetPathBreaker returns the breaker of the worker's path. The caller counts a failure in it, or opens it.
func (endpoint *Endpoint) GetPathBreaker(worker *Worker) *Breaker {
	return &endpoint.ensurePath(worker).Breaker
}

// HasWorkingPath reports whether the worker takes tasks, and the breaker of its path is closed.
func (endpoint *Endpoint) HasWorkingPath(worker *Worker) bool {
	path := endpoint.paths[worker]
	return worker.SlotCount > 0 && endpoint.IsReachableFrom(worker) && (path == nil || !path.IsOpen)
}

// closePath closes the breaker of the worker's path. The caller then offers the worker.
func (endpoint *Endpoint) closePath(worker *Worker) {
	if path := endpoint.paths[worker]; path != nil {
		path.Breaker = Breaker{}
	}
}

// ResumePath ends the suspension until retryTime, unless the breaker has changed since. It stays open.
func (endpoint *Endpoint) ResumePath(worker *Worker, retryTime time.Duration) {
	if path := endpoint.paths[worker]; path != nil && path.RetryTime == retryTime {
		path.RetryTime = 0
		endpoint.pool.add(path)
	}
}
