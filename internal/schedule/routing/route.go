package routing

import (
	"math"
	"slices"
	"time"
)

// Route is one of a table's endpoints.
type Route struct {
	*Endpoint
	table *Table
	state *routeState
	// URLIndex is an index of Model.Urls.
	URLIndex int32
	// URLHash covers the URL and the model's name, and is equal in all dispatchers.
	URLHash uint64
}

// Placement says where a call runs.
type Placement struct {
	Route
	Worker *Worker
}

// GetCondition is that of the endpoint, unless the run avoids the route.
func (route Route) GetCondition() Condition {
	if route.IsAvoided() {
		return ConditionDown
	}
	return route.condition
}

// IsHealthy is false while the endpoint's agents should move to other endpoints, instead of waiting for it.
func (route Route) IsHealthy() bool {
	return route.GetCondition() == ConditionHealthy || !route.table.hasHealthyRoute
}

// CanStartCall is IsOpen whatever the route's condition.
func (route Route) CanStartCall(now time.Duration, isPrefetch bool) bool {
	return route.canStartCall(now, isPrefetch) && route.admitsCall(now, isPrefetch)
}

// admitsCall covers the limits of the run. A probe must start at a known time.
func (route Route) admitsCall(now time.Duration, isPrefetch bool) bool {
	state := route.state
	isTolerated := state.series.isLimitedByController && route.limits.ToleratesRejections
	return (state.Admits(now) || isTolerated) && (!isPrefetch || !state.IsOpen) &&
		state.isolation.admitsCall(now, isPrefetch)
}

// IsOpen reports whether a call can start now on a free slot, or with isPrefetch, as a waiting task.
func (route Route) IsOpen(now time.Duration, isPrefetch bool) bool {
	return route.CanStartCall(now, isPrefetch) &&
		(route.IsHealthy() || route.GetCondition() == ConditionSlow && !isPrefetch && !route.hasBetterRoute(now))
}

func (slow Route) hasBetterRoute(now time.Duration) bool {
	return slices.ContainsFunc(slow.table.routes, func(other Route) bool {
		return other.GetCondition() == ConditionHealthy && other.CanStartCall(now, false) &&
			(!other.IsSaturated() || other.CallCount <= slow.CallCount)
	})
}

// TakeWorker returns the next worker in rotation that reaches the endpoint and can take a task. One must exist.
func (route Route) TakeWorker(isPrefetch bool) *Worker {
	if next := route.pool.peekNext(isPrefetch); next.TakesBatches && !route.state.IsOpen {
		return next
	}
	return route.pool.take(isPrefetch)
}

// IsUsable reports whether the route is both healthy and open.
func (route Route) IsUsable(now time.Duration, isPrefetch bool) bool {
	return route.IsHealthy() && route.IsOpen(now, isPrefetch)
}

// CanReplace reports whether the route is usable and not much more loaded than alternative.
func (route Route) CanReplace(now time.Duration, alternative Route, isPrefetch bool) bool {
	return route.IsUsable(now, isPrefetch) && IsLoadBounded(route.CallCount, alternative.CallCount)
}

// IsLoadBounded reports whether chance explains the excess of a preferred server's calls over an alternative's.
// Under hashing each count is Poisson, so the bound is 2.8 standard deviations of the difference.
// Any excess over an idle alternative is too much.
func IsLoadBounded(preferredCount, alternativeCount int) bool {
	return float64(preferredCount-alternativeCount) <=
		min(float64(alternativeCount), 4*math.Sqrt(float64(alternativeCount)))
}
