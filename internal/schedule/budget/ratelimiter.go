package budget

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// rateBurst is the idle time for which a rate-limited run may catch up. It
// absorbs late timers, which would otherwise lower the rate.
const rateBurst = 10 * time.Millisecond

// RateLimiter enforces Model.MaxConcurrentCalls, MaxCallsPerSecond and MaxUsagePerSecond. The zero value has no limit.
type RateLimiter struct {
	model *pb.Model
	// nextStartTime is the earliest start that Model.MaxCallsPerSecond allows.
	nextStartTime time.Duration
	usagePacers   []*usagePacer
}

// SetModel replaces the limits. One that is unchanged keeps its state.
func (limiter *RateLimiter) SetModel(model *pb.Model) {
	if model.GetMaxCallsPerSecond() != limiter.model.GetMaxCallsPerSecond() {
		limiter.nextStartTime = 0
	}
	limiter.model = model
	limiter.selectUsagePacers()
}

// HasLimit reports whether any of the limits is set.
func (limiter *RateLimiter) HasLimit() bool {
	return limiter.model.GetMaxCallsPerSecond() > 0 || limiter.model.GetMaxConcurrentCalls() > 0 ||
		len(limiter.usagePacers) > 0
}

// GetNextStartTime returns the earliest start that the run's rate limits allow.
func (limiter *RateLimiter) GetNextStartTime() time.Duration {
	startTime := limiter.nextStartTime
	for _, pacer := range limiter.usagePacers {
		startTime = max(startTime, pacer.nextStartTime)
	}
	return startTime
}

// AdmitsCall reports whether a call may join runningCount others once GetNextStartTime is reached.
func (limiter *RateLimiter) AdmitsCall(runningCount int) bool {
	if limit := int(limiter.model.GetMaxConcurrentCalls()); limit > 0 && runningCount >= limit {
		return false
	}
	for _, pacer := range limiter.usagePacers {
		if !pacer.admitsCall(runningCount) {
			return false
		}
	}
	return true
}

// HasSpareRate reports whether a call could start now without delaying the next one.
func (limiter *RateLimiter) HasSpareRate(now time.Duration) bool {
	return max(limiter.getStartTimeAfterCall(now), limiter.GetNextStartTime()) <= now
}

// ObserveStart processes a call that runningCount includes.
func (limiter *RateLimiter) ObserveStart(now time.Duration, runningCount int) {
	limiter.nextStartTime = limiter.getStartTimeAfterCall(now)
	for _, pacer := range limiter.usagePacers {
		pacer.chargeCall(now, runningCount)
	}
}

// getStartTimeAfterCall returns what nextStartTime becomes if a call starts now.
func (limiter *RateLimiter) getStartTimeAfterCall(now time.Duration) time.Duration {
	rate := limiter.model.GetMaxCallsPerSecond()
	if rate == 0 {
		return limiter.nextStartTime
	}
	return max(limiter.nextStartTime, now-rateBurst) + numeric.ConvertSeconds(1/rate)
}
