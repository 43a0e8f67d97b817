package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/server/archive"
	"outstep/internal/world"
)

func init() { registerCommand(newDeleteCommand) }

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete " + selectionUsage, Short: "Remove a run and all its saved steps", GroupID: groupControl,
	}
	confirm := addConfirmation(command)
	purges := command.Flags().Bool("purge", false, "also remove the run from the archive")
	confirmRuns := newRunConfirmation(command, confirm, formatDeleteQuestion)
	flags, selection := &connectionFlags{}, &runSelection{}
	flags.register(command)
	selection.register(command, false)
	deleteRuns := func(ctx context.Context, opened connection) error {
		runs, err := selection.requireRuns(ctx, opened.Client)
		if err != nil {
			return err
		}
		if err := confirmRuns(ctx, runs); err != nil {
			return err
		}
		return deleteAndWait(ctx, command, opened, runs, *purges)
	}
	flags.serverArchive.register(command,
		"the archive at `URL`: with --data-dir that of its runs, and else one with deleted runs to purge")
	command.MarkFlagsMutuallyExclusive("servers", "archive")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if flags.serverArchive.bucket != nil && flags.dataDirectory == "" {
			if !*purges || len(ids) == 0 {
				return newInputError("--archive needs --data-dir, or --purge and the ids of deleted runs")
			}
			return purgeDeletedRuns(command.Context(), flags.serverArchive, ids, confirm)
		}
		err := flags.useConnection(command.Context(), deleteRuns)
		if len(ids) != 1 || !client.HasCode(err, api.CodeNotFound) || *purges {
			return err
		}
		if _, isKeptID := world.ParseKeptID(ids[0]); !isKeptID {
			return err
		}
		if err := confirm(command.Context(), "Permanently delete the records that the cluster has kept?"); err != nil {
			return err
		}
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			return opened.ControlRun(ctx, api.RunReference{ID: ids[0]}, "delete")
		})
	}
	return command
}

// deleteAndWait returns once the archive is done with the runs, so that a restore that follows gets all their steps.
func deleteAndWait(
	ctx context.Context, command *cobra.Command, opened connection, runs []*api.RunStatus, purges bool,
) error {
	var parameters []any
	if purges {
		parameters = []any{"purge", true}
	}
	deleteErr := forEachRun(runs, func(_ int, run *api.RunStatus) error {
		err := opened.ControlRun(ctx, run.RunReference, "delete", parameters...)
		if err != nil && len(runs) > 1 {
			err = fmt.Errorf("%s: %w", run.ID, err)
		}
		return err
	})
	if deleteErr != nil {
		return deleteErr
	}
	problems := make([]string, len(runs))
	err := forEachRun(runs, func(index int, run *api.RunStatus) (err error) {
		problems[index], err = waitForDeletion(ctx, opened.Client, run.ID)
		return err
	})
	for index, problem := range problems {
		if problem != "" {
			command.PrintErrf("Run %q is deleted, but stays on the disks until the archive is updated: %s.\n",
				runs[index].ID, escapeText(problem))
		}
	}
	return err
}

// waitForDeletion returns once the cluster keeps no deleted run with id for the archive, or with the reason it does.
func waitForDeletion(ctx context.Context, cluster *client.Client, id string) (problem string, err error) {
	err = pollUntilDone(ctx, func() (bool, error) {
		deletion, err := cluster.GetDeletion(ctx, id)
		if client.HasCode(err, api.CodeNotFound) { // Another group has taken the id.
			return true, nil
		} else if err != nil {
			return false, err
		}
		problem = deletion.Problem
		return !deletion.IsPending || problem != "", nil
	})
	return problem, err
}

func formatDeleteQuestion(status *api.RunStatus) string {
	return fmt.Sprintf("%s\nPermanently delete run %q and its %s saved steps?",
		formatForkAdvice(status), status.ID, formatCount(status.SavedSteps))
}

func purgeDeletedRuns(
	ctx context.Context, flag archiveFlag, ids []string, confirm func(context.Context, string) error,
) error {
	runs, err := selectArchivedRuns(ctx, flag, ids)
	if err != nil {
		return err
	}
	if err := confirm(ctx, fmt.Sprintf("Permanently remove %q from the archive?", ids)); err != nil {
		return err
	}
	return forEachRun(runs, func(_ int, run *archive.Run) error { return run.Purge(ctx) })
}
