package dispatch

import (
	"slices"
	"time"
)

const (
	// MaxReportDelay is the time for which the caller may hold a success report under CanDeferReports.
	MaxReportDelay = 2 * time.Millisecond
	// The delay counts toward a call's measured latency, of which it must be a negligible part.
	minDeferredLatency = 32 * MaxReportDelay
)

// CanDeferReports reports whether no step waits for a slot or a result. It follows Decide.
func (dispatcher *Dispatcher) CanDeferReports() bool {
	return !slices.ContainsFunc(dispatcher.activeRuns, func(run *Run) bool {
		return !run.isRunning() || run.ready.Len() > 0 || run.callCounts.speculative > 0 ||
			run.speculation.meanLatency.Value < float64(minDeferredLatency)
	})
}
