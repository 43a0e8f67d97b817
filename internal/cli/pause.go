package cli

import (
	"context"

	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

func init() { registerCommand(newPauseCommand) }

func newPauseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pause " + selectionUsage,
		Short: "Start no more calls; calls in flight are still saved",
		Example: `  outstep pause town
  outstep pause town --at-step 500 && outstep wait town`,
		GroupID: groupControl,
	}
	stepText := command.Flags().String("at-step", "",
		"let every agent reach step `N` and pause there; none withdraws an earlier request")
	var step world.Step
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		step, err = api.ParsePauseStep(*stepText)
		if err != nil && command.Flags().Changed("at-step") {
			return newInputError("--at-step %w", err)
		}
		return nil
	}
	bindRuns(command, nil, func(ctx context.Context, run openRun) error {
		if *stepText == "" {
			return run.ControlRun(ctx, run.RunReference, "pause")
		}
		err := run.SetPauseStep(ctx, run.RunReference, *stepText)
		switch {
		case err != nil || step == 0:
		case run.MinStep == step:
			command.PrintErrf("Every agent of run %q is at step %d.\n", run.ID, step)
		case run.State == api.StatePaused:
			command.PrintErrf("Run %q is paused; once resumed, it continues to step %d.\n", run.ID, step)
		default:
			command.PrintErrf("Run %q continues to step %d; `outstep wait` returns when it has stopped.\n",
				run.ID, step)
		}
		return err
	})
	return command
}
