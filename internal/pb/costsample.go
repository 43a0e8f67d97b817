package pb

import (
	"math"
	"strings"
	"time"
)

const (
	// A response is free if it takes less than MaxFreeLatency, and than freeLatencyShare of the paid ones' latency.
	MaxFreeLatency   = 50 * time.Millisecond
	freeLatencyShare = 0.25
	// paidLatencyWindow is the number of responses that their average covers.
	paidLatencyWindow = 64
)

// AddPaidResponse records a response that reported a positive amount.
func (sample *CostSample) AddPaidResponse(amount float64, latency time.Duration) {
	sample.Total += amount
	sample.ResponseCount++
	sample.HighestCost = max(sample.HighestCost, amount)
	weight := 1 / float64(min(sample.ResponseCount, paidLatencyWindow))
	sample.PaidLatencySeconds += weight * (latency.Seconds() - sample.PaidLatencySeconds)
}

// MayBePaid classifies a valid response of kind http whose usage lacks the name of an estimated budget.
//
// It is a free step, or comes from a service that has stopped reporting. No count tells these apart, since a whole
// town may sleep for a thousand steps. But a language model takes time and produces content, so a response that lacks
// either is free. The others are of unknown cost.
func (sample *CostSample) MayBePaid(hasContent bool, latency time.Duration) bool {
	freeSeconds := min(MaxFreeLatency.Seconds(), freeLatencyShare*sample.GetPaidLatencySeconds())
	return hasContent && latency.Seconds() >= freeSeconds
}

const (
	// MaxExcessCalls is the number of calls by which an estimated budget may be exceeded. More may be in flight only
	// while it covers Model.ComputeCostCeiling for each.
	MaxExcessCalls = 8
	// MaxAssumedCost is a long prompt in tokens.
	MaxAssumedCost = 10_000
	// A total with fractions, such as dollars, has no known scale. Its ceiling is this multiple of its highest cost.
	fractionalCostMargin = 100
	// After n calls of equal cost in an unknown unit, the cost is assumed to rise at most costIncreaseScale/n times in
	// one latency, or minCostIncrease times. So a budget that pays for under 5,600 such calls never relies on that.
	costIncreaseScale, minCostIncrease = 1e6, 10
)

// ComputeCostCeiling returns a cost that no call under an estimated budget is assumed to exceed.
func (model *Model) ComputeCostCeiling(spending Spending) float64 {
	highestCost := max(spending.GetUnknownCost(), spending.Sample.GetHighestCost())
	ceiling := max(MaxAssumedCost, float64(model.GetOpenai().GetMaxTokens()))
	if strings.Contains(strings.ToLower(spending.Name), "token") { // No history of short prompts rules out a long one.
		return max(highestCost, ceiling)
	}
	if reported := spending.Sample.GetHighestCost(); reported != math.Trunc(reported) {
		ceiling = min(MaxAssumedCost, fractionalCostMargin*highestCost)
	}
	if spending.Total > 0 {
		// Free calls add nothing to steadyCallCount, and one expensive call cancels many cheap ones.
		steadyCallCount := spending.Total / highestCost
		ceiling = min(ceiling, highestCost*max(minCostIncrease, costIncreaseScale/steadyCallCount))
	}
	return max(highestCost, ceiling)
}
