package admission

import (
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

// Longer quota intervals and values of Retry-After do not make probes rarer.
const maxQuotaInterval = time.Minute

// outage describes consecutive failures. Only the first cuts the rate; the others are polls with a growing pause.
//
// If they continue after most calls have ended, load is not their cause, and the level from before them returns.
// If that happens repeatedly, the endpoint has a quota for each interval, and the mean rate between outages is its
// limit. Periodic outages look the same, but there a lower rate gets fewer calls through.
type outage struct {
	// The consecutive failures began at first, under the level before. pollCount have followed.
	first     mark
	before    level
	pollCount int
	isActive  bool
	// count outages have occurred without another failure between them. It is negative after a quota was refuted.
	count int
	// The last one began at previous, after previousCount calls, and left previousRate.
	previous                    mark
	previousCount, previousRate float64
	// quotaSize is the number of calls in an interval. It decays unless outages confirm it.
	quotaSize float64
}

// beginFailures takes a failure that follows an accepted call.
func (throttle *throttle) beginFailures(end *End, failure mark, load float64) {
	outage := &throttle.outage
	if !outage.isActive {
		outage.count = 0
	}
	outage.first, outage.before, outage.pollCount, outage.isActive = failure, throttle.level, 0, false
	outage.quotaSize /= minGain
	if !throttle.isOn() {
		outage.before.concurrency = max(InitialWindow, float64(end.Snapshot.concurrency))
		outage.before.rate = (load + 1) / max(throttle.latency, pacingSlack.Seconds())
	}
}

// schedulePoll takes a failure that follows another.
func (throttle *throttle) schedulePoll(now time.Duration, end *End, failure mark, load float64) {
	outage, latency := &throttle.outage, throttle.latency
	_, seconds := outage.first.measureUntil(failure)
	if !outage.isActive && outage.pollCount > 2 && (fewCallCount*load <= throttle.failedLoad || seconds > 2*latency) {
		throttle.beginOutage(end.Outcome)
	}
	if outage.isActive {
		throttle.anchor = failure
	} else {
		throttle.concurrency = min(throttle.concurrency, max(minWindow, load))
	}
	throttle.cutLoad, throttle.isRising = throttle.getLoad(latency), false
	if outage.isActive && end.Outcome == pb.Outcome_OUTCOME_FAILED {
		// Polls would delay the pause that repeated errors must cause. Their steps and paths back off instead.
		return
	}
	delay := math.Exp2(float64(outage.pollCount-1)) / max(throttle.rate, 1/(latency+negligibleSeconds))
	throttle.pauseUntil(now + numeric.ConvertSeconds(min(delay, max(1, 2*latency))))
	// A Retry-After may far exceed a quota's interval, so it stops the other steps only after a third of it.
	if outage.isActive && 3*seconds > end.RetryAfter.Seconds() {
		throttle.pauseUntil(now + end.RetryAfter)
	}
	if outage.isActive {
		throttle.anchor.time = throttle.pauseEndTime
	}
}

func (throttle *throttle) beginOutage(outcome pb.Outcome) {
	outage := &throttle.outage
	outage.isActive, throttle.level = true, outage.before
	outage.count++
	throttle.background.descent, throttle.background.provenRate = outage.first, 0
	count, seconds := outage.previous.measureUntil(outage.first)
	if outage.count > 1 && outcome != pb.Outcome_OUTCOME_FAILED {
		throttle.rate, throttle.rateEvidence = max(count/seconds, throttle.getMinRate()), maxRateEvidence
		outage.quotaSize = min(count, maxQuotaInterval.Seconds()*throttle.rate)
		throttle.bestLoad *= max(0.5, 1-count*rateStep*rateStep) // A burst within a quota has set it.
	}
	if outage.count > 2 && max(throttle.rate/outage.previousRate, count/outage.previousCount) < 1-2*rateStep {
		outage.count, outage.quotaSize = -fewCallCount, 0
	}
	outage.previous, outage.previousCount, outage.previousRate = outage.first, count, throttle.rate
}
