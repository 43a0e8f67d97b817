package admission

import (
	"cmp"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// A success undoes probeShare of a cut.
	probeShare = 0.022
	// A constant limit rarely allows quietCallCount successes without a failure.
	quietCallCount = 72
	// A cut lowers the rate by at least rateStep. An old measurement has the weight of at most 1/rateStep calls.
	rateStep = 1.0 / 32
	// A few calls measure little.
	fewCallCount = 8
	// maxSearchRounds bounds the latencies between two searches after rejections. Each search ends with a failure,
	// so an endpoint that takes fewer than fewCallCount calls waits longer.
	maxSearchRounds = 12
	// Timers and batches of events may delay a start by pacingSlack without lowering the rate.
	pacingSlack = 2 * time.Millisecond
)

// throttle keeps one endpoint near the load above which it rejects calls, or fails them at once.
//
// A failure cuts the level by one step, which is one concurrent call or rateStep of the rate. A success raises it by
// probeShare of a step. Under a constant limit the level is bounded, so the two sums are equal, and there are at most
// probeShare failures for each success. That holds for any kind of limit, and needs no model of it.
//
// Such steps are too small after the limit has changed, so three rules take larger ones:
//
//	the limit has fallen     a cut goes straight to the load that the endpoint was seen to accept
//	it has risen             the steps grow with the fifth power of the time since the last failure
//	it was temporary         a level far below the best one searches for that every few latencies, and others rarely
//
// Two kinds of failures do not depend on load, and cut nothing: see outage and background.
type throttle struct {
	level
	history    history
	meter      rateMeter
	kind       limitKind
	outage     outage
	background background
	// latency is in seconds, or 0 if it is unknown. peakSeconds is about the longest of the last few.
	latency, peakSeconds float64
	// The last cut was beside failedLoad other calls, and left cutLoad. best has recently been sustained.
	failedLoad, cutLoad float64
	best                level
	// isRising is set while the level is a guess, or the last search has raised it. wasRising is its previous value.
	isRising, wasRising bool
	// A cutLoad above risenLoad counts as raised.
	risenLoad float64
	// Since cutTime, quietCount calls have succeeded and failureCount have failed.
	quietCount, failureCount float64
	// The calls up to cutIndex started before cutTime, so their failures are no news.
	cutIndex int64
	cutTime  time.Duration
	// The throttle has been on since onTime. Whatever the best level, a search is due from searchTime.
	onTime, searchTime time.Duration
	// paceTime is the nominal time of the last start. The last failure took failureDelay, and stated retryAfter.
	pauseEndTime, paceTime, failureDelay, retryAfter time.Duration
	// wasRejected is set if that failure was a rejection.
	wasRejected bool
}

// level limits either the concurrency or the rate. concurrency is 0 while the throttle is off.
type level struct{ concurrency, rate, rateEvidence float64 }

func (level *level) isOn() bool { return level.concurrency > 0 }

func (level *level) isPacing() bool { return level.isOn() && level.rateEvidence >= pacingEvidence }

func (level *level) getInterval() time.Duration { return numeric.ConvertSeconds(1 / level.rate) }

// getLoad returns concurrent calls, by Little's law if starts are paced.
func (throttle *throttle) getLoad() float64 {
	if throttle.isPacing() {
		return throttle.rate * throttle.latency
	}
	return throttle.concurrency
}

func (throttle *throttle) getBestLoad() float64 {
	if throttle.isPacing() {
		return throttle.best.rate * throttle.latency
	}
	return throttle.best.concurrency
}

// getRoundSeconds returns the unit of the throttle's intervals. A low rate renews the mean latency
// slowly, so a few old slow calls would keep the rate low for hours. Recent calls therefore bound it.
func (throttle *throttle) getRoundSeconds() float64 {
	return min(throttle.latency, maxGain*throttle.peakSeconds) + negligibleSeconds
}

// getMinRate keeps calls frequent enough to show a change soon. Polls serve a lower limit.
func (throttle *throttle) getMinRate() float64 {
	return 1.0 / maxGain / throttle.getRoundSeconds()
}

// restrictLimits applies a throttle that is on to the limits of the window.
func (throttle *throttle) restrictLimits(limits *Limits) {
	limits.MaxAssignedCount, limits.SpareCount = 0, 0
	if throttle.isPacing() {
		limits.NextStartTime = max(throttle.pauseEndTime, throttle.paceTime+throttle.getInterval())
		limits.CallsPerSecond = throttle.rate
	}
	if !throttle.isPacing() || throttle.background.saved.isOn() {
		limits.MaxRunningCount = min(limits.MaxRunningCount, math.Floor(throttle.concurrency))
	}
}

