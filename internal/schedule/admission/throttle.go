package admission

import (
	"cmp"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// A cycle has a nominal length of at least cycleCallCount calls and cycleLatencyCount latencies.
	cycleCallCount, cycleLatencyCount = 48, 3
	// A few calls measure little, so the previous rate counts as this many.
	priorCallCount = 8
	// A cycle whose limit is a guess, or has just risen, begins at this progress.
	earlyProbeProgress = 0.9
	// The throttle is off once it has allowed this multiple of the limit.
	maxFactor = 10_000
	// Starts are paced if more than this share of recent cycles were evidence of a limit on the rate.
	minRateEvidence = 0.3
	// Longer quota intervals and values of Retry-After do not lengthen a cycle further.
	maxPause = time.Minute
	// Timers and batches of events may delay a start by pacingSlack without lowering the rate.
	pacingSlack = 2 * time.Millisecond
)

// throttle keeps one endpoint near the load above which it rejects calls, or fails them at once.
//
// It works in cycles, each of which ends with overload and a cut. The endpoint was at its limit at both ends, so
// a cycle measures that limit in two units: the rate of accepted calls, and the concurrency at the cut. The
// concurrency is enforced, unless it varies between cuts. The next cycle multiplies the limit by
//
//	factor = 1 + depth * (7 * progress^6 - 1),
//
// where progress is 1 after the cycle's nominal length. The mean factor up to then is 1, so a token bucket returns
// what the cut has left in it, and a constant limit costs one rejection a cycle. The depth leaves a
// few calls, which fit in most buckets. If the limit has gone, the factor is 25 before a progress of 2.7.
//
// A cycle without an accepted call measures nothing. It is an outage, which is polled and leaves the limit as it was.
type throttle struct {
	// factor is 0 while the throttle is off. rate is 0 until it is measured.
	factor, depth, initialProgress  float64
	rate, concurrency, rateEvidence float64
	// cycleSize is the nominal number of calls. bestRate is a decaying maximum of rate.
	cycleSize, bestRate float64
	// successCount covers the calls of the cycle.
	successCount float64
	// pauseEndTime is the time of the next poll. paceTime is the earliest start at the present rate.
	pauseEndTime, paceTime time.Duration

	// startCount numbers the calls. The cycle has those after cutIndex, of which refundedCount have used none
	// of the limit. Its rate is measured from cycleTime, and its progress from the last cut or poll, at cutTime.
	startCount, cycleIndex, cutIndex, refundedCount int64
	cycleTime, cutTime, lastStartTime               time.Duration
	isBelowLimit, hadOutage                         bool
	retryAfterSeconds, minCycleSeconds              float64
	// isLimitProven is set if the last cycle had enough accepted calls to show a load that the endpoint takes.
	isLimitProven bool
	// pollCount counts the consecutive cycles without an accepted call. The latest failure took failureDelay.
	pollCount    int
	failureDelay time.Duration

	detector overloadDetector
	// failedConcurrency calls ran beside the first failure of the present excess, and cutConcurrency at the last cut.
	failedConcurrency, cutConcurrency float64
}

func (throttle *throttle) isOn() bool { return throttle.factor > 0 }

func (throttle *throttle) isPacing() bool {
	return throttle.isOn() && throttle.rate > 0 && throttle.rateEvidence > minRateEvidence
}

func (throttle *throttle) getInterval() time.Duration {
	return numeric.ConvertSeconds(1 / (throttle.rate * throttle.factor))
}

// hasCollapsed reports whether most of the calls that ran at the cut have failed since, as at the start of an outage.
func (throttle *throttle) hasCollapsed() bool {
	return 4*throttle.concurrency < throttle.cutConcurrency
}

