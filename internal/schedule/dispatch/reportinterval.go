package dispatch

import (
	"cmp"
	"slices"
	"time"
)

// With thousands of small workers, the servers spend most of their time on packets: a task, a report and their TCP
// acknowledgments for each call. So while every run has a long queue, workers collect their reports for an interval,
// and prefetched tasks keep the slots busy meanwhile. journal/collected-reports.md has the measurements.
const (
	// The interval is at most 1/reportIntervalsPerLatency of the mean latency, so that the tasks of a deep prefetch
	// outlast it. A worker that crashes loses the results of one interval, and a pause takes one interval longer.
	reportIntervalsPerLatency = 5
	maxReportInterval         = 200 * time.Millisecond
	// Below these, the packets take less than a core, or too few reports would share one.
	minBatchingCallsPerSecond = 10_000
	minBatchingWorkerCount    = 512
	minBatchingSlotsPerWorker = 4
	// Many runs saturate the coordinator at about this rate unless reports are collected, so short queues then gain
	// nothing from prompt reports.
	maxUncollectedCallsPerSecond = 25_000
	// The fastest calls end first, so a new run's mean latency is too low until it has this many for each running call.
	minLatencySamplesPerCall = 4
	// Among hundreds of runs, the lowest mean of fewer calls would be far too low.
	minLatencySampleCount = 256
)

// ReportPolicy has the thresholds at which workers begin to collect their reports. Tests lower them.
type ReportPolicy struct {
	MinWorkerCount, MinSlotsPerWorker, MinCallsPerSecond, MinReadyStepsPerSlot int
	// From MinRoundRunCount running runs, the coordinator then works in rounds. 0 selects minManyRunCount.
	MinRoundRunCount int
}

var defaultReportPolicy = ReportPolicy{
	minBatchingWorkerCount, minBatchingSlotsPerWorker, minBatchingCallsPerSecond, minReadyStepsPerSlot, minManyRunCount,
}

// selectReportInterval returns 0 unless every running run can start its calls as waiting tasks,
// because no slot becomes free for a run that cannot. Among many runs, some always have a short queue, and the
// others take the slots that those leave. So only the sum of their queues must be long.
func (dispatcher *Dispatcher) selectReportInterval() time.Duration {
	cluster, policy := &dispatcher.statistics, cmp.Or(dispatcher.ReportPolicy, defaultReportPolicy)
	if cluster.WorkerCount < policy.MinWorkerCount || cluster.SlotCount < policy.MinSlotsPerWorker*cluster.WorkerCount {
		return 0
	}
	runs := slices.DeleteFunc(slices.Clone(dispatcher.activeRuns), func(run *Run) bool { return !run.isRunning() })
	minReadyCount, minRunReadyCount := policy.MinReadyStepsPerSlot*cluster.SlotCount, 0
	switch {
	case len(runs) < minManyRunCount:
		minRunReadyCount = policy.MinReadyStepsPerSlot * (cluster.SlotCount / max(1, len(runs)))
	case cluster.ReportInterval == 0:
		minReadyCount = cluster.SlotCount
	default: // The waiting tasks and the collected steps have left the queues.
		minReadyCount = cluster.SlotCount / 8
	}
	readyCount, cachedCount, callsPerSecond, lowestLatency := 0, 0, 0.0, time.Duration(0)
	var lowestSettledLatency, latencySum, latencyCount time.Duration
	for _, run := range runs {
		if !run.toleratesWaiting(minRunReadyCount) {
			return 0
		}
		if run.ready.ReliesOnCache() {
			cachedCount++
		}
		readyCount += run.ready.Len()
		if latency := time.Duration(run.speculation.meanLatency.Value); latency > 0 {
			callsPerSecond += float64(run.callCounts.running) / latency.Seconds()
			lowestLatency = min(cmp.Or(lowestLatency, latency), latency)
			latencySum, latencyCount = latencySum+latency, latencyCount+1
			if run.hasSettledLatency() {
				lowestSettledLatency = min(cmp.Or(lowestSettledLatency, latency), latency)
			}
		}
	}
	// If an overload has lowered the rate, a message for each report would lower it further.
	isLoadLow := int(callsPerSecond) < policy.MinCallsPerSecond && cluster.StartRateLimit == 0
	if len(runs) >= minManyRunCount && callsPerSecond >= maxUncollectedCallsPerSecond {
		minReadyCount = 0
	}
	// Among many runs, a few find a prefix cache by chance.
	if readyCount < minReadyCount || isLoadLow || cachedCount*minManyRunCount > len(runs) {
		return 0
	}
	if latencyCount >= minManyRunCount { // After a failover, the lowest of many early estimates is near 0.
		lowestLatency = latencySum / latencyCount
	}
	return min(cmp.Or(lowestSettledLatency, lowestLatency)/reportIntervalsPerLatency, maxReportInterval)
}

func (run *Run) hasSettledLatency() bool {
	minCount := max(minLatencySamplesPerCall*run.callCounts.running, minLatencySampleCount)
	return run.speculation.meanLatency.SampleCount >= float64(min(minCount, latencyWindow))
}

// toleratesWaiting reports whether the run keeps its rate if all its tasks wait at their workers.
func (run *Run) toleratesWaiting(minReadyCount int) bool {
	// A call that starts or is saved late delays no other once every remaining step is released.
	isLastRound := run.getRemainingStepCount() <= int64(run.ready.Len()+run.countCallsInFlight())
	return (run.ready.Len() >= minReadyCount || isLastRound) && !run.needsTimedStarts() && !run.hasLimitingRoute()
}

// hasLimitingRoute reports whether an endpoint needs free slots, since a waiting task counts toward its limit. One on
// loopback has those of its machine anyway, so a few slow machines end the collection for no other.
func (run *Run) hasLimitingRoute() bool {
	limitedCount := 0
	for _, route := range run.routes.List() {
		if route.IsSaturated() || route.GetLimits().MaxAssignedCount <= float64(route.CallCount) {
			if !route.IsLoopback() {
				return true
			}
			limitedCount++
		}
	}
	return 2*limitedCount > len(run.routes.List())
}
