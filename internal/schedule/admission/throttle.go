package admission

import (
	"cmp"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// Each success earns failureBudget failures, and undoes probeShare of a cut.
	failureBudget, probeShare = 0.04, 0.025
	// maxDebt bounds the failures beyond the budget that count, so that one burst does not end the probes for long.
	maxDebt = 24
	// A cut lowers the rate by at least rateStep. A rate counts as 1/rateStep calls beside a new measurement.
	rateStep = 1.0 / 32
	// After quietCallCount successes without a failure, the limit has probably risen.
	quietCallCount = 96
	// A few calls measure little, and failures that are so close form a cluster.
	fewCallCount = 8
	// Starts are paced from half of maxRateEvidence.
	maxRateEvidence = 4
	// Timers and batches of events may delay a start by pacingSlack without lowering the rate.
	pacingSlack = 2 * time.Millisecond
)

// throttle keeps one endpoint near the load above which it rejects calls, or fails them at once.
//
// A failure cuts the level by one step, which is one concurrent call or rateStep of the rate. A success raises it by
// probeShare of a step. Under a constant limit the level is bounded, so the two sums are equal, and there are at most
// probeShare failures for each success. That holds for any kind of limit, and needs no model of it.
//
// Such steps are too small after the limit has changed. So a cut goes straight to the load that the endpoint was
// seen to accept, and a search, which adds whole calls for each success, runs until the next failure. The
// rest of failureBudget pays for searches. A debt slows them, and the small steps too.
//
// Two kinds of failures do not depend on load, and cut nothing: see outage and background.
type throttle struct {
	level
	outage     outage
	background background
	// latency is in seconds, or 0 if it is unknown. credit is in failures.
	latency, credit float64
	// peakSeconds is the longest latency of the last few calls.
	peakSeconds float64
	// The last failure was beside failedLoad other calls, and left cutLoad. bestLoad is worth searching for.
	failedLoad, cutLoad, bestLoad float64
	// isRising is set while the level is a guess, or the last search has raised it.
	isRising bool
	// quietCount counts the successes since the last failure.
	quietCount float64

	// startCount numbers the calls, of which refundedCount have used none of the limit. Those up to cutIndex
	// started before the failure of failedIndex was reported, so their own failures are no news.
	startCount, refundedCount, failedIndex, cutIndex, succeededIndex int64
	// The next cut measures the rate from anchor.
	lastFailure, anchor mark
	// paceTime is the nominal time of the last start. The last failure took failureDelay, and stated retryAfter.
	pauseEndTime, paceTime, failureDelay, retryAfter time.Duration
}

// level limits either the concurrency or the rate. concurrency is 0 while the throttle is off.
type level struct{ concurrency, rate, rateEvidence float64 }

func (level *level) isOn() bool { return level.concurrency > 0 }

func (level *level) isPacing() bool {
	return level.isOn() && level.rate > 0 && 2*level.rateEvidence >= maxRateEvidence
}

// getLoad returns concurrent calls, by Little's law if starts are paced.
func (level *level) getLoad(latency float64) float64 {
	if level.isPacing() {
		return level.rate * latency
	}
	return level.concurrency
}

// mark is a point in the sequence of starts. It presumes that the calls in flight were accepted.
type mark struct {
	time          time.Duration
	acceptedCount int64
}

func (from mark) measureUntil(to mark) (acceptedCount, seconds float64) {
	return float64(max(0, to.acceptedCount-from.acceptedCount)), convertToSeconds(max(1, to.time-from.time))
}

func (throttle *throttle) getMark(now time.Duration) mark {
	return mark{now, throttle.startCount - throttle.refundedCount}
}

func (throttle *throttle) getInterval() time.Duration {
	return numeric.ConvertSeconds(1 / throttle.rate)
}

// getMinRate keeps calls frequent enough to show a change soon. Polls serve a lower limit.
func (throttle *throttle) getMinRate() float64 {
	load := 1.0 / maxGain
	if throttle.credit > 0 {
		load = max(load, rateStep*throttle.bestLoad)
	}
	return load / (throttle.latency + negligibleSeconds)
}

