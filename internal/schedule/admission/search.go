package admission

import (
	"math"
	"time"

	"outstep/internal/schedule/numeric"
)

const (
	// A round has at least minRoundSize calls. It is complete at fullRoundSize calls and fullRoundLength latencies.
	minRoundSize, fullRoundSize, fullRoundLength = 16, 512, 4
	// A trial changes the window by a factor of about one of these.
	fineStep, coarseStep = 1.25, 2.0
	// More calls are useful if goodput grows by this power of their number, or by the second if they wait long.
	usefulElasticity, congestedElasticity = 0.03, 0.3
	// Failed trials in each direction may cost this share of the goodput.
	trialCostShare = 0.005
)

// search finds the window, the number of concurrent calls for each endpoint, that maximizes
//
//	utility = log(goodput) - usefulElasticity * log(concurrency).
//
// That is the point of saturation of a server that queues, and the peak of one whose cache more calls would evict.
//
// Latency alone cannot find it, since latency also rises with useful batching and with the length of prompts. So
// latency only suggests a trial, which changes the window for one round, and utility decides. A successful
// trial is followed by another in the same direction. A failed one is undone, and is not repeated until
// the goodput that it lost is trialCostShare of the total, or until latency shows that the server has changed.
//
// The window is infinite until a decrease succeeds, so an endpoint without a queue or a cache pays for no trial.
type search struct {
	// window applies now. It differs from acceptedWindow only during a trial, whose step is not 0.
	window, acceptedWindow, step      float64
	hasCache, hasQueue, needsDecrease bool
	timeoutSeconds, cacheExpiryCount  float64

	// current begins after settlingCount further calls. reference is the round with which a trial is compared.
	current, reference round
	settlingCount      float64
	// The window changed at changeTime. Calls that started before resumeTime span an outage or a pause.
	changeTime, successTime, resumeTime time.Duration
	meanSeconds                         numeric.RunningMean
	// variance, divided by a round's calls, is the squared relative error of its goodput.
	variance float64
	// baseSeconds is the lowest latency, which failed decreases raise. heldSeconds is the mean under
	// acceptedWindow after the last trial, or 0 before it is measured.
	baseSeconds, heldSeconds           float64
	nextIncreaseTime, nextDecreaseTime time.Duration

	// successCount and endpointCount cover the endpoints that share the search. See Adaptive.updateWeight.
	successCount  float64
	endpointCount numeric.RunningMean

	batching batching
}

func newSearch() *search { return &search{window: math.Inf(1), acceptedWindow: math.Inf(1)} }

func (search *search) isSaturated() bool { return search.window <= math.MaxFloat64 }

// isInstant reports whether a response was so fast that the service has not called its model.
func isInstant(seconds, meanSeconds float64) bool {
	return 4*seconds < negligibleSeconds && 32*seconds < meanSeconds
}

// observeCache takes the opinion of one call's run. A cache is forgotten once no run has measured it for long.
func (search *search) observeCache(hasCache bool) {
	if hasCache && !search.hasCache {
		search.nextDecreaseTime = 0
	}
	if hasCache {
		search.cacheExpiryCount = search.successCount + fullRoundSize*fullRoundLength
	}
	search.hasCache = search.successCount < search.cacheExpiryCount
}

func (search *search) observeCall(now time.Duration, call *sample) {
	if !search.admitSample(now, call) {
		return
	}
	current := &search.current
	current.addSample(now, call, call.startTime >= search.changeTime)
	// By Little's law, this is the number of mean latencies that the round has lasted.
	length := current.callCount / (current.getConcurrency() * max(1, search.endpointCount.Value))
	isComplete := length >= fullRoundLength &&
		(current.callCount >= fullRoundSize || current.callCount >= fullRoundSize/8 && search.isNearTimeout(current))
	switch {
	case current.newCount < minRoundSize:
	case search.isBatching():
		search.observeBatchedCall(now, call, length)
	case search.step == 0 && length >= 1.0/8:
		search.considerTrial(now, length, isComplete)
	case search.step != 0 && length >= 1:
		search.continueTrial(now, length, isComplete)
	}
}

