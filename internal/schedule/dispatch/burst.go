package dispatch

import "time"

// A run's agents, queues and keys leave the CPU caches if many runs take turns call by call, and each of its saved
// steps then needs a message of its own. So a selected run starts a burst of calls, and afterward waits until the
// others have caught up. journal/many-active-runs.md has the measurements.
const (
	maxBurstLength = 256
	// Among minManyRunCount runs, a burst has half of a run's equal share of the slots. It then delays another
	// run by a small part of a latency. Among fewer, it has a quarter, and only while every run has a long queue.
	minManyRunCount = 16
	// A burst is at most 1/burstsPerGroupShare of the calls of a group that competes with others.
	burstsPerGroupShare = 16
)

// startBurst gives run the next remainingCount starts.
type startBurst struct {
	run            *Run
	remainingCount int
}

func (dispatcher *Dispatcher) countBurstStart(run *Run) {
	if burst := &dispatcher.burst; burst.run == run && burst.remainingCount > 0 {
		burst.remainingCount--
		return
	}
	runCount, length := max(1, dispatcher.shares.runCount), 0
	if cluster := &dispatcher.statistics; runCount >= minManyRunCount {
		length = cluster.SlotCount / runCount / 2
	} else if cluster.ReportInterval > 0 {
		length = cluster.SlotCount / runCount / 4
	}
	if len(dispatcher.queue.groups) > 1 {
		length = min(length, run.group.runningCount/burstsPerGroupShare)
	}
	dispatcher.burst = startBurst{run, min(length, maxBurstLength) - 1}
}

// continuesBurst is false once a run of the same group has a higher priority and a ready step.
func (dispatcher *Dispatcher) continuesBurst(now time.Duration, isPrefetch bool) bool {
	burst := &dispatcher.burst
	if burst.remainingCount <= 0 {
		return false
	}
	lanes := burst.run.group.lanes
	return len(lanes) > 0 && lanes[0].runs[0].priority <= burst.run.priority && burst.run.canStartCall(now, isPrefetch)
}