// restrictLimits applies a throttle that is on to the limits of the window.
func (throttle *throttle) restrictLimits(limits *Limits) {
	limits.MaxAssignedCount, limits.SpareCount = 0, 0
	if throttle.isPacing() {
		limits.NextStartTime = max(throttle.pauseEndTime, throttle.paceTime+throttle.getInterval())
		limits.CallsPerSecond = throttle.rate
	} else {
		limits.MaxRunningCount = min(limits.MaxRunningCount, math.Floor(throttle.concurrency))
	}
}

func (throttle *throttle) observeStart(now time.Duration) {
	throttle.startCount++
	if throttle.outage.pollCount > 0 && throttle.startCount == throttle.cutIndex+1 {
		throttle.pauseUntil(now + 2*throttle.failureDelay) // A poll that has not failed by then was accepted.
	}
	if throttle.isPacing() {
		interval := throttle.getInterval()
		throttle.paceTime = max(throttle.paceTime+interval, now-pacingSlack-interval/2)
	}
}

func (throttle *throttle) pauseUntil(endTime time.Duration) {
	throttle.pauseEndTime = max(throttle.pauseEndTime, endTime)
}

// refundCall undoes the start of a call that has used none of the limit.
func (throttle *throttle) refundCall() {
	throttle.refundedCount++
	if throttle.isPacing() {
		throttle.paceTime -= throttle.getInterval()
	}
}

// restartAt discards what was measured among instant responses, and searches from load.
func (throttle *throttle) restartAt(now time.Duration, load float64) {
	throttle.level, throttle.background, throttle.outage = level{concurrency: load}, background{}, outage{}
	throttle.credit, throttle.cutLoad, throttle.bestLoad, throttle.isRising = 0, load, 0, true
	throttle.anchor = throttle.getMark(now)
}

// getDebtFactor slows the probes. A large endpoint repays a debt within a few latencies anyway.
func (throttle *throttle) getDebtFactor() float64 {
	return 1 + max(0, -throttle.credit)/max(fewCallCount, throttle.bestLoad/maxGain)
}

// isSearching waits for three latencies if the level is far below bestLoad, and otherwise for many successes too.
// Each rejection delays a step by its Retry-After, so a long one makes searches rarer.
func (throttle *throttle) isSearching(now time.Duration) bool {
	factor, seconds := throttle.getDebtFactor(), convertToSeconds(now-throttle.lastFailure.time-throttle.retryAfter/2)
	return throttle.isRising || seconds > 3*factor*(throttle.latency+negligibleSeconds) &&
		(minGain*throttle.cutLoad < throttle.bestLoad && throttle.outage.quotaSize < fewCallCount ||
			seconds > quietCallCount*(throttle.latency+negligibleSeconds) && throttle.outage.quotaSize < 1 ||
			throttle.quietCount > quietCallCount*math.Sqrt(factor)+2*throttle.outage.quotaSize)
}

