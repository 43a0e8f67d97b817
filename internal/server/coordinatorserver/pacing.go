package coordinatorserver

import (
	"time"

	"outstep/internal/schedule/dispatch"
)

// A message costs the coordinator as much CPU time as several calls do, in system calls and wakeups. So at a high call
// rate, each side of a session waits between its messages. journal/coordinator-cost.md has the measurements.
const (
	// Messages are paced after a ratePeriod with minPacedCallsPerSecond, below which they take less than a core.
	ratePeriod             = 100 * time.Millisecond
	minPacedCallsPerSecond = 25_000
	// A task and its report together wait for one interval on average. By Little's law, a share of
	// rate * intervalPerSlot of the slots is then idle: 2.5% at 100,000 calls/s, unless waiting tasks fill them.
	intervalPerSlot = 250 * time.Nanosecond
	// minMessageInterval is the resolution of Go's timers in an idle process.
	minMessageInterval = time.Millisecond
	// If a session has fewer than minCallsPerInterval, its timers cost more than the few messages that they save.
	minCallsPerInterval = 0.25
)

// While workers collect their reports, no slot waits for a message between servers either. So feeds and relays send
// this many batches in a report interval. journal/collected-reports.md has the measurements.
const feedBatchesPerReportInterval, relayBatchesPerReportInterval = 2, 20

// The loop then also collects its events, and makes this many decisions in a report interval.
const decisionsPerReportInterval = 40

// messagePacer selects the least interval between two messages in one direction of a session.
type messagePacer struct {
	periodStartTime time.Duration
	periodCallCount int
	// callsPerSecond is that of the previous period.
	callsPerSecond float64
}

func (pacer *messagePacer) countCalls(now time.Duration, callCount int) {
	if elapsed := now - pacer.periodStartTime; elapsed >= ratePeriod {
		*pacer = messagePacer{periodStartTime: now, callsPerSecond: float64(pacer.periodCallCount) / elapsed.Seconds()}
	}
	pacer.periodCallCount += callCount
}

// getInterval returns 0 unless every run has a backlog, since maxSaveDelay is 0 otherwise. A session keeps its
// interval until its next task, so the end of a backlog delays a task, a report or a barrier by at most one interval.
func (pacer *messagePacer) getInterval(cluster dispatch.Statistics, maxSaveDelay time.Duration) time.Duration {
	interval := min(time.Duration(cluster.SlotCount)*intervalPerSlot, maxSaveDelay/2)
	if pacer.callsPerSecond < minPacedCallsPerSecond || interval < minMessageInterval ||
		pacer.callsPerSecond*interval.Seconds() < minCallsPerInterval*float64(cluster.WorkerCount) {
		return 0
	}
	return interval
}
