package admission

import (
	"cmp"
	"math"
	"time"

	"outstep/internal/schedule/numeric"
)

// journal/admission-control.md has the measurements behind these constants.
const (
	// InitialWindow calls end within the default timeout on a server that answers one call in 2 s.
	InitialWindow = 32
	// The target latency is this share of model.timeout. A growing window holds
	// as many calls as the endpoint answers in that time.
	targetLatencyShare = 0.25
	// A queue is harmless while latency is below both of these.
	maxNegligibleSeconds, negligibleTargetShare = 0.25, 1.0 / 60

	// A round has minRoundSize to fullRoundSize responses.
	minRoundSize, fullRoundSize = 16, 512
	minRoundSeconds             = 0.02
	// An experiment ends early once its result is this many standard errors from its threshold.
	decisiveLowScore, decisiveHighScore = 1.5, 2

	// A smaller window is sufficient if it keeps this share of the goodput.
	sufficientGoodputShare = 0.9
	// The first halving only has to tell a saturated endpoint, with a share of 1, from one with a share of 0.5.
	saturatedGoodputShare = 0.7
	// A larger window is useful if goodput grows by this power of its growth.
	usefulElasticity = 0.12
	// Increases are this far apart, plus two rounds.
	increaseInterval = 10 * time.Second
	// Decreases that lose goodput may cost this share of the time, or more while a queue may be causing timeouts.
	decreaseCostShare, urgentDecreaseCostShare = 0.003, 0.03
)

// windowSteps holds the factors by which experiments change the window. It is held at margin times the smallest
// sufficient one. With a prefix cache, every queued call enlarges the working set, so the steps are finer.
type windowSteps struct{ decrease, increase, margin float64 }

var (
	coarseSteps = windowSteps{decrease: 0.5, increase: 2, margin: 1.5}
	fineSteps   = windowSteps{decrease: 0.75, increase: 1.3, margin: 1.1}
)

type windowPhase uint8

const (
	// phaseGrowing has no evidence that the endpoint is saturated.
	phaseGrowing windowPhase = iota
	phaseDecreasing
	phaseHolding
	phaseIncreasing
)

// window limits the calls in flight at one endpoint to a small multiple of those that saturate it.
//
// Latency alone cannot show saturation: it also rises with useful batching, with cache misses and with the length of
// prompts. So latency only suggests an experiment, which halves or doubles the window, and goodput decides. The errors
// are not symmetric. A window that is too large loses nothing until calls time out, whereas one that is too small loses
// goodput at once. So increases are tried often, decreases rarely, and an endpoint without a queue sees neither.
type window struct {
	limit float64
	phase windowPhase
	// timeout is model.timeout of the latest call, in seconds.
	timeout float64
	// hasCache is set once a run has measured a prefix cache.
	hasCache bool

	// current begins after settlingCount further responses. It is exact at updateTime.
	current, reference round
	settlingCount      float64
	updateTime         time.Duration
	// delayed covers the time since the last response that had no queue.
	delayed round

	delivery deliveryCounts
	// A success is fast if it takes less than the target latency. These describe the latest of each kind.
	fastSuccessTime, slowSuccessTime time.Duration
	fastSuccessConcurrency           int32
	// baseLatency is about the lowest latency. It was first seen at firstBaseConcurrency, and up to maxBaseConcurrency.
	baseLatency, firstBaseConcurrency, maxBaseConcurrency float64
	// provenBaseConcurrency is the least that maxBaseConcurrency can be if calls arrive out of order.
	provenBaseConcurrency float64
	// firstLatency is that of the first model call, which was no cache hit.
	firstLatency float64
	// slowFirstRound is the first round, if its calls were too slow for the window to grow with each success.
	slowFirstRound *round

	// fallbackLimit applies if the experiment fails. A decrease ends at minLimit.
	fallbackLimit, minLimit float64
	// isJump is set if the decrease skips steps.
	isJump bool
	// heldLatency is the latency at which the limit was chosen, or 0 before the first sufficient decrease.
	heldLatency                        float64
	nextIncreaseTime, nextDecreaseTime time.Duration

	recovery  outageRecovery
	batch     batchSearch
	slowCalls slowCallMonitor
}

