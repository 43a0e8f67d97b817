package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

const withRoutine = "model.stub={routine: {day_steps: 48}, gathering: {agents: 40, first_step: 20, steps: 10}}"

func TestPlanCallsExactlyTheStepsThatAreNotIdle(t *testing.T) {
	plan := planTown(t, []int{1, 20, 200}, withRoutine)
	require.Greater(t, plan.IdleStepCount, ordinaryCallCount/2)
	require.InEpsilon(t, plan.Forecasts[0].LowerBoundSeconds, plan.Forecasts[0].WallSeconds, 1e-9)
	require.InEpsilon(t, 1, plan.Forecasts[0].AttainedShare, 1e-6)
	for _, forecast := range plan.Forecasts[1:] {
		require.Equal(t, ordinaryCallCount-plan.IdleStepCount, forecast.CallCount)
		require.IsNonDecreasing(t, []float64{
			forecast.LowerBoundSeconds, forecast.WallSeconds, forecast.ClusterRuleSeconds,
			forecast.SharedLockstepSeconds, forecast.PinnedLockstepSeconds,
		})
	}
	for _, trial := range plan.Trials {
		require.LessOrEqual(t, float64(trial.CallCount), (1+trialBudget)*float64(plan.Forecasts[0].CallCount))
	}
}

func TestSkewOfOneMatchesLockstepWithTheSameIdleSteps(t *testing.T) {
	forecast := planTown(t, []int{200}, withRoutine, "max_skew=1", admitAllAtOnce).Forecasts[0]
	require.InEpsilon(t, forecast.SharedLockstepSeconds, forecast.WallSeconds, 1e-9)
}

func TestCriticalPathWithIdleStepsMatchesAnEventSimulation(t *testing.T) {
	trace, _ := loadTown(t, withRoutine)
	require.Equal(t, simulateOracle(trace, trace.AgentCount, trace.LastStep),
		baseline.ComputeTimes(trace.Rules, slices.Values(trace.Frames), backend.Cache{}, 1)[0].CriticalPath)
}

func TestPlanContinuesThePeriodsThatAreInProgressAtItsFirstStep(t *testing.T) {
	for _, town := range []string{withRoutine, "model.stub.sleep.steps=1000"} {
		trace, config := loadTown(t, town)
		trace.FirstStep, trace.Frames = 25, trace.Frames[25:]
		config.CommitDelay = time.Millisecond
		plan, err := BuildPlan(t.Context(), trace,
			Options{Config: config, SlotCounts: []int{20}, IsRecorded: true, IncludeTrials: true})
		require.NoError(t, err)
		require.Equal(t, trace.CountSteps(workload.Call, workload.WakingCall), plan.Forecasts[0].CallCount)
	}
}

func TestRecordedLatenciesAreDrawnFromCallsOnly(t *testing.T) {
	trace, _ := loadTown(t, withRoutine)
	getLatency := newRecordedLatency(trace)
	for agent := range world.AgentIndex(trace.AgentCount) {
		require.GreaterOrEqual(t, getLatency(world.AgentStep{Agent: agent, Step: 1}, 1, 1), 300*time.Millisecond)
	}
}

func TestPilotWhoseAgentsCanWakeRefusesAnotherRadius(t *testing.T) {
	for town, isRefused := range map[string]bool{withRoutine: true, "model.stub.sleep={steps: 9, wake: never}": false} {
		trace, _ := loadTown(t, town)
		pilotRules := trace.Rules
		require.NoError(t, CheckPilotTrace(trace, pilotRules))
		pilotRules.Radius++
		require.Equal(t, isRefused, CheckPilotTrace(trace, pilotRules) != nil)
	}
}