// restrictLimits applies a throttle that is on to the limits of the window.
func (throttle *throttle) restrictLimits(limits *Limits) {
	limits.MaxAssignedCount, limits.SpareCount = 0, 0
	if throttle.isPacing() {
		limits.NextStartTime = max(throttle.pauseEndTime, throttle.paceTime)
		limits.CallsPerSecond = throttle.rate * throttle.factor
		return
	}
	// No bucket returns unused concurrency, so the depth does not apply.
	count := math.Round(throttle.concurrency * min(1, throttle.factor+throttle.depth))
	count = max(1, count, math.Floor(throttle.concurrency*throttle.factor))
	if throttle.hasCollapsed() {
		count++ // The calls that remain may all be held.
	}
	limits.MaxRunningCount = min(limits.MaxRunningCount, count)
}

// observeStart takes the mean latency in seconds, or 0 if that is unknown.
func (throttle *throttle) observeStart(now time.Duration, latency float64) {
	throttle.startCount++
	throttle.lastStartTime = now
	if !throttle.isOn() {
		return
	}
	acceptedCount := throttle.countAcceptedCalls(throttle.startCount)
	if throttle.pollCount > 0 && acceptedCount == 1 {
		throttle.pauseUntil(now + 2*throttle.failureDelay)
	}
	cycleSize := throttle.cycleSize
	if throttle.hasCollapsed() && !throttle.isPacing() && latency > 0 {
		cycleSize = priorCallCount
	}
	if !throttle.isPacing() { // Otherwise each start would admit more at once.
		acceptedCount = min(acceptedCount, throttle.successCount+throttle.concurrency)
	}
	// Each rejection delays a step by its Retry-After, so a long one makes cycles longer.
	seconds := max(throttle.minCycleSeconds, cycleLatencyCount*latency+throttle.retryAfterSeconds/cycleLatencyCount)
	progress := throttle.initialProgress +
		min(acceptedCount/cycleSize, (now-throttle.cutTime+1).Seconds()/seconds)
	throttle.factor = 1 + throttle.depth*(7*math.Pow(progress, 6)-1)
	throttle.isBelowLimit = progress < 0.5 && !throttle.hasCollapsed()
	if throttle.isBelowLimit {
		// If load causes the failures that are tolerated, this cut is deep enough to end them.
		throttle.factor /= 1 + 2*throttle.detector.backgroundShare
		throttle.detector.countCallBelowLimit()
	}
	if throttle.factor > maxFactor && throttle.paceTime < now-pacingSlack {
		throttle.factor, throttle.pollCount = 0, 0
		return
	}
	// The calls that start before a rejection is reported are rejected too. They must be few beside the accepted ones.
	blindCount := throttle.rate * convertToSeconds(throttle.failureDelay)
	throttle.factor = min(throttle.factor, 1+(priorCallCount+acceptedCount/cycleCallCount)/blindCount)
	if throttle.isPacing() {
		interval := throttle.getInterval()
		throttle.paceTime = max(throttle.paceTime, now-pacingSlack-interval/2) + interval
	}
}

// countAcceptedCalls covers the cycle up to the call of index. It presumes that calls in flight were accepted.
func (throttle *throttle) countAcceptedCalls(index int64) float64 {
	return float64(max(0, index-throttle.cutIndex-throttle.refundedCount))
}

func (throttle *throttle) pauseUntil(endTime time.Duration) {
	throttle.pauseEndTime = max(throttle.pauseEndTime, endTime)
}

// refundCall undoes the start of a call that has used none of the limit. So a failure that
// load did not cause costs no goodput, whereas above the limit, the next call fails too.
func (throttle *throttle) refundCall(index int64) {
	if index <= throttle.cutIndex {
		return
	}
	throttle.refundedCount++
	if throttle.isPacing() {
		throttle.paceTime -= throttle.getInterval()
	}
}

// skipCall forgets a call that says nothing about the limit, because it has not reached the model.
func (throttle *throttle) skipCall(index int64) {
	throttle.refundCall(index)
	throttle.detector.skippedCount++
}

func (throttle *throttle) observeSuccess(index int64) {
	if index > throttle.cycleIndex {
		throttle.pollCount = 0
		throttle.successCount++
	}
}

