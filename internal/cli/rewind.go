package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newRewindCommand) }

func newRewindCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rewind ID",
		Short: "Repair a run whose shards have lost saved steps",
		Long: `Return every agent to a step on which all shards agree, and discard the saved steps after it.

A run needs this after some shards were restored from older copies or lost a majority of their disks.
It stays paused afterwards. A consistent run is not changed.`,
		GroupID: groupControl,
		Args:    cobra.ExactArgs(1),
	}
	confirm := addConfirmation(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only print what would be discarded")
	return bindRun(command, func(ctx context.Context, run openRun) error {
		stdout := command.OutOrStdout()
		rewind, err := run.RewindRun(ctx, run.RunReference, true)
		if err != nil {
			return err
		}
		if rewind.Inconsistency == "" {
			fmt.Fprintf(stdout, "The shards of run %q agree, so it needs no rewind. Nothing was changed.\n", run.ID)
			return nil
		}
		fmt.Fprintf(stdout, "The shards of run %q disagree: %s.\n", run.ID, escapeText(rewind.Inconsistency))
		fmt.Fprintf(stdout, "A rewind returns every agent to step %d and discards %s saved steps.\n",
			rewind.Step, formatCount(rewind.DiscardedSteps))
		if *isDryRun {
			return nil
		}
		if err := confirm(ctx, "Discard them permanently?"); err != nil {
			return err
		}
		applied, err := run.RewindRun(ctx, run.RunReference, false)
		if err != nil {
			return err
		}
		if applied.Inconsistency != "" { // otherwise an earlier attempt has applied it
			rewind = applied
		}
		fmt.Fprintf(stdout, "Rewound run %q to step %d.\n", run.ID, rewind.Step)
		if run.isTemporary {
			command.PrintErrln("To resume it, repeat its outstep run command.")
		} else {
			command.PrintErrf("To resume it, use the same cluster with: outstep resume %s\n", run.ID)
		}
		return nil
	})
}
