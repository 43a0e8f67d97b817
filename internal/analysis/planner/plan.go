package planner

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
)

const (
	// MaxAgentStepCount bounds the trace that a plan holds in memory to about 4 GB.
	MaxAgentStepCount = 250_000_000
	// MaxSlotCount is the largest cluster that a plan simulates.
	MaxSlotCount = 10_000_000

	// sufficientSlowdown is how much slower than with unlimited slots a run may be for its slots to count as enough.
	sufficientSlowdown = 1.05
	// assumedRedrawShare replaces a redraw share of 0 in the trial of hedging, which cannot help at 0.
	assumedRedrawShare = 0.5
	// trialBudget is the budget with which each speculation technique is tried.
	trialBudget = 0.1
)

// Options describes a plan. Config.SlotCount and Config.GetLatency are ignored.
type Options struct {
	Config
	// SlotCounts is ascending, from 1 to MaxSlotCount.
	SlotCounts []int
	// StepCount is the length of the run. Totals are extrapolated linearly from a shorter trace.
	StepCount int
	// IsRecorded is set if the trace comes from saved records.
	IsRecorded bool
	// IncludeTrials adds a trial of each speculation technique that is off.
	IncludeTrials bool
	// Usage is from UsageRecorder.ExtrapolateUsage, and Prices has the price of one unit by usage name.
	Usage  []Usage
	Prices map[string]float64
}

// Plan is the forecast for one scenario.
type Plan struct {
	AgentCount         int `json:"agent_count"`
	StepCount          int `json:"step_count"`
	SimulatedStepCount int `json:"simulated_step_count"`
	// IdleStepCount counts the agent steps that need no call.
	IdleStepCount int64 `json:"idle_steps"`
	// StoredBytes is the size of one copy of all records, before compression.
	StoredBytes int64      `json:"stored_bytes"`
	Forecasts   []Forecast `json:"forecasts"`
	// UnlimitedSeconds is the wall time if no call ever waits for a slot, and
	// MeanParallelism the mean number of concurrent calls in that case.
	UnlimitedSeconds float64 `json:"unlimited_slots_seconds"`
	MeanParallelism  int     `json:"mean_parallelism"`
	// SufficientSlotCount is the lowest count tried whose wall time is within 5% of UnlimitedSeconds.
	SufficientSlotCount int     `json:"sufficient_slots"`
	Trials              []Trial `json:"trials"`
	// Usage begins with the calls.
	Usage []Usage `json:"usage"`
}

// Forecast holds the simulated run and the computed baselines at one slot count.
// The baselines have no overhead and make no extra calls.
type Forecast struct {
	SlotCount int `json:"slots"`
	Outcome
	LowerBoundSeconds        float64 `json:"lower_bound_seconds"`
	PinnedLockstepSeconds    float64 `json:"pinned_lockstep_seconds"`
	SharedLockstepSeconds    float64 `json:"shared_lockstep_seconds"`
	ReversingLockstepSeconds float64 `json:"reversing_lockstep_seconds"`
	ClusterRuleSeconds       float64 `json:"cluster_rule_seconds"`
	// Cost includes the extra calls. It is nil without prices.
	Cost *Cost `json:"cost"`
}

// Trial is the run at the highest slot count with one more speculation technique on.
type Trial struct {
	// Technique is hedging or prediction.
	Technique   string  `json:"lever"`
	Budget      float64 `json:"budget"`
	RedrawShare float64 `json:"redraw_share"`
	Outcome
	IsRecommended bool `json:"pays_off"`
}

