package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/planner"
	"outstep/internal/analysis/workload"
	"outstep/internal/filelimit"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

func init() { registerCommand(newPlanCommand) }

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan SCENARIO",
		Short: "Predict a run's wall time, calls, cost and size, without calling the model",
		Example: `  outstep plan examples/festival.yaml --slots 1000,4000,20000
  outstep plan examples/festival.yaml --gpus 8,12,32
  outstep plan town.yaml --run-id pilot --slots 50,200
  outstep plan town.yaml --run-id pilot --price prompt_tokens=0.15/1M --price completion_tokens=0.60/1M`,
		GroupID: groupSimulate,
		Args:    cobra.ExactArgs(1),
	}
	var scenarioSource scenarioFlags
	var connection connectionFlags
	var options planner.Options
	scenarioSource.register(command)
	connection.register(command)
	flags, asJSON := command.Flags(), addJSONFlag(command)
	flags.IntSliceVar(&options.SlotCounts, "slots", nil,
		"compare these numbers `N,...` of concurrent calls in the whole cluster "+
			"(default: that of outstep run and, without --gpus, 5%, 20% and 100% of the agents)")
	flags.IntVar(&options.WorkerSlotCount, "worker-slots", 20, "divide the slots into workers of `N`")
	runID := flags.String("run-id", "", "take positions, latencies and record sizes from the saved run `ID`")
	prices := flags.StringArray("price", nil,
		"price a usage total or calls with `NAME=PRICE[/UNITS]`, such as tokens=0.15/1M (repeatable)")
	gpuCounts := flags.IntSlice("gpus", nil,
		"compare these numbers `N,...` of GPUs, by a roofline estimate that was not measured on a GPU")
	command.MarkFlagsMutuallyExclusive("gpus", "price")
	flags.IntSliceVar(&options.Lookaheads, "lookaheads", nil,
		"compare these values `N,...` of lookahead at the highest slot count "+
			"(default: 1, 2, 4, 8, 32 and the scenario's, if it has one)")
	flags.IntVar(&options.TickStepCount, "tick-steps", 0,
		"also compare with a loop that has one barrier for each tick, if you ported a tick as `N` steps")
	command.MarkFlagsMutuallyExclusive("gpus", "tick-steps")
	redrawShare := flags.String("redraw-share", "",
		"share `F` of the log-latency variance that an extra call draws again")
	flags.BoolVar(&options.IncludeTrials, "trials", true, "also try hedging and prediction at the highest slot count")
	flags.DurationVar(&options.CallOverhead, "call-overhead", time.Millisecond,
		"round trip from a response through the coordinator to the next request")
	flags.DurationVar(&options.CommitDelay, "commit-delay", 3*time.Millisecond, "further time until the step is saved")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.SlotCounts = slices.Compact(slices.Sorted(slices.Values(options.SlotCounts)))
		if err := checkPlanOptions(options); err != nil {
			return err
		}
		if flags.Changed("tick-steps") {
			if err := checkRange("tick-steps", options.TickStepCount, 1, world.MaxStep); err != nil {
				return err
			}
		}
		if *redrawShare != "" {
			scenarioSource.overrides = append(scenarioSource.overrides, "model.stub.redraw_share="+*redrawShare)
		}
		loaded, err := scenarioSource.loadScenario(arguments[0])
		if err != nil {
			return err
		}
		if err := checkPlanKeys(command, loaded, *runID != ""); err != nil {
			return err
		}
		options.Model, options.TimeScale, options.RedrawShare = loaded.Spec.Model, loaded.TimeScale, loaded.RedrawShare
		if options.TickStepCount > 0 && loaded.Backend.HasGPU() {
			return newInputError("--tick-steps needs a backend without a GPU")
		}
		options.Backend, options.StepCount = loaded.Backend, int(loaded.Spec.Steps-loaded.Spec.FirstStep)
		options.MaxAgents = int(loaded.Spec.MaxAgents)
		options.Prices, err = parsePrices(*prices)
		if err != nil {
			return err
		}
		if err := applyGPUCounts(command, &options, *gpuCounts); err != nil {
			return err
		}
		if own := int(loaded.Spec.Lookahead); own > 0 && len(options.Lookaheads) == 0 {
			options.Lookaheads = []int{1, 2, 4, 8, 32, own}
		}
		options.Lookaheads = slices.Compact(slices.Sorted(slices.Values(options.Lookaheads)))
		if _, hasTimeout := loaded.IsOverriddenByKey["model.timeout"]; len(*gpuCounts) > 0 && !hasTimeout {
			options.Model.Timeout = durationpb.New(backend.DefaultGPUTimeout)
		}
		var trace *workload.Trace
		if *runID == "" {
			trace, err = generateTrace(command, loaded)
		} else {
			options.IsRecorded, options.TimeScale = true, 1
			pilot := api.RunReference{ID: *runID}
			err = connection.useRun(command.Context(), pilot, func(ctx context.Context, run openRun) (err error) {
				trace, err = readTrace(ctx, run, loaded, &options)
				return err
			})
		}
		if err != nil {
			return err
		}
		if err := cmp.Or(checkPricedNames(options), planner.CheckTimeout(trace, options.Config)); err != nil {
			return inputError{err}
		}
		if len(options.SlotCounts) == 0 {
			loaded.Spec.AgentCount = int32(trace.CountInitialAgents()) // not yet known with `from`
			counts := []int{chooseTotalSlotCount(loaded.Spec, options.Backend, filelimit.Get())}
			if len(*gpuCounts) == 0 {
				count := trace.CountInitialAgents()
				counts = append(counts, max(1, count/20), max(1, count/5), count)
			}
			options.SlotCounts = slices.Compact(slices.Sorted(slices.Values(counts)))
		}
		command.PrintErrf("Simulating %s agent steps for each row...\n",
			formatCount(trace.AgentCount*(len(trace.Frames)-1)))
		if len(*gpuCounts) > 0 {
			return planGPUs(command, trace, options, slices.Compact(slices.Sorted(slices.Values(*gpuCounts))), *asJSON)
		}
		plan, err := buildUntilCanceled(command.Context(), func() (*planner.Plan, error) {
			return planner.BuildPlan(command.Context(), trace, options)
		})
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), plan)
		}
		return printPlan(command.OutOrStdout(), plan, loaded.Backend)
	}
	return command
}

func checkPlanOptions(options planner.Options) error {
	for _, slotCount := range options.SlotCounts {
		if err := checkRange("slots", slotCount, 1, planner.MaxSlotCount); err != nil {
			return err
		}
	}
	for _, lookahead := range options.Lookaheads {
		if err := checkRange("lookaheads", lookahead, 1, world.MaxSkew); err != nil {
			return err
		}
	}
	if err := checkRange("worker-slots", options.WorkerSlotCount, 1, planner.MaxSlotCount); err != nil {
		return err
	}
	delays := []time.Duration{options.CallOverhead, options.CommitDelay}
	if slices.Min(delays) < 0 || slices.Max(delays) > time.Hour {
		return newInputError("--call-overhead and --commit-delay must be between 0 and 1h")
	}
	return nil
}

// buildUntilCanceled does not wait for the baselines, which cannot be interrupted and end with the process.
func buildUntilCanceled[Plan any](ctx context.Context, buildPlan func() (*Plan, error)) (*Plan, error) {
	var plan *Plan
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		plan, err = buildPlan()
	}()
	select {
	case <-done:
		return plan, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