// observeFailure takes the number of calls that have succeeded since this one started.
func (throttle *throttle) observeFailure(now time.Duration, end *End, latency, successCount float64) {
	index, otherCount := end.Snapshot.index, float64(end.RunningCount-1)
	// The endpoint had at most loadCount other calls when this one arrived.
	loadCount := min(otherCount+successCount, float64(end.Snapshot.concurrency-1))
	throttle.refundCall(index)
	isOutage := throttle.isOn() && throttle.countAcceptedCalls(index) == 0
	if isOutage && end.Outcome == pb.Outcome_OUTCOME_FAILED && (otherCount == 0 || index > throttle.cutIndex) {
		// Polls would delay the pause that repeated errors must cause. Their steps and paths back off instead.
		if otherCount == 0 {
			throttle.factor, throttle.isBelowLimit = 0, false
		}
		return
	}
	// Other steps wait for a Retry-After only if the endpoint accepts no call.
	if latency == 0 && otherCount == 0 || isOutage && throttle.pollCount >= 4 {
		throttle.pauseUntil(now + end.RetryAfter)
	}
	if index <= throttle.cutIndex {
		if otherCount == 0 { // With no call accepted, this is an outage.
			throttle.concurrency = max(throttle.concurrency, throttle.failedConcurrency)
		} else if throttle.pollCount == 0 { // The cut has counted this call as running.
			throttle.concurrency = max(1, min(throttle.concurrency, max(otherCount, loadCount)))
		}
		return
	}
	// A few failures count neither before the background is measured, nor among thousands of calls.
	if !throttle.isOn() && throttle.detector.backgroundShare*minRoundSize < 1 {
		throttle.detector.sampleCount = 0
	}
	toleratedCount := otherCount/64 + 3*max(0, 1-throttle.detector.sampleCount/cycleCallCount)
	isOverload := throttle.detector.addFailure(index, throttle.isBelowLimit && throttle.isLimitProven) > toleratedCount
	if !throttle.isOn() {
		throttle.failedConcurrency = otherCount
	} else if throttle.detector.excess == 1 { // Later failures count the earlier ones as running.
		throttle.failedConcurrency = max(loadCount, min(otherCount, float64(end.Snapshot.concurrency)))
	}
	switch {
	case isOutage && (isOverload || throttle.pollCount > 1):
		seconds := math.Exp2(float64(throttle.pollCount)) / max(throttle.rate, 1/(latency+negligibleSeconds))
		throttle.pauseUntil(now + numeric.ConvertSeconds(min(seconds, max(1, 2*latency))))
		throttle.pollCount++
		throttle.hadOutage = throttle.hadOutage || throttle.pollCount > 1
	case isOverload:
		throttle.measureLimit(end, latency)
		throttle.chooseCycleSize(throttle.countAcceptedCalls(index))
		throttle.cycleIndex, throttle.cycleTime = throttle.startCount, throttle.lastStartTime
		throttle.pollCount, throttle.hadOutage = 0, false
		if throttle.isPacing() {
			throttle.paceTime = now + throttle.getInterval()
		}
	default:
		return
	}
	throttle.cutIndex, throttle.cutTime, throttle.refundedCount = throttle.startCount, now, 0
	throttle.retryAfterSeconds = min(end.StepRetryAfter, maxPause).Seconds()
	throttle.failureDelay = min(now-end.StartTime, numeric.ConvertSeconds(negligibleSeconds+latency)/8)
	throttle.detector.resetExcess(throttle.startCount)
}

// chooseCycleSize probes sooner while the limit rises, or is far below a recent one and so probably temporary.
func (throttle *throttle) chooseCycleSize(acceptedCount float64) {
	share := 1 - throttle.initialProgress/2
	if throttle.startCount > backgroundCallCount && throttle.rate > 0 {
		throttle.bestRate = max(throttle.rate, throttle.bestRate*math.Exp(-acceptedCount/fullRoundSize))
		share = min(share, fineStep*throttle.rate/throttle.bestRate)
	}
	throttle.cycleSize, throttle.successCount = max(priorCallCount, cycleCallCount*share), 0
}

