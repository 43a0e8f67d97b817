package routing

import (
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
)

// A service may limit or fail the calls of only one run, and the endpoint's throttle then slows all of them. So if it
// delays a run whose calls succeed, each run whose calls fail is isolated: it gets a second controller, which alone
// sees its failures, and the endpoint's throttle searches for a higher level. If the limit is the endpoint's after
// all, the other runs soon fail too. That ends the isolation, and the next one waits twice as long.
const (
	// A failure adds 1 to a route's score, and a success takes scorePerSuccess from it. A throttle at a
	// constant limit causes more failures than that.
	scorePerSuccess                  = 1.0 / 128
	minFailingScore, maxFailureScore = 2, 8
	// These bound the time from a refuted isolation to the next.
	minIsolationBackoff, maxIsolationBackoff = 15 * time.Second, 10 * time.Minute
)

// runLimit is the state of that rule for one route.
type runLimit struct {
	failureScore float64
	hasSucceeded bool
	// isolation may be nil.
	isolation *Isolation
}

// isolationBackoff is its state for one endpoint.
type isolationBackoff struct{ duration, endTime time.Duration }

// Isolation limits the calls of one run at one endpoint, in addition to the endpoint's controller.
type Isolation struct {
	// RunningCount counts the calls that have started under it. The caller maintains it.
	RunningCount int
	admission.Controller
}

// admitsCall is true for nil.
func (isolation *Isolation) admitsCall(now time.Duration, isPrefetch bool) bool {
	if isolation == nil {
		return true
	}
	limits := isolation.GetLimits()
	return !isPrefetch && limits.AdmitsCall(now, isolation.RunningCount)
}

// FindIsolation returns that of the table's run at endpoint, or nil.
func (table *Table) FindIsolation(endpoint *Endpoint) *Isolation {
	if route, ok := table.FindRoute(endpoint); ok {
		return route.limit.isolation
	}
	return nil
}

func (limit *runLimit) observeOutcome(outcome pb.Outcome) {
	switch outcome {
	case pb.Outcome_OUTCOME_SUCCEEDED:
		limit.failureScore, limit.hasSucceeded = max(0, limit.failureScore-scorePerSuccess), true
	case pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_FAILED:
		limit.failureScore = min(limit.failureScore+1, maxFailureScore)
	default:
	}
}

func (route Route) hasFrequentFailures() bool { return route.limit.failureScore > minFailingScore }

// CheckIsolations begins and ends isolations. hasReadySteps has the table of each running run.
func CheckIsolations(now time.Duration, hasReadySteps map[*Table]bool) {
	routesByEndpoint := map[*Endpoint][]Route{}
	for table := range hasReadySteps {
		for _, route := range table.routes {
			if route.hasFrequentFailures() || route.limit.isolation != nil {
				routesByEndpoint[route.Endpoint] = nil
			}
		}
	}
	for table := range hasReadySteps {
		for _, route := range table.routes {
			if routes, ok := routesByEndpoint[route.Endpoint]; ok {
				routesByEndpoint[route.Endpoint] = append(routes, route)
			}
		}
	}
	for endpoint, routes := range routesByEndpoint {
		endpoint.endIsolations(now, routes)
		isDelayed := func(route Route) bool {
			return hasReadySteps[route.table] && route.limit.hasSucceeded && route.failures.count == 0 &&
				route.limit.isolation == nil && !route.hasFrequentFailures()
		}
		if endpoint.limits.IsThrottled() && now >= endpoint.backoff.endTime && slices.ContainsFunc(routes, isDelayed) {
			endpoint.beginIsolations(now, routes)
		}
	}
}

func (endpoint *Endpoint) beginIsolations(now time.Duration, routes []Route) {
	for _, route := range routes {
		if route.limit.isolation == nil && route.hasFrequentFailures() && !endpoint.IsRejecting() {
			route.limit.isolation = &Isolation{Controller: route.table.cluster.newController(nil)}
			route.limit.isolation.FixConcurrency(math.MaxInt32) // The endpoint's window covers all runs.
			endpoint.UpdateController(func(controller admission.Controller) { controller.DiscardFailures(now) })
		}
	}
}

func (endpoint *Endpoint) endIsolations(now time.Duration, routes []Route) {
	isRefuted := !slices.ContainsFunc(routes, func(route Route) bool {
		return route.limit.isolation == nil && !route.hasFrequentFailures()
	})
	for _, route := range routes {
		if route.limit.isolation == nil {
			continue
		}
		if backoff := &endpoint.backoff; isRefuted && now >= backoff.endTime && len(routes) > 1 {
			backoff.duration = min(max(2*backoff.duration, minIsolationBackoff), maxIsolationBackoff)
			backoff.endTime = now + backoff.duration
		}
		limits := route.limit.isolation.GetLimits()
		if isRefuted || route.limit.failureScore == 0 && !limits.IsThrottled() {
			route.limit.isolation = nil
		}
	}
}
