package routing

import "time"

// FailureThreshold is the lowest number of consecutive failures that opens the breaker of a path or a route.
const FailureThreshold = 3

// Breaker is a circuit breaker. Its key is a step, a route (a run and an endpoint) or a path (a worker and an
// endpoint). Failures open it, and it then admits calls only from RetryTime on. One success closes it, so opening it
// needs no proof that its key caused them (docs/internals/failures.md). The zero value is closed.
type Breaker struct {
	// FailureCount failures have been counted since the latest success, the first at FirstTime.
	FailureCount         int
	FirstTime, RetryTime time.Duration
	IsOpen               bool
}

// AddFailure counts a failure.
func (breaker *Breaker) AddFailure(now time.Duration) {
	if breaker.FailureCount == 0 {
		breaker.FirstTime = now
	}
	breaker.FailureCount++
}

// Open admits no call before retryTime, or before an earlier call's retryTime if that is later.
func (breaker *Breaker) Open(retryTime time.Duration) {
	breaker.IsOpen, breaker.RetryTime = true, max(breaker.RetryTime, retryTime)
}

// Admits reports whether a call may start.
func (breaker *Breaker) Admits(now time.Duration) bool { return now >= breaker.RetryTime }

// HasLasted reports whether at least minCount failures span at least minDuration.
func (breaker *Breaker) HasLasted(now time.Duration, minCount int, minDuration time.Duration) bool {
	return breaker.FailureCount >= minCount && now-breaker.FirstTime >= minDuration
}
