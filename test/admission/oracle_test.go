package admission_test

import (
	"cmp"
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/numeric"
)

// maxLoadFailureShare is the most failures that load may cause for each success, also under a fixed limit.
const maxLoadFailureShare = 0.05

// fixedController enforces constant limits. Only the rejected step waits for a Retry-After.
type fixedController struct{ limits admission.Limits }

func (fixed *fixedController) GetLimits() admission.Limits { return fixed.limits }

func (fixed *fixedController) ObserveStart(now time.Duration, _ admission.Start) admission.Snapshot {
	fixed.limits.NextStartTime = now + numeric.ConvertSeconds(1/fixed.limits.CallsPerSecond)
	return admission.Snapshot{}
}

func (*fixedController) ObserveEnd(time.Duration, admission.End)       {}
func (*fixedController) FixConcurrency(int)                            {}
func (*fixedController) AssumeCapacity(float64)                        {}
func (*fixedController) DiscardFailures(time.Duration)                 {}
func (*fixedController) CancelRetryAfter()                             {}
func (*fixedController) Export(time.Duration) *pb.EndpointLimits       { return nil }
func (*fixedController) Import(time.Duration, *pb.EndpointLimits) bool { return false }

// listConcurrencyFactors returns the fixed limits to try, as multiples of each endpoint's true capacity.
func (test *scenario) listConcurrencyFactors() []float64 {
	switch test.kind {
	case kindQueue, kindShare, kindBatch:
		return []float64{1, 2}
	case kindCache:
		return []float64{1, 1.25, 1.6, 2.5}
	case kindGPU:
		return []float64{0.5, 0.7, 1, 1.4, 2, 2.8, 4}
	case kindConcurrencyLimit:
		return []float64{1}
	case kindShedding:
		return []float64{1, 1.04}
	default:
		return []float64{math.Inf(1)}
	}
}

// getRateLimit returns the calls per second above which an endpoint in that state rejects calls, or +Inf.
func (test *scenario) getRateLimit(state condition) float64 {
	limit := cmp.Or(state.CallsPerSecond, math.Inf(1))
	if test.kind == kindCallLimit || test.kind == kindTokenLimit || test.kind == kindQuota {
		limit = min(limit, test.getRate()*cmp.Or(state.CapacityFactor, 1))
	}
	return limit / (1 - test.instantShare) // no limit counts instant responses
}

// findBestRates returns the highest goodput of any fixed limit in each phase, in calls per second.
func (test *scenario) findBestRates() (rates []float64) {
	for index, current := range test.phases {
		first := slices.IndexFunc(test.phases, func(other phase) bool { return other.condition == current.condition })
		if first < index {
			rates = append(rates, rates[first])
		} else {
			rates = append(rates, test.findBestRate(current.condition))
		}
	}
	return rates
}

func (test *scenario) findBestRate(state condition) (bestRate float64) {
	for _, concurrencyFactor := range test.listConcurrencyFactors() {
		// The highest rate that causes few enough failures is the best.
		for rateFactor := 0.999; rateFactor > 0.3; rateFactor -= 0.05 {
			rate, failureShare := test.measureFixedLimit(state, concurrencyFactor, rateFactor)
			if failureShare <= maxLoadFailureShare {
				bestRate = max(bestRate, rate)
			}
			if failureShare <= maxLoadFailureShare || math.IsInf(test.getRateLimit(state), 1) {
				break
			}
		}
	}
	return bestRate
}

// measureFixedLimit measures the steady state, so a fixed limit pays for neither the start nor a change of phase.
func (test *scenario) measureFixedLimit(
	state condition, concurrencyFactor, rateFactor float64,
) (rate, failureShare float64) {
	steady, duration := *test, numeric.ConvertSeconds(test.getPhaseSeconds())
	steady.phases, steady.brokenRun, steady.instantStepCount = []phase{{state, duration}}, "", 0
	endpointIndex := 0
	result := simulateScenario(&steady, dispatch.NewWithControllers(1, func(admission.Controller) admission.Controller {
		own := state.selectFor(endpointIndex)
		endpointIndex++
		limits := admission.Limits{
			MaxRunningCount: concurrencyFactor * test.scaleCapacity(own),
			CallsPerSecond:  rateFactor * test.getRateLimit(own), SaturatingCount: math.Inf(1), IsFixed: true,
		}
		if own.FailureShare == 1 {
			limits.MaxRunningCount = 0
		}
		if math.IsInf(limits.CallsPerSecond, 1) {
			limits.MaxAssignedCount = limits.MaxRunningCount
		}
		return &fixedController{limits}
	}))
	warmUpTime := duration / 10
	return result.countSuccesses(warmUpTime, duration) / (duration - warmUpTime).Seconds(), result.getLoadFailureShare()
}
