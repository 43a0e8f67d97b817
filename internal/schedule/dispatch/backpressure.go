package dispatch

// SetBackpressure withholds or releases a worker's tasks and rechecks. It applies to the current session only.
func (dispatcher *Dispatcher) SetBackpressure(id WorkerID, isActive bool) {
	worker := dispatcher.workers[id]
	if worker == nil || worker.hasBackpressure == isActive {
		return
	}
	worker.hasBackpressure = isActive
	if isActive {
		worker.HoldCount++
		return
	}
	worker.HoldCount--
	dispatcher.recheckQueue, worker.deferredRechecks = append(dispatcher.recheckQueue, worker.deferredRechecks...), nil
	dispatcher.offerWorker(worker)
}
