package dispatch

import (
	"slices"
	"time"
)

// A worker notices a lost network path by itself. It cannot tell a hung server or proxy from a slow call, but the
// dispatcher can: slow calls are spread over all endpoints and workers, and are mixed with fast ones. So a call is
// stalled only if its endpoint or worker has answered none of minStalledCallCount calls, for longer than any recent
// call took, while most endpoints or workers have no such call.
// It is then canceled, and its step is repeated with the same idempotency key.
const (
	minStalledCallCount = 6
	minStallDuration    = 8 * time.Second
	// An endpoint may be this many times slower than the typical one, even before its first response.
	maxSlowLatencyRatio = 6
)

// silence is the time since an endpoint or worker last answered, without the time in which it had nothing to answer.
type silence struct {
	startTime time.Duration
	// abandonedCount counts the calls that have since timed out or stalled.
	abandonedCount int
	isStalled      bool
}

// observeStart precedes a call that joins callCount others.
func (silence *silence) observeStart(now time.Duration, callCount int) {
	if callCount+silence.abandonedCount == 0 {
		silence.startTime = now
	}
}

// measure returns the duration of the silence and the number of unanswered calls, of which callCount are in flight.
func (silence *silence) measure(now time.Duration, callCount int) (time.Duration, int) {
	if callCount += silence.abandonedCount; callCount == 0 {
		return 0, 0
	}
	return now - silence.startTime, callCount
}

func (silence *silence) exceeds(now time.Duration, callCount int, threshold time.Duration) bool {
	duration, unansweredCount := silence.measure(now, callCount)
	return callCount > 0 && unansweredCount >= minStalledCallCount && duration > threshold
}

func (run *Run) repeatStalledCalls(now, typicalLatency time.Duration) {
	var longestLatency time.Duration
	for _, route := range run.routes {
		longestLatency = max(longestLatency, route.longestLatency)
	}
	threshold, hasSilentPath := max(minStallDuration, longestLatency+longestLatency/8), false
	endpointThreshold := max(threshold, maxSlowLatencyRatio*typicalLatency)
	for _, route := range run.routes {
		hasSilentPath = hasSilentPath || route.silence.exceeds(now, route.runningCount, endpointThreshold)
	}
	for _, worker := range run.dispatcher.workers {
		hasSilentPath = hasSilentPath || worker.silence.exceeds(now, worker.busySlotCount, threshold)
	}
	if !hasSilentPath || typicalLatency == 0 {
		return
	}
	// An age below the threshold also counts the holders of slow calls that began a little later.
	unusualAge := max(threshold/2, longestLatency+longestLatency/16)
	calls, endpointCount, workerCount := run.listOverdueCalls(now, silentLatencies*typicalLatency, unusualAge)
	for _, call := range calls {
		endpoint, worker := call.endpoint, call.worker
		mayBeQueued := endpoint.lastAnsweredID < uint64(call.id) || endpoint.limits.HasQueue
		if endpoint.silence.exceeds(now, endpoint.runningCount, endpointThreshold) && len(run.routes) > 1 &&
			(endpoint.silence.isStalled || 2*endpointCount <= len(run.routes)) && run.hasHealthyRoute {
			endpoint.silence.isStalled = true
			endpoint.silence.abandonedCount++
			run.repeatCall(now, call)
		} else if worker.silence.exceeds(now, worker.busySlotCount, threshold) &&
			(worker.silence.isStalled || 2*workerCount <= len(run.dispatcher.workers) && !mayBeQueued) {
			worker.silence.isStalled = true
			run.dispatcher.suspendWorker(now, worker, getSuspensionAfter(threshold))
			run.repeatCall(now, call)
		}
	}
}

// listOverdueCalls returns the running calls that hold a lease and are older than minAge. It
// also counts the endpoints and the workers that have a call that has run for longer than threshold.
func (run *Run) listOverdueCalls(now, minAge, threshold time.Duration) (calls []*call, endpointCount, workerCount int) {
	endpoints, workers := map[*endpoint]bool{}, map[*worker]bool{}
	for _, worker := range run.dispatcher.workers {
		for _, call := range worker.calls {
			age := now - call.startTime
			if call.run != run || call.endpoint == nil || call.state != callRunning || age < max(minAge, minSilence) {
				continue
			}
			// A probe must have time to succeed at the latency of its own endpoint.
			if call.kind == kindOrdinary && float64(age) >= silentLatencies*call.endpoint.meanLatency.Value {
				calls = append(calls, call)
			}
			if age > threshold && !call.isWaiting {
				endpoints[call.endpoint], workers[worker] = true, true
			}
		}
	}
	slices.SortFunc(calls, compareCallIDs)
	return calls, len(endpoints), len(workers)
}

func (run *Run) repeatCall(now time.Duration, stalled *call) {
	run.cancelCall(stalled)
	run.statistics.LastError = "a model URL or a worker has stopped answering; its calls are being repeated elsewhere"
	run.recordFailure(now, stalled, run.statistics.LastError)
	run.enqueueStep(stalled.Agent)
}
