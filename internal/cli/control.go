package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"outstep/internal/cli/client"
	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const statusPollInterval = 200 * time.Millisecond

func init() {
	registerCommand(func() *cobra.Command { return newControlCommand("resume", "Continue a paused run", nil) })
	registerCommand(func() *cobra.Command {
		return newControlCommand("cancel", "End a run permanently and keep its saved steps", formatCancelQuestion)
	})
	registerCommand(func() *cobra.Command {
		return newControlCommand("delete", "Remove a run and all its saved steps", formatDeleteQuestion)
	})
	registerCommand(newWaitCommand)
}

// newControlCommand takes a nil formatQuestion for a reversible action, which needs no confirmation.
func newControlCommand(action, description string, formatQuestion func(*api.RunStatus) string) *cobra.Command {
	command := &cobra.Command{Use: action + " ID", Short: description, GroupID: groupControl, Args: cobra.ExactArgs(1)}
	var confirm confirmFunc
	if formatQuestion != nil {
		confirm = addConfirmation(command)
	}
	var flags connectionFlags
	flags.register(command)
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.RunE = func(command *cobra.Command, arguments []string) error {
		reference := api.RunReference{ID: arguments[0]}
		err := flags.useRun(command.Context(), reference, func(ctx context.Context, run openRun) error {
			if confirm != nil {
				if err := confirm(ctx, formatQuestion(run.RunStatus)); err != nil {
					return err
				}
			}
			return run.ControlRun(ctx, run.RunReference, action)
		})
		if _, isKeptID := world.ParseKeptID(reference.ID); !isKeptID || action != "delete" ||
			!client.HasCode(err, api.CodeNotFound) {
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

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "wait ID",
		Short:   "Wait until a run is completed (exit status 0), or paused or canceled (1)",
		GroupID: groupControl,
		Args:    cobra.ExactArgs(1),
	}
	var flags connectionFlags
	flags.register(command)
	// The command waits through any outage, so the timeout only determines when the outage is reported.
	flags.timeout, command.Flag("timeout").Hidden = 2*time.Second, true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		status := &api.RunStatus{RunReference: api.RunReference{ID: arguments[0]}}
		outageNotice := rate.Sometimes{Interval: time.Minute}
		return pollUntilDone(command.Context(), func() (bool, error) {
			// Each poll attaches anew, so that it does not keep an interrupted `outstep run` from exiting.
			err := flags.useRun(command.Context(), status.RunReference, func(_ context.Context, run openRun) error {
				status = run.RunStatus
				if run.isTemporary && run.State == api.StateRunning {
					return fmt.Errorf(
						"run %q is unfinished and no process is executing it; repeat its outstep run command",
						run.ID)
				}
				return nil
			})
			if errors.Is(err, client.ErrUnavailable) {
				outageNotice.Do(func() { command.PrintErrln("still waiting:", escapeLines(err.Error())) })
				return false, nil
			}
			if err != nil || status.State == api.StateRunning {
				return false, err
			}
			return true, checkCompleted(status)
		})
	}
	return command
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
