package admission

import (
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// Longer quota intervals and values of Retry-After do not make probes rarer.
const maxQuotaInterval = time.Minute

// outage describes consecutive failures. Only the first is a cut; the others are polls with a growing pause.
//
// If they continue, load is not their cause, and the level from before them returns. If that happens twice
// in a row, the endpoint has a quota for each interval, and the mean rate over an interval is its limit.
// Periodic outages look the same, but there a lower rate gets fewer calls through.
type outage struct {
	// The first failure was at startTime, under the level before, and left firstRate. pollCount have followed.
	startTime            time.Duration
	before               level
	firstRate, pollCount float64
	// minRate bounds what the polls measure, so that a single long series of them cannot lower the rate.
	minRate float64
	// isActive is set once the polls have shown an outage. isRateUnknown is set if a long probe preceded them.
	isActive, isRateUnknown bool
	// count outages have occurred without another failure between them. It is negative after a quota was refuted.
	count int
	// quotaSize is the number of calls in an interval. It decays unless outages confirm it. It was firstSize at first.
	quotaSize, firstSize float64
}

// beginFailures takes a failure that follows gap accepted calls.
func (outage *outage) beginFailures(end *End, before level, gap float64, wasSearching, wasQuiet bool) {
	if !outage.isActive || outage.count > 1 && (wasSearching || wasQuiet) ||
		gap > quietCallCount && end.StartTime-outage.startTime > 2*maxQuotaInterval {
		outage.count = min(0, outage.count)
	}
	outage.startTime, outage.before, outage.pollCount, outage.isActive = end.StartTime, before, 0, false
	outage.isRateUnknown = wasQuiet || wasSearching && gap > quietCallCount
	outage.quotaSize /= minGain
	if !before.isOn() {
		outage.before.concurrency = max(InitialWindow, float64(end.Snapshot.concurrency))
	}
}

// schedulePoll takes a failure that follows another.
func (throttle *throttle) schedulePoll(now time.Duration, end *End, load float64) {
	outage, latency := &throttle.outage, throttle.latency
	outage.pollCount++
	if outage.pollCount > fewCallCount {
		throttle.background.verdict = verdict{}
	}
	// A limit on concurrency also fails consecutive calls, until enough of the others have ended.
	seconds := convertToSeconds(end.StartTime - outage.startTime)
	hasDrained := throttle.isPacing() || fewCallCount*load <= throttle.failedLoad || seconds > 2*latency
	if !outage.isActive && outage.pollCount >= chanceCount && hasDrained && !throttle.background.isActive {
		throttle.beginOutage(end.Outcome)
	}
	if !outage.isActive {
		throttle.concurrency = min(throttle.concurrency, max(minWindow, load))
	}
	throttle.meter.extendMeasurement()
	throttle.rate = max(throttle.meter.rate, outage.minRate, throttle.getMinRate())
	throttle.cutLoad, throttle.isRising = throttle.getLoad(), throttle.isRising && latency == 0
	if outage.isActive && end.Outcome == pb.Outcome_OUTCOME_FAILED {
		// Polls would delay the pause that repeated errors must cause. Their steps and paths back off instead.
		throttle.failureDelay = 0
		return
	}
	delay := math.Exp2(outage.pollCount-1) / max(throttle.rate, 1/(latency+negligibleSeconds))
	throttle.pauseUntil(now + numeric.ConvertSeconds(min(delay, max(1, 2*latency))))
	// A Retry-After may far exceed a quota's interval, so it stops the other steps only after a third of it,
	// or once End.AcceptsNoCall is set.
	if outage.isActive && 3*seconds > end.RetryAfter.Seconds() {
		throttle.waitForRetryAfter(now, end)
	}
}

func (throttle *throttle) waitForRetryAfter(now time.Duration, end *End) {
	throttle.meter.idleTime += max(0, now+end.RetryAfter-max(now, throttle.pauseEndTime))
	throttle.pauseUntil(now + end.RetryAfter)
}

func (throttle *throttle) beginOutage(outcome pb.Outcome) {
	outage := &throttle.outage
	outage.isActive, outage.count = true, outage.count+1
	throttle.concurrency, throttle.rateEvidence = outage.before.concurrency, outage.before.rateEvidence
	count, _ := throttle.meter.anchor.measureUntil(throttle.meter.latest)
	switch {
	case outage.count > 2 && count+2*math.Sqrt(count) < outage.firstSize: // A lower rate has got fewer calls through.
		outage.count, outage.quotaSize, outage.minRate = -fewCallCount, 0, throttle.best.rate
	case outage.count == 2 && count > 2*fewCallCount*max(fewCallCount, throttle.failedLoad) &&
		math.Abs(count-outage.firstSize) > count/fewCallCount:
		// A quota's intervals are alike, and waiting for another long one costs few failures.
		outage.count, outage.firstSize, outage.minRate = 1, count, outage.before.rate
	case outage.count > 1 && count >= fewCallCount && outcome != pb.Outcome_OUTCOME_FAILED:
		throttle.rateEvidence = maxRateEvidence
		outage.quotaSize = min(count, maxQuotaInterval.Seconds()*throttle.rate)
		if outage.count == 2 {
			outage.minRate, outage.firstSize = 0, count
		}
	case outage.isRateUnknown: // The next interval of a quota will measure it.
		outage.minRate = outage.before.rate
	default:
		outage.minRate = outage.firstRate
	}
}
