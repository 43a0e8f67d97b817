package planner

import (
	"slices"

	"outstep/internal/pb"
)

// Cost is in the currency of Options.Prices. Its fields correspond to the totals of Usage.
type Cost struct {
	Total              float64 `json:"total"`
	TotalWithoutGrowth float64 `json:"total_without_growth"`
}

// CountNeededCalls returns the calls of the run without any extra or repeated one.
func (plan *Plan) CountNeededCalls() int64 {
	return int64(plan.AgentCount*plan.StepCount) - plan.IdleStepCount
}

// addCosts follows extrapolateTotals. An extra or repeated call costs as much as an ordinary one.
func (plan *Plan) addCosts(options Options) {
	callCount := float64(plan.CountNeededCalls())
	calls := Usage{Name: pb.CallsUsage, PerCall: 1, Total: callCount, TotalWithoutGrowth: callCount}
	plan.Usage = slices.Concat([]Usage{calls}, options.Usage)
	if len(options.Prices) == 0 {
		return
	}
	var needed Cost
	for index, usage := range plan.Usage {
		if price, ok := options.Prices[usage.Name]; ok {
			plan.Usage[index].Price = &price
			needed.Total += price * usage.Total
			needed.TotalWithoutGrowth += price * usage.TotalWithoutGrowth
		}
	}
	for index, forecast := range plan.Forecasts {
		factor := float64(forecast.CallCount) / max(1, callCount)
		plan.Forecasts[index].Cost = &Cost{factor * needed.Total, factor * needed.TotalWithoutGrowth}
	}
}
