package admission

// outageRecovery restores a window that an outage has shrunk. Experiments would take
// hours for that, since their rounds need many responses and the window has two calls.
type outageRecovery struct {
	// target is the latest round of an endpoint that was not overloaded. It is frozen while isActive.
	target   round
	isActive bool
	// successCount is the endpoint's count of successes during the outage.
	successCount float64
}

// observeRound ends the recovery if limit has reached the target, or the endpoint has become slower than it was.
func (recovery *outageRecovery) observeRound(last *round, limit, timeout float64) {
	target, hasTimeouts := &recovery.target, last.maxLatency >= timeout
	if recovery.isActive {
		// The mean latency of the first round includes the timeouts of the outage.
		recovery.isActive = limit < target.getConcurrency() &&
			last.minLatency < baseLatencyTolerance*target.getLatency() &&
			(hasTimeouts || last.getEndedLatency() < 2*target.getLatency())
	} else if last.isStationary() && (!hasTimeouts || last.getLatency() < timeout/2) {
		recovery.target = *last
	}
}

// observeTimeout reports whether an outage, in which hardly any call succeeds, explains the timeout.
func (recovery *outageRecovery) observeTimeout(start *Snapshot, successCount float64) bool {
	if successCount-start.delivery.successCount+1 <= float64(start.concurrency)/minRoundSize {
		recovery.isActive, recovery.successCount = recovery.target.modelCallCount > 0, successCount
	}
	return recovery.isActive && start.delivery.successCount <= recovery.successCount
}

// raiseLimit adds the weight of a success that was as fast as before the outage, like TCP's slow start.
func (recovery *outageRecovery) raiseLimit(limit, latency, weight float64) float64 {
	if !recovery.isActive || latency > baseLatencyTolerance*recovery.target.getLatency() {
		return limit
	}
	return max(limit, min(limit+weight, recovery.target.getConcurrency()))
}
