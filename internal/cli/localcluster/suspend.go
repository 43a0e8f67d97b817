package localcluster

// SuspendWorkers makes the workers save their calls in flight and exit, which they can do while this process is
// stopped. It does not wait for them. After resume, each is replaced as soon as it has exited.
func (cluster *Cluster) SuspendWorkers() (resume func()) {
	resumed := make(chan struct{})
	for _, worker := range cluster.Workers {
		worker.mutex.Lock()
		worker.current.resumed = resumed
		worker.current.terminate()
		worker.mutex.Unlock()
	}
	return func() { close(resumed) }
}
