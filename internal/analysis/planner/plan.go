package planner

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
)

const (
	// MaxAgentStepCount bounds the trace that a plan holds in memory to about 4 GB.
	MaxAgentStepCount = 250_000_000
	// MaxSlotCount is the largest cluster that a plan simulates.
	MaxSlotCount = 10_000_000

	// assumedRedrawShare replaces a redraw share of 0 in the trial of hedging, which cannot help at 0.
	assumedRedrawShare = 0.5
	// trialBudget is the budget with which each speculation technique is tried.
	trialBudget = 0.1
)

var errNoCompleteStep = errors.New("a plan needs at least one step that every agent has completed")

// Options describes a plan. Config.SlotCount and Config.GetLatency are ignored.
type Options struct {
	Config
	// SlotCounts is ascending, from 1 to MaxSlotCount.
	SlotCounts []int
	// StepCount is the length of the run. Totals are extrapolated from a shorter trace, with its population's trend.
	StepCount int
	// FirstStepIndex is 0 unless the run begins after the trace. It then counts the steps from the trace's first.
	FirstStepIndex int
	// MaxAgents, unless 0, limits the population.
	MaxAgents int
	// IsRecorded is set if the trace comes from saved records.
	IsRecorded bool
	// IncludeTrials adds a trial of each speculation technique that is off.
	IncludeTrials bool
	// Lookaheads lists the values, from 1 to world.MaxSkew, whose costs the plan compares.
	Lookaheads []int
	// TickStepCount, unless 0, adds the baseline of baseline.ComputeTickLoop.
	TickStepCount int
	// Usage is from UsageRecorder.ExtrapolateUsage, and Prices has the price of one unit by usage name.
	Usage  []Usage
	Prices map[string]float64
}

// Plan is the forecast for one scenario.
type Plan struct {
	// Notice is backend.GPUNotice on a GPU backend.
	Notice             string `json:"notice,omitzero"`
	AgentCount         int    `json:"agent_count"`
	StepCount          int    `json:"step_count"`
	SimulatedStepCount int    `json:"simulated_step_count"`
	// FinalAgentCount is the number of agents that take the last step. It is nil without births.
	FinalAgentCount *int `json:"final_agent_count,omitzero"`
	// IdleStepCount counts the agent steps that need no call.
	IdleStepCount int64 `json:"idle_steps"`
	// addedStepCount is what births and removals add to AgentCount * StepCount.
	addedStepCount int64
	// StoredBytes is the size of one copy of all records, before compression.
	StoredBytes int64      `json:"stored_bytes"`
	Forecasts   []Forecast `json:"forecasts"`
	// UnlimitedSeconds is the wall time if no call ever waits for a slot, and
	// MeanParallelism the mean number of concurrent calls in that case.
	UnlimitedSeconds float64 `json:"unlimited_slots_seconds"`
	MeanParallelism  int     `json:"mean_parallelism"`
	// SufficientSlotCount is the lowest count tried whose wall time is within 5% of the shortest of
	// UnlimitedSeconds and Forecasts. It is at most 20% above a count that is not sufficient.
	SufficientSlotCount int                 `json:"sufficient_slots"`
	Trials              []Trial             `json:"trials"`
	Lookaheads          []LookaheadForecast `json:"lookaheads,omitempty"`
	// Usage begins with the calls.
	Usage []Usage `json:"usage"`
}

