package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

// loadGPUTown returns 2,000 agents on two GPUs. A pool of 900,000 tokens holds about 360 of them.
func loadGPUTown(t *testing.T, poolTokenCount int, overrides ...string) (*workload.Trace, Config) {
	return loadTown(t, append([]string{
		"agents.generate.count=2000", "steps=64", "world={width: 63000, height: 63000}",
		fmt.Sprintf("model.stub={venues: 100, backend: {endpoints: 2, gpu: {pool_tokens: %d}}}", poolTokenCount),
	}, overrides...)...)
}

func TestGPUs_DefaultsApproachTheBestFixedLimitAfterTheStartUp(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for poolTokenCount, bestLimit := range map[int]int{400_000: 32, 900_000: 64} {
		// The difference of two runs leaves out the start-up, in which the window is far too large.
		measureSeconds := func(overrides ...string) float64 {
			short, config := loadGPUTown(t, poolTokenCount, overrides...)
			long, _ := loadGPUTown(t, poolTokenCount, "steps=192")
			return simulateTrace(t, long, config).WallSeconds - simulateTrace(t, short, config).WallSeconds
		}
		fixedSeconds := measureSeconds(fmt.Sprint("model.calls_per_endpoint=", bestLimit))
		require.Less(t, measureSeconds(), 1.08*fixedSeconds, poolTokenCount)
	}
}

func TestGPUs_ATrialFindsACacheThatIsNotReported(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	trace, config := loadGPUTown(t, 900_000, "model.stub.backend.omit_usage=true", "model.calls_per_endpoint=64")
	outcome := simulateTrace(t, trace, config)
	require.Greater(t, outcome.GetHitShare(), 0.8)
}

func TestGPUs_AgentsKeepTheirEndpointsIfThePoolsHoldTheTown(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	trace, config := loadGPUTown(t, 1e9, "model.stub.backend.endpoints=4")
	require.Less(t, simulateTrace(t, trace, config).MissCount, int64(2*trace.AgentCount))
}

func TestGPUs_AShortLookaheadKeepsUpWithTheBestLockstep(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	// The pools hold about half of the town, so a fixed order would never hit.
	trace, config := loadGPUTown(t, 900_000, "agents.generate.count=1400", "lookahead=2")
	plan, err := BuildGPUPlan(t.Context(), trace,
		Options{Config: config, SlotCounts: []int{config.SlotCount}, Lookaheads: []int{1, 2}}, []int{2})
	require.NoError(t, err)
	forecasts := plan.Forecasts[0].Lookaheads
	require.Equal(t, plan.Forecasts[0].WallSeconds, forecasts[1].WallSeconds)
	require.Less(t, forecasts[0].WallSeconds, 1.1*forecasts[0].BestLockstepSeconds)
	require.Less(t, forecasts[1].WallSeconds, forecasts[1].BestLockstepSeconds)
}

func TestGPUs_PlansRefuseAPilotWhoseCallsExceedThePool(t *testing.T) {
	_, config := loadGPUTown(t, 8192, "agents.generate.count=1", "steps=1")
	options := Options{Config: config, SlotCounts: []int{1}, IsRecorded: true}
	for outputTokenCount, fits := range map[float64]bool{192: true, 193: false} {
		recorder := workload.NewRecorder(world.Rules{Width: 10, Height: 10, MaxSkew: 8}, 0, 1)
		require.NoError(t, recorder.AddRecord(&world.Record{}))
		require.NoError(t, recorder.AddRecord(&world.Record{AgentStep: world.AgentStep{Step: 1}, Usage: []world.Usage{
			{Name: pb.CompletionTokensUsage, Amount: outputTokenCount}, {Name: pb.PromptTokensUsage, Amount: 8000},
		}}))
		_, gpuErr := BuildGPUPlan(t.Context(), recorder.GetTrace(), options, []int{1})
		_, planErr := BuildPlan(t.Context(), recorder.GetTrace(), options)
		for _, err := range []error{gpuErr, planErr} {
			if fits {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "has 8193 tokens, but model.stub.backend.gpu.pool_tokens is 8192")
			}
		}
	}
}
