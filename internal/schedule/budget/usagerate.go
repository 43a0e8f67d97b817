package budget

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// usageCostWindow is the number of paid calls that the expected cost covers.
	usageCostWindow = 64
	// usageBurst is the idle time for which a run may catch up, or else that of one call. It keeps refunds usable.
	usageBurst = 250 * time.Millisecond
	// Until a cost is known, one call may be in flight, and one more for each responsesPerTrialCall responses.
	responsesPerTrialCall = 16
)

// usagePacer enforces one entry of Model.MaxUsagePerSecond.
//
// A cost is known only from the response, so each start is charged the mean of the paid calls, and its report corrects
// the charge. A mean over all calls would approach 0 during idle steps, and then admit any number of paid ones.
type usagePacer struct {
	name          string
	rate          float64
	nextStartTime time.Duration
	expectedCost  numeric.RunningMean
	highestCost   float64
	// chargedTotal is the sum of the charges of chargedCount calls in flight.
	chargedTotal, chargedCount float64
	responseCount              int
}

// selectUsagePacers keeps the pacers whose rate is unchanged.
func (limiter *RateLimiter) selectUsagePacers() {
	rates, previous := limiter.model.GetMaxUsagePerSecond(), limiter.usagePacers
	limiter.usagePacers = nil
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		pacer := &usagePacer{name: name, rate: rates[name]}
		if name == pb.CallsUsage {
			pacer.expectedCost.AddSample(1, usageCostWindow)
		}
		for _, existing := range previous {
			if existing.name == name && existing.rate == pacer.rate {
				pacer = existing
			}
		}
		if pacer.rate > 0 {
			limiter.usagePacers = append(limiter.usagePacers, pacer)
		}
	}
}

func (pacer *usagePacer) admitsCall(runningCount int) bool {
	return pacer.expectedCost.SampleCount > 0 || runningCount <= pacer.responseCount/responsesPerTrialCall
}

// chargeCall processes a start that runningCount includes.
func (pacer *usagePacer) chargeCall(now time.Duration, runningCount int) {
	if count := float64(runningCount - 1); pacer.chargedCount > count { // lost calls keep their charge
		pacer.chargedTotal, pacer.chargedCount = pacer.chargedTotal*count/pacer.chargedCount, count
	}
	interval := numeric.ConvertSeconds(pacer.expectedCost.Value / pacer.rate)
	pacer.nextStartTime = max(pacer.nextStartTime, now-max(usageBurst, interval)) + interval
	pacer.chargedTotal += pacer.expectedCost.Value
	pacer.chargedCount++
}

// settleCall replaces a charge with the call's cost, unless that is unknown.
func (pacer *usagePacer) settleCall(report *pb.CallReport, isCompletion bool) {
	charge := 0.0
	if pacer.chargedCount > 0 {
		charge = pacer.chargedTotal / pacer.chargedCount
		pacer.chargedTotal, pacer.chargedCount = pacer.chargedTotal-charge, pacer.chargedCount-1
	}
	cost, isReported := report.GetUsage()[pacer.name]
	cost = max(0, cost)
	switch {
	case !report.MayBeBilled():
		cost = 0
	case pacer.name != pb.CallsUsage && report.GetOutcome() == pb.Outcome_OUTCOME_CANCELED && !isReported:
		cost = max(charge, pacer.highestCost) // as for pb.CostSample.CanceledCount
	case pacer.name == pb.CallsUsage, report.GetOutcome() != pb.Outcome_OUTCOME_SUCCEEDED && cost == 0:
		return
	case cost > 0:
		pacer.expectedCost.AddSample(cost, usageCostWindow)
		pacer.highestCost = max(pacer.highestCost, cost)
	default:
		pacer.responseCount++
		if !isReported && (isCompletion || !report.IsEmpty()) {
			return
		}
	}
	correction := numeric.ConvertSeconds(max((cost-charge)/pacer.rate, -1e9))
	pacer.nextStartTime = min(pacer.nextStartTime+correction, 1<<61)
}

// ObserveReport returns true when the report makes a limit unusable; see DescribeUnusableLimit.
func (limiter *RateLimiter) ObserveReport(report *pb.CallReport) (becameUnusable bool) {
	for _, pacer := range limiter.usagePacers {
		pacer.settleCall(report, limiter.model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI)
		if pacer.expectedCost.SampleCount == 0 && pacer.responseCount == maxTrialCalls {
			becameUnusable = true
		}
	}
	return becameUnusable
}

// DescribeUnusableLimit returns "" unless Model.MaxUsagePerSecond has a name that no response reports.
func (limiter *RateLimiter) DescribeUnusableLimit() string {
	for _, pacer := range limiter.usagePacers {
		if pacer.expectedCost.SampleCount == 0 && pacer.responseCount >= maxTrialCalls {
			return fmt.Sprintf("model.max_usage_per_second cannot limit %q: "+
				"none of %d responses reported it in its usage", pacer.name, maxTrialCalls)
		}
	}
	return ""
}