// admitSample reports whether a call belongs to the current round.
func (search *search) admitSample(now time.Duration, call *sample) bool {
	if !call.hasTimedOut {
		gapSeconds := convertToSeconds(now - search.successTime)
		search.successTime = now
		if search.meanSeconds.SampleCount == 0 {
			search.current = round{startTime: now}
		} else if gapSeconds > negligibleSeconds+8*search.meanSeconds.Value {
			search.resumeTime = now
			search.setWindow(now, search.acceptedWindow, 0, call.concurrency)
		}
		search.meanSeconds.AddSample(call.seconds, minRoundSize)
	}
	mean := search.meanSeconds.Value
	// The first responses may turn out to have been instant ones. The first slow call then looks like the end of
	// an outage, but it must replace the base: the calls that start after it have waited for a whole window.
	if search.baseSeconds == 0 || isInstant(8*search.baseSeconds, mean) || call.seconds < search.baseSeconds {
		search.baseSeconds = call.seconds
	}
	if call.startTime < search.resumeTime {
		return false
	}
	isSettling := search.settlingCount > 0
	if isSettling || search.current.callCount > 0 && isInstant(4*search.current.minSeconds, mean) {
		search.current = round{startTime: now}
	}
	if isSettling && call.concurrency < search.window+1 {
		search.settlingCount--
	}
	return !isSettling
}

// setWindow discards the next settlingCount calls of each endpoint, which ran under both windows.
func (search *search) setWindow(now time.Duration, window, step, settlingCount float64) {
	search.window, search.step, search.changeTime = window, step, now
	search.settlingCount = settlingCount * max(1, search.endpointCount.Value)
}

// considerTrial ends a round under the accepted window, if it is long enough for what it shows.
func (search *search) considerTrial(now time.Duration, length float64, isComplete bool) {
	current, latency := &search.current, search.current.getLatency()
	if isComplete && search.heldSeconds == 0 {
		search.heldSeconds = latency
	} else if isComplete && !isWithinFactor(latency, search.heldSeconds, fineStep*fineStep) {
		search.nextIncreaseTime, search.nextDecreaseTime = 0, 0
	}
	// A standing queue delays every call, whereas a heavy tail or a lower hit rate leaves the minimum alone.
	// The last calls of a burst are slow too, but no others replace them.
	minRatio := 2 + 2*minRoundSize/current.callCount
	search.hasQueue = current.minSeconds > minRatio*search.baseSeconds && current.hasTypicalMinimum() &&
		2*current.startCount > current.callCount && 2*current.totalConcurrency > current.totalStartConcurrency
	if search.hasQueue && !search.isSaturated() && current.minSeconds > 2*minRatio*search.baseSeconds {
		search.nextDecreaseTime = 0 // Each failed decrease doubles the base, so this repeats only a few times.
	}
	isCongested := search.isNearTimeout(current) || search.hasQueue && latency > negligibleSeconds
	isAtCeiling := current.wasFull() &&
		latency > max(safeTimeoutShare/4*search.timeoutSeconds, fineStep*search.baseSeconds)
	hasManyTimeouts := current.successCount*fineStep < current.callCount
	// A queue of so few calls costs less than a trial does.
	isCongested = isCongested && (search.isSaturated() || hasManyTimeouts || current.getConcurrency() >= minRoundSize)
	// A round is a reference only if the window has limited it, or could have.
	search.needsDecrease = (isCongested || isAtCeiling || search.hasCache) && now >= search.nextDecreaseTime &&
		(current.isStationary() || search.hasQueue || hasManyTimeouts) &&
		!current.wasThrottled() && (current.wasFull() || !search.isSaturated())
	if search.needsDecrease && isCongested {
		isComplete = isComplete || (search.hasQueue || hasManyTimeouts || current.callCount >= 3*minRoundSize) &&
			length >= 0.5 && (!search.isSaturated() || current.callCount >= fullRoundSize/4 && !search.hasCache)
	} else if !search.needsDecrease && !search.isSaturated() && now >= search.nextDecreaseTime {
		isComplete = true // Short rounds find a queue sooner.
	} else if !search.needsDecrease && search.mayNeedIncrease(length) {
		isComplete, search.nextIncreaseTime = true, 0
	}
	if !isComplete {
		return
	}
	search.reference, search.current = *current, round{startTime: now}
	switch {
	case search.needsDecrease && (search.hasQueue || !search.isSaturated() && (isCongested || isAtCeiling)):
		search.startDecrease(now, coarseStep)
	case search.needsDecrease:
		search.startTrial(now, 1/search.getMinStep())
	case search.reference.wasFull() && search.isSaturated() && now >= search.nextIncreaseTime:
		search.startIncrease(now, search.getMinStep())
	}
}

func (search *search) isNearTimeout(round *round) bool {
	return round.maxSeconds > search.timeoutSeconds/2 && round.getLatency() > fineStep*search.baseSeconds
}

// mayNeedIncrease reports whether an increase should not wait for a complete round, which takes hundreds of
// latencies in a small window. That is so if none has failed yet, or if latency has fallen since.
func (search *search) mayNeedIncrease(length float64) bool {
	current := &search.current
	return search.isSaturated() && !search.hasCache && current.wasFull() && length >= 2*fullRoundLength &&
		(search.nextIncreaseTime == 0 || fineStep*fineStep*current.getLatency() < search.heldSeconds)
}