// measureLimit ends a cycle at the call that has shown overload.
func (throttle *throttle) measureLimit(end *End, latency float64) {
	concurrency := throttle.failedConcurrency
	if latency > 0 { // Before any success, the first window has merely exceeded a small limit.
		throttle.cutConcurrency = concurrency
	}
	previous, acceptedCount := *throttle, throttle.countAcceptedCalls(end.Snapshot.index)
	throttle.concurrency, throttle.initialProgress = max(1, concurrency), earlyProbeProgress
	throttle.isLimitProven = acceptedCount >= priorCallCount
	if !throttle.isOn() {
		throttle.factor, throttle.rate, throttle.depth = 1, 0, 2.0/cycleCallCount
		if latency > 0 {
			throttle.rate = throttle.concurrency / latency
		}
		return
	}
	seconds := (end.StartTime - throttle.cycleTime + 1).Seconds()
	littleRate := max(throttle.concurrency, previous.concurrency) / cmp.Or(latency, seconds)
	rate := min(cmp.Or(throttle.rate, littleRate), 4*littleRate)
	throttle.rate = max(rate/2, min(4*rate, (acceptedCount+priorCallCount)/(seconds+priorCallCount/rate)))
	// Cycles are counted in calls, so a lower rate could take hours to recover. Polls serve a lower limit.
	throttle.rate = max(throttle.rate, 1/(fullRoundLength*(latency+negligibleSeconds)))
	nominalCount := min(throttle.rate*cycleLatencyCount*latency, 2*acceptedCount, 4*cycleCallCount)
	throttle.depth = 2 / max(cycleCallCount, nominalCount)

	// A limit on concurrency is refuted by overload below it. Under pacing,
	// concurrency is about Poisson, so it hardly repeats at a cut by chance.
	// A server that sheds load fails calls at a concurrency that varies by at least one call.
	change, toleratedChange := concurrency-previous.concurrency, max(1, (1+math.Sqrt(concurrency))/4)
	limitsRate := math.Abs(change) > toleratedChange || change < 0 && !previous.isPacing()
	growth := concurrency / (previous.concurrency + 1)
	if previous.isPacing() {
		growth = throttle.rate / rate
	}
	throttle.rateEvidence *= 0.75
	if throttle.hadOutage || limitsRate && end.Outcome == pb.Outcome_OUTCOME_REJECTED {
		throttle.rateEvidence += 0.25
	}
	if throttle.hadOutage || growth < 1+1/math.Sqrt(acceptedCount)+4*throttle.detector.backgroundShare {
		throttle.initialProgress = 0
	}
	// The failure of a call that ran alone is no evidence against a second call, so it must not delay that probe.
	if concurrency == 0 && !throttle.hadOutage && !throttle.isPacing() {
		throttle.initialProgress = earlyProbeProgress
	}
	// An outage that leaves the mean rate as it was is the rest of a quota's interval. A probe would cause the next.
	throttle.factor, throttle.minCycleSeconds = 1-throttle.depth, 0
	if throttle.hadOutage && isWithinFactor(throttle.rate, rate, fineStep) {
		throttle.rate *= 1 + 1.5*throttle.depth // A quota returns no unused call.
		throttle.minCycleSeconds = cycleLatencyCount * min(seconds, maxPause.Seconds()/2)
	} else if !throttle.hadOutage && previous.isPacing() && previous.factor > fineStep {
		// A small bucket has overflowed, so the limit lies between the mean rate and the last one.
		throttle.rate *= min(max(1, growth)*(1+2*throttle.depth), math.Pow(previous.factor/fineStep, 1.0/6))
	}
	if throttle.detector.addCycle(acceptedCount, seconds, throttle.rate) {
		throttle.factor, throttle.isBelowLimit = 0, false
	}
}
