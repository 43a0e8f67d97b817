package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/planner"
)

func printPlan(writer io.Writer, plan *planner.Plan, settings backend.Settings) error {
	fmt.Fprintf(writer, "%s agents, %s steps, %s of records on each replica before compression\n\n",
		formatCount(plan.AgentCount), formatCount(plan.StepCount), humanize.Bytes(uint64(plan.StoredBytes)))
	if plan.IdleStepCount > 0 {
		fmt.Fprintf(writer, "%.1f%% of the steps are idle and need no call, in the baselines too.\n\n",
			100*float64(plan.IdleStepCount)/float64(plan.CountAgentSteps()))
	}
	printExtrapolation(writer, plan.SimulatedStepCount, plan.StepCount)
	if plan.FinalAgentCount != nil {
		fmt.Fprintf(writer, "By the population's trend, %s agents take the last step.\n\n",
			formatCount(*plan.FinalAgentCount))
	}
	if plan.Notice != "" {
		fmt.Fprintf(writer, "%s\n\n", plan.Notice)
	}
	if err := printForecasts(writer, plan, settings); err != nil {
		return err
	}
	if !settings.IsZero() {
		if err := printBackendForecasts(writer, plan); err != nil {
			return err
		}
	}

	largest := plan.Forecasts[len(plan.Forecasts)-1]
	fmt.Fprintf(writer,
		"\nWith unlimited slots the run takes %s and uses %s on average. More than %s slots gain less than 5%%.\n",
		formatSeconds(plan.UnlimitedSeconds), formatCount(plan.MeanParallelism), formatCount(plan.SufficientSlotCount))
	for _, trial := range plan.Trials {
		recommendation, assumption := "is not recommended", ""
		if trial.IsRecommended {
			recommendation = "is recommended"
		}
		if trial.RedrawShare > 0 {
			assumption = fmt.Sprintf(", if a new attempt redraws %.0f%% of the log-latency variance",
				100*trial.RedrawShare)
		}
		fmt.Fprintf(writer, "At %s slots, model.%s with budget %g %s: %s for %+.1f%% calls%s.\n",
			formatCount(largest.SlotCount), trial.Technique, trial.Budget, recommendation,
			formatSeconds(trial.WallSeconds), computeExtraCallPercent(trial.CallCount, largest.CallCount), assumption)
	}
	if err := printLookaheads(writer, plan.Lookaheads, formatCount(largest.SlotCount)+" slots"); err != nil {
		return err
	}
	return printUsageAndCost(writer, plan)
}

func printLookaheads(writer io.Writer, forecasts []planner.LookaheadForecast, capacity string) error {
	if len(forecasts) == 0 {
		return nil
	}
	fmt.Fprintf(writer, "\nEach lookahead at %s:\n", capacity)
	rows := [][]string{{"LOOKAHEAD", "WALL TIME", "CALLS", "LOWER BOUND", "BEST LOCKSTEP", "SHARED LOCKSTEP"}}
	for _, forecast := range forecasts {
		seconds := forecast.WallSeconds
		rows = append(rows, []string{
			formatCount(forecast.Lookahead), formatSeconds(seconds), formatCount(forecast.CallCount),
			formatSeconds(forecast.LowerBoundSeconds), formatBaseline(forecast.BestLockstepSeconds, seconds),
			formatBaseline(forecast.SharedLockstepSeconds, seconds),
		})
	}
	return printTable(writer, rows)
}

func printExtrapolation(writer io.Writer, simulatedStepCount, stepCount int) {
	if simulatedStepCount < stepCount {
		fmt.Fprintf(writer, "All totals are extrapolated from the first %s steps.\n\n", formatCount(simulatedStepCount))
	}
}

func printForecasts(writer io.Writer, plan *planner.Plan, settings backend.Settings) error {
	header := []string{"SLOTS", "WALL TIME", "SLOT USE", "CALLS", "LOWER BOUND", "BEST LOCKSTEP"}
	if !settings.HasGPU() {
		header = append(header, "PINNED LOCKSTEP", "SHARED LOCKSTEP", "CLUSTER RULE")
	}
	if plan.Forecasts[0].TickLoopSeconds > 0 {
		header = append(header, "TICK LOOP")
	}
	rows := [][]string{header}
	for _, forecast := range plan.Forecasts {
		row := []string{
			formatCount(forecast.SlotCount), formatSeconds(forecast.WallSeconds),
			fmt.Sprintf("%.0f%%", 100*forecast.SlotUse),
			formatCount(forecast.CallCount), formatSeconds(forecast.LowerBoundSeconds),
		}
		for _, seconds := range []float64{
			forecast.BestLockstepSeconds,
			forecast.PinnedLockstepSeconds, forecast.SharedLockstepSeconds, forecast.ClusterRuleSeconds,
			forecast.TickLoopSeconds,
		} {
			row = append(row, formatBaseline(seconds, forecast.WallSeconds))
		}
		rows = append(rows, row[:len(header)])
	}
	return printTable(writer, rows)
}

// computeExtraCallPercent allows for a run whose steps are all idle.
func computeExtraCallPercent(callCount, baseCallCount int64) float64 {
	return 100 * float64(callCount-baseCallCount) / float64(max(1, baseCallCount))
}

func printBackendForecasts(writer io.Writer, plan *planner.Plan) error {
	rows := [][]string{{
		"SLOTS", "OF ATTAINABLE", "REPEATED", "429s PER CALL", "CACHE HITS", "SNAPSHOT LAG",
	}}
	for _, forecast := range plan.Forecasts {
		rows = append(rows, []string{
			formatCount(forecast.SlotCount), fmt.Sprintf("%.1f%%", 100*forecast.AttainedShare),
			fmt.Sprintf("%.2f%%", computeExtraCallPercent(forecast.CallCount, plan.CountNeededCalls())),
			fmt.Sprintf("%.3f", float64(forecast.RejectionCount)/float64(max(1, forecast.CallCount))),
			fmt.Sprintf("%.1f%%", 100*forecast.GetHitShare()), fmt.Sprintf("%.1f steps", forecast.MeanSnapshotLag),
		})
	}
	fmt.Fprintln(writer)
	if err := printTable(writer, rows); err != nil {
		return err
	}
	if largest := plan.Forecasts[len(plan.Forecasts)-1]; len(largest.WindowShares) > 0 {
		fmt.Fprintf(writer, "\nPercent of the attainable rate at %s slots, %s\n",
			formatCount(largest.SlotCount), largest.FormatWindowShares())
	}
	return nil
}

func formatBaseline(seconds, wallSeconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%.2fx)", formatSeconds(seconds), seconds/max(wallSeconds, 1e-9))
}