// observeStart takes a call that starts beside runningCount others. previousTime is that of the last start or end.
func (throttle *throttle) observeStart(now, previousTime time.Duration, runningCount int) {
	throttle.history.addStart()
	if !throttle.isOn() {
		return
	}
	throttle.kind.meanLoad.AddSample(float64(runningCount), float64(2*(fewCallCount+runningCount)))
	dueTime := now
	if throttle.isPacing() {
		interval := throttle.getInterval()
		dueTime = throttle.paceTime + 2*interval + pacingSlack
		throttle.paceTime = max(throttle.paceTime+interval, now-pacingSlack-interval/2)
	} else if runningCount == 0 {
		dueTime = previousTime
	}
	throttle.meter.idleTime += max(0, now-max(dueTime, throttle.pauseEndTime, throttle.cutTime))
	if throttle.outage.pollCount > 0 && throttle.history.startCount == throttle.cutIndex+1 {
		throttle.pauseUntil(now + 2*throttle.failureDelay) // A poll that has not failed by then was accepted.
	}
}

func (throttle *throttle) pauseUntil(endTime time.Duration) {
	throttle.pauseEndTime = max(throttle.pauseEndTime, endTime)
}

// refundStart lets another call start in place of one that has used none of the limit.
func (throttle *throttle) refundStart() {
	if throttle.isPacing() {
		throttle.paceTime -= throttle.getInterval()
	}
}

// observeUnusedCall takes a call that has not reached the limit.
func (throttle *throttle) observeUnusedCall(end *End) {
	throttle.history.setResult(end.Snapshot.index, resultUnused)
	throttle.refundStart()
}

// restartAt discards all measurements, and continues from next.
func (throttle *throttle) restartAt(now time.Duration, next level) {
	throttle.level, throttle.background, throttle.outage = next, background{}, outage{}
	throttle.cutTime, throttle.cutLoad, throttle.best = now, next.concurrency, level{}
	throttle.onTime = now
	throttle.scheduleSearch(now)
	throttle.meter.restartAt(now, throttle.history.countAccepted(throttle.history.startCount), next.rate)
	throttle.background.start = throttle.meter.latest
	throttle.failureCount = -1 // The next failure follows none.
}

// riseFrom is restartAt for a level that is only a guess.
func (throttle *throttle) riseFrom(now time.Duration, next level) {
	throttle.restartAt(now, next)
	throttle.isRising = true
}

// scheduleSearch doubles the age of the throttle between searches. A limit from the start then costs at most as long
// again as it has lasted. Rejections are not billed, so after them a search is due within maxSearchRounds.
func (throttle *throttle) scheduleSearch(now time.Duration) {
	minDelay := numeric.ConvertSeconds(fewCallCount * throttle.getRoundSeconds())
	throttle.searchTime = now + max(now-throttle.onTime, minDelay)
	if throttle.wasRejected {
		roundCount := float64(maxSearchRounds)
		if throttle.cutLoad > minGain { // A single call may be all that a limit without a burst has shown.
			roundCount *= min(max(1, fewCallCount/throttle.cutLoad), maxGain)
		}
		maxDelay := numeric.ConvertSeconds(roundCount*throttle.getRoundSeconds()) + throttle.retryAfter
		throttle.searchTime = min(throttle.searchTime, now+maxDelay)
	}
}

// isSearching reports whether each success adds whole calls.
func (throttle *throttle) isSearching(now time.Duration) bool {
	gain := minGain
	if throttle.outage.quotaSize >= fewCallCount { // A search would only use the quota early.
		gain = maxGain
	}
	mayRise := (throttle.wasRising || now > throttle.searchTime) && gain == minGain ||
		gain*throttle.cutLoad < throttle.getBestLoad()
	waitSeconds := 2 * throttle.background.getProbeCost() * throttle.getRoundSeconds()
	return throttle.isRising || mayRise && convertToSeconds(now-throttle.cutTime) > waitSeconds
}

