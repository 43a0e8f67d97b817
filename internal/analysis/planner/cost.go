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
	return plan.CountAgentSteps() - plan.IdleStepCount
}

// CountAgentSteps returns the calls and the idle steps.
func (plan *Plan) CountAgentSteps() int64 {
	return int64(plan.AgentCount*plan.StepCount) + plan.addedStepCount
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
			charged := plan.subtractPricedParts(usage, usage.Name, options.Prices)
			cost := Cost{price * charged.Total, price * charged.TotalWithoutGrowth}
			plan.Usage[index].Price, plan.Usage[index].Cost = &price, &cost
			plan.Usage[index].PricedParts = charged.PricedParts
			needed.Total += cost.Total
			needed.TotalWithoutGrowth += cost.TotalWithoutGrowth
		}
	}
	for index, forecast := range plan.Forecasts {
		factor := float64(forecast.CallCount) / max(1, callCount)
		plan.Forecasts[index].Cost = &Cost{factor * needed.Total, factor * needed.TotalWithoutGrowth}
	}
}

// usageParts lists the totals that another one includes, by the conventions of OpenAI's API.
var usageParts = map[string][]string{
	"tokens":            {"prompt_tokens", "completion_tokens", "input_tokens", "output_tokens"},
	"total_tokens":      {"prompt_tokens", "completion_tokens", "input_tokens", "output_tokens"},
	"prompt_tokens":     {"cached_tokens", "cache_write_tokens"},
	"input_tokens":      {"cached_tokens", "cache_write_tokens"},
	"completion_tokens": {"reasoning_tokens"},
	"output_tokens":     {"reasoning_tokens"},
}

// subtractPricedParts returns whole without the parts of name, at any depth, that have a price of their own.
func (plan *Plan) subtractPricedParts(whole Usage, name string, prices map[string]float64) Usage {
	var unpricedNames []string
	for _, partName := range usageParts[name] {
		index := slices.IndexFunc(plan.Usage, func(usage Usage) bool { return usage.Name == partName })
		if _, isPriced := prices[partName]; !isPriced || index < 0 {
			unpricedNames = append(unpricedNames, partName)
			continue
		}
		// A service of kind http may use these names for separate counts, which shows if the part is larger.
		if part := plan.Usage[index]; part.PerCall <= whole.PerCall && !isPartOfAny(partName, whole.PricedParts) {
			whole.Total = max(0, whole.Total-part.Total)
			whole.TotalWithoutGrowth = max(0, whole.TotalWithoutGrowth-part.TotalWithoutGrowth)
			whole.PricedParts = append(whole.PricedParts, partName)
		}
	}
	for _, partName := range unpricedNames {
		whole = plan.subtractPricedParts(whole, partName, prices)
	}
	return whole
}

// isPartOfAny reports whether name is one of wholeNames, or a direct part of one.
func isPartOfAny(name string, wholeNames []string) bool {
	return slices.ContainsFunc(wholeNames, func(wholeName string) bool {
		return wholeName == name || slices.Contains(usageParts[wholeName], name)
	})
}