// deliveryCounts totals an endpoint's successes. A call keeps a copy, which gives the goodput during that call.
type deliveryCounts struct {
	successCount float64
	// weightedCount discounts responses of negligible latency, which prove no capacity for model calls.
	weightedCount float64
}

func (window *window) observeCache() {
	if !window.hasCache && window.phase == phaseHolding {
		window.nextDecreaseTime = 0
	}
	window.hasCache = true
}

func (window *window) getSteps() windowSteps {
	if window.hasCache {
		return fineSteps
	}
	return coarseSteps
}

func (window *window) getTargetLatency() float64 { return targetLatencyShare * window.timeout }

func (window *window) getNegligibleLatency() float64 {
	return min(maxNegligibleSeconds, negligibleTargetShare*window.getTargetLatency())
}

// advanceTime precedes every change of callCount.
func (window *window) advanceTime(now time.Duration, callCount int) {
	if now > window.updateTime && callCount > 0 {
		elapsed := float64(now-window.updateTime) * 1e-9
		for _, round := range [...]*round{&window.current, &window.delayed, &window.slowCalls.current.round} {
			round.addTime(elapsed, callCount, window.limit)
		}
	}
	window.updateTime = now
}

func (window *window) observeSuccess(now time.Duration, call *End) {
	callCount := call.RunningCount
	latency, negligibleLatency := (now - call.StartTime).Seconds(), window.getNegligibleLatency()
	weight := min(1, latency/negligibleLatency)
	window.delivery.successCount++
	window.delivery.weightedCount += weight * weight
	window.batch.observeSuccess(now, window.delivery.successCount, window.timeout)
	if !call.IsStartTimeKnown {
		window.current.modelCallCount++
		return
	}
	if latency < window.getTargetLatency() {
		window.fastSuccessTime, window.fastSuccessConcurrency = now, call.Snapshot.concurrency
	} else {
		window.slowSuccessTime = now
	}
	if window.phase == phaseGrowing {
		count := window.delivery.weightedCount - call.Snapshot.delivery.weightedCount
		window.limit = max(window.limit, count/max(latency, negligibleLatency)*window.getTargetLatency())
		window.limit = window.recovery.raiseLimit(window.limit, latency, weight*weight)
	}
	if latency < negligibleLatency/4 {
		window.current.idleStepCount++
		window.current.idleTime += latency
	} else {
		window.updateBaseLatency(latency, &call.Snapshot, float64(callCount))
		window.current.addModelCall(latency)
		window.detectQueue(now, latency)
		window.monitorSlowCalls(latency, false)
	}
	if window.settlingCount > 0 {
		if float64(callCount-1) < window.limit {
			window.settlingCount--
		}
		window.current = round{}
		return
	}
	if !window.hasMinimalRound() {
		return
	}
	switch window.phase {
	case phaseGrowing:
		window.continueGrowing(now)
	case phaseDecreasing:
		window.continueDecreasing(now)
	case phaseHolding:
		window.continueHolding(now)
	case phaseIncreasing:
		window.continueIncreasing(now)
	}
}

// observeTimeout shrinks the window to half of what the endpoint answered during the call, or to what it answers in
// the unloaded latency if that is more. So a call that hangs among many that succeed changes
// nothing, unless its step keeps timing out and all calls are slow enough to explain that.
func (window *window) observeTimeout(call *End) {
	isOutage := window.recovery.observeTimeout(&call.Snapshot, window.delivery.successCount)
	successCount := window.delivery.successCount - call.Snapshot.delivery.successCount
	concurrency := float64(call.Snapshot.concurrency)
	window.batch.observeTimeout(successCount)
	window.monitorSlowCalls(window.timeout, true)
	if window.slowCalls.isUnloaded && successCount > 0.75*concurrency {
		return
	}
	// Load makes calls slow before it makes them time out. Calls that hang among fast ones only fill the window.
	if window.slowSuccessTime <= call.StartTime && window.fastSuccessConcurrency > call.Snapshot.concurrency/2 &&
		window.fastSuccessTime >= call.StartTime-numeric.ConvertSeconds(window.getTargetLatency()) {
		if window.phase == phaseGrowing {
			window.limit = max(window.limit, 2*float64(min(call.Snapshot.concurrency, window.fastSuccessConcurrency)))
		}
		return
	}
	window.current.maxLatency = window.timeout
	keptShare := max(0.5, min(0.9, 1.1*window.slowCalls.getUnloadedLatency()/window.timeout))
	if limit := max(2, keptShare*successCount); limit < min(window.limit, float64(call.RunningCount)) {
		window.setLimit(phaseGrowing, limit)
		window.nextDecreaseTime = 0
		if !window.lacksQueue() {
			window.slowFirstRound = nil // The endpoint may have been overloaded in that round too.
		}
	} else if call.StepFailureCount >= 2 && successCount < 16*concurrency && !window.lacksQueue() && !isOutage {
		window.setLimit(phaseHolding, min(window.limit, max(2, concurrency/2)))
	}
}

