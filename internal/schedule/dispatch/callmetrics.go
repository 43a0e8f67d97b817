package dispatch

import (
	"math"
	"math/bits"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// latencyBucketCount gives the last finite bucket a bound of 524 s.
const latencyBucketCount = 21

// callCounters are only reported, and affect no decision. Counting a call takes no lock, allocation or map lookup.
type callCounters struct {
	latencyCounts       [latencyBucketCount]int64
	latencyMicroseconds int64
	outcomeCounts       [pb.Outcome_OUTCOME_INPUT_UNAVAILABLE + 1]int64
	// These count the steps that were queued again, after a failure and after the loss of a call.
	retryCount, lostCount int64
}

func (counters *callCounters) observeReport(report *pb.CallReport) {
	if outcome := uint(report.GetOutcome()); outcome < uint(len(counters.outcomeCounts)) {
		counters.outcomeCounts[outcome]++
	}
	if microseconds := report.GetLatencyMicroseconds(); microseconds > 0 {
		counters.latencyCounts[min(bits.Len64(uint64(microseconds-1)/1000), latencyBucketCount-1)]++
		counters.latencyMicroseconds += microseconds
	}
}

// BuildCallMetrics takes time linear in the number of the run's endpoints.
func (run *Run) BuildCallMetrics() *pb.CallMetrics {
	counters := &run.callCounters
	metrics := &pb.CallMetrics{
		OutcomeCounts: slices.Clone(counters.outcomeCounts[:]), LatencyCounts: slices.Clone(counters.latencyCounts[:]),
		LatencyMicroseconds: counters.latencyMicroseconds, EndpointCount: int32(len(run.routes.List())),
		RetryCount: counters.retryCount, LostCount: counters.lostCount,
	}
	for _, route := range run.routes.List() {
		metrics.ConcurrencyLimit += math.Ceil(route.GetLimits().MaxRunningCount)
		metrics.RateLimit += route.GetLimits().CallsPerSecond
		// A run's last endpoints are never routing.ConditionDown, even if they fail.
		if route.GetCondition() == routing.ConditionDown || route.GetBreaker().IsOpen {
			metrics.FailingEndpointCount++
		}
	}
	return metrics
}
