package dispatch

import "time"

// Every call costs the servers CPU time. If the slots allow more calls than the servers can handle, unread messages
// queue up until heartbeats are late. So calls start only at the rate that keeps the servers' read delay at a target.
// Steps wait in the ready queues instead, where they cost nothing. journal/overload.md has the measurements.
const (
	// targetReadDelay is far below every timeout, and long enough to keep a server busy between two measurements.
	targetReadDelay = 100 * time.Millisecond
	// A shorter overload than minOverloadDuration is a burst, such as the first calls after a failover.
	minOverloadDuration = time.Second
	// Workers get overloadRecoveryTime after the latest delay above the target to open new sessions.
	overloadRecoveryTime = 2 * time.Second
	// The limit would remove a difference from the target within about drainTime.
	drainTime = 400 * time.Millisecond
	// minLimitFactor bounds the effect of one measurement, which may stem from a pause of the process.
	minLimitFactor = 0.4
	// Below idleReadDelay the servers have spare time, and each measurement multiplies the limit by recoveryFactor.
	idleReadDelay  = targetReadDelay / 2
	recoveryFactor = 1.3
	// The limit ends once it is unusedLimitFactor times the rate.
	unusedLimitFactor = 4
	startRateWindow   = time.Second
	// The peak rate follows a lower rate within about peakRateWindow, which outlasts a collection or a failover.
	peakRateWindow = 4 * time.Second
	// A delay at fewer calls a second than minStartRate, or with fewer workers than minLimitedWorkerCount, has another
	// cause. The runtime polls 128 sockets at once, and the backlog of one socket is read in large, cheap batches.
	minStartRate          = 500
	minLimitedWorkerCount = 128
	// Limited calls start in groups, startGroupInterval apart. A late decision makes up for at most maxStartCredit.
	startGroupInterval = 5 * time.Millisecond
	maxStartCredit     = 100 * time.Millisecond
)

// startLimiter limits the rate at which the calls of all runs start. Its zero value has no limit.
type startLimiter struct {
	// These are in calls per second. A limit of 0 is none. peakRate is a decaying maximum of meanRate.
	limit, meanRate, peakRate float64
	// startCount calls have started since measurementTime.
	startCount      int
	measurementTime time.Duration
	nextStartTime   time.Duration
	// normalTime is that of the latest measurement without an overload by calls.
	normalTime time.Duration
}

// ObserveReadDelay reports for how long a message now waits to be read by the servers.
// It is to be called several times a second, or never.
func (dispatcher *Dispatcher) ObserveReadDelay(now, delay time.Duration) {
	// The workers whose sessions an overload has ended still add to it.
	if dispatcher.statistics.WorkerCount < minLimitedWorkerCount && now >= dispatcher.overloadEndTime {
		delay = 0
	}
	if delay > targetReadDelay {
		dispatcher.overloadEndTime = now + overloadRecoveryTime
	}
	dispatcher.startLimiter.updateLimit(now, delay)
	dispatcher.statistics.StartRateLimit = dispatcher.startLimiter.limit
}

// updateLimit is a proportional-integral controller: the limit is a factor times peakRate, which then follows it.
// The calls that it withholds to drain a backlog say nothing about the capacity, so peakRate falls slowly.
func (limiter *startLimiter) updateLimit(now, delay time.Duration) {
	elapsed := now - limiter.measurementTime
	expectedCount := limiter.meanRate * elapsed.Seconds()
	limiter.meanRate += (float64(limiter.startCount) - expectedCount) / max(elapsed, startRateWindow).Seconds()
	peakWeight := min(1, elapsed.Seconds()/peakRateWindow.Seconds())
	limiter.peakRate = limiter.meanRate + (1-peakWeight)*max(0, limiter.peakRate-limiter.meanRate)
	limiter.startCount, limiter.measurementTime = 0, now
	isOverloaded := delay > targetReadDelay && limiter.meanRate > minStartRate
	if !isOverloaded {
		limiter.normalTime = now
	}
	if limiter.limit == 0 && (!isOverloaded || max(now-limiter.normalTime, delay) < minOverloadDuration) {
		return
	}
	factor := max(float64(drainTime+targetReadDelay)/float64(drainTime+delay), minLimitFactor)
	limit := max(factor*limiter.peakRate, minStartRate)
	if delay < idleReadDelay {
		if limit = max(limit, recoveryFactor*limiter.limit); limit > unusedLimitFactor*limiter.meanRate {
			limit = 0
		}
	}
	limiter.limit = limit
}

func (limiter *startLimiter) allowsStart(now time.Duration) bool { return limiter.nextStartTime <= now }

func (limiter *startLimiter) countStart(now time.Duration) {
	limiter.startCount++
	if limiter.limit > 0 {
		interval := time.Duration(float64(time.Second) / limiter.limit)
		limiter.nextStartTime = max(limiter.nextStartTime, now-maxStartCredit) + interval
	}
}
