package admission

import (
	"math"
	"time"

	"outstep/internal/schedule/numeric"
)

// journal/admission-control.md has the measurements behind these constants.
const (
	// An unthrottled endpoint may reject minRejectionTolerance of its calls, and rejectionBurst at once.
	minRejectionTolerance, rejectionBurst = 0.025, 8
	// Slow start exceeds this tolerance at twice a true limit.
	maxRejectionTolerance = 0.5

	// Slow start doubles the rate, from at least minInitialRate, in periods of at least this many calls and seconds.
	minInitialRate, slowStartCallCount, minSlowStartSeconds = 16, 8, 0.125
	// A rejection lowers the rate by a share between these two.
	minRateCut, maxRateCut = 0.03, 0.4
	// A cycle takes at least cycleCallCount calls, minCycleSeconds, and pausesPerCycle times Retry-After.
	cycleCallCount, minCycleSeconds, pausesPerCycle = 48, 0.5, 32
	// The calls and Retry-After each count for at most this long, which bounds the recovery from any rate or pause.
	maxCycleTermSeconds = 60
	// A throttle ends after this many cycles in which it delayed no call and none was rejected.
	idleCycleCount = 16

	// This many rejections at the same, highest concurrency indicate a concurrency limit.
	minEqualLevelCount = 2

	maxOutageBackoff = time.Second
	// Paced calls may catch up on rateBurst of idle time, so that late timers do not lower the rate.
	rateBurst = 10 * time.Millisecond
)

type throttleMode uint8

const (
	throttleOff throttleMode = iota
	throttleSlowStart
	throttleRate
	throttleConcurrency
)

// throttle keeps an endpoint just below a limit at which it rejects calls.
//
// A rejection does not say which limit was reached. Limits on calls and on tokens both need evenly paced starts, since
// their buckets may be small. A limit on concurrency needs the opposite, a start right after each response. Pacing
// is tried first, and it exposes a concurrency limit: every rejection then meets the same, highest concurrency.
//
// Each rejection begins a cycle, in which the limit starts a little lower, returns to where it failed, and then
// rises ever faster, as in TCP CUBIC. A cycle is long enough to make its rejection and its pause cheap.
type throttle struct {
	throttleLimits
	// nextStartTime is the earliest start that pacing and Retry-After allow.
	nextStartTime time.Duration
	// pauseSeconds is the latest Retry-After.
	pauseSeconds float64
	// lastActiveTime is when a call was last delayed or rejected.
	lastActiveTime time.Duration
	// lastWaitEndTime ends the latest interval in which pacing admitted no call.
	lastWaitEndTime time.Duration

	// Calls of the previous cycle are still being rejected. If all are, then the endpoint
	// is unavailable, which says nothing about its limits, and previousLimits is restored.
	cycleNumber       uint32
	current, previous throttleCycle
	previousLimits    throttleLimits
	outageCount       int

	tolerance, toleranceCredit float64
	trend                      rejectionTrend
	quota                      quotaDetector
}

type throttleLimits struct {
	mode throttleMode
	// progress is 1 when a cycle has returned from baseRate to rejectedRate.
	progress, baseRate, rejectedRate float64
	cut                              float64
	// level is the number of calls in flight at the latest rejection, and equalLevelCount the number in a row there.
	level           float64
	equalLevelCount int
	// lowerLevelCount counts those in a row below a presumed concurrency limit, and refutedCount the refuted limits.
	lowerLevelCount, refutedCount int
}

func newRateLimits(baseRate float64) throttleLimits {
	return throttleLimits{
		mode: throttleRate, baseRate: baseRate, rejectedRate: baseRate / (1 - minRateCut), cut: minRateCut,
	}
}

type throttleCycle struct {
	startTime                 time.Duration
	callCount, rejectionCount float64
	maxConcurrency            int
}

func (limits *throttleLimits) getRate() float64 {
	if limits.mode == throttleSlowStart {
		return limits.baseRate * math.Exp2(limits.progress)
	}
	recovered := limits.baseRate + (limits.rejectedRate-limits.baseRate)*limits.progress
	return recovered + limits.rejectedRate*limits.getProbeShare()
}

// getProbeShare returns the share by which a cycle has raised a limit beyond the last one that failed.
func (limits *throttleLimits) getProbeShare() float64 {
	excess := max(0, limits.progress-1)
	return excess * excess * (0.5 + 2*excess*excess)
}

func (limits *throttleLimits) getConcurrencyLimit() float64 {
	return limits.level * (1 + limits.getProbeShare())
}

