package cli

import (
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/planner"
)

func TestPlanPricesExtraCallsToo(t *testing.T) {
	output, err := executePlan(t, "--slots=400", "--price=calls=2/1k", "--json", "--trials=false",
		"--set=model.hedging.budget=0.2", "--redraw-share=0.5")
	require.NoError(t, err)
	var plan planner.Plan
	require.NoError(t, json.Unmarshal(output, &plan))
	require.Greater(t, plan.Forecasts[0].CallCount, plan.CountNeededCalls())
	require.InEpsilon(t, 0.002*float64(plan.Forecasts[0].CallCount), plan.Forecasts[0].Cost.Total, 1e-9)
}

func TestPlanRefusesBadPrices(t *testing.T) {
	for _, price := range []string{"calls", "calls=-1", "calls=NaN", "calls=Inf", "calls=1/0", "calls=1/", "calls=$1"} {
		_, err := executePlan(t, "--price", price)
		require.ErrorAs(t, err, new(inputError))
		require.ErrorContains(t, err, "expected NAME=PRICE")
	}
	_, err := executePlan(t, "--price=tokens=1")
	require.ErrorContains(t, err, "needs a pilot")
	_, err = executePlan(t, "--price=calls=1", "--price=calls=2")
	require.ErrorContains(t, err, "two prices")
}
