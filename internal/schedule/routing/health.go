package routing

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/numeric"
)

const (
	// A Retry-After above maxSharedRetryAfter stops the other steps for one second per consecutive
	// rejection, up to that limit. They then test whether it concerns them.
	maxSharedRetryAfter = time.Minute
	// An endpoint is unresponsive after a ResponseGap of MinOverdueTime and of OverdueLatencyCount typical
	// latencies, if a typical endpoint would have given missingResponseCount responses in it.
	MinOverdueTime                            = 250 * time.Millisecond
	OverdueLatencyCount, missingResponseCount = 2, 16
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

// Condition says which calls an endpoint gets.
type Condition uint8

// The conditions of an endpoint.
const (
	ConditionHealthy Condition = iota
	// ConditionSlow gets the calls that no healthy endpoint can take.
	ConditionSlow
	// ConditionDown, which is unresponsive or has an open breaker, gets only probes.
	ConditionDown
)

// health compares an endpoint with the others of a run. It never stops a run's last endpoints.
type health struct {
	condition   Condition
	ResponseGap ResponseGap
	// Any success resets rejectionCount. Only that of a call that began after them resets rejections.
	rejectionCount int
	rejections     Breaker
	hasSucceeded   bool
	// meanLatency, in nanoseconds, leaves out idle steps. longestLatency is a decaying maximum.
	meanLatency    numeric.RunningMean
	longestLatency time.Duration
	nextProbeTime  time.Duration
	// meanModelLatency is meanLatency without fetches and round trips. It was last typical at fastModelTime.
	meanModelLatency numeric.RunningMean
	fastModelTime    time.Duration
	// lastAnsweredID is that of the newest call that succeeded.
	lastAnsweredID uint64
	// An endpoint that joins a busy run answers its shortest calls first, which would make the others look slow. It is
	// not typical until warmupDuration, their longest latency, has passed since firstStartTime. That is then set to 0.
	warmupDuration, firstStartTime time.Duration
}

// GetCondition returns the result of the latest CheckHealth of any table.
func (health *health) GetCondition() Condition { return health.condition }

// IsRejecting reports whether the latest responses were all rejections.
func (health *health) IsRejecting() bool { return health.rejectionCount >= FailureThreshold }

// GetSharedRetryAfter returns the part of retryAfter that applies to other steps
// after rejectionCount consecutive rejections.
func GetSharedRetryAfter(retryAfter time.Duration, rejectionCount int) time.Duration {
	if rejectionCount < FailureThreshold {
		return 0
	}
	if retryAfter > maxSharedRetryAfter {
		return min(time.Duration(rejectionCount)*time.Second, maxSharedRetryAfter)
	}
	return retryAfter
}

// HasWorkingRoute reports whether an endpoint neither fails nor rejects all calls, and has
// answered one. With includesUntested, an endpoint that has yet to answer counts too.
func (table *Table) HasWorkingRoute(includesUntested bool) bool {
	return slices.ContainsFunc(table.routes, func(route Route) bool {
		return (route.hasSucceeded || includesUntested) && !route.IsRejecting() && !route.state.IsOpen
	})
}

// HasAnsweredRoute is HasWorkingRoute from the outcomes of the run's own calls.
func (table *Table) HasAnsweredRoute() bool {
	return slices.ContainsFunc(table.routes, func(route Route) bool {
		state := route.state
		return state.hasSucceeded && !state.IsOpen &&
			(state.series.limitsCalls || state.FailureCount < FailureThreshold)
	})
}

// GetMeanLatency returns nanoseconds, and leaves out the responses that are too fast for a model call.
func (health *health) GetMeanLatency() float64 { return health.meanLatency.Value }

// GetLongestLatency returns a slowly decaying maximum.
func (health *health) GetLongestLatency() time.Duration { return health.longestLatency }

// HasAnsweredFrom reports whether the call of this id, or a later one, has succeeded.
func (health *health) HasAnsweredFrom(callID uint64) bool { return health.lastAnsweredID >= callID }

// observeOutcome reports whether the endpoint's condition may have changed.
func (health *health) observeOutcome(
	now time.Duration, end *admission.End, callID uint64, modelLatency time.Duration,
) bool {
	switch end.Outcome {
	case pb.Outcome_OUTCOME_CANCELED, pb.Outcome_OUTCOME_INPUT_UNAVAILABLE:
		return false
	case pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_FAILED:
		if end.HasTimedOut {
			health.ResponseGap.AbandonedCount++
		}
		return false
	case pb.Outcome_OUTCOME_REJECTED:
		health.rejectionCount++
		health.rejections.AddFailure(now)
	case pb.Outcome_OUTCOME_SUCCEEDED:
		health.rejectionCount, health.hasSucceeded = 0, true
		if end.StartTime >= health.rejections.FirstTime {
			health.rejections = Breaker{}
		}
		if end.IsStartTimeKnown {
			health.lastAnsweredID = max(health.lastAnsweredID, callID)
			health.addLatency(now-end.StartTime, modelLatency)
			health.firstStartTime = cmp.Or(health.firstStartTime, end.StartTime)
			if now-health.firstStartTime >= health.warmupDuration {
				health.warmupDuration = 0
			}
		}
	}
	health.ResponseGap = ResponseGap{StartTime: now}
	return health.condition == ConditionDown
}

func (health *health) addLatency(latency, modelLatency time.Duration) {
	const idleLatencyShare, longestLatencySamples = 1.0 / 32, 1 << 14
	if float64(latency) < idleLatencyShare*health.meanLatency.Value && health.condition != ConditionSlow {
		return
	}
	health.longestLatency = max(latency, health.longestLatency-health.longestLatency/longestLatencySamples)
	if health.condition == ConditionSlow {
		health.meanLatency.AddSample(float64(latency), minLatencySamples) // probes are rare
		health.meanModelLatency.AddSample(float64(modelLatency), minLatencySamples)
	} else {
		health.meanLatency.AddSample(float64(latency), maxLatencySamples)
		health.meanModelLatency.AddSample(float64(modelLatency), maxLatencySamples)
	}
}

// GetTypicalLatency returns the lower median of the endpoints' mean latencies, or 0.
func (table *Table) GetTypicalLatency() time.Duration {
	var latencies []time.Duration
	hasWarmRoute := slices.ContainsFunc(table.routes, func(route Route) bool { return route.warmupDuration == 0 })
	for _, route := range table.routes {
		if route.meanLatency.SampleCount >= minLatencySamples && (route.warmupDuration == 0 || !hasWarmRoute) {
			latencies = append(latencies, time.Duration(route.meanLatency.Value))
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

// CheckHealth updates the conditions of the routes. typicalLatency is the result of GetTypicalLatency.
// nextMoveTime is the time until which the run keeps agents on their workers, or 0.
func (table *Table) CheckHealth(now, typicalLatency, nextMoveTime time.Duration) {
	table.hasHealthyRoute, table.dueProbes = false, table.dueProbes[:0]
	table.hasSaturatedRoute = slices.ContainsFunc(table.routes, Route.IsSaturated)
	for _, route := range table.routes {
		route.rejoinSharedPoolIfHealthy()
		route.state.isAvoided = route.state.isAvoided && len(table.routes) > 1
	}
	if len(table.routes) < 2 {
		return
	}
	for _, route := range table.routes {
		wasHealthy := route.condition == ConditionHealthy
		route.condition = route.getCondition(now, typicalLatency)
		if time.Duration(route.meanModelLatency.Value) <= max(slowLatencyRatio*typicalLatency, minSlowLatency) {
			route.fastModelTime = now
		}
		if route.condition == ConditionSlow && route.isNeededByHolders(now, nextMoveTime) {
			route.condition = ConditionHealthy
		}
		if wasHealthy && route.condition != ConditionHealthy {
			route.scheduleProbe(now)
		}
	}
	table.compareRoutes(now)
}

// compareRoutes decides which routes get only probes. A route is slow or avoided only beside a better one.
func (table *Table) compareRoutes(now time.Duration) {
	table.hasHealthyRoute = slices.ContainsFunc(table.routes, Route.IsWorking)
	hasFastRoute := slices.ContainsFunc(table.routes, func(route Route) bool {
		return route.condition == ConditionHealthy && route.IsWorking()
	})
	for _, route := range table.routes {
		if !hasFastRoute && route.IsWorking() {
			route.condition = ConditionHealthy
		}
		route.state.isAvoided = route.state.IsOpen && table.hasHealthyRoute
		if route.GetCondition() != ConditionHealthy &&
			now >= max(route.nextProbeTime, route.state.series.nextProbeTime) {
			table.dueProbes = append(table.dueProbes, route)
		}
	}
}

// isNeededByHolders exempts a slow loopback endpoint while the run limits the moves of agents between workers, or
// recently did. Avoiding the endpoint would stop the agents on its machine. Each probe would also be a move, whose
// fetch of a private value would keep the endpoint looking slow. The exemption ends once the model itself
// stays slow, since those agents would then set the rate of the whole run.
func (route Route) isNeededByHolders(now, moveTime time.Duration) bool {
	return route.shared.scope == scopeMachine && moveTime != 0 && now < moveTime+maxProbeInterval &&
		now < route.fastModelTime+minSlowModelDuration
}

func (endpoint *Endpoint) getCondition(now, typicalLatency time.Duration) Condition {
	duration, callCount := endpoint.ResponseGap.measure(now, endpoint.RunningCount)
	expectedLatency := max(typicalLatency, time.Duration(endpoint.meanLatency.Value))
	isUnresponsive := typicalLatency > 0 && duration > max(MinOverdueTime, OverdueLatencyCount*expectedLatency) &&
		float64(duration)*float64(callCount) > missingResponseCount*float64(expectedLatency)
	slowLatency := slowLatencyRatio * typicalLatency
	if endpoint.condition != ConditionHealthy {
		slowLatency = recoveredLatencyRatio * typicalLatency
	}
	switch {
	case isUnresponsive:
		return ConditionDown
	case endpoint.meanLatency.SampleCount >= minLatencySamples && expectedLatency > max(slowLatency, minSlowLatency):
		return ConditionSlow
	default:
		return ConditionHealthy
	}
}

// scheduleProbe backs off exponentially, since the interval is the time for which the endpoint has been down.
func (route Route) scheduleProbe(now time.Duration) {
	interval := 2 * time.Duration(route.meanLatency.Value)
	if route.condition == ConditionDown {
		interval, _ = route.ResponseGap.measure(now, route.RunningCount)
		interval /= 2
	}
	if route.condition != ConditionHealthy { // Otherwise the breaker of each run times its probes.
		route.nextProbeTime = now + min(max(interval, minProbeInterval), maxProbeInterval)
	}
}

// findProbe returns the index in dueProbes of an endpoint that can start a call, or -1.
func (table *Table) findProbe(now time.Duration, isPrefetch bool) int {
	return slices.IndexFunc(table.dueProbes, func(due Route) bool { return due.CanStartCall(now, isPrefetch) })
}

// HasDueProbe reports whether TakeProbe would return a slot.
func (table *Table) HasDueProbe(now time.Duration, isPrefetch bool) bool {
	return table.findProbe(now, isPrefetch) >= 0
}

// PeekProbe returns the route of TakeProbe.
func (table *Table) PeekProbe(now time.Duration, isPrefetch bool) (Route, bool) {
	if index := table.findProbe(now, isPrefetch); index >= 0 {
		return table.dueProbes[index], true
	}
	return Route{}, false
}

// TakeProbe returns a free slot at an avoided endpoint that is due for a call.
func (table *Table) TakeProbe(now time.Duration, isPrefetch bool) (Placement, bool) {
	index := table.findProbe(now, isPrefetch)
	if index < 0 {
		return Placement{}, false
	}
	route := table.dueProbes[index]
	table.dueProbes = slices.Delete(table.dueProbes, index, index+1)
	route.scheduleProbe(now)
	return Placement{route, route.pool.take(isPrefetch)}, true
}