func (throttle *throttle) getCycleSeconds(rate float64) float64 {
	return max(min(cycleCallCount/rate, maxCycleTermSeconds), minCycleSeconds,
		pausesPerCycle*min(throttle.pauseSeconds, maxCycleTermSeconds),
		quotaIntervalsPerCycle*throttle.quota.intervalSeconds)
}

// observeStart processes a call that callCount includes.
func (throttle *throttle) observeStart(now time.Duration, callCount int) {
	current := &throttle.current
	current.callCount++
	throttle.quota.acceptedCount++
	current.maxConcurrency = max(current.maxConcurrency, callCount)
	if throttle.mode == throttleOff || throttle.tolerance > 0 {
		tolerance := max(throttle.tolerance, minRejectionTolerance)
		maxCredit := rejectionBurst + tolerance*float64(max(callCount, cycleCallCount))
		throttle.toleranceCredit = min(throttle.toleranceCredit+tolerance, maxCredit)
	}
	if throttle.mode == throttleOff {
		return
	}
	// Only a limit that delays calls is being tested, so only then does it rise.
	rate, elapsed := throttle.getRate(), (now - throttle.lastActiveTime).Seconds()
	// Calls that start together follow each other closely at any rate, so the burst must also have been exhausted.
	isDelayed := throttle.nextStartTime > now-rateBurst && (now-throttle.lastWaitEndTime).Seconds() < minCycleSeconds
	switch {
	case throttle.mode == throttleConcurrency && float64(callCount) >= throttle.getConcurrencyLimit():
		throttle.progress += min(1.0/cycleCallCount, elapsed/throttle.getCycleSeconds(math.Inf(1)))
		throttle.lastActiveTime = now
	case throttle.mode == throttleSlowStart && isDelayed:
		throttle.progress += 1 / max(slowStartCallCount, rate*min(max(minSlowStartSeconds, throttle.pauseSeconds/2), 1))
		throttle.lastActiveTime = now
	case throttle.mode == throttleRate && isDelayed:
		// The deeper the cut, the more it costs to stay there.
		speed := math.Sqrt(throttle.cut / minRateCut)
		throttle.progress += speed / rate / throttle.getCycleSeconds(rate)
		throttle.lastActiveTime = now
	case elapsed > idleCycleCount*throttle.getCycleSeconds(rate):
		throttle.mode, throttle.quota = throttleOff, quotaDetector{}
	}
	if throttle.mode == throttleSlowStart || throttle.mode == throttleRate {
		throttle.nextStartTime = max(throttle.nextStartTime, now-rateBurst) + numeric.ConvertSeconds(1/rate)
		if throttle.nextStartTime > now {
			throttle.lastWaitEndTime = throttle.nextStartTime
		}
	}
}

// observeRejection processes a call that was rejected while the endpoint's goodput was as given.
func (throttle *throttle) observeRejection(now time.Duration, call *End, goodput float64) {
	retryAfter := max(call.RetryAfter, call.StepRetryAfter)
	throttle.nextStartTime = max(throttle.nextStartTime, now+call.RetryAfter)
	if throttle.mode == throttleRate { // A known rate limit explains even a single rejection.
		throttle.nextStartTime = max(throttle.nextStartTime, now+min(retryAfter, time.Minute))
	}
	throttle.lastActiveTime = max(now, throttle.nextStartTime)
	throttle.quota.acceptedCount = max(0, throttle.quota.acceptedCount-1)
	// Without pacing, a pause would end in a burst.
	if throttle.toleranceCredit >= 1 && (retryAfter == 0 || throttle.tolerance > 0) {
		throttle.toleranceCredit--
		return
	}
	throttle.trend.span.rejectionCount++
	if call.Snapshot.cycleNumber == throttle.cycleNumber {
		throttle.pauseSeconds = retryAfter.Seconds()
		throttle.beginCycle(now, float64(call.Snapshot.concurrency-1), goodput)
	}
	previous := &throttle.previous
	if call.Snapshot.cycleNumber+1 != throttle.cycleNumber {
		return
	}
	previous.rejectionCount++
	if previous.rejectionCount == previous.callCount {
		throttle.throttleLimits = throttle.previousLimits
		backoff := min(maxOutageBackoff, rateBurst<<min(throttle.outageCount, 16))
		throttle.nextStartTime = max(throttle.nextStartTime, now+backoff)
		throttle.outageCount++
		if throttle.outageCount >= spanCycleCount/2 {
			throttle.trend = rejectionTrend{guessCount: throttle.trend.guessCount}
		}
		throttle.updateQuota(now)
	}
}

