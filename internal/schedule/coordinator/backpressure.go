package coordinator

// BackpressureChanged reports that a session's unsent tasks have reached their memory limit, or have been sent.
type BackpressureChanged struct {
	Session  SessionID
	IsActive bool
}

func (event BackpressureChanged) applyTo(core *Core) {
	if session := core.sessions[event.Session]; session != nil {
		core.dispatcher.SetBackpressure(session.workerID, event.IsActive)
	}
}

// CountNeighbors is equal before and after CompleteTasks.
func (task *Task) CountNeighbors() int {
	if task.NeedsCompletion() {
		return task.list.CountNeighbors()
	}
	return len(task.Neighbors)
}
