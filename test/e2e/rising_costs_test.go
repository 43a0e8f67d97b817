package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFreeStepDoesNotLetExpensiveCallsPassTheBudget(t *testing.T) {
	t.Parallel()
	for setting, maxTotal := range map[string]int64{"{}": 12_000, "{tokens: 1000}": 5000} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			var total atomic.Int64
			model := startModel(t, func(call *call) {
				cost := int64(min(call.Step-1, 1) * 1000)
				// The budget is reached while later calls are still in flight.
				time.Sleep(time.Duration(20*cost+min(total.Add(cost), 20_000)) * 20 * time.Microsecond)
				call.sendResponse(http.StatusOK, fmt.Sprintf(`{"usage":{"tokens":%d}}`, cost))
			})
			run := startOutstep(t, "run", model.writeScenario(t, 3, buildAgentLines(256)...), "--data-dir", t.TempDir(),
				"--workers=1", "--slots=256", "--set", "model.budget.tokens=5000",
				"--set", "model.max_usage_per_call="+setting, "--set", "world.height=1000", "--set", "max_skew=1")
			run.requireExit(1, "the budget for tokens is reached")
			require.LessOrEqual(t, total.Load(), maxTotal)
			run.requireExit(1, fmt.Sprintf("reached: %d of 5000", total.Load()))
		})
	}
}
