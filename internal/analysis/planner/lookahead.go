package planner

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// LookaheadForecast describes the run at the highest slot count with one lookahead.
type LookaheadForecast struct {
	Lookahead   int     `json:"lookahead"`
	WallSeconds float64 `json:"wall_seconds"`
	CallCount   int64   `json:"calls"`
	// The baselines make the same calls. SharedLockstepSeconds is 0 on a GPU backend.
	LowerBoundSeconds     float64 `json:"lower_bound_seconds"`
	SharedLockstepSeconds float64 `json:"shared_lockstep_seconds"`
	BestLockstepSeconds   float64 `json:"best_lockstep_seconds"`
}

// compareLookaheads generates the stub town anew for each of options.Lookaheads. A pilot's steps are fixed, so for
// it only the limit on the skew varies, and values above its own lookahead are left out.
func compareLookaheads(ctx context.Context, trace *workload.Trace, options Options) ([]LookaheadForecast, error) {
	forecasts, isGenerated := []LookaheadForecast{}, !options.IsRecorded && !trace.HasBirths()
	for _, lookahead := range options.Lookaheads {
		if own := int(trace.Rules.Lookahead); isGenerated || own == 0 || lookahead <= own {
			forecasts = append(forecasts, LookaheadForecast{Lookahead: lookahead})
		}
	}
	stepCount := len(trace.Frames) - 1
	scale := newExtrapolation(trace, options)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, MaxAgentStepCount/(trace.AgentCount*stepCount)-1))
	for index := range forecasts {
		group.Go(func() error {
			forecast, config := &forecasts[index], options.Config
			variant := trace.BuildVariant(world.Step(forecast.Lookahead))
			config.SlotCount = slices.Max(options.SlotCounts)
			if isGenerated {
				config.GetLatency = variant.GetLatency
			}
			outcome, err := Simulate(ctx, variant, config)
			if err != nil {
				return err
			}
			comparison := config.getService().CompareTrace(variant, config.SlotCount)[0]
			factor := scale.computeTimeFactor(comparison)
			*forecast = LookaheadForecast{
				forecast.Lookahead, factor * outcome.WallSeconds,
				int64(scale.computeWorkFactor() * float64(outcome.CallCount)),
				factor * comparison.LowerBound, factor * comparison.SharedLockstep, factor * comparison.BestLockstep,
			}
			return nil
		})
	}
	return forecasts, group.Wait()
}
