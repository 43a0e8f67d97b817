package routing

import (
	"time"

	"outstep/internal/pb"
)

const (
	// A rate limit also rejects several calls in a row. So rejections count only once the run has had no success at
	// the endpoint for minUnavailableDuration, and for OverdueLatencyCount typical latencies.
	minUnavailableDuration = time.Second
	// MaxGlobalRetryAfter is the part of a Retry-After for which a step waits even if its route is avoided. The URLs
	// of one provider may share a limit.
	MaxGlobalRetryAfter = time.Second
	// MaxSuspension bounds GetSuspensionAfter.
	MaxSuspension = 10 * time.Minute
)

// routeFailures describes the calls of one run at one endpoint since the latest of them that succeeded. Unlike
// health, it covers every outcome: an endpoint can answer promptly, or serve other runs, and be of no use to this one.
type routeFailures struct {
	// count includes rejectionCount.
	count, rejectionCount int
	// retryTime is the end of the longest Retry-After.
	firstTime, retryTime time.Duration
	// banEndTime is the end of a Retry-After that applies to all of the run's steps.
	banEndTime time.Duration
	// These are results of CheckHealth. An unavailable route is avoided, from avoidTime, only while another one works.
	isUnavailable, isAvoided bool
	avoidTime                time.Duration
	minProbeTime             time.Duration
}

// GetSuspensionAfter returns how long a path or a route gets no call after a failed one that took duration.
// One that keeps failing then holds steps for at most a tenth of the time.
func GetSuspensionAfter(duration time.Duration) time.Duration { return min(MaxSuspension, 9*duration) }

// ObserveSuccess follows each successful call of the table's run.
func (table *Table) ObserveSuccess(endpoint *Endpoint) {
	if route, ok := table.FindRoute(endpoint); ok {
		*route.failures = routeFailures{}
		route.limit.observeOutcome(pb.Outcome_OUTCOME_SUCCEEDED)
	}
}

// ObserveFailure follows each unsuccessful call of the table's run that is not attributed to its step or worker.
func (table *Table) ObserveFailure(
	now, startTime time.Duration, endpoint *Endpoint, report *pb.CallReport,
) (needsHealthCheck bool) {
	route, ok := table.FindRoute(endpoint)
	if !ok {
		return false
	}
	route.limit.observeOutcome(report.GetOutcome())
	failures := route.failures
	if failures.count == 0 {
		failures.firstTime = now
	}
	failures.count++
	if report.GetOutcome() == pb.Outcome_OUTCOME_REJECTED {
		failures.rejectionCount++
		failures.retryTime = max(failures.retryTime, now+report.GetRetryAfter().AsDuration())
	}
	if isProbe := failures.isAvoided && startTime >= failures.avoidTime; isProbe {
		stepDelay := now - startTime + min(report.GetRetryAfter().AsDuration(), MaxGlobalRetryAfter)
		failures.minProbeTime = max(failures.minProbeTime, now+GetSuspensionAfter(stepDelay))
	}
	return len(table.routes) > 1 && !failures.isUnavailable &&
		failures.count-failures.rejectionCount >= FailureThreshold
}

// showsUnavailable reports whether the endpoint seems to serve none of the run's calls.
func (failures *routeFailures) showsUnavailable(now, typicalLatency time.Duration) bool {
	return failures.count-failures.rejectionCount >= FailureThreshold ||
		(failures.count >= FailureThreshold || now < failures.retryTime) &&
			now-failures.firstTime >= max(minUnavailableDuration, OverdueLatencyCount*typicalLatency)
}

// IsAvoided reports whether the run's calls fail at this route while another one works. It then gets only probes.
func (route Route) IsAvoided() bool { return route.failures.isAvoided }

// IsWorking reports whether the route has a worker, and nothing shows that it cannot serve the run.
func (route Route) IsWorking() bool { return route.isReachable() && !route.failures.isUnavailable }

// MayBeWorking is IsWorking, but tolerates a series of invalid replies that a working model can give by chance.
func (route Route) MayBeWorking() bool {
	const maxChanceCount = 10
	return route.IsWorking() || route.isReachable() && route.limit.hasSucceeded &&
		route.failures.rejectionCount == 0 && route.failures.count <= maxChanceCount
}

func (route Route) isReachable() bool {
	return route.condition != ConditionDown &&
		(route.RunningCount > 0 || route.pool.peek() != nil || route.shared.scope == scopeCluster)
}
