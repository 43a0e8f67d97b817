package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/analysis/planner"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/referencerun"
)

func TestPlanMakesTheCallsOfLockstepAtEachLookahead(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	spec, agents := referencerun.NewSmallCity(4)
	spec.Model.Timeout = durationpb.New(time.Minute)
	trace, err := workload.GenerateTrace(spec, agents)
	require.NoError(t, err)
	plan, err := planner.BuildPlan(t.Context(), trace, planner.Options{
		Config:     planner.Config{WorkerSlotCount: 20, Model: spec.Model, TimeScale: 1},
		SlotCounts: []int{len(agents)}, Lookaheads: []int{1, 4, 32},
	})
	require.NoError(t, err)
	require.Equal(t, plan.Forecasts[0].WallSeconds, plan.Lookaheads[1].WallSeconds)
	require.Zero(t, plan.Forecasts[0].ClusterRuleSeconds)
	for _, forecast := range plan.Lookaheads {
		variant := trace.BuildVariant(world.Step(forecast.Lookahead))
		require.Equal(t, variant.CountSteps(workload.Call, workload.WakingCall), forecast.CallCount)
		require.LessOrEqual(t, forecast.LowerBoundSeconds, forecast.WallSeconds)
		if forecast.Lookahead == 1 {
			require.InEpsilon(t, forecast.SharedLockstepSeconds, forecast.LowerBoundSeconds, 0.1)
			require.LessOrEqual(t, forecast.SharedLockstepSeconds, forecast.WallSeconds)
		} else {
			require.Less(t, forecast.WallSeconds, forecast.SharedLockstepSeconds)
		}
	}
}