// observeSuccess takes the mean latency, and the mean number of concurrent calls that have recently succeeded.
func (throttle *throttle) observeSuccess(now time.Duration, end *End, latency, answeredLoad float64) {
	background := &throttle.background
	// A low rate renews the mean slowly, so a few old slow calls would keep the rate low for hours.
	throttle.peakSeconds = max(convertToSeconds(now-end.StartTime), throttle.peakSeconds/2)
	latency = min(latency, 2*throttle.peakSeconds+negligibleSeconds)
	throttle.latency, throttle.credit = latency, min(throttle.credit+failureBudget, quietCallCount)
	throttle.quietCount++
	throttle.succeededIndex = max(throttle.succeededIndex, end.Snapshot.index)
	background.observeQuietCalls(throttle.quietCount, end.RunningCount, throttle.isOn())
	if !throttle.isOn() {
		throttle.bestLoad = answeredLoad
		return
	}
	throttle.bestLoad = max(throttle.bestLoad, min(answeredLoad, throttle.cutLoad))
	if throttle.isPacing() {
		throttle.rate = max(throttle.rate, throttle.getMinRate())
	}
	switch load := throttle.getLoad(latency); {
	case load > float64(2*max(end.RunningCount, int(end.Snapshot.concurrency))+fewCallCount):
		if throttle.quietCount > fewCallCount*(quietCallCount+load) { // The level has long been unused.
			throttle.concurrency, background.hasLimit, background.rateEvidence = 0, false, 0
		}
	case background.toleratedCount > 0:
		if background.trust > 1 && (!background.hasLimit || load < throttle.bestLoad) {
			throttle.addCalls(2)
		}
	case throttle.isRising:
		throttle.addCalls(2)
	case end.Snapshot.index > throttle.cutIndex && throttle.isSearching(now):
		throttle.addCalls(min(2, max(1, throttle.bestLoad-load)))
	default:
		// The probes keep only a few steps waiting for a Retry-After, and exceed a quota only slightly.
		share := min(probeShare/throttle.getDebtFactor(), maxGain/throttle.outage.quotaSize,
			2*fewCallCount*latency/max(1, load)/convertToSeconds(throttle.retryAfter+1))
		throttle.concurrency += share
		throttle.rate *= 1 + share*rateStep
		if throttle.quietCount >= quietCallCount && now-throttle.outage.previous.time > 2*maxQuotaInterval {
			throttle.anchor = throttle.getMark(now) // The mean rate so far is below the limit.
		}
	}
}

func (throttle *throttle) addCalls(count float64) {
	throttle.concurrency += count
	throttle.rate += count / (throttle.latency + negligibleSeconds/maxGain)
}

// observeFailure takes the number of calls that have succeeded since this one started.
func (throttle *throttle) observeFailure(now time.Duration, end *End, successCount float64) {
	index, otherCount := end.Snapshot.index, float64(end.RunningCount-1)
	// The endpoint had at most load other calls when this one arrived.
	load := max(otherCount, min(otherCount+successCount, float64(end.Snapshot.concurrency-1)))
	if throttle.latency == 0 && otherCount == 0 {
		throttle.pauseUntil(now + end.RetryAfter)
	}
	if throttle.background.toleratedCount <= 0 && !throttle.outage.isActive {
		throttle.credit = max(throttle.credit-1, -maxDebt)
	}
	if index <= throttle.cutIndex {
		throttle.correctCut(index, load)
		return
	}
	failure, wasSearching := mark{end.StartTime, index - throttle.refundedCount - 1}, throttle.isSearching(now)
	acceptedCount, _ := throttle.lastFailure.measureUntil(failure)
	if throttle.succeededIndex > throttle.cutIndex && throttle.background.toleratedCount == 0 {
		acceptedCount = max(1, acceptedCount) // A late refund can hide an accepted call.
	}
	throttle.quietCount, throttle.retryAfter = 0, min(end.StepRetryAfter, maxQuotaInterval)
	maxDelay := numeric.ConvertSeconds(negligibleSeconds+throttle.latency) / fewCallCount
	throttle.failureDelay = min(now-end.StartTime, maxDelay)
	throttle.outage.pollCount++
	if acceptedCount > 0 || throttle.lastFailure == (mark{}) {
		throttle.beginFailures(end, failure, load)
	}
	if throttle.tolerateFailure(acceptedCount) {
		throttle.refundCall()
		throttle.lastFailure, throttle.anchor = failure, failure
		return
	}
	throttle.refundedCount++
	throttle.failedIndex, throttle.cutIndex, throttle.lastFailure = index, throttle.startCount, throttle.getMark(now)
	if throttle.outage.pollCount > 0 && throttle.isOn() {
		throttle.schedulePoll(now, end, failure, load)
		return
	}
	before := throttle.level
	throttle.cutLevel(failure, load)
	throttle.evaluateCut(before, load, wasSearching, end.Outcome)
	throttle.checkDescent(before, failure, acceptedCount, wasSearching)
}

