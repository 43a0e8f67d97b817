package pb

import (
	"math"
	"strings"
)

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
	// After n calls at the highest cost, the ceiling is marginScale/n times that cost, but at least minMargin times.
	marginScale, minMargin = 1e6, 10
	// A fraction is a price, which follows whole prompts from the first call on.
	maxPriceMargin = 100
)

// ComputeCostCeiling returns a cost that no call under an estimated budget is assumed to exceed. The history lowers it,
// unless the unit is known: no number of short prompts rules out a long one.
func (model *Model) ComputeCostCeiling(spending Spending) float64 {
	highestCost := max(spending.GetUnknownCost(), spending.Sample.GetHighestCost())
	ceiling := max(MaxAssumedCost, float64(model.GetOpenai().GetMaxTokens()))
	if spending.Total > 0 && !strings.Contains(strings.ToLower(spending.Name), "token") {
		// Free calls add nothing to n, and one expensive call cancels many cheap ones.
		margin := max(minMargin, marginScale*highestCost/spending.Total)
		if reported := spending.Sample.GetHighestCost(); reported != math.Trunc(reported) {
			margin = min(margin, maxPriceMargin)
		}
		ceiling = min(ceiling, margin*highestCost)
	}
	return max(highestCost, ceiling)
}
