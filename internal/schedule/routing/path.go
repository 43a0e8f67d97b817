package routing

import (
	"slices"
	"time"
)

// path is a (worker, endpoint) pair. Its failures affect neither the worker's other endpoints nor the endpoint's
// other workers.
type path struct {
	worker *Worker
	// failureCount counts the failures since the latest success.
	failureCount int
	// suspensionEndTime is 0 unless the path is suspended, and then it gets no call.
	suspensionEndTime time.Duration
	// These say whether the path has an entry in the lists of its workerPool.
	isPooled, isPooledAsFull bool
}

// isHealthy is true for nil, a path that has never failed.
func (path *path) isHealthy() bool {
	return path == nil || path.failureCount == 0 && path.suspensionEndTime == 0
}

func (path *path) isAvailable() bool { return path.suspensionEndTime == 0 && path.worker.isAvailable() }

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

// ResetPaths forgets the failures of all paths and routes. Each degraded endpoint of a paused run would slow the
// other runs.
func (table *Table) ResetPaths() {
	for _, route := range table.routes {
		*route.failures = routeFailures{}
		route.rejoinSharedPool()
	}
}

// CanUseWorker reports whether worker, which may be nil, accepts tasks and has a healthy path to the endpoint.
func (endpoint *Endpoint) CanUseWorker(worker *Worker) bool {
	return endpoint.CanTryWorker(worker) && endpoint.paths[worker].isHealthy()
}

// CanTryWorker is CanUseWorker whatever the path's earlier failures, whose cause may have ended.
func (endpoint *Endpoint) CanTryWorker(worker *Worker) bool {
	return worker.AcceptsTasks() && endpoint.IsReachableFrom(worker)
}

// HasFailedPath reports whether any path has recently been unhealthy.
func (endpoint *Endpoint) HasFailedPath() bool { return endpoint.paths != nil }

// CountPathFailure returns the number of consecutive failures of the worker's path, including this one.
func (endpoint *Endpoint) CountPathFailure(worker *Worker) int {
	failed := endpoint.ensurePath(worker)
	failed.failureCount++
	return failed.failureCount
}

// HasWorkingPath reports whether the worker takes tasks, and its path is neither failing nor suspended.
func (endpoint *Endpoint) HasWorkingPath(worker *Worker) bool {
	path := endpoint.paths[worker]
	return worker.SlotCount > 0 && endpoint.IsReachableFrom(worker) &&
		(path == nil || path.failureCount < FailureThreshold && path.suspensionEndTime == 0)
}

// ResetPath makes the worker's path healthy. It precedes ObserveEnd for a success, and the caller then offers the
// worker. If both the path and the endpoint were failing, the endpoint was the cause, so all paths become healthy.
func (endpoint *Endpoint) ResetPath(worker *Worker) {
	switch path := endpoint.paths[worker]; {
	case path == nil:
	case path.failureCount >= FailureThreshold && endpoint.IsFailing(), path.failureCount > 0 && endpoint.IsRejecting():
		endpoint.rejoinSharedPool()
	default:
		path.failureCount, path.suspensionEndTime = 0, 0
	}
}

// SuspendPath returns false if the worker's path is already suspended. Otherwise, call ResumePath at endTime.
func (endpoint *Endpoint) SuspendPath(worker *Worker, endTime time.Duration) bool {
	suspended := endpoint.ensurePath(worker)
	if suspended.suspensionEndTime != 0 {
		return false
	}
	suspended.suspensionEndTime = endTime
	return true
}

// ResumePath ends the suspension until endTime, unless the path has been reset since.
func (endpoint *Endpoint) ResumePath(worker *Worker, endTime time.Duration) {
	if path := endpoint.paths[worker]; path != nil && path.suspensionEndTime == endTime {
		path.suspensionEndTime = 0
		endpoint.pool.add(path)
	}
}
