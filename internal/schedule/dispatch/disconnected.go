package dispatch

// The calls of a worker continue after its session has ended, even those whose cancellation it has not received.
// They count toward the user's limits on concurrent calls until the worker returns or counts as crashed.

// retainCallLimits precedes the change of the calls' states at the end of a session.
func (dispatcher *Dispatcher) retainCallLimits(ended *worker) {
	for _, call := range ended.calls {
		if call.state.occupiesSlot() {
			ended.unreportedCalls = append(ended.unreportedCalls, call)
			dispatcher.disconnectedWorkers[WorkerID(ended.ID)] = ended
		}
	}
	ended.countUnreportedCalls(1)
}

// releaseCallLimits undoes retainCallLimits at most once. ended may be nil.
func (dispatcher *Dispatcher) releaseCallLimits(ended *worker) {
	if ended != nil && ended.unreportedCalls != nil {
		ended.countUnreportedCalls(-1)
		ended.unreportedCalls = nil
		delete(dispatcher.disconnectedWorkers, WorkerID(ended.ID))
	}
}

func (worker *worker) countUnreportedCalls(delta int) {
	for _, call := range worker.unreportedCalls {
		if call.run != nil {
			call.run.unreportedCallCount += delta
			call.run.activate()
		}
		if call.endpoint != nil {
			call.endpoint.DisconnectedCount += delta
		}
	}
}
