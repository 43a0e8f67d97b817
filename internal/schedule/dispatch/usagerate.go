package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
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
	expectedCost  runningMean
	// chargedTotal is the sum of the charges of chargedCount calls in flight.
	chargedTotal, chargedCount float64
	responseCount              int
}

// selectUsagePacers keeps the pacers whose rate is unchanged.
func (run *Run) selectUsagePacers() {
	rates, previous := run.model.GetMaxUsagePerSecond(), run.usagePacers
	run.usagePacers = nil
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		pacer := &usagePacer{name: name, rate: rates[name]}
		if name == pb.CallsUsage {
			pacer.expectedCost.addSample(1, usageCostWindow)
		}
		for _, existing := range previous {
			if existing.name == name && existing.rate == pacer.rate {
				pacer = existing
			}
		}
		if pacer.rate > 0 {
			run.usagePacers = append(run.usagePacers, pacer)
		}
	}
}

func (pacer *usagePacer) admitsCall(runningCount int) bool {
	return pacer.expectedCost.sampleCount > 0 || runningCount <= pacer.responseCount/responsesPerTrialCall
}

// chargeCall processes a start that runningCount includes.
func (pacer *usagePacer) chargeCall(now time.Duration, runningCount int) {
	if count := float64(runningCount - 1); pacer.chargedCount > count { // lost calls keep their charge
		pacer.chargedTotal, pacer.chargedCount = pacer.chargedTotal*count/pacer.chargedCount, count
	}
	interval := convertSeconds(pacer.expectedCost.value / pacer.rate)
	pacer.nextStartTime = max(pacer.nextStartTime, now-max(usageBurst, interval)) + interval
	pacer.chargedTotal += pacer.expectedCost.value
	pacer.chargedCount++
}

// settleCall replaces a charge with the call's cost, unless that is unknown.
func (pacer *usagePacer) settleCall(report *pb.CallReport) {
	charge := 0.0
	if pacer.chargedCount > 0 {
		charge = pacer.chargedTotal / pacer.chargedCount
		pacer.chargedTotal, pacer.chargedCount = pacer.chargedTotal-charge, pacer.chargedCount-1
	}
	cost := max(0, report.GetUsage()[pacer.name])
	switch {
	case !report.MayBeBilled():
		cost = 0
	case pacer.name == pb.CallsUsage, report.GetOutcome() != pb.Outcome_OUTCOME_SUCCEEDED && cost == 0:
		return
	case cost > 0:
		pacer.expectedCost.addSample(cost, usageCostWindow)
	default:
		pacer.responseCount++
	}
	correction := convertSeconds(max((cost-charge)/pacer.rate, -1e9))
	pacer.nextStartTime = min(pacer.nextStartTime+correction, 1<<61)
}

func (run *Run) settleUsage(report *pb.CallReport) {
	for _, pacer := range run.usagePacers {
		pacer.settleCall(report)
		if pacer.expectedCost.sampleCount == 0 && pacer.responseCount == maxTrialCalls {
			run.statistics.LastError = run.DescribeUnusableLimit()
		}
	}
}

// DescribeUnusableLimit returns "" unless Model.MaxUsagePerSecond has a name that no response reports.
func (run *Run) DescribeUnusableLimit() string {
	for _, pacer := range run.usagePacers {
		if pacer.expectedCost.sampleCount == 0 && pacer.responseCount >= maxTrialCalls {
			return fmt.Sprintf("model.max_usage_per_second cannot limit %q: "+
				"none of %d responses reported it in its usage", pacer.name, maxTrialCalls)
		}
	}
	return ""
}
