package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// InitialWindow calls end within the default timeout on a server that answers one call in 2 s.
	InitialWindow = 32
	// minWindow lets a call start beside one that hangs.
	minWindow = 2
	// The target of the mean latency, and the time in which a burst must drain, as shares of model.timeout.
	targetTimeoutShare, burstTimeoutShare = 1.0 / 16, 1.0 / 4
	// The target lies between these multiples of the latency without a queue.
	minGain, maxGain = 4.0 / 3, 4
	// A queue of less than negligibleSeconds is harmless, and a much faster response may have needed no model.
	negligibleSeconds = 0.25
	// So many responses or failures can coincide by chance.
	chanceCount = 3
	// Fast responses raise the window slowly, until trustedResponseCount show that they are the true latency.
	fastResponsesPerCall, trustedResponseCount = 128, 1 << 16
	// A latency includes a round trip of up to maxRoundTripSeconds, so that the jitter of a fast model is no queue.
	maxRoundTripSeconds = 0.01
)

// window bounds the concurrent calls of one endpoint, so that they keep it busy but neither time out nor wait long.
//
// By Little's law, a saturated endpoint answers goodput * target calls with a mean latency of target. So that is
// the limit. Below saturation goodput rises with the calls, and the same rule multiplies them in each round.
// The target is a share of the timeout that leaves room for the longest calls, or less if a queue stands.
//
// A latency above the target may be the model's own. So a cut must prove itself: it at least halves the calls for
// one round. If goodput falls with them, there was no queue. The cut is then undone, and the target rises above the
// latency of that round. Such a proof expires, and is repeated while the latency is near the target.
//
// Latencies exclude the own delay: the time that a call spends in outstep's network, workers and coordinator. That is
// no queue at the endpoint, but the call counts as running meanwhile, so the limit is goodput * (target + own delay).
type window struct {
	// provisionalLimit, unless 0, applies until the next success. It serves the first round, and a silent endpoint.
	limit, provisionalLimit float64
	delivery
	// fastCount responses of negligible latency have raised the limit.
	fastCount float64
	// The latest waitedCount successes all look as if they had waited in a queue.
	waitedCount float64
	// current begins after settlingCount further calls.
	current       round
	settlingCount float64
	// While a cut is tested, reference is the round before it, and restoredLimit is not 0.
	reference     round
	restoredLimit float64
	// provenSeconds, unless 0, is a latency without a queue. The last cut is valid for proofRoundCount more rounds.
	provenSeconds, queueTargetSeconds float64
	proofRoundCount                   int
	// baseSeconds is about the lowest latency, of a call among baseConcurrency.
	baseSeconds, baseConcurrency float64
	// probeSeconds is the lowest latency in the current probe of a batchLimit, or 0.
	probeSeconds float64
	// isMeasured is set after the first round, and isSaturated from a cut until one fails or the queue is gone.
	isMeasured, isSaturated, hasQueue bool
	eventTime, successTime            time.Duration
	// The latest outage ended at outageEndTime, after outageCount successes.
	outageEndTime time.Duration
	outageCount   float64
}

// delivery totals an endpoint's successes. Each call keeps a copy, which gives the goodput during that call.
type delivery struct {
	// weightedCount discounts responses of negligible latency, which prove no capacity for model calls.
	successCount, weightedCount float64
}

// round totals the calls that have ended under one limit.
type round struct {
	delivery
	// seconds leaves out the time without calls. callSeconds is the integral of the concurrency.
	seconds, callSeconds, totalLatency, totalOwnDelay, minLatency float64
	// fullCount calls ended while the window was nearly full.
	timeoutCount, fullCount, startCount float64
}

func (round *round) getGoodput() float64     { return round.successCount / round.seconds }
func (round *round) getConcurrency() float64 { return round.callSeconds / round.seconds }

// getLatency takes the lower of two means. Little's law is too high while the calls increase, and
// the mean of those that have ended is too high while they decrease.
func (round *round) getLatency() float64 {
	return min(round.callSeconds, round.totalLatency) / round.successCount
}

func (round *round) getOwnDelay() float64 { return round.totalOwnDelay / round.successCount }

// getOwnDelay returns the part of a success that was not spent at the endpoint. The whole call took seconds.
func (end *End) getOwnDelay(seconds float64) float64 {
	if end.ModelLatency == 0 {
		return 0
	}
	return max(0, seconds-convertToSeconds(end.ModelLatency)-maxRoundTripSeconds)
}

