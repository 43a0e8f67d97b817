package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/workload"
)

// The scoreboard derives each wake and wait by itself, so only a right replay makes exactly the trace's calls.
func TestPlanOfATownWithBirthsMakesTheCallsOfLockstep(t *testing.T) {
	common := []string{"max_agents=100000", "max_skew=6", "agents.generate.count=60", "steps=40"}
	for name, overrides := range map[string][]string{
		"busy":    {"model.stub.population={birth_share: 0.2, removal_share: 0.2}", "max_neighbors=3"},
		"extinct": {"model.stub.population={birth_share: 0.1, removal_share: 0.6}"},
		"city": {
			"model.stub.population={birth_share: 0.1, removal_share: 0.1}", "model.stub.routine.day_steps=24",
			"lookahead=3", "model.stub.city={rooms: true, message_share: 0.3, mean_follows: 2, refollow_share: 0.2}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			trace, config := loadTown(t, append(overrides, common...)...)
			if name == "busy" {
				require.Less(t, trace.AgentCount, 60+int(trace.CountSteps(workload.Birth))/2, "indexes are reused")
			}
			plan, err := BuildPlan(t.Context(), trace, Options{Config: config, SlotCounts: []int{1, 30}})
			require.NoError(t, err)
			require.Equal(t, 60, plan.AgentCount)
			require.Equal(t, trace.CountSteps(workload.Call, workload.WakingCall), plan.CountNeededCalls())
			require.InEpsilon(t, plan.Forecasts[0].LowerBoundSeconds, plan.Forecasts[0].WallSeconds, 1e-9)
			forecast := plan.Forecasts[1]
			require.Equal(t, plan.CountNeededCalls(), forecast.CallCount)
			require.IsNonDecreasing(t,
				[]float64{forecast.LowerBoundSeconds, forecast.WallSeconds, forecast.SharedLockstepSeconds})
		})
	}
}
