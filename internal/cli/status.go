package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
)

func init() {
	registerCommand(newStatusCommand)
	registerCommand(newExplainCommand)
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status ID", Short: "Show a run's progress and the calls that hold it back", GroupID: groupInspect,
		Args: cobra.ExactArgs(1),
	}
	asJSON := addJSONFlag(command)
	return bindRun(command, func(_ context.Context, run openRun) error {
		if *asJSON {
			return printJSON(command.OutOrStdout(), run.RunStatus)
		}
		return printStatus(command.OutOrStdout(), run)
	})
}

func printStatus(output io.Writer, run openRun) error {
	rows, activity := buildStatusRows(run.RunStatus), run.Activity
	switch {
	case run.State != api.StateRunning:
		return printTable(output, rows)
	case run.isTemporary:
		return printTable(output, append(buildStatusRows(markInterrupted(run.RunStatus)),
			[]string{"Workers", "none; repeat the outstep run command to continue"}))
	case activity == nil:
		return printTable(output, append(rows, []string{"Workers", "unknown, because the coordinator did not answer"}))
	case activity.WorkerCount == 0:
		displayed := *run.RunStatus
		displayed.State += ", but no worker is connected"
		rows = buildStatusRows(&displayed)
	}
	err := printTable(output, append(rows,
		[]string{"Workers", fmt.Sprintf("%s, with %s of %s slots busy",
			formatCount(activity.WorkerCount), formatCount(activity.BusySlotCount), formatCount(activity.SlotCount))},
		[]string{"Calls", fmt.Sprintf("%s running, %s ready to start",
			formatCount(activity.RunningCallCount), formatCount(activity.ReadyStepCount))},
		[]string{"Bottleneck", bottleneckDescriptions[activity.Bottleneck]},
		[]string{"Last save", formatSeconds(run.StalledSeconds) + " ago"}))
	if err != nil || len(activity.BlockingSteps) == 0 {
		return err
	}
	fmt.Fprintln(output, "\nSteps that hold the run back:")
	return printSteps(output, activity.BlockingSteps)
}

// markInterrupted returns the status to display for a run that no process executes. The catalog keeps it "running".
func markInterrupted(status *api.RunStatus) *api.RunStatus {
	displayed := *status
	if status.State == api.StateRunning {
		displayed.State = "interrupted"
	}
	return &displayed
}

// buildStatusRows describes the saved state of a run.
func buildStatusRows(status *api.RunStatus) [][]string {
	rows := [][]string{
		{"Run", status.ID},
		{"Group", formatGroup(status)},
		{"Labels", formatLabels(status.Labels)},
		{"State", status.State},
		{"Reason", status.Reason},
		{"Rejected response", status.RejectedResponse},
		{"Agents", formatAgentCount(status)},
		{"Clocks", formatClocks(status)},
		{"Saved steps", fmt.Sprintf("%s of %s (%s)",
			formatCount(status.SavedSteps), formatCount(status.CountTotalSteps()), formatCompletion(status))},
		{"Idle steps", formatStepsWithoutCalls(status.IdleSteps, status)},
		{"Reused steps", formatStepsWithoutCalls(status.ReusedSteps, status)},
		{"Skipped steps", formatStepsWithoutCalls(status.SkippedSteps, status)},
		{"Usage", formatUsage(status.Usage)},
	}
	if share, ok := status.ComputeCachedShare(); ok {
		rows = append(rows, []string{"Cached", fmt.Sprintf("%d%% of the prompt tokens", int(100*share))})
	}
	if status.Activity != nil {
		rows = append(rows, []string{"Warning", status.Activity.CacheWarning})
	}
	if status.ArchivedStep != nil {
		rows = append(rows, []string{"Archived", fmt.Sprint("up to step ", *status.ArchivedStep)})
	}
	if status.PauseStep > 0 {
		rows = append(rows, []string{"Pause step", fmt.Sprint(status.PauseStep)})
	}
	if status.IsUsageIncomplete {
		rows = append(rows, []string{"Usage totals", "incomplete: an earlier release limited this run to 256 names; " +
			"sum the usage field of an export"})
	}
	if len(status.RerunUsage) > 0 {
		rows = append(rows, []string{"Rerun usage", formatUsage(status.RerunUsage)})
	}
	for _, change := range status.ModelChanges {
		rows = append(rows, []string{
			"Model change", fmt.Sprintf("at clocks %d-%d: %s", change.MinStep, change.MaxStep, change.Description),
		})
	}
	if status.State == api.StateRunning && status.Activity != nil && status.Activity.CurrentFailure != nil {
		rows = append(rows, []string{"Last error", formatFailure(status.Activity.CurrentFailure)})
	}
	return slices.DeleteFunc(rows, func(row []string) bool { return row[1] == "" })
}

