package admission

import (
	"math"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// Starts are paced from a rateEvidence of pacingEvidence.
	pacingEvidence, maxRateEvidence = 2, 8
	// Under pacing, a concurrency is a peak from peakDeviations standard deviations above its mean.
	peakDeviations = 0.7
	// A load has reached another at restoredShare of it.
	restoredShare = 0.9
)

// limitKind decides whether the throttle limits the concurrency or the rate. The wrong one loses much: paced
// calls vary in their concurrency, and calls that replace each other vary in their rate.
//
// A limit on concurrency, or a server that sheds load, fails calls only at the peaks of the concurrency,
// and always near the same one. A limit on the rate fails them at any concurrency.
type limitKind struct {
	meanLoad numeric.RunningMean
	// backoff is the further evidence that pacing needs after it was refuted.
	backoff float64
	// limitLoad, unless 0, is the latest concurrency that has proven to be a limit.
	limitLoad float64
}

// chooseKind takes a failure beside load other calls.
func (throttle *throttle) chooseKind(outcome pb.Outcome, load float64, wasSearching bool) {
	kind, wasPacing, evidence := &throttle.kind, throttle.isPacing(), throttle.rateEvidence
	isLow, isPeak := load != throttle.failedLoad && 2*load < throttle.best.concurrency, load == throttle.failedLoad
	if mean := kind.meanLoad.Value; wasPacing {
		excess := load - max(mean, throttle.cutLoad)
		isLow = load < mean
		isPeak = !wasSearching && (excess > peakDeviations*math.Sqrt(mean) || isPeak && excess > peakDeviations)
	}
	switch isRejected := outcome != pb.Outcome_OUTCOME_FAILED; {
	case wasPacing && wasSearching && load == kind.limitLoad && load > throttle.cutLoad+0.5 &&
		kind.backoff < maxRateEvidence: // A temporary limit on the rate has ended.
		throttle.concurrency, evidence = load, 0
	case isRejected && (isLow || load == 0):
		evidence, kind.backoff = max(evidence, 0)+pacingEvidence, kind.backoff/2
	case isPeak || !isRejected:
		if isPeak && !wasPacing && isRejected {
			kind.limitLoad = load
		}
		evidence = max(evidence-1, -kind.backoff)
	case !wasPacing:
		evidence++
	}
	if !wasPacing && evidence >= pacingEvidence {
		evidence = maxRateEvidence / 2
	} else if wasPacing && evidence < pacingEvidence {
		kind.backoff = min(2*kind.backoff+1, maxRateEvidence)
		evidence = -kind.backoff
	}
	throttle.rateEvidence = min(evidence, maxRateEvidence)
}

// restoreKind ends the pacing for a temporary limit once the rate is back near the best one.
func (throttle *throttle) restoreKind() {
	best, wasFarBelow := &throttle.best, minGain*throttle.cutLoad < throttle.getBestLoad()
	if throttle.isPacing() && !best.isPacing() && wasFarBelow && throttle.rate >= restoredShare*best.rate {
		throttle.rateEvidence, throttle.concurrency = best.rateEvidence, max(1, math.Round(best.concurrency))
	}
}