func (window *window) monitorSlowCalls(latency float64, hasTimedOut bool) {
	limit := window.slowCalls.addCall(latency, window.timeout, hasTimedOut)
	if limit > window.limit {
		if window.phase != phaseGrowing {
			window.setLimit(phaseGrowing, limit)
		}
		window.limit = limit
	}
}

// A latency within baseLatencyTolerance of the base latency includes no queue.
const baseLatencyTolerance = 1.3

func (window *window) updateBaseLatency(latency float64, start *Snapshot, endConcurrency float64) {
	startConcurrency := float64(start.concurrency)
	concurrency := min(startConcurrency, endConcurrency)
	window.firstLatency = cmp.Or(window.firstLatency, latency)
	if window.baseLatency == 0 || latency*baseLatencyTolerance < window.baseLatency {
		window.baseLatency, window.firstBaseConcurrency = latency, max(startConcurrency, endConcurrency)
	}
	// Faster calls, such as cache hits, leave the earlier evidence valid.
	if latency <= baseLatencyTolerance*window.baseLatency {
		window.maxBaseConcurrency = max(window.maxBaseConcurrency, concurrency)
		otherSuccessCount := window.delivery.successCount - start.delivery.successCount - 1
		concurrency = min(concurrency, start.getMinArrivalConcurrency(otherSuccessCount))
		window.provenBaseConcurrency = max(window.provenBaseConcurrency, concurrency)
	}
}

// hasQueue reports whether even the fastest call of the last round was slow, and concurrency can explain that.
// A standing queue delays every call, whereas a heavy tail or a lower hit rate leaves the minimum alone.
func (window *window) hasQueue() bool { return window.showsQueue(&window.reference) }

func (window *window) showsQueue(last *round) bool {
	return last.minLatency > 2*max(window.baseLatency, window.firstLatency) && last.hasTypicalMinimum() &&
		last.getConcurrency() > 1.5*window.estimateBaseConcurrency(last)
}

// estimateBaseConcurrency returns the highest concurrency without a queue. A fast call of a burst either met no queue,
// or was the first in it. In the second case the endpoint runs provenBaseConcurrency calls at once, which bounds its
// goodput, while most of the burst is still open. The slowest calls of an unlimited service meet only that bound.
func (window *window) estimateBaseConcurrency(last *round) float64 {
	if last.getGoodput()*window.baseLatency < 1.5*window.provenBaseConcurrency &&
		last.getConcurrency() > window.maxBaseConcurrency/2 {
		return window.provenBaseConcurrency
	}
	return window.maxBaseConcurrency
}

// detectQueue ends growth without waiting for the end of a round, which lasts as long as the queue.
func (window *window) detectQueue(now time.Duration, latency float64) {
	delayed := &window.delayed
	if window.phase != phaseGrowing || latency <= 2*window.baseLatency {
		*delayed = round{}
		return
	}
	delayed.addModelCall(latency)
	if delayed.modelCallCount < minRoundSize+delayed.getConcurrency()/8 {
		return
	}
	if now >= window.nextDecreaseTime && delayed.getLatency() > window.getNegligibleLatency() &&
		window.showsQueue(delayed) {
		window.reference = *delayed
		window.endGrowth()
	}
	*delayed = round{}
}