// isDraining is true for the last calls of a burst, which are slow without having waited.
func (round *round) isDraining() bool { return 2*round.startCount < round.successCount }

// isFilling is true while the calls increase. Goodput follows them only a latency later, so
// the round looks saturated even without a queue.
func (round *round) isFilling() bool { return round.startCount > minGain*round.successCount }

func (window *window) getLimit() float64 {
	return math.Round(min(window.limit, cmp.Or(window.provisionalLimit, window.limit)))
}

// getTarget returns seconds.
func (window *window) getTarget(timeout time.Duration) float64 {
	seconds := targetTimeoutShare * convertToSeconds(timeout)
	minSeconds := max(minGain*window.provenSeconds, min(2*window.provenSeconds, 3*seconds))
	return max(minSeconds, min(seconds, window.queueTargetSeconds))
}

// hasWaited reports whether a call of this latency may have been queued.
func (window *window) hasWaited(seconds float64) bool {
	return seconds >= minGain*minGain*window.baseSeconds
}

// advanceTime precedes each change of runningCount.
func (window *window) advanceTime(now time.Duration, runningCount int) {
	if runningCount > 0 {
		seconds := convertToSeconds(max(1, now-window.eventTime))
		window.current.seconds += seconds
		window.current.callSeconds += seconds * float64(runningCount)
	}
	window.eventTime = now
}

// forgetInstantResponses takes the latency of the call that has shown all earlier ones to be instant.
func (window *window) forgetInstantResponses(seconds float64) {
	window.baseSeconds, window.queueTargetSeconds, window.isMeasured = 0, math.Inf(1), seconds < negligibleSeconds
	window.current.delivery, window.current.totalLatency, window.current.totalOwnDelay = delivery{}, 0, 0
	window.fastCount = 0
}

// spansOutage precedes observeSuccess, and reports whether the call has waited through a time without responses.
// Such gaps in close succession are the model's new latency.
func (window *window) spansOutage(now time.Duration, end *End, meanSeconds float64) bool {
	if convertToSeconds(now-window.successTime) > negligibleSeconds+fewCallCount*meanSeconds &&
		window.successCount > window.outageCount+maxGain*float64(max(InitialWindow, end.RunningCount)) {
		window.outageEndTime, window.outageCount = now, window.successCount
	}
	return end.StartTime < window.outageEndTime && convertToSeconds(now-end.StartTime) > fewCallCount*meanSeconds
}

func (window *window) observeSuccess(now time.Duration, end *End, seconds, meanSeconds float64) {
	weight, current := min(1, min(seconds, 2*meanSeconds)/negligibleSeconds), &window.current
	weight *= weight
	gapSeconds := convertToSeconds(now - window.successTime)
	if window.successCount > InitialWindow && gapSeconds > negligibleSeconds+fewCallCount*meanSeconds {
		// The running calls span an outage, so they measure nothing.
		window.limit, window.restoredLimit = max(window.limit, window.restoredLimit), 0
		window.settlingCount = float64(end.RunningCount)
	}
	window.delivery = delivery{window.successCount + 1, window.weightedCount + weight}
	window.provisionalLimit, window.successTime = 0, now
	if !end.IsStartTimeKnown {
		return
	}
	ownDelay := end.getOwnDelay(seconds)
	latency := seconds - ownDelay
	if window.baseSeconds == 0 || minGain*latency < window.baseSeconds {
		window.baseSeconds = latency
		window.baseConcurrency = float64(max(int(end.Snapshot.concurrency), end.RunningCount))
	}
	if current.successCount == 0 || latency < current.minLatency {
		current.minLatency = latency
	}
	current.delivery = delivery{current.successCount + 1, current.weightedCount + weight}
	current.totalLatency, current.totalOwnDelay = current.totalLatency+latency, current.totalOwnDelay+ownDelay
	if !window.isMeasured { // The initial window is a guess, so only the goodput so far refills it.
		goodput := (current.successCount + 1) / current.seconds
		window.provisionalLimit = max(minWindow, goodput*(window.getTarget(end.Timeout)+ownDelay))
	}
	if window.waitedCount++; !window.hasWaited(latency) || seconds < meanSeconds {
		window.waitedCount = 0
	}
	// Behind a queue, only a whole round may raise the limit, since that measures the queue too.
	if !window.isSaturated && window.waitedCount < fewCallCount {
		window.raiseLimit(end, seconds, ownDelay, weight)
	}
	window.countCall(end)
}