// BuildPlan runs its simulations in parallel.
func BuildPlan(ctx context.Context, trace *workload.Trace, options Options) (*Plan, error) {
	if trace.LastStep <= trace.FirstStep {
		return nil, errors.New("a plan needs at least one step that every agent has completed")
	}
	options.GetLatency = trace.GetLatency
	if options.IsRecorded {
		options.GetLatency = newRecordedLatency(trace)
	}
	plan := &Plan{
		AgentCount: trace.AgentCount, SimulatedStepCount: int(trace.LastStep - trace.FirstStep),
		IdleStepCount: trace.CountSteps(workload.IdleUntilChange, workload.IdleNeverWaking),
		StoredBytes:   int64(trace.MeanRecordBytes * float64(trace.AgentCount*len(trace.Frames))),
		Forecasts:     make([]Forecast, len(options.SlotCounts)), Trials: options.listTrials(),
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	startSimulation := func(config Config, slotCount int, outcome *Outcome) {
		config.SlotCount = slotCount
		group.Go(func() (err error) {
			*outcome, err = Simulate(ctx, trace, config)
			return err
		})
	}

	group.Go(func() error { return plan.findSufficientSlotCount(ctx, trace, options.Config) })
	for index, trial := range plan.Trials {
		startSimulation(trial.applyTo(options.Config), slices.Max(options.SlotCounts), &plan.Trials[index].Outcome)
	}
	for index, slotCount := range options.SlotCounts {
		plan.Forecasts[index].SlotCount = slotCount
		startSimulation(options.Config, slotCount, &plan.Forecasts[index].Outcome)
	}
	addBaselines := plan.startBaselines(group, trace, options)
	if err := group.Wait(); err != nil {
		return nil, err
	}

	addBaselines()
	largest := plan.Forecasts[len(plan.Forecasts)-1]
	for index, trial := range plan.Trials {
		plan.Trials[index].IsRecommended = trial.WallSeconds < (1-minRecommendedGain)*largest.WallSeconds
	}
	plan.extrapolateTotals(max(options.StepCount, plan.SimulatedStepCount))
	plan.addCosts(options)
	return plan, nil
}

func (plan *Plan) extrapolateTotals(stepCount int) {
	plan.StepCount = stepCount
	factor := float64(stepCount) / float64(plan.SimulatedStepCount)
	scaleOutcome := func(outcome *Outcome) {
		outcome.WallSeconds *= factor
		scaleValues(factor, &outcome.CallCount, &outcome.HedgeCount, &outcome.HedgeWinCount, &outcome.PredictionCount,
			&outcome.PredictionHitCount, &outcome.RejectionCount, &outcome.HitCount, &outcome.MissCount)
	}
	plan.UnlimitedSeconds *= factor
	scaleValues(factor, &plan.StoredBytes, &plan.IdleStepCount)
	for index := range plan.Forecasts {
		forecast := &plan.Forecasts[index]
		scaleOutcome(&forecast.Outcome)
		scaleValues(factor, &forecast.LowerBoundSeconds, &forecast.PinnedLockstepSeconds,
			&forecast.SharedLockstepSeconds, &forecast.ReversingLockstepSeconds, &forecast.ClusterRuleSeconds)
	}
	for index := range plan.Trials {
		scaleOutcome(&plan.Trials[index].Outcome)
	}
}

func scaleValues[Number int64 | float64](factor float64, values ...*Number) {
	for _, value := range values {
		*value = Number(float64(*value) * factor)
	}
}

// findSufficientSlotCount tries slot counts in increments of 20% from the mean
// parallelism, below which the total latency alone takes too long.
func (plan *Plan) findSufficientSlotCount(ctx context.Context, trace *workload.Trace, config Config) error {
	// An agent has one ordinary call at a time; the rest is room for extra calls.
	unlimitedSlotCount := 4 * trace.AgentCount
	config.SlotCount = unlimitedSlotCount
	unlimited, err := Simulate(ctx, trace, config)
	if err != nil {
		return err
	}
	plan.UnlimitedSeconds = unlimited.WallSeconds
	plan.MeanParallelism = int(unlimited.SlotUse*float64(unlimitedSlotCount) + 0.5)
	config.SlotCount = plan.MeanParallelism
	if !config.Backend.IsZero() {
		// MeanParallelism includes the calls that wait in the backend, which need no slot.
		config.SlotCount = int(sumMinLatencySeconds(trace, config) / max(unlimited.WallSeconds, 1e-9))
	}
	for {
		config.SlotCount = min(unlimitedSlotCount, config.SlotCount+config.SlotCount/5+1)
		plan.SufficientSlotCount = config.SlotCount
		outcome, err := Simulate(ctx, trace, config)
		if err != nil || outcome.WallSeconds <= sufficientSlowdown*unlimited.WallSeconds {
			return err
		}
	}
}

// sumMinLatencySeconds returns the total latency if every call hits the cache of an idle endpoint.
func sumMinLatencySeconds(trace *workload.Trace, config Config) (seconds float64) {
	for _, frame := range trace.Frames[1:] {
		for _, microseconds := range frame.LatencyMicroseconds {
			seconds += float64(microseconds) / 1e6
		}
	}
	return seconds * config.TimeScale * cmp.Or(config.Backend.Cache.HitLatencyRatio, 1)
}

// startBaselines returns a function that completes the plan once group has finished.
func (plan *Plan) startBaselines(group *errgroup.Group, trace *workload.Trace, options Options) (addBaselines func()) {
	service := baseline.Service{Model: options.Model, Backend: options.Backend, TimeScale: options.TimeScale}
	slotCounts, clusterRuleTimes := make([]int, len(plan.Forecasts)), make([]time.Duration, len(plan.Forecasts))
	for index, slotCount := range options.SlotCounts {
		slotCounts[index] = service.CountUsableSlots(slotCount)
		group.Go(func() error {
			clusterRuleTimes[index] = baseline.SimulateClusterRule(trace, slotCounts[index])
			return nil
		})
	}
	var times []baseline.Times
	group.Go(func() error {
		times = baseline.ComputeTimes(trace.Rules, slices.Values(trace.Frames), service.GetTotalCache(), slotCounts...)
		return nil
	})
	return func() {
		var comparison baseline.Comparison
		for index := range plan.Forecasts {
			comparison = service.CompareTimes(times[index])
			forecast := &plan.Forecasts[index]
			forecast.LowerBoundSeconds = comparison.LowerBound
			forecast.PinnedLockstepSeconds = comparison.PinnedLockstep
			forecast.SharedLockstepSeconds = comparison.SharedLockstep
			forecast.ReversingLockstepSeconds = comparison.ReversingLockstep
			forecast.ClusterRuleSeconds = comparison.ConvertClusterRule(clusterRuleTimes[index])
			forecast.Progress = forecast.tracker.ComputeProgress(comparison.Capacity)
		}
		for index, trial := range plan.Trials {
			plan.Trials[index].Progress = trial.tracker.ComputeProgress(comparison.Capacity)
		}
	}
}

func (options Options) listTrials() []Trial {
	trials := []Trial{}
	if options.IncludeTrials && options.Model.GetPredictionBudget() == 0 {
		trials = append(trials, Trial{Technique: "prediction", Budget: trialBudget, RedrawShare: options.RedrawShare})
	}
	if options.IncludeTrials && options.Model.GetHedgeBudget() == 0 {
		trials = append(trials, Trial{
			Technique: "hedging", Budget: trialBudget, RedrawShare: cmp.Or(options.RedrawShare, assumedRedrawShare),
		})
	}
	return trials
}

func (trial Trial) applyTo(config Config) Config {
	config.Model, config.RedrawShare = proto.CloneOf(config.Model), trial.RedrawShare
	if trial.Technique == "hedging" {
		config.Model.HedgeBudget = trial.Budget
	} else {
		config.Model.PredictionBudget = trial.Budget
	}
	return config
}