// correctCut takes the failure of a call that the last cut has counted as accepted.
func (throttle *throttle) correctCut(index int64, load float64) {
	throttle.refundedCount++
	throttle.lastFailure.acceptedCount--
	if index < throttle.failedIndex {
		throttle.anchor.acceptedCount--
	}
	if throttle.background.toleratedCount > 0 || !throttle.isOn() || throttle.outage.isActive {
		return
	}
	throttle.concurrency = min(throttle.concurrency, max(minWindow, load))
	throttle.failedLoad, throttle.cutLoad = min(throttle.failedLoad, load), throttle.getLoad(throttle.latency)
	if throttle.latency == 0 && load == 0 { // An endpoint that has accepted no call has shown no limit.
		throttle.concurrency = InitialWindow
	}
}

// cutLevel takes a failure beside load other calls. The endpoint was at its limit at the anchor too, so
// the calls between them measure its rate. That replaces the present one if chance cannot explain the difference.
func (throttle *throttle) cutLevel(failure mark, load float64) {
	if !throttle.isOn() {
		throttle.concurrency, throttle.rate, throttle.anchor = load+1, 0, failure
	}
	rate, isPacing := throttle.rate, throttle.isPacing()
	if littleRate := (load + 1) / throttle.latency; !isPacing && throttle.latency > 0 {
		rate = min(cmp.Or(rate, littleRate), littleRate)
	}
	count, seconds := throttle.anchor.measureUntil(failure)
	if rate > 0 {
		priorCount := 1 / rateStep
		if 2*math.Abs(rate*seconds-count) > fewCallCount+math.Sqrt(count) {
			priorCount = 1
		}
		throttle.rate = (count + priorCount) / (seconds + priorCount/rate)
		if isPacing {
			throttle.rate = min(throttle.rate, rate*(1-rateStep))
		}
		throttle.rate = max(throttle.rate, throttle.getMinRate())
	}
	if count >= fewCallCount || !isPacing || minGain*throttle.rate < rate {
		throttle.anchor = failure
	}
	// The failure of a call that ran alone is no evidence against a second call, so that probe follows soon.
	throttle.concurrency = cmp.Or(min(throttle.concurrency, load), 2-fewCallCount*probeShare)
}

// evaluateCut chooses the kind of limit, and decides whether to search again.
//
// A limit on concurrency fails the first call above it, always at the same load. Under pacing, it or a server that
// sheds load fails no call below the mean concurrency. Other rejections are evidence of a limit on the rate.
func (throttle *throttle) evaluateCut(before level, load float64, wasSearching bool, outcome pb.Outcome) {
	isRepeated := load == throttle.failedLoad && load > 0
	limitsRate := !isRepeated || !wasSearching && math.Abs(before.concurrency-load-1) > maxGain*probeShare
	if before.isPacing() {
		limitsRate = math.Floor(throttle.concurrency) < throttle.rate*throttle.latency || wasSearching && !isRepeated
	}
	switch {
	case !before.isOn():
	case (limitsRate || throttle.outage.count > 1) && outcome != pb.Outcome_OUTCOME_FAILED:
		throttle.rateEvidence = min(throttle.rateEvidence+1, maxRateEvidence)
	case isRepeated && load > fewCallCount:
		throttle.rateEvidence = max(throttle.rateEvidence-2, 0)
	default:
		throttle.rateEvidence = max(throttle.rateEvidence-1, 0)
	}
	cutLoad := throttle.getLoad(throttle.latency)
	throttle.isRising = !before.isOn() || wasSearching && cutLoad > minGain*throttle.cutLoad+1
	if before.isOn() && (throttle.isRising || throttle.bestLoad == 0) { // A new level gets two more searches.
		throttle.bestLoad = max(throttle.bestLoad, (minGain+rateStep)*cutLoad)
	} else if wasSearching {
		throttle.bestLoad *= 1 - rateStep/2
	}
	throttle.failedLoad, throttle.cutLoad = load, cutLoad
}
