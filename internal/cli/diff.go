package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/cli/rundiff"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

func init() { registerCommand(newDiffCommand) }

// diffReport is the JSON output of diff.
type diffReport struct {
	A comparedRun `json:"a"`
	B comparedRun `json:"b"`
	*rundiff.Result
}

type comparedRun struct {
	ID        string     `json:"id"`
	State     string     `json:"state"`
	FirstStep world.Step `json:"first_step"`
	MinStep   world.Step `json:"min_step"`
	Steps     world.Step `json:"steps"`
}

func describeComparedRun(status *api.RunStatus) comparedRun {
	return comparedRun{status.ID, status.State, status.FirstStep, status.MinStep, status.Steps}
}

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff A B",
		Short: "List the agents that differ between two runs, and from which step",
		Long: `Compare the steps that are complete in both runs, and list each agent's first difference.

The exit status is 0 if the runs have the same agents and those steps are equal, whatever their lengths.`,
		Example: `  outstep diff town what-if
  outstep diff town what-if --steps last --json`,
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(2),
	}
	flags, asJSON := command.Flags(), addJSONFlag(command)
	stepsText := flags.String("steps", ":",
		"compare the inclusive `RANGE` FIRST:LAST, FIRST:, :LAST, one step, or last")
	rowLimit := flags.Int("limit", 50, "list at most `N` agents as text; 0 lists all")
	var steps stepRange
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		if err := settings.ValidateRunName(arguments[1]); err != nil {
			return inputError{err}
		}
		steps, err = parseStepRange(*stepsText)
		if err != nil {
			return err
		}
		return checkRange("limit", *rowLimit, 0, math.MaxInt32)
	}
	return bindRun(command, func(ctx context.Context, a openRun) error {
		status, err := a.GetRun(ctx, api.RunReference{ID: flags.Arg(1)})
		if err != nil {
			return err
		}
		report, err := buildDiffReport(ctx, a, openRun{a.connection, status}, steps)
		switch {
		case err != nil:
		case *asJSON:
			err = printJSON(command.OutOrStdout(), report)
		default:
			err = report.printText(command.OutOrStdout(), *rowLimit)
		}
		if err == nil && !report.IsEqual() {
			return fmt.Errorf("runs %q and %q differ", a.ID, status.ID)
		}
		return err
	})
}

func buildDiffReport(ctx context.Context, a, b openRun, steps stepRange) (*diffReport, error) {
	common := &api.RunStatus{FirstStep: max(a.FirstStep, b.FirstStep), MinStep: min(a.MinStep, b.MinStep)}
	if common.FirstStep > common.MinStep {
		return nil, newInputError("the runs share no complete step: %q has steps %d to %d, and %q has %d to %d",
			a.ID, a.FirstStep, a.MinStep, b.ID, b.FirstStep, b.MinStep)
	}
	firstStep, lastStep, err := steps.resolveBounds(common)
	if err != nil {
		return nil, err
	}
	var sides []rundiff.Run
	compareRuns, hasBirths := rundiff.CompareRuns, a.HasBirths() || b.HasBirths()
	if hasBirths {
		compareRuns = rundiff.ComparePopulations
	}
	for _, run := range []openRun{a, b} {
		ids, err := run.GetAgentIDs(ctx, run.RunReference)
		if err != nil {
			return nil, err
		}
		scanSteps := func(ctx context.Context, first, last world.Step, visit func(*world.Record) error) error {
			selection := api.Selection{FirstStep: first, LastStep: last, Omitted: api.Omission{Costs: true}}
			if hasBirths {
				return run.ScanRecords(ctx, run.RunReference, selection, visit)
			}
			return run.ScanSteps(ctx, run.RunReference, selection, visit)
		}
		sides = append(sides, rundiff.Run{IDs: ids, FirstStep: run.FirstStep, ScanSteps: scanSteps})
	}
	result, err := compareRuns(ctx, sides[0], sides[1], firstStep, lastStep)
	return &diffReport{describeComparedRun(a.RunStatus), describeComparedRun(b.RunStatus), result}, err
}

func (report *diffReport) printText(writer io.Writer, rowLimit int) error {
	for _, run := range []comparedRun{report.A, report.B} {
		fmt.Fprintf(writer, "Run %q is %s, with steps %d to %d of %d.\n",
			run.ID, run.State, run.FirstStep, run.MinStep, run.Steps)
	}
	fmt.Fprintf(writer, "In steps %d to %d, %s of their %s common agents diverge.\n", report.FirstStep,
		report.LastStep, formatCount(len(report.Divergences)), formatCount(report.CommonAgentCount))
	if report.IsEqual() {
		return nil
	}
	rows := [][]string{{"AGENT", "FROM STEP", "DIFFERENCE"}}
	for _, id := range report.OnlyInA {
		rows = append(rows, []string{id, "-", "only in " + report.A.ID})
	}
	for _, id := range report.OnlyInB {
		rows = append(rows, []string{id, "-", "only in " + report.B.ID})
	}
	for _, divergence := range report.Divergences {
		rows = append(rows,
			[]string{divergence.AgentID, fmt.Sprint(divergence.Step), strings.Join(divergence.Fields, ", ")})
	}
	if omittedCount := len(rows) - 1 - rowLimit; rowLimit > 0 && omittedCount > 0 {
		rows = append(rows[:1+rowLimit], []string{formatCount(omittedCount) + " more; --limit 0 lists all."})
	}
	fmt.Fprintln(writer)
	return printTable(writer, rows)
}
