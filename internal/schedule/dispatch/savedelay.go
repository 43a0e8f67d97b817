package dispatch

import "time"

// A commit costs the servers as much CPU time as several calls do. While more steps are queued than can start, a
// saved step fills no slot, so its commit may wait for others. journal/step-latency.md has the measurements.
const (
	// maxSaveDelay is below commitTimeout, so the result of a lost worker is saved before its step is requeued.
	maxSaveDelay = 10 * time.Millisecond
	// The delay is at most 1/saveDelaysPerBacklog of the time for which the queue keeps the slots busy.
	saveDelaysPerBacklog = 32
)

// GetSaveDelay returns the time by which commits may be delayed without idling a slot. It follows Decide.
func (dispatcher *Dispatcher) GetSaveDelay() time.Duration {
	if dispatcher.statistics.ReportInterval > 0 {
		return min(dispatcher.statistics.ReportInterval, maxSaveDelay)
	}
	return dispatcher.saveDelay
}

// updateSaveDelay raises the delay only in a full pass.
func (dispatcher *Dispatcher) updateSaveDelay() {
	if dispatcher.isFullPass {
		dispatcher.saveDelay = maxSaveDelay
	}
	for _, run := range dispatcher.changedRuns {
		if dispatcher.saveDelay > 0 && run.isRunning() {
			dispatcher.saveDelay = min(dispatcher.saveDelay, run.getSaveDelay())
		}
	}
}

func (run *Run) getSaveDelay() time.Duration {
	// With a prefix cache, the step that a commit releases should start first, while its agent is cached.
	runningCount := max(run.callCounts.running, 1)
	if run.ready.Len() <= runningCount || run.ready.ReliesOnCache() {
		return 0
	}
	backlog := float64(run.ready.Len()-runningCount) / float64(runningCount) * run.speculation.meanLatency.Value
	return time.Duration(min(backlog/saveDelaysPerBacklog, float64(maxSaveDelay)))
}
