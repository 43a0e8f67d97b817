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
	purges := command.Flags().Bool("purge", false, "also remove the run from the archive, and wait for that")
	var flags *connectionFlags
	flags = bindRuns(command, newRunConfirmation(command, confirm, formatDeleteQuestion),
		func(ctx context.Context, run openRun) error {
			if !*purges && (!run.isTemporary || flags.serverArchive.bucket == nil) {
				return run.ControlRun(ctx, run.RunReference, "delete")
			}
			if err := run.ControlRun(ctx, run.RunReference, "delete", "purge", *purges); err != nil {
				return err
			}
			return waitForArchive(ctx, run.Client, nil, command.ErrOrStderr())
		})
	flags.serverArchive.register(command,
		"the archive at `URL`: with --data-dir that of its runs, and else one with deleted runs to purge")
	command.MarkFlagsMutuallyExclusive("servers", "archive")
	deleteRuns := command.RunE
	command.RunE = func(command *cobra.Command, ids []string) error {
		if flags.serverArchive.bucket != nil && flags.dataDirectory == "" {
			if !*purges || len(ids) == 0 {
				return newInputError("--archive needs --data-dir, or --purge and the ids of deleted runs")
			}
			return purgeDeletedRuns(command.Context(), flags.serverArchive, ids, confirm)
		}
		err := deleteRuns(command, ids)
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