// raiseLimit uses the goodput during one call, and so fills 20,000 slots in about two latencies.
//
// Fast responses prove nothing about slower calls that may follow, but a service that is always fast needs many
// calls too. So they add a call for every 0.5 s of their latency, and at least one for every fastResponsesPerCall.
func (window *window) raiseLimit(end *End, seconds, ownDelay, weight float64) {
	target, count := window.getTarget(end.Timeout), window.successCount-end.Snapshot.successCount
	if !window.hasWaited(seconds - ownDelay) {
		target = max(target, burstTimeoutShare*convertToSeconds(end.Timeout))
	}
	weightedCount := (window.weightedCount - end.Snapshot.weightedCount) * (1 - chanceCount/count)
	limit := weightedCount / max(seconds, negligibleSeconds) * (target + ownDelay)
	if seconds < negligibleSeconds { // Such rounds are short, so doubling in each is fast and shows a queue in time.
		limit = min(limit, 2*float64(end.Snapshot.concurrency))
	}
	if limit > window.limit {
		window.limit, window.provisionalLimit, window.isMeasured = limit, 0, true
	}
	isTypical := maxGain*count > float64(end.RunningCount)
	if weight < 1 && isTypical && window.limit < 2*float64(end.Snapshot.concurrency) {
		window.fastCount++
		if window.fastCount > trustedResponseCount {
			weight = 1
		}
		window.limit += max(weight, math.Sqrt(weight)/2, 1.0/fastResponsesPerCall)
	}
}

// followProbe suspends the rounds during a probe of a batchLimit, which lowers goodput whatever the window does.
// The probe has no queue. So if all its calls were slow, the model itself has slowed down.
func (window *window) followProbe(isProbing bool, seconds float64, runningCount int) {
	if isProbing {
		window.probeSeconds = min(cmp.Or(window.probeSeconds, seconds), seconds)
		window.restoredLimit, window.settlingCount = 0, float64(runningCount)
	} else if window.probeSeconds > maxGain*window.baseSeconds && 2*window.probeSeconds > seconds {
		window.baseSeconds, window.provenSeconds = window.probeSeconds, window.probeSeconds
		window.isSaturated, window.hasQueue, window.queueTargetSeconds = false, false, math.Inf(1)
		window.proofRoundCount = InitialWindow
	}
	if !isProbing {
		window.probeSeconds = 0
	}
}

// isHung reports whether a call has timed out among fast ones. A queue makes calls slow before it makes them time out.
func (window *window) isHung(end *End, meanSeconds float64) bool {
	return 2*meanSeconds < targetTimeoutShare*convertToSeconds(end.Timeout) && window.successCount > 0 &&
		window.successTime > end.StartTime-end.Timeout/2
}

func (window *window) observeTimeout(end *End, isHung bool) {
	switch concurrency := float64(end.Snapshot.concurrency); {
	case isHung && window.successTime > end.StartTime && window.limit < 2*concurrency:
		window.limit++ // The call has only occupied the window.
	case isHung, 2*concurrency < min(window.limit, InitialWindow): // Few calls say nothing about the window.
	case window.successCount == 0 || window.successTime < end.StartTime-end.Timeout/2:
		window.current, window.provisionalLimit = round{}, minWindow
	case window.successTime < end.StartTime+end.Timeout/2: // An outage may have begun.
		window.current = round{}
	default:
		window.current.timeoutCount++
		window.current.totalLatency += convertToSeconds(end.Timeout)
		window.countCall(end)
	}
}

// countCall ends a round after one latency and InitialWindow calls. The effect of a deep cut shows in fewer.
func (window *window) countCall(end *End) {
	current := &window.current
	if window.settlingCount > 0 {
		window.settlingCount--
		*current = round{}
		return
	}
	if minGain*float64(end.RunningCount) > window.limit {
		current.fullCount++
	}
	size := max(InitialWindow, current.getConcurrency())
	if window.restoredLimit > 0 {
		size = window.limit * max(1, 2*InitialWindow/window.reference.getConcurrency())
	} else if current.seconds > 2*window.getTarget(end.Timeout) {
		size = InitialWindow
	}
	if current.successCount+current.timeoutCount < size || current.successCount == 0 {
		return
	}
	if window.restoredLimit == 0 || window.testCut() {
		window.measureQueue(end.Timeout)
		window.adjustLimit(end)
	}
	*current = round{}
}

