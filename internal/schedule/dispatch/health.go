package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/numeric"
)

const (
	healthCheckInterval = 100 * time.Millisecond

	// An endpoint is failing after this many failures without a response in between.
	endpointFailureThreshold = 3
	// An endpoint is silent after minSilence and silentLatencies typical latencies without
	// a response, if a typical endpoint would have given silentResponseCount responses.
	minSilence                           = 250 * time.Millisecond
	silentLatencies, silentResponseCount = 2, 16
	// An endpoint is slow from slowLatencyRatio times the typical latency down to recoveredLatencyRatio.
	// A lower ratio would catch an endpoint with a cold cache, which only calls can warm.
	slowLatencyRatio, recoveredLatencyRatio = 3, 2
	minSlowLatency                          = 25 * time.Millisecond
	// A machine keeps its agents until its model has been slow for this long. A pause of the worker is shorter.
	minSlowModelDuration = 2 * time.Second
	// An endpoint's mean latency covers between these numbers of calls.
	minLatencySamples, maxLatencySamples = 8, 32

	minProbeInterval, maxProbeInterval = 250 * time.Millisecond, 30 * time.Second
)

type condition uint8

const (
	conditionHealthy condition = iota
	// conditionSlow gets the calls that no healthy endpoint can take.
	conditionSlow
	// conditionDown, which is failing or silent, gets only probes.
	conditionDown
)

// health compares an endpoint with the others of a run. It never stops a run's last endpoints.
type health struct {
	condition               condition
	silence                 silence
	consecutiveFailureCount int
	// meanLatency, in nanoseconds, leaves out idle steps. longestLatency is a decaying maximum.
	meanLatency    numeric.RunningMean
	longestLatency time.Duration
	nextProbeTime  time.Duration
	// meanModelLatency is meanLatency without fetches and round trips. It was last typical at fastModelTime.
	meanModelLatency numeric.RunningMean
	fastModelTime    time.Duration
	// lastAnsweredID is that of the newest call that succeeded.
	lastAnsweredID uint64
}

// observeOutcome reports whether the endpoint's condition may have changed.
func (health *health) observeOutcome(
	now time.Duration, end *admission.End, callID uint64, modelLatency time.Duration,
) bool {
	switch end.Outcome {
	case pb.Outcome_OUTCOME_CANCELED, pb.Outcome_OUTCOME_INPUT_UNAVAILABLE:
		return false
	case pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_FAILED:
		if end.HasTimedOut {
			health.silence.abandonedCount++
		}
		health.consecutiveFailureCount++
		return health.consecutiveFailureCount == endpointFailureThreshold
	case pb.Outcome_OUTCOME_SUCCEEDED:
		if end.IsStartTimeKnown {
			health.lastAnsweredID = max(health.lastAnsweredID, callID)
			health.addLatency(now-end.StartTime, modelLatency)
		}
	}
	health.silence, health.consecutiveFailureCount = silence{startTime: now}, 0
	return health.condition == conditionDown
}

func (health *health) addLatency(latency, modelLatency time.Duration) {
	const idleLatencyShare, longestLatencySamples = 1.0 / 32, 1 << 14
	if float64(latency) < idleLatencyShare*health.meanLatency.Value && health.condition != conditionSlow {
		return
	}
	health.longestLatency = max(latency, health.longestLatency-health.longestLatency/longestLatencySamples)
	if health.condition == conditionSlow {
		health.meanLatency.AddSample(float64(latency), minLatencySamples) // probes are rare
		health.meanModelLatency.AddSample(float64(modelLatency), minLatencySamples)
	} else {
		health.meanLatency.AddSample(float64(latency), maxLatencySamples)
		health.meanModelLatency.AddSample(float64(modelLatency), maxLatencySamples)
	}
}

// isHealthy is false while the endpoint's agents should move to other endpoints, instead of waiting for it.
func (route route) isHealthy() bool {
	return route.condition == conditionHealthy || !route.run.hasHealthyRoute
}

// isOpen reports whether a call can start now on a free slot, or with isPrefetch, as a waiting task.
func (route route) isOpen(now time.Duration, isPrefetch bool) bool {
	return route.canStartCall(now, isPrefetch) &&
		(route.isHealthy() || route.condition == conditionSlow && !isPrefetch && !route.hasBetterRoute(now))
}

func (slow route) hasBetterRoute(now time.Duration) bool {
	return slices.ContainsFunc(slow.run.routes, func(other route) bool {
		return other.condition == conditionHealthy && other.canStartCall(now, false) &&
			(!other.isSaturated() || other.callCount <= slow.callCount)
	})
}

// checkEndpoints updates the conditions of all endpoints, and repeats stalled calls.
func (dispatcher *Dispatcher) checkEndpoints(now time.Duration) {
	if now < dispatcher.nextHealthCheckTime {
		return
	}
	dispatcher.nextHealthCheckTime = now + healthCheckInterval
	for _, run := range dispatcher.activeRuns {
		if run.isRunning() {
			typicalLatency := run.getTypicalLatency()
			run.checkRoutes(now, typicalLatency)
			run.repeatStalledCalls(now, typicalLatency)
		}
	}
}

