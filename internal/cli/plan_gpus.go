package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/planner"
	"outstep/internal/analysis/workload"
)

// applyGPUCounts prepares options for --gpus. A scenario without a GPU backend gets the default one.
func applyGPUCounts(command *cobra.Command, options *planner.Options, gpuCounts []int) error {
	if len(gpuCounts) == 0 {
		return nil
	}
	if options.TimeScale != 1 {
		command.PrintErrln("With --gpus, the plan does not use model.stub.time_scale.")
		options.TimeScale = 1
	}
	if !options.Backend.HasGPU() {
		options.Backend.GPU.PoolTokenCount = backend.DefaultPoolTokenCount
	}
	for _, gpuCount := range gpuCounts {
		if err := checkRange("gpus", gpuCount, 1, backend.MaxEndpointCount); err != nil {
			return err
		}
		options.Backend.EndpointCount = gpuCount
		if key, err := options.Backend.Validate(); err != nil {
			return newInputError("with --gpus %d, model.stub.backend.%s %w", gpuCount, key, err)
		}
	}
	return nil
}

func planGPUs(
	command *cobra.Command, trace *workload.Trace, options planner.Options, gpuCounts []int, asJSON bool,
) error {
	plan, err := buildUntilCanceled(command.Context(), func() (*planner.GPUPlan, error) {
		return planner.BuildGPUPlan(command.Context(), trace, options, gpuCounts)
	})
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(command.OutOrStdout(), plan)
	}
	return printGPUPlan(command.OutOrStdout(), plan)
}

func printGPUPlan(writer io.Writer, plan *planner.GPUPlan) error {
	fmt.Fprintf(writer, "%s agents, %s steps, %s\n%s\n\n",
		formatCount(plan.AgentCount), formatCount(plan.StepCount), plan.TokenSizes, plan.Notice)
	printExtrapolation(writer, plan.SimulatedStepCount, plan.StepCount)
	rows := [][]string{{
		"GPUS", "SLOTS", "S/STEP", "WALL TIME", "CACHED TOKENS", "GPU-HOURS", "LOWER BOUND", "BEST LOCKSTEP",
	}}
	for _, forecast := range plan.Forecasts {
		rows = append(rows, []string{
			formatCount(forecast.GPUCount), formatCount(forecast.SlotCount),
			fmt.Sprintf("%.2f", forecast.SecondsPerStep), formatSeconds(forecast.WallSeconds),
			fmt.Sprintf("%.1f%%", 100*forecast.CachedShare), fmt.Sprintf("%.2f", forecast.GPUHours),
			formatSeconds(forecast.LowerBoundSeconds),
			formatBaseline(forecast.BestLockstepSeconds, forecast.WallSeconds),
		})
	}
	if err := printTable(writer, rows); err != nil {
		return err
	}
	for _, forecast := range plan.Forecasts {
		capacity := fmt.Sprintf("%s slots and --gpus %d", formatCount(forecast.SlotCount), forecast.GPUCount)
		if err := printLookaheads(writer, forecast.Lookaheads, capacity); err != nil {
			return err
		}
	}
	return nil
}
