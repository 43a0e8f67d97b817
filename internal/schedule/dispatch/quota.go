package dispatch

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// quotaDelay describes the rejections in retryTable.quotaErrors whose Retry-After exceeds maxRateLimitDuration.
// They state that the limit is not one per minute, and no further attempt may be due to confirm it.
type quotaDelay struct {
	// endTimes has the end of the latest such Retry-After for each index of Model.Urls.
	endTimes map[int32]time.Duration
	pause    Pause
}

// countQuotaError takes a rejection, and the pause that describes it.
func (run *Run) countQuotaError(now time.Duration, failed *call, report *pb.CallReport, pause Pause) {
	series, delay := &run.retries.quotaErrors, &run.retries.quotaDelay
	if !report.GetMayBeQuotaExhausted() {
		return
	} else if series.FailureCount == 0 {
		clear(delay.endTimes)
	}
	series.AddFailure(now)
	pause.Cause = "the quota seems exhausted: " + formatSeries(now, series, "were rejected") +
		", the last with: " + pause.Cause
	// During a Retry-After, the endpoint gets too few calls for maxFailureCount.
	hasLasted := series.HasLasted(now, routing.FailureThreshold, maxRateLimitDuration)
	if hasLasted && run.callCounts.running == 0 {
		run.requestPause(pause)
	}
	retryAfter := report.GetRetryAfter().AsDuration()
	if route, ok := run.routes.FindRoute(failed.endpoint); ok && retryAfter > maxRateLimitDuration {
		if len(delay.endTimes) == 0 {
			run.dispatcher.scheduleDecision(now, series.FirstTime+maxRateLimitDuration)
		}
		delay.endTimes[route.URLIndex], delay.pause = now+retryAfter, pause
	}
}

// enforceQuotaDelay pauses a run that has had no success for maxRateLimitDuration, if every URL has a quotaDelay.
func (run *Run) enforceQuotaDelay(now time.Duration) {
	series, delay := &run.retries.quotaErrors, &run.retries.quotaDelay
	if !series.HasLasted(now, 1, maxRateLimitDuration) || len(delay.endTimes) == 0 || run.callCounts.running > 0 {
		return
	}
	for _, route := range run.routes.List() {
		if delay.endTimes[route.URLIndex] <= now {
			return
		}
	}
	run.requestPause(delay.pause)
}