// needsHealthCheck reports whether nextHealthCheckTime is a deadline.
func (run *Run) needsHealthCheck() bool {
	return run.isRunning() && (len(run.routes) > 1 && run.ready.count > 0 ||
		run.callCounts.running > 0 && max(len(run.routes), len(run.dispatcher.workers)) > 1)
}

// getTypicalLatency returns the lower median of the endpoints' mean latencies, or 0.
func (run *Run) getTypicalLatency() time.Duration {
	var latencies []time.Duration
	for _, route := range run.routes {
		if route.meanLatency.SampleCount >= minLatencySamples {
			latencies = append(latencies, time.Duration(route.meanLatency.Value))
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

func (run *Run) checkRoutes(now, typicalLatency time.Duration) {
	run.hasHealthyRoute, run.dueProbes = false, run.dueProbes[:0]
	run.hasSaturatedRoute = slices.ContainsFunc(run.routes, route.isSaturated)
	if len(run.routes) < 2 {
		return
	}
	for _, route := range run.routes {
		previous := route.condition
		route.condition = route.getCondition(now, typicalLatency)
		if time.Duration(route.meanModelLatency.Value) <= max(slowLatencyRatio*typicalLatency, minSlowLatency) {
			route.fastModelTime = now
		}
		if route.condition == conditionSlow && route.isNeededByHolders(now) {
			route.condition = conditionHealthy
		}
		switch {
		case route.condition == conditionHealthy:
			run.hasHealthyRoute = run.hasHealthyRoute || route.runningCount > 0 || route.pool.peek() != nil ||
				route.pool.scope == scopeCluster
		case previous == conditionHealthy:
			route.scheduleProbe(now)
		case now >= route.nextProbeTime:
			run.dueProbes = append(run.dueProbes, route)
		}
	}
}

// isNeededByHolders is true for a loopback endpoint while moves are paced, or lately were. Avoiding it would stop the
// agents that its machine holds, and its probes would be moves, whose fetches would keep it looking slow.
// It is false once the model itself stays slow, since those agents would then set the rate of the whole run.
func (route route) isNeededByHolders(now time.Duration) bool {
	moveTime := route.run.movePacer.nextMoveTime
	return route.pool.scope == scopeMachine && moveTime != 0 && now < moveTime+maxProbeInterval &&
		now < route.fastModelTime+minSlowModelDuration
}

func (endpoint *endpoint) getCondition(now, typicalLatency time.Duration) condition {
	duration, callCount := endpoint.silence.measure(now, endpoint.runningCount)
	expectedLatency := max(typicalLatency, time.Duration(endpoint.meanLatency.Value))
	isSilent := typicalLatency > 0 && duration > max(minSilence, silentLatencies*expectedLatency) &&
		float64(duration)*float64(callCount) > silentResponseCount*float64(expectedLatency)
	slowLatency := slowLatencyRatio * typicalLatency
	if endpoint.condition != conditionHealthy {
		slowLatency = recoveredLatencyRatio * typicalLatency
	}
	switch {
	case isSilent || endpoint.consecutiveFailureCount >= endpointFailureThreshold:
		return conditionDown
	case endpoint.meanLatency.SampleCount >= minLatencySamples && expectedLatency > max(slowLatency, minSlowLatency):
		return conditionSlow
	default:
		return conditionHealthy
	}
}

// scheduleProbe backs off exponentially, since the interval is the time for which the endpoint has been down.
func (endpoint *endpoint) scheduleProbe(now time.Duration) {
	interval := 2 * time.Duration(endpoint.meanLatency.Value)
	if endpoint.condition == conditionDown {
		interval, _ = endpoint.silence.measure(now, endpoint.runningCount)
		excessCount := min(max(0, endpoint.consecutiveFailureCount-endpointFailureThreshold), 4)
		interval = max(interval/2, minProbeInterval<<excessCount)
	}
	endpoint.nextProbeTime = now + min(max(interval, minProbeInterval), maxProbeInterval)
}

// findProbe returns the index in dueProbes of an endpoint that can start a call, or -1.
func (run *Run) findProbe(now time.Duration, isPrefetch bool) int {
	return slices.IndexFunc(run.dueProbes, func(due route) bool { return due.canStartCall(now, isPrefetch) })
}

// takeProbe returns a free slot at an avoided endpoint that is due for a call.
func (run *Run) takeProbe(now time.Duration, isPrefetch bool) (placement, bool) {
	index := run.findProbe(now, isPrefetch)
	if index < 0 {
		return placement{}, false
	}
	route := run.dueProbes[index]
	run.dueProbes = slices.Delete(run.dueProbes, index, index+1)
	route.scheduleProbe(now)
	return placement{route, route.pool.take(isPrefetch)}, true
}
