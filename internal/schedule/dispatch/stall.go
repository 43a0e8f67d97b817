package dispatch

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// A worker notices a lost network path by itself. It cannot tell a hung server or proxy from a slow call, but the
// dispatcher can: slow calls are spread over all endpoints and workers, and are mixed with fast ones. So a call is
// stalled only if its endpoint or worker has answered none of several calls, for longer than any recent
// call took, while most endpoints or workers have no such call.
// It is then canceled, and its step is repeated with the same idempotency key. The calls
// may still be slow steps that share a worker, so the others follow only if the first repeat overtakes them.
const (
	healthCheckInterval = 100 * time.Millisecond
	// A check takes about 4 µs for each run.
	healthCheckIntervalPerRun = 400 * time.Microsecond
	maxHealthChecksPerLatency = 16
	minStallDuration          = 8 * time.Second
	// An endpoint may be this many times slower than the typical one, even before its first response.
	maxSlowLatencyRatio = 6
)

// shiftRotation must be called after an agent's first call has started. Strict rotation would give each of N workers
// every Nth agent, and agent files often repeat roles at such an interval. So one worker is skipped after some rounds.
// The parity of the round's bits selects them, since that sequence has no period.
func shiftRotation(started routing.Placement) {
	round, next := started.Worker.BusySlotCount, started.PeekWorker(false)
	if next != nil && next != started.Worker && next.BusySlotCount == round && bits.OnesCount(uint(round))%2 == 1 {
		started.SkipWorker(next)
	}
}

// countStartedCalls leaves out prefetched tasks, which the model has not received.
func (worker *worker) countStartedCalls() int { return worker.BusySlotCount - len(worker.waiting) }

// countUnansweredCalls is countStartedCalls without the calls of other runs whose endpoints may just be slow.
func (run *Run) countUnansweredCalls(now time.Duration, silent *worker) int {
	count := silent.countStartedCalls()
	for _, call := range silent.calls {
		if call.run == run || call.endpoint == nil || call.isWaiting || !call.state.occupiesSlot() {
			continue
		}
		latency := call.endpoint.GetLongestLatency()
		if latency == 0 || now-silent.ResponseGap.StartTime <= latency+latency/8 {
			count--
		}
	}
	return count
}

// stallTrial is the latest step that was repeated to test whether a stall is real.
type stallTrial struct {
	world.AgentStep
	gap       *routing.ResponseGap
	startTime time.Duration
}

// admitRepeat reports whether a stalled call of the gap may be repeated, either as the trial or after it.
func (run *Run) admitRepeat(now time.Duration, stalled *call, gap *routing.ResponseGap) bool {
	switch trial := &run.stallTrial; {
	case gap.IsStalled:
	case trial.gap == nil || max(trial.gap.StartTime, gap.StartTime) > trial.startTime:
		*trial = stallTrial{stalled.AgentStep, gap, now}
		return true
	default:
		// The trial may hang as well, on a worker that has failed since.
		gap.IsStalled = run.getNextStep(trial.Agent) > trial.Step
		return gap.IsStalled || stalled.AgentStep == trial.AgentStep
	}
	return true
}

func (run *Run) repeatStalledCalls(now, typicalLatency time.Duration, silentWorkers []*worker) {
	threshold, longestLatency := run.getStallThreshold()
	hasLongGap := false
	endpointThreshold := max(threshold, maxSlowLatencyRatio*typicalLatency)
	for _, route := range run.routes.List() {
		hasLongGap = hasLongGap || route.ResponseGap.Exceeds(now, route.RunningCount, endpointThreshold)
	}
	unansweredCounts := map[*worker]int{}
	for _, worker := range silentWorkers {
		unansweredCounts[worker] = run.countUnansweredCalls(now, worker)
		hasLongGap = hasLongGap || worker.ResponseGap.Exceeds(now, unansweredCounts[worker], threshold)
	}
	if !hasLongGap || typicalLatency == 0 {
		return
	}
	// unusualAge is below threshold, so that slow calls that began a little later count as evidence too.
	unusualAge := max(threshold/2, longestLatency+longestLatency/16)
	minAge := max(routing.OverdueLatencyCount*typicalLatency, routing.MinOverdueTime)
	calls, endpointCount, workerCount := run.listOverdueCalls(now, minAge, unusualAge)
	routeCount, areWorkersFew := len(run.routes.List()), 2*workerCount <= len(run.dispatcher.workers)
	for _, call := range calls {
		endpoint, worker := call.endpoint, call.worker
		mayBeQueued := !endpoint.HasAnsweredFrom(uint64(call.id)) || endpoint.GetLimits().HasQueue
		// Until an agent has succeeded, longestLatency does not cover it, and it may just be slower than the others.
		// Rotation can put all such agents on one endpoint, but does not select the agents of later probes.
		isUnexplained := run.agents[call.Agent].HasSucceeded || now-call.startTime > defaultTimeout
		isProbe := call.startTime > endpoint.ResponseGap.StartTime+minAge
		isEndpointStalled := endpoint.ResponseGap.Exceeds(now, endpoint.RunningCount, endpointThreshold) &&
			(endpoint.ResponseGap.IsStalled || (isUnexplained || isProbe) && 2*endpointCount <= routeCount ||
				isProbe && run.hasOpenBreaker(endpoint)) && run.routes.HasHealthyRoute()
		// Because of shiftRotation, a worker's first agents are all slow only by chance.
		hasNeverSucceeded := worker.lastSuccess.endpoint == nil
		isWorkerStalled := worker.ResponseGap.Exceeds(now, unansweredCounts[worker], threshold) &&
			(worker.ResponseGap.IsStalled || (isUnexplained || hasNeverSucceeded) && areWorkersFew && !mayBeQueued)
		gap := &worker.ResponseGap
		if isEndpointStalled {
			gap = &endpoint.ResponseGap
		}
		isRepeated := (isEndpointStalled || isWorkerStalled) && run.admitRepeat(now, call, gap)
		if !isRepeated {
			continue
		}
		gap.AbandonedCount++
		party := "worker " + worker.name
		if route, ok := run.routes.FindRoute(endpoint); ok && isEndpointStalled {
			party = fmt.Sprintf("model.urls[%d]", route.URLIndex)
		} else if !isEndpointStalled {
			endpoints := run.routes.ListEndpointsFrom(&worker.Worker)
			run.suspendPaths(now, worker, endpoints, routing.GetSuspensionAfter(threshold))
		}
		run.repeatCall(now, call, party+" has stopped answering; its calls are being repeated elsewhere")
	}
}

