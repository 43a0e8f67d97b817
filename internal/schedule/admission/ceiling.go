package admission

import (
	"time"

	"outstep/internal/schedule/numeric"
)

const (
	// InitialWindow calls end within the default timeout on a server that answers one call in 2 s.
	InitialWindow = 32
	// A growing ceiling holds the calls that the endpoint answers in this share of model.timeout.
	safeTimeoutShare = 1.0 / 4
	// Excess calls evict a prefix cache for long after they have ended. So for this many latencies, the
	// ceiling of such a server holds only the calls that it answers in two latencies of the initial window.
	cacheStartLatencies = 64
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
	// initialSeconds covers the calls within InitialWindow. typicalSeconds covers enough calls to hide a short stall.
	initialSeconds, typicalSeconds numeric.RunningMean
	successTime                    time.Duration
}

// delivery totals an endpoint's successes. Each call keeps a copy, which gives the goodput during that call.
type delivery struct {
	// weightedCount discounts responses of negligible latency, which prove no capacity for model calls.
	successCount, weightedCount float64
}

func (ceiling *ceiling) observeSuccess(now time.Duration, end *End, seconds float64, search *search) {
	if end.IsStartTimeKnown {
		ceiling.observeLatency(end, seconds)
	}
	weight := min(1, min(seconds, coarseStep*ceiling.typicalSeconds.Value)/negligibleSeconds)
	ceiling.successTime = now
	ceiling.successCount++
	ceiling.weightedCount += weight * weight
	if !end.IsStartTimeKnown || search.hasQueue && search.needsDecrease {
		return
	}
	ceiling.limit = max(ceiling.limit, ceiling.computeSafeLimit(end, seconds, search))
	growth := ceiling.chooseGrowth(now, end, weight, search)
	if ceiling.limit < (1+growth)*float64(end.Snapshot.concurrency) {
		ceiling.limit += growth * max(weight*weight, min(1, search.successCount/trustedResponseCount))
	}
}

func (ceiling *ceiling) observeLatency(end *End, seconds float64) {
	if seconds > negligibleSeconds && isInstant(ceiling.typicalSeconds.Value, seconds) {
		ceiling.initialSeconds, ceiling.typicalSeconds = numeric.RunningMean{}, numeric.RunningMean{}
	}
	if seconds > 4*negligibleSeconds && isInstant(ceiling.longestSeconds, seconds) && ceiling.longestSeconds > 0 {
		ceiling.limit = min(ceiling.limit, InitialWindow) // Only instant responses have raised it.
	}
	if end.Snapshot.concurrency <= InitialWindow || ceiling.initialSeconds.SampleCount == 0 {
		ceiling.initialSeconds.AddSample(seconds, InitialWindow)
	}
	ceiling.typicalSeconds.AddSample(seconds, fullRoundSize*fullRoundLength)
	ceiling.longestSeconds = max(seconds, ceiling.longestSeconds*(1-1.0/fullRoundSize))
}

// computeSafeLimit uses the goodput during one call.
func (ceiling *ceiling) computeSafeLimit(end *End, seconds float64, search *search) float64 {
	const chanceCount = 3 // So many responses can coincide at any goodput.
	share := 1 - chanceCount/(ceiling.successCount-end.Snapshot.successCount)
	count := share * (ceiling.weightedCount - end.Snapshot.weightedCount)
	safeSeconds := safeTimeoutShare * convertToSeconds(end.Timeout)
	if seconds > fineStep*fineStep*search.baseSeconds {
		safeSeconds /= 2 // The call may have waited, and the longest ones must fit in the timeout too.
	}
	if (end.HasCachedTokens || search.hasCache) && ceiling.successCount < cacheStartLatencies*ceiling.limit {
		initialSeconds := max(negligibleSeconds, ceiling.initialSeconds.Value)
		seconds, safeSeconds = max(seconds, initialSeconds/2), min(safeSeconds, coarseStep*initialSeconds)
	}
	return count / max(seconds, negligibleSeconds) * safeSeconds
}

// chooseGrowth returns the share by which the limit may grow in one latency.
func (ceiling *ceiling) chooseGrowth(now time.Duration, end *End, weight float64, search *search) float64 {
	seconds := convertToSeconds(now - end.StartTime)
	isFast := weight < 1 || seconds < max(negligibleSeconds, fineStep*search.baseSeconds)
	switch {
	case weight < 1 && 4*(ceiling.successCount-end.Snapshot.successCount) < float64(end.RunningCount):
		return 0 // Most calls in flight are much slower than this one.
	case weight < 1 && ceiling.successCount < InitialWindow:
		return 0 // The instant responses of the first window arrive before its slow ones.
	case isFast, ceiling.limit < InitialWindow && search.meanSeconds.Value < convertToSeconds(end.Timeout)/minRoundSize:
		return 1
	case ceiling.limit < ceiling.overloadLimit && ceiling.limit*fineStep*fineStep > ceiling.overloadLimit:
		return 1.0 / minRoundSize
	case search.isSaturated() || now < search.nextDecreaseTime: // The search has proven that more calls help.
		return max(fineStep-1, min(1, convertToSeconds(end.Timeout)/2/ceiling.longestSeconds-1))
	default:
		return 0
	}
}

// isHung reports whether a call has timed out among fast ones. A queue makes calls slow before it makes them time out.
func (ceiling *ceiling) isHung(end *End) bool {
	return ceiling.longestSeconds < safeTimeoutShare*end.Timeout.Seconds() && ceiling.successCount > 0 &&
		ceiling.successTime > end.StartTime-end.Timeout/2
}

func (ceiling *ceiling) observeTimeout(end *End, window float64) (mayBeOverload bool) {
	successCount, concurrency := ceiling.successCount-end.Snapshot.successCount, float64(end.Snapshot.concurrency)
	isHung := ceiling.isHung(end)
	isAlone := concurrency < min(window/2, minRoundSize) // Few calls say nothing about the window.
	switch {
	case isHung && successCount > 0 && ceiling.limit < 2*concurrency: // The call has only occupied the window.
		ceiling.limit++
	case isHung || isAlone:
	case successCount*fineStep < concurrency && concurrency < ceiling.limit*fineStep+1: // once for each window
		ceiling.limit, ceiling.overloadLimit = min(ceiling.limit, max(2, successCount/2)), successCount
	}
	return !isHung && !isAlone
}

// convertToSeconds is faster than Duration.Seconds, which divides twice.
func convertToSeconds(duration time.Duration) float64 { return float64(duration) * 1e-9 }