func (window *window) endGrowth() {
	window.startDecreasing(1)
	// The highest concurrency without a queue saturates the endpoint, unless latency grows with useful batching.
	limit := max(2*window.estimateBaseConcurrency(&window.reference), window.limit/4)
	if limit < window.limit && window.hasQueue() {
		window.setLimit(phaseDecreasing, limit)
		window.isJump = true
	}
}

// lacksQueue reports whether latency has stayed at its lowest while concurrency at least doubled.
// Without enough evidence, both lacksQueue and hasQueue are false.
func (window *window) lacksQueue() bool {
	last := &window.reference
	if window.hasFirstLatency() && last.isStationary() &&
		last.getConcurrency() > 2*window.slowFirstRound.getConcurrency() {
		return true
	}
	return last.minLatency <= baseLatencyTolerance*window.baseLatency && last.hasTypicalMinimum() &&
		last.getConcurrency() < 1.5*window.maxBaseConcurrency &&
		window.maxBaseConcurrency >= 2*window.firstBaseConcurrency
}

// hasSimilarLatencies reports whether no call of the round timed out or took much longer than the base latency.
func (window *window) hasSimilarLatencies(round *round) bool {
	return round.maxLatency < min(window.timeout, 4*window.baseLatency)
}

// recordSlowFirstRound precedes finishRound.
func (window *window) recordSlowFirstRound() {
	first := window.current
	isFirst := window.reference.activeTime == 0 && window.limit >= InitialWindow
	if isFirst && first.getConcurrency() < 2*InitialWindow && first.maxLatency < window.timeout &&
		first.minLatency > max(window.getTargetLatency(), first.getLatency())/4 {
		window.slowFirstRound = &first
	}
}

// hasFirstLatency reports whether calls that were slow from the start have become no slower.
func (window *window) hasFirstLatency() bool {
	first := window.slowFirstRound
	return first != nil && !window.hasQueue() && window.reference.getEndedLatency() < 1.1*first.getLatency()
}

// getSafeGrowth returns a factor up to 2 that would cause few timeouts even if latency grew by as much.
func (window *window) getSafeGrowth() float64 {
	growth := min(coarseSteps.increase, 0.75*window.timeout/window.reference.maxLatency)
	if window.lacksQueue() {
		return max(growth, 1.5)
	}
	if window.hasFirstLatency() && window.reference.maxLatency < window.timeout {
		return max(growth, 1.25)
	}
	return max(growth, 1)
}

// setLimit discards the responses of one window, which mix both limits.
func (window *window) setLimit(phase windowPhase, limit float64) {
	limit = max(limit, window.batch.size)
	window.phase, window.limit, window.current, window.settlingCount = phase, limit, round{}, limit
	window.isJump = false
	if phase == phaseGrowing {
		window.settlingCount, window.heldLatency = 0, 0
	} else {
		window.recovery.isActive = false
	}
}

func (window *window) hasMinimalRound() bool {
	current := &window.current
	minCount := current.getConcurrency()
	if window.phase != phaseGrowing {
		minCount /= 4 // settling has replaced the calls in flight
	}
	return current.countResponses() >= minRoundSize && current.activeTime >= minRoundSeconds &&
		(current.countResponses() >= minCount || current.activeTime >= window.getTargetLatency())
}

// hasFullRound trades accuracy for time on a slow endpoint.
func (window *window) hasFullRound() bool {
	current := &window.current
	return current.countResponses() >= fullRoundSize && current.activeTime >= window.getNegligibleLatency() ||
		current.countResponses() >= fullRoundSize/8 && current.activeTime >= window.getTargetLatency()
}

// finishRound reports whether goodput has grown by more than noise.
func (window *window) finishRound() (hasGrown bool) {
	hasGrown = window.current.getGoodput() > 1.25*window.reference.getGoodput()
	window.reference, window.current = window.current, round{}
	window.recovery.observeRound(&window.reference, window.limit, window.timeout)
	return hasGrown
}