// testCut reports whether goodput has fallen by less than the square root of the calls, and otherwise undoes the cut.
func (window *window) testCut() (isProven bool) {
	current, reference, restoredLimit := &window.current, &window.reference, window.restoredLimit
	window.restoredLimit, window.proofRoundCount = 0, 2*InitialWindow
	if current.getGoodput() >= reference.getGoodput()*math.Sqrt(current.getConcurrency()/reference.getConcurrency()) {
		// Only a lower latency confirms a cut from a filling round. Without it, this round is the next reference.
		if reference.isFilling() && minGain*current.getLatency() > reference.getLatency() {
			window.proofRoundCount = 0
		}
		// A cut that has cost some goodput has nearly emptied the queue.
		if minGain*current.getGoodput() < (1+minGain)/2*reference.getGoodput() {
			window.provenSeconds = min(cmp.Or(window.provenSeconds, math.Inf(1)), current.getLatency())
		} else {
			window.provenSeconds = min(window.provenSeconds, current.getLatency()) / 2
		}
		return true
	}
	seconds := current.callSeconds / current.successCount
	window.provenSeconds = max(current.getLatency(), seconds-current.getOwnDelay())
	window.limit = min(restoredLimit, max(window.limit, 2*reference.getGoodput()*seconds))
	window.baseSeconds, window.baseConcurrency = current.minLatency, current.getConcurrency()
	window.isSaturated, window.hasQueue, window.queueTargetSeconds = false, false, math.Inf(1)
	return false
}

// measureQueue uses the fastest call. A standing queue delays every call, whereas a heavy tail or a lower hit rate
// leaves the minimum alone. A minimum far below the mean is an outlier, which says little about the others.
func (window *window) measureQueue(timeout time.Duration) {
	current, latency := &window.current, window.current.getLatency()
	isTypical := 2*maxGain*current.minLatency > latency
	waitSeconds := max(0, min(latency, current.minLatency)-window.baseSeconds)
	if current.isDraining() {
		isTypical, waitSeconds = false, 0
	}
	window.hasQueue = isTypical && waitSeconds > 2*window.baseSeconds
	window.queueTargetSeconds = max(negligibleSeconds, maxGain*(latency-waitSeconds))
	hasNoWait := isTypical && maxGain*waitSeconds < window.baseSeconds && 2*latency < convertToSeconds(timeout)
	// The queue is gone without the window's help. Few calls may only be held back by a batchLimit.
	if hasNoWait && current.fullCount == 0 && current.getConcurrency() > InitialWindow {
		window.isSaturated = false
	}
	// If many more calls have not slowed the fastest, the latency needs no cut to prove it.
	if hasNoWait && current.getConcurrency() > 2*window.baseConcurrency {
		window.provenSeconds, window.isSaturated = latency, false
		window.proofRoundCount = max(2, window.proofRoundCount)
	}
}

func (window *window) adjustLimit(end *End) {
	current, target := &window.current, window.getTarget(end.Timeout)
	concurrency, goodput, latency := current.getConcurrency(), current.getGoodput(), current.getLatency()
	if !window.isMeasured && 2*latency > target {
		window.limit = window.getLimit()
	}
	window.isMeasured = true
	window.proofRoundCount--
	isFull, isMinimal := 2*current.fullCount > current.successCount, concurrency <= minGain*minWindow
	isSlow := latency > minGain*target || latency > target && fewCallCount*current.timeoutCount > current.successCount
	isNearTimeout := minGain*latency > targetTimeoutShare*convertToSeconds(end.Timeout)
	// A short queue of few calls costs less than a cut does.
	isWorthCutting := !isMinimal && (window.isSaturated || isNearTimeout || 2*concurrency > InitialWindow)
	needsProof := isFull && isNearTimeout && window.proofRoundCount <= 0 &&
		(!current.isFilling() || window.hasWaited(current.minLatency))
	target += current.getOwnDelay()
	switch {
	case isWorthCutting && (needsProof || isSlow && (isFull || !current.isDraining())):
		window.reference, window.restoredLimit = *current, max(window.limit, concurrency)
		window.limit, window.isSaturated = max(minWindow, min(concurrency/2, goodput*target)), true
		window.settlingCount = float64(end.RunningCount)
	case isFull:
		window.limit = max(window.limit, current.weightedCount/current.seconds*target)
		if window.isSaturated {
			window.limit = max(window.limit, min(concurrency+1, goodput*target))
		}
		if isMinimal {
			window.provenSeconds = latency
		}
	}
}

// convertToSeconds is faster than Duration.Seconds, which divides twice.
func convertToSeconds(duration time.Duration) float64 { return float64(duration) * 1e-9 }
