package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const statusPollInterval = 200 * time.Millisecond

func init() {
	registerCommand(newResumeCommand)
	registerCommand(func() *cobra.Command {
		return newControlCommand("cancel", "End a run permanently and keep its saved steps", formatCancelQuestion)
	})
	registerCommand(func() *cobra.Command {
		return newControlCommand("delete", "Remove a run and all its saved steps", formatDeleteQuestion)
	})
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

// newControlCommand returns the command for an irreversible action.
func newControlCommand(action, description string, formatQuestion func(*api.RunStatus) string) *cobra.Command {
	command := &cobra.Command{Use: action + " " + selectionUsage, Short: description, GroupID: groupControl}
	confirm := addConfirmation(command)
	confirmRuns := func(ctx context.Context, runs []*api.RunStatus) error {
		if len(runs) == 1 {
			return confirm(ctx, formatQuestion(runs[0]))
		}
		if err := printTable(command.ErrOrStderr(), buildRunRows(runs, false)); err != nil {
			return err
		}
		return confirm(ctx, fmt.Sprintf("Permanently %s these %d runs?", action, len(runs)))
	}
	flags := bindRuns(command, confirmRuns, func(ctx context.Context, run openRun) error {
		return run.ControlRun(ctx, run.RunReference, action)
	})
	controlRuns := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := controlRuns(command, arguments)
		if action != "delete" || len(arguments) != 1 || !client.HasCode(err, api.CodeNotFound) {
			return err
		}
		reference := api.RunReference{ID: arguments[0]}
		if _, isKeptID := world.ParseKeptID(reference.ID); !isKeptID {
			return err
		}
		if err := confirm(command.Context(), "Permanently delete the records that a rollback has left?"); err != nil {
			return err
		}
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			return opened.ControlRun(ctx, reference, action)
		})
	}
	return command
}

func formatCancelQuestion(status *api.RunStatus) string {
	return fmt.Sprintf("Run %q is %s and %s saved. Unlike a paused run, a canceled one can never resume.\nCancel it?",
		status.ID, status.State, formatCompletion(status))
}

func formatDeleteQuestion(status *api.RunStatus) string {
	return fmt.Sprintf("%s\nPermanently delete run %q and its %s saved steps?",
		formatForkAdvice(status), status.ID, formatCount(status.SavedSteps))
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
