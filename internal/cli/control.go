package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

const statusPollInterval = 200 * time.Millisecond

func init() {
	registerCommand(newResumeCommand)
	registerCommand(newCancelCommand)
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume " + selectionUsage, Short: "Continue a paused run", GroupID: groupControl}
	allowsModelChange := command.Flags().Bool("allow-model-change", false,
		"accept the code of a new URL, or let a fork copy the steps of other code, if that has paused the run")
	bindRuns(command, nil, func(ctx context.Context, run openRun) error {
		if *allowsModelChange {
			return run.ControlRun(ctx, run.RunReference, "resume", "allow_model_change", true)
		}
		return run.ControlRun(ctx, run.RunReference, "resume")
	})
	return command
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "cancel " + selectionUsage, Short: "End a run permanently and keep its saved steps", GroupID: groupControl,
	}
	bindRuns(command, newRunConfirmation(command, addConfirmation(command), formatCancelQuestion),
		func(ctx context.Context, run openRun) error { return run.ControlRun(ctx, run.RunReference, "cancel") })
	return command
}

// newRunConfirmation returns the function that precedes an irreversible command.
func newRunConfirmation(
	command *cobra.Command, confirm func(context.Context, string) error, formatQuestion func(*api.RunStatus) string,
) func(context.Context, []*api.RunStatus) error {
	return func(ctx context.Context, runs []*api.RunStatus) error {
		if len(runs) == 1 {
			return confirm(ctx, formatQuestion(runs[0]))
		}
		if err := printTable(command.ErrOrStderr(), buildRunRows(runs, false)); err != nil {
			return err
		}
		return confirm(ctx, fmt.Sprintf("Permanently %s these %d runs?", command.Name(), len(runs)))
	}
}

func formatCancelQuestion(status *api.RunStatus) string {
	return fmt.Sprintf("Run %q is %s and %s saved. Unlike a paused run, a canceled one can never resume.\nCancel it?",
		status.ID, status.State, formatCompletion(status))
}

func formatForkAdvice(status *api.RunStatus) string {
	return fmt.Sprintf(
		"A new run can continue from the saved steps with `from: {run: %q, step: %d}` instead of agents.",
		status.ID, status.MinStep)
}

// checkCompleted returns an error with the state and reason of a run that is not completed.
func checkCompleted(status *api.RunStatus) error {
	switch {
	case status.State == api.StateCompleted:
		return nil
	case status.Reason == "":
		return fmt.Errorf("run %q is %s", status.ID, status.State)
	default:
		return fmt.Errorf("run %q is %s: %s", status.ID, status.State, escapeText(status.Reason))
	}
}

func pollUntilDone(ctx context.Context, poll func() (isDone bool, err error)) error {
	for {
		if isDone, err := poll(); isDone || err != nil {
			return err
		}
		if !contexts.Sleep(ctx, statusPollInterval) {
			return context.Cause(ctx)
		}
	}
}
