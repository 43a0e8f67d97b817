package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAddCosts_ChargesEachTokenOnceAtItsMostSpecificPrice(t *testing.T) {
	type amounts = map[string]float64
	totals := amounts{
		"tokens": 50, "prompt_tokens": 40, "cached_tokens": 36, "cache_write_tokens": 2, "completion_tokens": 10,
	}
	for _, test := range []struct {
		totals, prices amounts
		expected       float64
	}{
		{totals, amounts{"prompt_tokens": 1}, 40},
		{totals, amounts{"prompt_tokens": 1, "cached_tokens": 0.1}, 4 + 3.6},
		{totals, amounts{"prompt_tokens": 1, "cached_tokens": 0, "cache_write_tokens": 1.25}, 2 + 2.5},
		{totals, amounts{"tokens": 1, "cached_tokens": 0.1}, 14 + 3.6},
		{totals, amounts{"tokens": 1, "completion_tokens": 4}, 40 + 40},
		{totals, amounts{"tokens": 4, "prompt_tokens": 1, "cached_tokens": 0.1}, 40 + 4 + 3.6},
		{amounts{"prompt_tokens": 4, "cached_tokens": 36}, amounts{"prompt_tokens": 1, "cached_tokens": 0.1}, 4 + 3.6},
	} {
		options := Options{Prices: test.prices}
		for name, total := range test.totals {
			options.Usage = append(options.Usage,
				Usage{Name: name, PerCall: total, Total: 2 * total, TotalWithoutGrowth: total})
		}
		plan := &Plan{Forecasts: make([]Forecast, 1)}
		plan.AgentCount, plan.StepCount, plan.Forecasts[0].CallCount = 1, 1, 1
		plan.addCosts(options)
		assert.InDelta(t, 2*test.expected, plan.Forecasts[0].Cost.Total, 1e-9, "%v", test.prices)
		assert.InDelta(t, test.expected, plan.Forecasts[0].Cost.TotalWithoutGrowth, 1e-9, "%v", test.prices)
	}
}
