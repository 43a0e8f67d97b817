package routing

import (
	"math"
	"slices"
	"time"

	"outstep/internal/schedule/admission"
)

// A service may limit or fail the calls of only one run, and the endpoint's throttle then slows all of them. So if it
// delays a run whose calls succeed, each run whose calls fail is isolated: it gets a second controller, which alone
// sees its failures, and the endpoint's throttle searches for a higher level. If the limit is the endpoint's after
// all, the other runs soon fail too. That ends the isolation, and the next one waits twice as long. But they
// also fail at limits of their own. So an isolation that has raised the endpoint's total rate continues.
const (
	// A failure adds 1 to a route's score, and a success takes scorePerSuccess from it. A throttle at a
	// constant limit causes more failures than that.
	scorePerSuccess                  = 1.0 / 128
	minFailingScore, maxFailureScore = 2, 8
	// These bound the time from a refuted isolation to the next.
	minIsolationBackoff, maxIsolationBackoff = 15 * time.Second, 10 * time.Minute
	// A rate of minIsolationGain times the earlier one confirms an isolation for maxIsolationBackoff. A limit of the
	// endpoint may have risen instead, so it is tested again after that.
	minIsolationGain = 1.25
)

// isolationBackoff is the state of that rule for one endpoint.
type isolationBackoff struct{ duration, endTime time.Duration }

// isolationMeter measures an endpoint's successes since an isolation last began or was refuted.
type isolationMeter struct {
	startTime    time.Duration
	successCount int
	// baseRate, in calls a second, is that between a refutation and the next isolation, or 0.
	baseRate  float64
	isRefuted bool
}

func (meter *isolationMeter) getRate(now time.Duration) float64 {
	return float64(meter.successCount) / max(now-meter.startTime, time.Second).Seconds()
}

func (meter *isolationMeter) observeIsolation(now time.Duration) {
	if meter.isRefuted {
		*meter = isolationMeter{startTime: now, baseRate: meter.getRate(now)}
	}
}

func (meter *isolationMeter) showsGain(now time.Duration) bool {
	return meter.baseRate > 0 && meter.getRate(now) > minIsolationGain*meter.baseRate
}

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

// GetIsolation returns nil unless the route is isolated.
func (route Route) GetIsolation() *Isolation { return route.state.isolation }

// CountLoadFailure follows a rejection or an error that no step or path explains.
func (route Route) CountLoadFailure() {
	route.state.failureScore = min(route.state.failureScore+1, maxFailureScore)
}

func (route Route) hasFrequentFailures() bool { return route.state.failureScore > minFailingScore }

// CheckIsolations begins and ends isolations. hasReadySteps has the table of each running run.
func CheckIsolations(now time.Duration, hasReadySteps map[*Table]bool) {
	routesByEndpoint := map[*Endpoint][]Route{}
	for table := range hasReadySteps {
		for _, route := range table.routes {
			if route.hasFrequentFailures() || route.state.isolation != nil {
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
			return hasReadySteps[route.table] && route.state.hasSucceeded && route.state.FailureCount == 0 &&
				route.state.isolation == nil && !route.hasFrequentFailures()
		}
		if endpoint.limits.IsThrottled() && now >= endpoint.backoff.endTime && slices.ContainsFunc(routes, isDelayed) {
			endpoint.beginIsolations(now, routes)
		}
	}
}

func (endpoint *Endpoint) beginIsolations(now time.Duration, routes []Route) {
	for _, route := range routes {
		if route.state.isolation == nil && route.hasFrequentFailures() && !endpoint.IsRejecting() {
			route.state.isolation = &Isolation{Controller: route.table.cluster.newController(nil)}
			route.state.isolation.FixConcurrency(math.MaxInt32) // The endpoint's window covers all runs.
			endpoint.meter.observeIsolation(now)
			endpoint.UpdateController(func(controller admission.Controller) { controller.DiscardFailures(now) })
		}
	}
}

func (endpoint *Endpoint) endIsolations(now time.Duration, routes []Route) {
	isRefuted := !slices.ContainsFunc(routes, func(route Route) bool {
		return route.state.isolation == nil && !route.hasFrequentFailures()
	})
	if isRefuted && len(routes) > 1 && endpoint.meter.showsGain(now) {
		endpoint.backoff.duration = 0
		isRefuted = now-endpoint.meter.startTime >= maxIsolationBackoff
	}
	for _, route := range routes {
		if route.state.isolation == nil {
			continue
		}
		if backoff := &endpoint.backoff; isRefuted && now >= backoff.endTime && len(routes) > 1 {
			backoff.duration = min(max(2*backoff.duration, minIsolationBackoff), maxIsolationBackoff)
			backoff.endTime = now + backoff.duration
			endpoint.meter = isolationMeter{startTime: now, isRefuted: true}
		}
		limits := route.state.isolation.GetLimits()
		if isRefuted || route.state.failureScore == 0 && !limits.IsThrottled() {
			route.state.isolation = nil
		}
	}
}