// getQuietRatio returns the successes or latencies since the last cut, in units of what a constant limit allows.
func (throttle *throttle) getQuietRatio(now time.Duration) float64 {
	latencyCount := convertToSeconds(now-throttle.cutTime) / throttle.getRoundSeconds()
	return max(throttle.quietCount, latencyCount) /
		(quietCallCount*throttle.background.getProbeCost() + throttle.outage.quotaSize)
}

// observeSuccess takes the mean latency, and the mean number of concurrent calls that have recently succeeded.
func (throttle *throttle) observeSuccess(now time.Duration, end *End, latency, answeredLoad float64) {
	if throttle.isPacing() && throttle.latency > 0 { // That load stands for a rate.
		throttle.cutLoad *= latency / throttle.latency
	} else if throttle.isPacing() {
		throttle.cutLoad = throttle.rate * latency
	}
	throttle.latency = latency
	throttle.peakSeconds = max(convertToSeconds(now-end.StartTime), throttle.peakSeconds/maxGain)
	throttle.quietCount++
	if !throttle.isOn() {
		throttle.best = level{concurrency: answeredLoad, rate: answeredLoad / latency}
		return
	}
	best, sustainedLoad := &throttle.best, min(answeredLoad, throttle.cutLoad)
	best.concurrency = max(best.concurrency, sustainedLoad)
	best.rate = max(best.rate, sustainedLoad/latency)
	if !throttle.isPacing() {
		best.rate = best.concurrency / latency
	}
	throttle.checkQuietCalls(float64(end.Snapshot.index - throttle.history.failedIndex))
	throttle.rate = max(throttle.rate, throttle.getMinRate())
	if !throttle.background.saved.isOn() {
		throttle.restoreKind()
		throttle.raiseLevel(now, end)
	}
}

// raiseLevel takes a success.
func (throttle *throttle) raiseLevel(now time.Duration, end *End) {
	load, bestLoad, latency := throttle.getLoad(), throttle.getBestLoad(), throttle.latency
	switch background, ratio := &throttle.background, throttle.getQuietRatio(now); {
	case load > float64(2*max(end.RunningCount, int(end.Snapshot.concurrency))+fewCallCount):
		// The level is unused, and ends once that has lasted.
		if throttle.quietCount > fewCallCount*(quietCallCount+load) && !background.isActive {
			throttle.restartAt(now, level{})
			throttle.kind = limitKind{}
		}
	case throttle.isRising, ratio > 2:
		throttle.addCalls(2, 2)
	case background.isRestoring:
		throttle.concurrency = max(throttle.concurrency, min(throttle.concurrency+2, math.Round(bestLoad)))
		throttle.rate += max(0, min(2, bestLoad-load)) / latency
		background.isRestoring = load+2 < bestLoad
	case end.Snapshot.index > throttle.cutIndex && throttle.isSearching(now):
		// A rate approaches bestLoad slowly, since a burst would fail even if the limit is back there.
		throttle.addCalls(min(2, max(1, bestLoad-load)), min(2, max(2*rateStep*load, (bestLoad-load)/2)))
		fallthrough
	default:
		// The probes keep only a few steps waiting for a Retry-After.
		share := min(probeShare/background.getProbeCost(),
			2*fewCallCount*latency/max(1, load)/convertToSeconds(throttle.retryAfter+1))
		share *= 1 + ratio*ratio*ratio*ratio*ratio/min(1, load)
		throttle.concurrency += min(2, share)
		throttle.rate += min(share*rateStep*throttle.rate, 2/latency)
	}
}

// addCalls raises the concurrency by count, and the rate by pacedCount concurrent calls.
func (throttle *throttle) addCalls(count, pacedCount float64) {
	throttle.concurrency += count
	throttle.rate += pacedCount / (throttle.latency + negligibleSeconds/maxGain)
}