// listOverdueCalls returns the running calls that hold a lease and are older than minAge. It
// also counts the endpoints and the workers that have a call that has run for longer than threshold.
func (run *Run) listOverdueCalls(now, minAge, threshold time.Duration) (calls []*call, endpointCount, workerCount int) {
	endpoints, workers := map[*routing.Endpoint]bool{}, map[*worker]bool{}
	for _, call := range run.calls {
		age := now - call.startTime
		if call.endpoint == nil || call.state != callRunning || age < minAge {
			continue
		}
		// A probe must have time to succeed at the latency of its own endpoint.
		if call.kind == kindOrdinary && float64(age) >= routing.OverdueLatencyCount*call.endpoint.GetMeanLatency() {
			calls = append(calls, call)
		}
		if age > threshold && !call.isWaiting {
			endpoints[call.endpoint], workers[call.worker] = true, true
		}
	}
	slices.SortFunc(calls, compareCallIDs)
	return calls, len(endpoints), len(workers)
}

func (run *Run) repeatCall(now time.Duration, stalled *call, cause string) {
	run.cancelCall(stalled)
	run.statistics.LastError = cause
	run.recordFailure(now, stalled, cause)
	run.enqueueStep(stalled.Agent)
}

// listSilentWorkers lists each worker with a long gap under the runs whose calls it holds.
func (dispatcher *Dispatcher) listSilentWorkers(now time.Duration) map[*Run][]*worker {
	silent := map[*Run][]*worker{}
	for _, worker := range dispatcher.workers {
		if !worker.ResponseGap.Exceeds(now, worker.countStartedCalls(), minStallDuration) {
			continue
		}
		for _, call := range worker.calls {
			if listed := silent[call.run]; len(listed) == 0 || listed[len(listed)-1] != worker {
				silent[call.run] = append(listed, worker)
			}
		}
	}
	return silent
}

// checkEndpoints updates the conditions of all endpoints, and repeats stalled calls.
func (dispatcher *Dispatcher) checkEndpoints(now time.Duration) {
	if now < dispatcher.getHealthCheckTime() {
		return
	}
	silentWorkers := dispatcher.listSilentWorkers(now)
	var lowestLatency time.Duration
	var running []*Run
	hasReadySteps := map[*routing.Table]bool{}
	visitRuns(dispatcher.activeRuns, func(run *Run) {
		if run.isRunning() {
			running, hasReadySteps[run.routes] = append(running, run), run.ready.Len() > 0
			typicalLatency := run.routes.GetTypicalLatency()
			run.routes.CheckHealth(now, typicalLatency, run.ready.GetNextMoveTime())
			run.repeatStalledCalls(now, typicalLatency, silentWorkers[run])
			run.checkWindows(now, typicalLatency)
			lowestLatency = min(cmp.Or(lowestLatency, math.MaxInt64), max(1, typicalLatency))
		}
	})
	routing.CheckIsolations(now, hasReadySteps)
	dispatcher.preemptHungCalls(now, running)
	dispatcher.statistics.ReportInterval = dispatcher.selectReportInterval()
	dispatcher.nextHealthCheckTime = now + max(healthCheckInterval, lowestLatency/maxHealthChecksPerLatency,
		time.Duration(len(running))*healthCheckIntervalPerRun)
}

// needsHealthCheck reports whether nextHealthCheckTime is a deadline.
func (run *Run) needsHealthCheck() bool {
	return run.isRunning() && ((len(run.routes.List()) > 1 || run.callCounts.running > 0) && run.ready.Len() > 0 ||
		len(run.routes.List()) > 1 && len(run.retries.delayedAgents) > 0 ||
		run.callCounts.running > 0 && max(len(run.routes.List()), len(run.dispatcher.workers)) > 1)
}