func formatAgentCount(status *api.RunStatus) string {
	if status.LivingCount == nil {
		return formatCount(status.AgentCount)
	}
	return fmt.Sprintf("%s living, %s so far, max_agents %s",
		formatCount(*status.LivingCount), formatCount(status.AgentCount), formatCount(status.MaxAgents))
}

func formatFailure(failure *api.Failure) string {
	if failure.AgentID == "" {
		return failure.Message
	}
	return fmt.Sprintf("%s ago, at step %d of agent %q: %s",
		formatSeconds(failure.AgeSeconds), failure.Step, failure.AgentID, failure.Message)
}

func formatClocks(status *api.RunStatus) string {
	if status.MinStep == status.MaxStep {
		return fmt.Sprintf("%d of %d", status.MinStep, status.Steps)
	}
	return fmt.Sprintf("%d-%d of %d", status.MinStep, status.MaxStep, status.Steps)
}

func formatStepsWithoutCalls(stepCount int64, status *api.RunStatus) string {
	if stepCount == 0 {
		return ""
	}
	return fmt.Sprintf("%s (%d%% of the saved steps)",
		formatCount(stepCount), 100*stepCount/status.SavedSteps)
}

// formatCompletion rounds down, so only a complete run shows 100%.
func formatCompletion(status *api.RunStatus) string {
	if status.SavedSteps >= status.CountTotalSteps() {
		return "100%"
	}
	return fmt.Sprintf("%d%%", 100*status.SavedSteps/status.CountTotalSteps())
}

func formatUsage(usage map[string]float64) string {
	var totals []string
	for _, name := range slices.Sorted(maps.Keys(usage)) {
		totals = append(totals, name+" "+formatUsageTotal(usage[name]))
	}
	return strings.Join(totals, ", ")
}

// formatUsageTotal hides the rounding errors of a sum, and keeps at least three significant digits.
func formatUsageTotal(amount float64) string {
	if math.Abs(amount) < 1e-3 {
		return formatAmount(amount)
	}
	return humanize.Commaf(math.Round(amount*1e6) / 1e6)
}

func formatSeconds(seconds float64) string {
	return formatDuration(time.Duration(seconds * float64(time.Second)))
}

func printSteps(output io.Writer, steps []api.StepStatus) error {
	rows := [][]string{{"AGENT", "STEP", "PHASE", "WORKER", "AGE", "FAILURES", "CAUSE"}}
	for _, step := range steps {
		worker, age := cmp.Or(step.Worker, "-"), "-"
		if step.AgeSeconds > 0 {
			age = formatSeconds(step.AgeSeconds)
		}
		rows = append(rows, []string{
			step.AgentID, fmt.Sprint(step.Step), step.Phase, worker, age, fmt.Sprint(step.FailureCount),
			cmp.Or(step.Cause, "-"),
		})
	}
	return printTable(output, rows)
}

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "explain ID AGENT",
		Short:   "Show the chain of steps for which an agent waits",
		Long:    "Show the chain of steps for which an agent waits. Each row waits for the next.",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(2),
	}
	asJSON := addJSONFlag(command)
	return bindRun(command, func(ctx context.Context, run openRun) error {
		explanation, err := run.ExplainAgent(ctx, run.RunReference, command.Flags().Arg(1))
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), explanation)
		}
		return printSteps(command.OutOrStdout(), explanation.Chain)
	})
}