// beginCycle responds to the rejection of a call that met level others in flight.
func (throttle *throttle) beginCycle(now time.Duration, level, goodput float64) {
	ended, hasPause := throttle.current, throttle.pauseSeconds > 0
	seconds := max((now - ended.startTime).Seconds(), 1e-9)
	share, isIndependent := throttle.trend.addCycle(ended.callCount, seconds, hasPause)
	if throttle.previous.rejectionCount < throttle.previous.callCount {
		throttle.outageCount = 0
	}
	throttle.cycleNumber++
	throttle.previous, throttle.current = ended, throttleCycle{startTime: now}
	throttle.previousLimits, throttle.tolerance, throttle.toleranceCredit = throttle.throttleLimits, 0, 0
	switch {
	case throttle.mode == throttleOff:
		throttle.throttleLimits = throttleLimits{mode: throttleSlowStart, baseRate: max(minInitialRate, goodput/2)}
		if hasPause {
			// The bucket held about level calls. Starting lower would let it overflow
			// during the slow start, unless it is so slow to fill that further pauses lose nothing.
			throttle.baseRate = max(throttle.baseRate, level/(1+throttle.pauseSeconds))
		}
		throttle.previousLimits, throttle.trend = throttle.throttleLimits, rejectionTrend{}
	case isIndependent && share < maxRejectionTolerance:
		throttle.mode, throttle.toleranceCredit = throttleSlowStart, rejectionBurst
		throttle.tolerance = min(3*share, maxRejectionTolerance)
	case throttle.mode == throttleConcurrency:
		isSlower := ended.callCount >= cycleCallCount && ended.callCount/seconds < 0.75*throttle.baseRate
		throttle.checkConcurrencyLimit(level, isSlower && !hasPause)
	default:
		throttle.cutRate((ended.callCount-1)/seconds, hasPause)
		throttle.detectConcurrencyLimit(level, ended.maxConcurrency)
	}
	throttle.progress, throttle.level = 0, level
}

// cutRate takes the mean rate that the endpoint accepted since its last rejection. A token
// bucket was empty at both ends of that time, so its refill rate is at least as high.
func (limits *throttleLimits) cutRate(acceptedRate float64, hasPause bool) {
	rate := limits.getRate()
	switch {
	case limits.mode == throttleSlowStart:
		limits.cut = maxRateCut
	case limits.progress < 0.25 && hasPause: // Small steps would cost a pause each.
		limits.cut = min(3*limits.cut, maxRateCut)
	default:
		probeShare := limits.getProbeShare()
		limits.cut = min(minRateCut+probeShare/(1+probeShare), maxRateCut)
	}
	limits.baseRate = max(rate*(1-limits.cut), min(rate, acceptedRate)*(1-minRateCut))
	// A bucket hides an excess for a while, so a rising rate is rejected only well above the limit.
	limits.mode, limits.rejectedRate = throttleRate, max(limits.baseRate/(1-minRateCut), (limits.baseRate+rate)/2)
}

func (limits *throttleLimits) detectConcurrencyLimit(level float64, maxConcurrency int) {
	// The dispatcher's count also includes the calls whose request or report is in transit.
	const tolerance = 0.03
	switch {
	case level < 1 || level+1 < (1-tolerance)*float64(maxConcurrency):
		limits.equalLevelCount = 0
	case math.Abs(level-limits.level) > tolerance*level:
		limits.equalLevelCount = 1
	default:
		limits.equalLevelCount++
		if limits.equalLevelCount >= minEqualLevelCount+min(limits.refutedCount, 3) {
			limits.mode, limits.lowerLevelCount = throttleConcurrency, 0
		}
	}
}

// checkConcurrencyLimit returns to pacing if calls are rejected below the presumed limit, or pacing was faster.
func (limits *throttleLimits) checkConcurrencyLimit(level float64, isSlower bool) {
	limits.lowerLevelCount++
	if level >= limits.level {
		limits.lowerLevelCount = 0
	}
	if isSlower { // Under a true concurrency limit, this makes the rate converge.
		limits.baseRate, limits.rejectedRate = 0.75*limits.baseRate, 0.75*limits.rejectedRate
	}
	if isSlower || level < 0.95*limits.level || float64(limits.lowerLevelCount) > 1+limits.level/64 {
		limits.mode, limits.equalLevelCount = throttleRate, 0
		limits.refutedCount++
	}
}