// observeFailure takes the number of calls that have succeeded since this one started.
func (throttle *throttle) observeFailure(now time.Duration, end *End, successCount float64) {
	index, otherCount, meter := end.Snapshot.index, float64(end.RunningCount-1), &throttle.meter
	// The endpoint had at most load other calls when this one arrived.
	load := max(otherCount, min(otherCount+successCount, float64(end.Snapshot.concurrency-1)))
	if throttle.latency == 0 && otherCount == 0 {
		throttle.pauseUntil(now + end.RetryAfter)
	}
	isNew := throttle.history.addFailure(index)
	gap := meter.addFailure(end.StartTime, throttle.history.countAccepted(throttle.history.failedIndex))
	if throttle.tolerateFailure(gap, isNew) {
		throttle.refundStart()
		return
	}
	if index <= throttle.cutIndex {
		throttle.correctCut(load)
		return
	}
	wasSearching, wasQuiet := throttle.isSearching(now), throttle.getQuietRatio(now) > 1.5
	// Among many failures, a few calls may look accepted only because their reports are late.
	acceptedCount := meter.latest.acceptedCount - meter.cut.acceptedCount
	isConsecutive := throttle.isOn() && maxGain*acceptedCount <= throttle.failureCount
	if throttle.outage.isActive && end.Outcome == pb.Outcome_OUTCOME_FAILED {
		isConsecutive = throttle.quietCount == 0 // Errors are not polled, so only a success shows an accepted call.
	}
	maxDelay := numeric.ConvertSeconds(negligibleSeconds+throttle.latency) / fewCallCount
	throttle.failureDelay = min(now-end.StartTime, maxDelay)
	throttle.retryAfter = min(end.StepRetryAfter, maxQuotaInterval)
	throttle.wasRejected = end.Outcome == pb.Outcome_OUTCOME_REJECTED
	throttle.quietCount, throttle.failureCount = 0, 1
	throttle.cutIndex, throttle.cutTime = throttle.history.startCount, now
	if !throttle.isOn() {
		throttle.onTime = now
	}
	if wasSearching || !throttle.isOn() {
		throttle.scheduleSearch(now)
	}
	if isConsecutive {
		throttle.schedulePoll(now, end, load)
	} else {
		throttle.outage.beginFailures(end, throttle.level, gap, wasSearching, wasQuiet)
		throttle.cutLevel(end, load, wasSearching, wasQuiet)
		throttle.testBackground(gap, wasSearching)
	}
	meter.cut = meter.latest
}

// correctCut takes the failure of a call that started before the last cut.
func (throttle *throttle) correctCut(load float64) {
	throttle.meter.cut = throttle.meter.latest
	throttle.failureCount++
	if !throttle.isOn() || throttle.outage.isActive {
		return
	}
	throttle.concurrency = min(throttle.concurrency, max(minWindow, load))
	throttle.failedLoad, throttle.cutLoad = min(throttle.failedLoad, load), throttle.getLoad()
	throttle.isRising = throttle.isRising && throttle.cutLoad > throttle.risenLoad
	if throttle.latency == 0 && load == 0 { // An endpoint that has accepted no call has shown no limit.
		throttle.concurrency = InitialWindow
	}
}

// cutLevel takes a failure beside load other calls.
func (throttle *throttle) cutLevel(end *End, load float64, wasSearching, wasQuiet bool) {
	before, meter := throttle.level, &throttle.meter
	if !before.isOn() {
		throttle.concurrency, meter.anchor, meter.cut, meter.rate = load+1, meter.latest, meter.latest, math.Inf(1)
	}
	if !before.isPacing() {
		throttle.rate = (load + 1) / cmp.Or(throttle.latency, (load+1)*negligibleSeconds)
	}
	previousRate := meter.rate
	throttle.outage.before.rate = throttle.rate
	meter.beginMeasurement(throttle.rate, before.isPacing(), wasSearching)
	throttle.rate = max(meter.rate, throttle.getMinRate())
	throttle.outage.firstRate = throttle.rate
	throttle.outage.minRate = min(throttle.rate, max(previousRate, throttle.rate/2))
	// The failure of a call that ran alone is no evidence against a second call, so that probe follows soon.
	throttle.concurrency = cmp.Or(min(throttle.concurrency, load), 2-fewCallCount*probeShare)
	if before.isOn() && !throttle.background.isActive {
		throttle.chooseKind(end.Outcome, load, wasSearching || wasQuiet)
	}

	cutLoad := throttle.getLoad()
	throttle.wasRising = throttle.isRising
	throttle.risenLoad = (throttle.cutLoad + 1.0/maxGain) / restoredShare
	if !before.isOn() || throttle.latency == 0 {
		throttle.risenLoad, wasQuiet = -1, true
	}
	throttle.isRising = (wasSearching || wasQuiet) && cutLoad > throttle.risenLoad
	if wasSearching && load > 0 { // Searches that fail make the best level expire.
		throttle.best.concurrency *= 1 - rateStep/2
		throttle.best.rate *= 1 - rateStep/2
	}
	throttle.failedLoad, throttle.cutLoad = load, cutLoad
}
