package planner

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
)

// GPUPlan compares numbers of GPUs for one scenario.
type GPUPlan struct {
	Notice string `json:"notice"`
	// TokenSizes says in words which prompts and outputs the plan assumes.
	TokenSizes         string `json:"token_sizes"`
	AgentCount         int    `json:"agent_count"`
	StepCount          int    `json:"step_count"`
	SimulatedStepCount int    `json:"simulated_step_count"`
	// Forecasts is ordered by GPU count and then slot count.
	Forecasts []GPUForecast `json:"forecasts"`
}

// GPUForecast describes the run on one number of GPUs and slots.
type GPUForecast struct {
	GPUCount       int     `json:"gpus"`
	SlotCount      int     `json:"slots"`
	SecondsPerStep float64 `json:"seconds_per_step"`
	WallSeconds    float64 `json:"wall_seconds"`
	GPUHours       float64 `json:"gpu_hours"`
	// CachedShare is the share of prompt tokens that were cached.
	CachedShare         float64              `json:"cached_share"`
	LowerBoundSeconds   float64              `json:"lower_bound_seconds"`
	BestLockstepSeconds float64              `json:"best_lockstep_seconds"`
	BestLockstep        baseline.GPULockstep `json:"best_lockstep"`
	// Lookaheads compares Options.Lookaheads. It is empty below the highest slot count.
	Lookaheads []LookaheadForecast `json:"lookaheads,omitempty"`
}

// BuildGPUPlan replaces the endpoint count of options.Backend, which has a GPU, by each of gpuCounts.
// It makes no trials and ignores prices.
func BuildGPUPlan(ctx context.Context, trace *workload.Trace, options Options, gpuCounts []int) (*GPUPlan, error) {
	simulatedStepCount := int(trace.LastStep - trace.FirstStep)
	if simulatedStepCount <= 0 {
		return nil, errNoCompleteStep
	}
	if err := trace.CheckPoolSize(options.Backend); err != nil {
		return nil, err
	}
	plan := &GPUPlan{
		Notice: backend.GPUNotice, TokenSizes: trace.DescribeTokens(), AgentCount: trace.CountInitialAgents(),
		StepCount: max(options.StepCount, simulatedStepCount), SimulatedStepCount: simulatedStepCount,
		Forecasts: make([]GPUForecast, len(gpuCounts)*len(options.SlotCounts)),
	}
	scale, factors := newExtrapolation(trace, options), make([]float64, len(plan.Forecasts))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for gpuIndex, gpuCount := range gpuCounts {
		config, forecasts := options.Config, plan.Forecasts[gpuIndex*len(options.SlotCounts):]
		config.Backend.EndpointCount = gpuCount
		for index, slotCount := range options.SlotCounts {
			forecast, config := &forecasts[index], config
			forecast.GPUCount, forecast.SlotCount, config.SlotCount = gpuCount, slotCount, slotCount
			group.Go(func() error {
				outcome, err := Simulate(groupContext, trace, config)
				forecast.WallSeconds, forecast.CachedShare = outcome.WallSeconds, outcome.GetCachedShare()
				return err
			})
		}
		group.Go(func() error {
			for index, comparison := range config.getService().CompareTrace(trace, options.SlotCounts...) {
				forecast, factor := &forecasts[index], scale.computeTimeFactor(comparison)
				factors[gpuIndex*len(options.SlotCounts)+index] = factor
				forecast.LowerBoundSeconds = factor * comparison.LowerBound
				forecast.BestLockstepSeconds = factor * comparison.BestLockstep
				forecast.BestLockstep = comparison.GPULockstep
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index := range plan.Forecasts {
		forecast := &plan.Forecasts[index]
		forecast.WallSeconds *= factors[index]
		forecast.SecondsPerStep = forecast.WallSeconds / float64(plan.StepCount)
		forecast.GPUHours = float64(forecast.GPUCount) * forecast.WallSeconds / 3600
		if forecast.SlotCount < slices.Max(options.SlotCounts) {
			continue
		}
		options.Backend.EndpointCount = forecast.GPUCount
		lookaheads, err := compareLookaheads(ctx, trace, options)
		if err != nil {
			return nil, err
		}
		forecast.Lookaheads = lookaheads
	}
	return plan, nil
}
