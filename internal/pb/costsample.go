package pb

import "math"

// AddPaidResponse records a response that reported a positive amount.
func (sample *CostSample) AddPaidResponse(amount float64) {
	sample.Total += amount
	sample.ResponseCount++
	sample.HighestCost = max(sample.HighestCost, amount)
}

// IsEmpty reports whether a valid response has changed nothing and reported nothing. With kind http, only such a
// response is free without reporting 0. Any other may come from a service that has stopped reporting its costs.
func (report *CallReport) IsEmpty() bool {
	return !report.GetHasContent() && len(report.GetUsage()) == 0
}

const (
	// MaxExcessCalls is the number of calls by which an estimated budget may be exceeded. More may be in flight only
	// while it covers Model.ComputeCostCeiling for each.
	MaxExcessCalls = 8
	// MaxAssumedCost is a long prompt in tokens.
	MaxAssumedCost = 10_000
	// A call is assumed to cost at most countCostMargin times the highest count so far, since that can be as low as 1.
	countCostMargin = 1000
	// A fraction is a price, which follows whole prompts. After n calls its margin is priceMarginScale/n, within these.
	minPriceMargin, maxPriceMargin, priceMarginScale = 10, 100, 1e6
)

// ComputeCostCeiling returns a cost that no call under an estimated budget is assumed to exceed.
func (model *Model) ComputeCostCeiling(spending Spending) float64 {
	highestCost := max(spending.GetUnknownCost(), spending.Sample.GetHighestCost())
	ceiling := max(MaxAssumedCost, float64(model.GetOpenai().GetMaxTokens()))
	if reported := spending.Sample.GetHighestCost(); reported != math.Trunc(reported) {
		margin := min(max(minPriceMargin, priceMarginScale*highestCost/spending.Total), maxPriceMargin)
		ceiling = min(ceiling, margin*highestCost)
	} else if reported > 0 {
		ceiling = min(ceiling, countCostMargin*highestCost)
	}
	return max(highestCost, ceiling)
}