// Forecast holds the simulated run and the computed baselines at one slot count.
// The baselines have no overhead and make no extra calls. On a GPU backend, all but the best lockstep are 0.
// The cluster rule knows only distances, so its time is also 0 with rooms, follows or lookahead.
type Forecast struct {
	SlotCount int `json:"slots"`
	Outcome
	LowerBoundSeconds        float64 `json:"lower_bound_seconds"`
	PinnedLockstepSeconds    float64 `json:"pinned_lockstep_seconds"`
	SharedLockstepSeconds    float64 `json:"shared_lockstep_seconds"`
	ReversingLockstepSeconds float64 `json:"reversing_lockstep_seconds"`
	BestLockstepSeconds      float64 `json:"best_lockstep_seconds"`
	ClusterRuleSeconds       float64 `json:"cluster_rule_seconds"`
	TickLoopSeconds          float64 `json:"tick_loop_seconds,omitzero"`
	// Cost includes the extra calls. It is nil without prices.
	Cost *Cost `json:"cost"`

	comparison baseline.Comparison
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
		return nil, errNoCompleteStep
	}
	if err := trace.CheckPoolSize(options.Backend); err != nil {
		return nil, err
	}
	options.GetLatency = trace.GetLatency
	if options.IsRecorded || trace.HasBirths() {
		options.GetLatency = newRecordedLatency(trace)
	}
	plan := &Plan{
		AgentCount: trace.CountInitialAgents(), SimulatedStepCount: int(trace.LastStep - trace.FirstStep),
		IdleStepCount: trace.CountSteps(workload.IdleUntilChange, workload.IdleNeverWaking, workload.IdleUntilMessage),
		StoredBytes:   int64(trace.MeanRecordBytes*float64(trace.AgentCount*len(trace.Frames))) - trace.InitialBytes,
		Forecasts:     make([]Forecast, len(options.SlotCounts)), Trials: options.listTrials(),
	}
	if options.Backend.HasGPU() {
		plan.Notice = backend.GPUNotice
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	plan.startForecasts(groupCtx, group, trace, options)
	for index, trial := range plan.Trials {
		config := trial.applyTo(options.Config)
		config.SlotCount = slices.Max(options.SlotCounts)
		group.Go(func() (err error) {
			plan.Trials[index].Outcome, err = Simulate(groupCtx, trace, config)
			return err
		})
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
	scale := newExtrapolation(trace, options)
	if plan.extrapolateTotals(scale); trace.HasBirths() {
		plan.FinalAgentCount = new(int(math.Round(scale.getCount(float64(scale.end - 1)))))
	}
	plan.StoredBytes += trace.InitialBytes
	plan.addCosts(options)
	lookaheads, err := compareLookaheads(ctx, trace, options)
	plan.Lookaheads = lookaheads
	return plan, err
}

// startForecasts simulates unlimited slots and each of options.SlotCounts. The simulation that ends last
// continues with the search for the sufficient slot count, which uses all their results.
func (plan *Plan) startForecasts(ctx context.Context, group *errgroup.Group, trace *workload.Trace, options Options) {
	// An agent has one ordinary call at a time; the other slots are for hedges and predictions.
	unlimited := &Forecast{SlotCount: 4 * trace.AgentCount}
	forecasts := []*Forecast{unlimited}
	for index, slotCount := range options.SlotCounts {
		plan.Forecasts[index].SlotCount = slotCount
		forecasts = append(forecasts, &plan.Forecasts[index])
	}
	var finishedCount atomic.Int64
	for _, forecast := range forecasts {
		group.Go(func() (err error) {
			config := options.Config
			config.SlotCount = forecast.SlotCount
			forecast.Outcome, err = Simulate(ctx, trace, config)
			if err != nil || finishedCount.Add(1) < int64(len(forecasts)) {
				return err
			}
			return plan.findSufficientSlotCount(ctx, group, trace, config, unlimited)
		})
	}
}

func (plan *Plan) extrapolateTotals(scale extrapolation) {
	plan.StepCount = scale.end - scale.first
	plan.addedStepCount = int64(math.Round(scale.countAgentSteps(scale.first, scale.end))) -
		int64(plan.AgentCount*plan.StepCount)
	workFactor, timeFactor := scale.computeWorkFactor(), 0.0
	scaleOutcome := func(outcome *Outcome) {
		outcome.WallSeconds *= timeFactor
		scaleValues(workFactor, &outcome.CallCount, &outcome.HedgeCount, &outcome.HedgeWinCount,
			&outcome.PredictionCount, &outcome.PredictionHitCount, &outcome.RejectionCount, &outcome.HitCount,
			&outcome.MissCount, &outcome.PromptTokenCount, &outcome.CachedTokenCount)
	}
	scaleValues(workFactor, &plan.StoredBytes, &plan.IdleStepCount)
	for index := range plan.Forecasts {
		forecast := &plan.Forecasts[index]
		timeFactor = scale.computeTimeFactor(forecast.comparison)
		scaleOutcome(&forecast.Outcome)
		scaleValues(timeFactor, &forecast.LowerBoundSeconds, &forecast.PinnedLockstepSeconds,
			&forecast.BestLockstepSeconds, &forecast.SharedLockstepSeconds, &forecast.ReversingLockstepSeconds,
			&forecast.ClusterRuleSeconds, &forecast.TickLoopSeconds)
	}
	for index := range plan.Trials { // They have the slots of the last forecast.
		scaleOutcome(&plan.Trials[index].Outcome)
	}
	unlimited := plan.Forecasts[0].comparison
	unlimited.WorkSeconds = unlimited.ServiceSeconds
	unlimitedFactor := scale.computeTimeFactor(unlimited)
	plan.UnlimitedSeconds *= unlimitedFactor
	if unlimitedFactor > 0 { // More concurrent calls need more slots.
		for _, count := range []*int{&plan.MeanParallelism, &plan.SufficientSlotCount} {
			*count = max(1, int(math.Round(float64(*count)*workFactor/unlimitedFactor)))
		}
	}
}

func scaleValues[Number int64 | float64](factor float64, values ...*Number) {
	for _, value := range values {
		*value = Number(float64(*value) * factor)
	}
}

func (config Config) getService() baseline.Service {
	return baseline.Service{Model: config.Model, Backend: config.Backend, TimeScale: config.TimeScale}
}

// startBaselines returns a function that completes the plan once group has finished.
func (plan *Plan) startBaselines(group *errgroup.Group, trace *workload.Trace, options Options) (addBaselines func()) {
	service, clusterRuleTimes := options.getService(), make([]time.Duration, len(plan.Forecasts))
	hasClusterRule := !service.Backend.HasGPU() && !trace.HasRemoteEffects()
	if hasClusterRule {
		for index, slotCount := range options.SlotCounts {
			group.Go(func() error {
				clusterRuleTimes[index] = baseline.SimulateClusterRule(trace, service.CountUsableSlots(slotCount))
				return nil
			})
		}
	}
	var tickLoopTimes []time.Duration
	if options.TickStepCount > 0 {
		group.Go(func() error {
			tickLoopTimes = baseline.ComputeTickLoop(trace, options.TickStepCount, options.SlotCounts...)
			return nil
		})
	}
	var comparisons []baseline.Comparison
	group.Go(func() error {
		comparisons = service.CompareTrace(trace, options.SlotCounts...)
		return nil
	})
	return func() {
		for index, comparison := range comparisons {
			forecast := &plan.Forecasts[index]
			forecast.comparison, forecast.LowerBoundSeconds = comparison, comparison.LowerBound
			forecast.PinnedLockstepSeconds = comparison.PinnedLockstep
			forecast.SharedLockstepSeconds = comparison.SharedLockstep
			forecast.ReversingLockstepSeconds = comparison.ReversingLockstep
			forecast.BestLockstepSeconds = comparison.BestLockstep
			if hasClusterRule {
				forecast.ClusterRuleSeconds = comparison.ConvertClusterRule(clusterRuleTimes[index])
			}
			if tickLoopTimes != nil {
				forecast.TickLoopSeconds = comparison.ConvertClusterRule(tickLoopTimes[index])
			}
			forecast.Progress = forecast.tracker.ComputeProgress(comparison.Capacity)
		}
		for index, trial := range plan.Trials {
			plan.Trials[index].Progress = trial.tracker.ComputeProgress(comparisons[len(comparisons)-1].Capacity)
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
