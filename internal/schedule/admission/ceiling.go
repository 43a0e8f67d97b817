package admission

import "time"

const (
	// InitialWindow calls end within the default timeout on a server that answers one call in 2 s.
	InitialWindow = 32
	// A growing ceiling holds the calls that the endpoint answers in this share of model.timeout.
	safeTimeoutShare = 1.0 / 4
	// A response that is much faster than negligibleSeconds may have needed no model, and a shorter queue is harmless.
	negligibleSeconds = 0.25
	// After this many responses, fast ones are taken as the endpoint's true latency.
	trustedResponseCount = 1 << 13
)

// ceiling bounds the concurrent calls of one endpoint by those that it has shown it can answer within the timeout.
//
// At worst an endpoint is saturated, and latency grows in proportion to the calls. So goodput times a share
// of the timeout is safe, which fills 20,000 slots in about two latencies. That rule gives nothing for calls
// that are very fast or near the timeout. Their ceiling at most doubles in each latency, like a slow start.
type ceiling struct {
	// overloadLimit is the concurrency at which the mean latency would equal the timeout, or 0 if that is unknown.
	limit, overloadLimit float64
	delivery
	// longestSeconds is a decaying maximum of the latency of successes.
	longestSeconds float64
	successTime    time.Duration
}

// delivery totals an endpoint's successes. Each call keeps a copy, which gives the goodput during that call.
type delivery struct {
	// weightedCount discounts responses of negligible latency, which prove no capacity for model calls.
	successCount, weightedCount float64
}

func (ceiling *ceiling) observeSuccess(now time.Duration, end *End, seconds float64, search *search) {
	timeout, weight := convertToSeconds(end.Timeout), min(1, seconds/negligibleSeconds)
	ceiling.successTime = now
	ceiling.successCount++
	ceiling.weightedCount += weight * weight
	if !end.IsStartTimeKnown {
		return
	}
	if seconds > 4*negligibleSeconds && isInstant(ceiling.longestSeconds, seconds) && ceiling.longestSeconds > 0 {
		ceiling.limit = min(ceiling.limit, InitialWindow) // Only instant responses have raised it.
	}
	ceiling.longestSeconds = max(seconds, ceiling.longestSeconds*(1-1.0/fullRoundSize))
	if search.hasQueue && search.needsDecrease {
		return
	}
	goodput := (ceiling.weightedCount - end.Snapshot.weightedCount) / max(seconds, negligibleSeconds)
	if seconds > fineStep*fineStep*search.baseSeconds {
		goodput /= 2 // The call may have waited, and the longest ones must fit in the timeout too.
	}
	ceiling.limit = max(ceiling.limit, goodput*safeTimeoutShare*timeout)
	growth := 0.0
	switch {
	case weight < 1 && 4*(ceiling.successCount-end.Snapshot.successCount) < float64(end.RunningCount):
		// Most calls in flight are much slower than this one.
	case weight < 1 || seconds < fineStep*search.baseSeconds:
		growth = 1
	case ceiling.limit < ceiling.overloadLimit && ceiling.limit*fineStep*fineStep > ceiling.overloadLimit:
		growth = 1.0 / minRoundSize
	case search.isSaturated() || now < search.nextDecreaseTime: // The search has proven that more calls help.
		growth = max(fineStep-1, min(1, timeout/2/ceiling.longestSeconds-1))
	}
	if ceiling.limit < (1+growth)*float64(end.Snapshot.concurrency) {
		ceiling.limit += growth * max(weight*weight, min(1, 16*weight, search.successCount/trustedResponseCount))
	}
}

func (ceiling *ceiling) observeTimeout(end *End, window float64) (mayBeOverload bool) {
	successCount, concurrency := ceiling.successCount-end.Snapshot.successCount, float64(end.Snapshot.concurrency)
	// Load makes calls slow before it makes them time out. A call that hangs among fast ones only occupies the window.
	isHung := ceiling.longestSeconds < safeTimeoutShare*end.Timeout.Seconds() && ceiling.successCount > 0 &&
		ceiling.successTime > end.StartTime-end.Timeout/2
	isAlone := concurrency < min(window/2, minRoundSize) // Few calls say nothing about the window.
	switch {
	case isHung && successCount > 0 && ceiling.limit < 2*concurrency:
		ceiling.limit++
	case isHung || isAlone:
	case successCount*fineStep < concurrency && concurrency < ceiling.limit*fineStep+1: // once for each window
		ceiling.limit, ceiling.overloadLimit = min(ceiling.limit, max(2, successCount/2)), successCount
	}
	return !isHung && !isAlone
}

// convertToSeconds is faster than Duration.Seconds, which divides twice.
func convertToSeconds(duration time.Duration) float64 { return float64(duration) * 1e-9 }
