package dispatch

import (
	"slices"
	"time"

	"outstep/internal/schedule/routing"
)

// A slot that is refilled only after its report arrives is idle for one round
// trip per call. So a full worker is sent further tasks, which wait there in
// order and start the moment a call ends. journal/prefetch.md has the gains.
const (
	// A waiting task cannot move to a worker that becomes free sooner. That costs nothing
	// while the queue outlasts the slowest call, taken as this many mean latencies.
	minReadyStepsPerSlot = 8
	// Under a cache, waiting tasks cost up to 2% through misses, and 30% on one-slot workers.
	// A round trip of 2 ms costs more than 2% only below this mean latency.
	maxCachedPrefetchLatency = 100 * time.Millisecond

	// Below maxShortLatency, a round trip under load takes about half a call, so more tasks wait. On a worker of
	// minLargeSlotCount slots they wait for half a mean latency whatever the tail, so a shorter queue suffices.
	maxShortLatency           = 50 * time.Millisecond
	minLargeSlotCount         = 64
	minShortReadyStepsPerSlot = 2
	// Several runs prefetch only if the mean round trip would idle the slots for minDistantIdleShare of the time.
	// From minDeepIdleShare, a worker's prefetch is deep. A busy machine can explain minDistantRoundTripTime.
	minDistantIdleShare, minDeepIdleShare = 0.02, 0.04
	minDistantRoundTripTime               = 50 * time.Millisecond
)

func (run *Run) needsDeepPrefetch() bool {
	cluster, latency := &run.dispatcher.statistics, run.speculation.meanLatency.Value
	return run.dispatcher.statistics.ReportInterval > 0 || cluster.SlotCount >= minLargeSlotCount*cluster.WorkerCount &&
		0 < latency && latency < float64(maxShortLatency) && !run.ready.ReliesOnCache()
}

// isDistant reports whether a round trip of this length idles a slot for over idleShare of its time.
func (run *Run) isDistant(roundTripTime time.Duration, idleShare float64) bool {
	latency := run.speculation.meanLatency.Value
	return roundTripTime >= minDistantRoundTripTime && 0 < latency && idleShare*latency < float64(roundTripTime)
}

// allowsSharedPrefetch is part of a full pass. No slot becomes free for a run that takes no waiting task, so all must.
func (dispatcher *Dispatcher) allowsSharedPrefetch() bool {
	meanRoundTripTime := dispatcher.roundTripTimeSum / time.Duration(max(1, dispatcher.statistics.SlotCount))
	isDistant := func(run *Run) bool { return run.isRunning() && run.isDistant(meanRoundTripTime, minDistantIdleShare) }
	needsFreeSlots := func(run *Run) bool { return run.isRunning() && !run.canPrefetch() }
	return meanRoundTripTime >= minDistantRoundTripTime && slices.ContainsFunc(dispatcher.activeRuns, isDistant) &&
		!slices.ContainsFunc(dispatcher.activeRuns, needsFreeSlots)
}

// needsShortQueuePrefetch is part of a full pass. If the round trips would idle many slots, several runs prefetch
// while only the sum of their queues is long. The workers must be large, so that no task waits for one slow call.
func (dispatcher *Dispatcher) needsShortQueuePrefetch(wasActive bool) bool {
	cluster := &dispatcher.statistics
	meanRoundTripTime := dispatcher.roundTripTimeSum / time.Duration(max(1, cluster.SlotCount))
	if meanRoundTripTime < minDistantRoundTripTime || dispatcher.shares.runCount < 2 ||
		cluster.SlotCount < routing.SlotsPerPrefetchedTask*cluster.WorkerCount {
		return false
	}
	readyCount := 0
	for _, run := range dispatcher.activeRuns {
		switch {
		case !run.isRunning():
		case !run.allowsUntimedStarts() || run.ready.ReliesOnCache():
			return false
		case run.isDistant(meanRoundTripTime, minDeepIdleShare):
			readyCount += run.ready.Len()
		}
	}
	// The waiting tasks have left the queues.
	return readyCount >= cluster.SlotCount || wasActive && readyCount >= cluster.SlotCount/8
}

// allowsPrefetch is false if another run depends on when calls start.
func (dispatcher *Dispatcher) allowsPrefetch() bool {
	return dispatcher.statistics.ReportInterval > 0 || dispatcher.unpausedCount == 1 || dispatcher.shares.allowsPrefetch
}

// canPrefetch is false if a limit depends on when calls start. Budgets
// do not, because they count a task from its assignment.
func (run *Run) canPrefetch() bool {
	if run.dispatcher.statistics.ReportInterval > 0 {
		return !run.needsTimedStarts()
	}
	if run.dispatcher.shares.prefetchesShortQueues {
		return run.allowsUntimedStarts()
	}
	cluster := &run.dispatcher.statistics
	if run.ready.ReliesOnCache() && (cluster.SlotCount < routing.SlotsPerPrefetchedTask*cluster.WorkerCount ||
		run.speculation.meanLatency.Value > float64(maxCachedPrefetchLatency)) {
		return false
	}
	minReadyCount := minReadyStepsPerSlot * cluster.SlotCount
	if run.needsDeepPrefetch() {
		minReadyCount = minShortReadyStepsPerSlot * cluster.SlotCount
	}
	return run.ready.Len()*max(1, run.dispatcher.shares.runCount) >= minReadyCount && run.allowsUntimedStarts()
}

func (run *Run) needsTimedStarts() bool { return run.limiter.HasLimit() || run.bypass.needsFreeSlots }

func (run *Run) allowsUntimedStarts() bool {
	return !run.needsTimedStarts() && !run.routes.HasSaturatedRoute()
}

// startWaitingCall mirrors what a worker did when a running call ended, so that ages exclude the wait.
func (dispatcher *Dispatcher) startWaitingCall(now time.Duration, worker *worker) {
	if len(worker.waiting) > 0 {
		dispatcher.endWait(now, worker.waiting[0])
		worker.removeWaitingCall(worker.waiting[0])
	}
}

// removeWaitingCall moves only the calls before removed, which are few.
func (worker *worker) removeWaitingCall(removed *call) {
	copy(worker.waiting[1:], worker.waiting[:slices.Index(worker.waiting, removed)])
	worker.waiting[0], worker.waiting = nil, worker.waiting[1:]
}

func (dispatcher *Dispatcher) endWait(now time.Duration, started *call) {
	dispatcher.admitCall(now, started)
	started.startTime, started.isWaiting = now, false
	if started.endpoint != nil {
		started.endpoint.RunningCount++
	}
}
