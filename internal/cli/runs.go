package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
)

func init() { registerCommand(newRunsCommand) }

func newRunsCommand() *cobra.Command {
	command := &cobra.Command{Use: "runs [ID... | --label KEY=VALUE]", Short: "List the runs", GroupID: groupInspect}
	asJSON := addJSONFlag(command)
	var flags connectionFlags
	var selection runSelection
	flags.register(command)
	flags.registerArchive(command)
	selection.register(command, true)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.archive.bucket != nil {
			return printArchivedRuns(command, flags.archive, &selection, *asJSON)
		}
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			runs, err := selection.findRuns(ctx, opened.Client)
			if err != nil {
				return err
			}
			if *asJSON {
				return printJSON(command.OutOrStdout(), api.RunList{Runs: runs})
			}
			return printTable(command.OutOrStdout(), buildRunRows(runs, opened.isTemporary))
		})
	}
	return command
}

// buildRunRows has the columns of groups and labels only if a run has any.
func buildRunRows(runs []*api.RunStatus, areInterrupted bool) [][]string {
	rows := [][]string{{"ID", "STATE", "AGENTS", "CLOCKS", "SAVED"}}
	hasGroups := slices.ContainsFunc(runs, func(run *api.RunStatus) bool { return formatGroup(run) != "" })
	if hasGroups {
		rows[0] = append(rows[0], "GROUP")
	}
	if slices.ContainsFunc(runs, func(run *api.RunStatus) bool { return len(run.Labels) > 0 }) {
		rows[0] = append(rows[0], "LABELS")
	}
	for _, run := range runs {
		if areInterrupted {
			run = markInterrupted(run)
		}
		row := []string{run.ID, run.State, formatCount(run.AgentCount), formatClocks(run), formatCompletion(run)}
		if hasGroups {
			row = append(row, cmp.Or(formatGroup(run), run.Group))
		}
		row = append(row, formatLabels(run.Labels))
		rows = append(rows, row[:len(rows[0])])
	}
	return rows
}