func (window *window) continueGrowing(now time.Duration) {
	maxRoundSeconds := window.getTargetLatency()
	if window.hasSimilarLatencies(&window.current) { // A round that ended within a burst would understate goodput.
		maxRoundSeconds = max(maxRoundSeconds, 3*window.baseLatency)
	}
	if !window.current.isStationary() && window.current.activeTime < maxRoundSeconds {
		return
	}
	window.recordSlowFirstRound()
	// A round of a recovery may include the outage, so it is no reference for a decrease.
	wasRecovering := window.recovery.isActive
	hasGrown, last := window.finishRound(), &window.reference
	isNegligible := last.getLatency() < window.getNegligibleLatency()
	isNearTimeout := last.maxLatency > 0.9*window.timeout ||
		last.wasFull && last.getLatency() > window.getTargetLatency()/2
	if window.hasFirstLatency() {
		isNearTimeout = last.maxLatency >= window.timeout
	}
	isCongested := !isNegligible && !window.slowCalls.isUnloaded &&
		(window.hasQueue() || isNearTimeout && !hasGrown && !window.lacksQueue())
	switch {
	case isCongested && now >= window.nextDecreaseTime && !wasRecovering:
		window.endGrowth()
	case !isCongested && last.wasFull && last.isStationary():
		window.limit = max(window.limit, min(window.limit, 2*last.getConcurrency())*window.getSafeGrowth())
	}
}

func (window *window) startDecreasing(minLimit float64) {
	window.fallbackLimit, window.minLimit = window.limit, minLimit
	limit := min(window.limit, window.reference.getConcurrency()) * window.getSteps().decrease
	window.setLimit(phaseDecreasing, max(minLimit, limit))
}

// testGoodput compares the current round with ratio times the reference.
func (window *window) testGoodput(ratio float64) (isDecided, isHigher bool) {
	score := window.current.compareGoodput(&window.reference, ratio)
	isDecisive := (score < -decisiveLowScore || score > decisiveHighScore) &&
		window.current.activeTime >= window.getNegligibleLatency()
	return isDecisive || window.hasFullRound(), score > 0
}

func (window *window) continueDecreasing(now time.Duration) {
	current, reference, share := window.current, &window.reference, sufficientGoodputShare
	if window.heldLatency == 0 && !window.isJump && !window.hasCache {
		share = saturatedGoodputShare
	}
	isDecided, isSufficient := window.testGoodput(share)
	// The long calls that a decrease leaves in flight, and the repeats of those
	// that timed out, lower the count of responses. The minimum latency is not biased.
	if reference.hasTypicalMinimum() && current.hasTypicalMinimum() &&
		current.minLatency/current.getConcurrency()*sufficientGoodputShare <
			reference.minLatency/reference.getConcurrency() {
		isDecided, isSufficient = true, true
	}
	if !isDecided {
		return
	}
	// Calls of similar latency end in bursts, which distort the counts of a short round. By Little's
	// law, fewer calls keep the goodput only if they are faster, here by a third of what it predicts.
	if isSufficient && window.hasSimilarLatencies(reference) && window.hasSimilarLatencies(&current) {
		maxLatencyRatio := (2 + current.getConcurrency()/reference.getConcurrency()) / 3
		referenceLatency := max(reference.getLatency(), reference.getEndedLatency())
		isSufficient = current.getEndedLatency() < maxLatencyRatio*referenceLatency
	}
	if !isSufficient && window.isJump {
		window.limit = window.fallbackLimit
		window.startDecreasing(1)
		return
	}
	if !isSufficient {
		window.abandonDecrease(now)
		return
	}
	// All sufficient windows measure the same capacity.
	current.addCounts(reference)
	window.reference, window.slowFirstRound = current, nil
	window.fallbackLimit = min(window.fallbackLimit, window.getSteps().margin*window.limit)
	window.heldLatency = window.getSteps().margin * current.getLatency()
	switch {
	case window.limit <= max(window.minLimit, window.batch.size):
		window.endDecrease(now, max(window.limit, 2))
	case current.getLatency() < window.getNegligibleLatency(),
		current.minLatency < 2*window.baseLatency && current.hasTypicalMinimum() &&
			window.limit > window.firstBaseConcurrency:
		window.endDecrease(now, window.fallbackLimit)
	default:
		window.setLimit(phaseDecreasing, max(window.minLimit, window.limit*window.getSteps().decrease))
	}
}

