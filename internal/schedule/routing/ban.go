package routing

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
)

const (
	// minBanDuration is the time for which an endpoint must reject every new call, and at least FailureThreshold of
	// them, before its Retry-After applies to all steps. A limit for each second causes shorter series.
	minBanDuration = 1100 * time.Millisecond
	// A Retry-After above maxSharedRetryAfter applies in full from minLongBanCount rejections, and only to their runs.
	minLongBanCount = 8
)

// rejectionSeries begins with a rejection, and ends once a call that started after that has not been rejected.
// Unlike health.rejectionCount, it ignores the calls that were in flight.
type rejectionSeries struct {
	firstTime time.Duration
	// pendingCount calls have started since firstTime, and have no report yet.
	count, pendingCount int
	// stepCount is the part of count that was first attempts.
	stepCount int
	// isSparse is set if calls were rare before firstTime. A few adjacent faulty steps then fill minBanDuration.
	isSparse bool
}

// recentStarts is a ring of the times of an endpoint's latest starts.
type recentStarts struct {
	times       [minLongBanCount]time.Duration
	oldestIndex int
}

func (starts *recentStarts) addStart(now time.Duration) {
	starts.times[starts.oldestIndex], starts.oldestIndex = now, (starts.oldestIndex+1)%minLongBanCount
}

func (starts *recentStarts) areSparse(now time.Duration) bool {
	return now-starts.times[starts.oldestIndex] > minBanDuration
}

// getBanDuration returns the part of retryAfter that applies to all steps. A sparse series
// gets one second for each rejection, until minLongBanCount calls have shown that it concerns the endpoint.
func (series *rejectionSeries) getBanDuration(retryAfter time.Duration) time.Duration {
	if series.isSparse && series.count < minLongBanCount {
		return min(retryAfter, time.Duration(series.count)*time.Second)
	}
	return GetSharedRetryAfter(retryAfter, series.count)
}

// observeEnd reports whether the endpoint accepts no call.
func (series *rejectionSeries) observeEnd(now time.Duration, end *admission.End, starts *recentStarts) bool {
	isRejected := end.Outcome == pb.Outcome_OUTCOME_REJECTED
	switch {
	case series.count == 0:
		*series = rejectionSeries{firstTime: now, isSparse: starts.areSparse(now)}
	case end.StartTime < series.firstTime:
	case isRejected || end.Outcome == pb.Outcome_OUTCOME_CANCELED:
		series.pendingCount--
	default:
		series.count = 0
	}
	series.pendingCount = min(max(0, series.pendingCount), end.RunningCount-1) // Lost calls have no report.
	if !isRejected {
		return false
	}
	series.count++
	if !end.IsRetry {
		series.stepCount++
	} else if 0 < series.stepCount && series.stepCount < minLongBanCount {
		return false // The retries of a few faulty steps go first, and would renew the ban forever.
	}
	return series.count >= FailureThreshold && series.pendingCount == 0 && now-series.firstTime >= minBanDuration
}

// ApplyRetryAfter follows Endpoint.ObserveEnd. It may close the route, except to probes, and returns until when.
func (table *Table) ApplyRetryAfter(now time.Duration, endpoint *Endpoint, end *admission.End) time.Duration {
	if !end.AcceptsNoCall || endpoint.rejections.count < minLongBanCount || !table.Contains(endpoint) {
		return 0
	}
	table.byEndpoint[endpoint].failures.banEndTime = now + end.StepRetryAfter
	return now + end.StepRetryAfter
}