// endDecrease delays the next decrease, which would probably lose about one latency.
func (window *window) endDecrease(now time.Duration, limit float64) {
	window.setLimit(phaseHolding, limit)
	if window.minLimit <= 1 {
		window.nextDecreaseTime = now + numeric.ConvertSeconds(window.heldLatency/decreaseCostShare)
	}
}

func (window *window) abandonDecrease(now time.Duration) {
	current, reference := window.current, &window.reference
	// Settling has lost about as much as the round itself.
	lostSeconds := 2 * current.activeTime * (1 - current.getGoodput()/reference.getGoodput())
	costShare := decreaseCostShare
	if reference.maxLatency > window.timeout/2 && !window.lacksQueue() {
		costShare = urgentDecreaseCostShare
	}
	window.nextDecreaseTime = now + numeric.ConvertSeconds(lostSeconds/costShare)
	if window.heldLatency == 0 && !reference.wasFull && current.minLatency*baseLatencyTolerance > reference.minLatency {
		// The latency has another cause than load.
		window.baseLatency, window.maxBaseConcurrency = reference.minLatency, reference.getConcurrency()
		window.setLimit(phaseGrowing, window.fallbackLimit)
		if costShare == urgentDecreaseCostShare {
			// So calls near the timeout need no further experiment, which would lose about one latency.
			window.nextDecreaseTime = now + numeric.ConvertSeconds(reference.getLatency()/decreaseCostShare)
		}
		return
	}
	window.heldLatency = window.fallbackLimit / reference.getGoodput()
	window.setLimit(phaseHolding, window.fallbackLimit)
}

func (window *window) continueHolding(now time.Duration) {
	if !window.hasFullRound() {
		return
	}
	hasGrown, last := window.finishRound(), &window.reference
	latency, negligibleLatency := last.getLatency(), window.getNegligibleLatency()
	isDecreaseDue := latency > 1.75*window.heldLatency || now >= window.nextDecreaseTime && last.wasFull
	switch {
	case isDecreaseDue && !hasGrown && latency > 2*negligibleLatency && window.limit > 2:
		window.startDecreasing(1)
	case last.wasFull && (hasGrown || now >= window.nextIncreaseTime):
		window.minLimit = window.limit
		window.tryIncrease(now)
	}
}

func (window *window) tryIncrease(now time.Duration) {
	window.nextIncreaseTime = now + increaseInterval + numeric.ConvertSeconds(2*window.reference.activeTime)
	latency, growth := window.reference.getLatency(), min(window.getSafeGrowth(), window.getSteps().increase)
	if latency < window.timeout/2 && !(window.hasQueue() && window.reference.maxLatency >= window.timeout) ||
		window.hasSimilarLatencies(&window.reference) && !window.hasQueue() {
		growth = max(growth, 1.25)
	}
	// A window that grew during a period of idle steps would overload the endpoint when they end.
	isIdlePeriod := 16*latency < min(window.heldLatency, 4*window.getNegligibleLatency())
	if growth < 1.25 || isIdlePeriod && window.limit >= InitialWindow {
		window.setLimit(phaseHolding, window.limit)
		return
	}
	window.fallbackLimit = window.limit
	window.setLimit(phaseIncreasing, math.Ceil(window.limit)*growth)
}

func (window *window) continueIncreasing(now time.Duration) {
	current := window.current
	isDecided, isUseful := window.testGoodput(math.Pow(window.limit/window.fallbackLimit, usefulElasticity))
	switch {
	case !isDecided:
	case !current.wasFull && (isUseful || current.getLatency() < 1.15*window.reference.getLatency()):
		window.setLimit(phaseGrowing, window.limit)
	case isUseful || current.getLatency() < window.getNegligibleLatency():
		window.finishRound()
		window.tryIncrease(now)
	case window.fallbackLimit > window.minLimit:
		// Noise makes some increases look useful, so they are confirmed in the other direction.
		window.limit = window.fallbackLimit
		window.startDecreasing(window.minLimit)
	default:
		window.setLimit(phaseHolding, window.fallbackLimit)
	}
}
