package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
)

// outageNoticeDelay is the timeout of a command that waits through any outage, after which it reports one.
const outageNoticeDelay = 2 * time.Second

func init() { registerCommand(newWaitCommand) }

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "wait " + selectionUsage,
		Short:   "Wait until all the runs are completed (exit status 0), or else until none is running (1)",
		GroupID: groupControl,
	}
	var flags connectionFlags
	waiter := runWaiter{diskNotice: rate.Sometimes{Interval: time.Minute}, printNotice: command.PrintErrln}
	flags.register(command)
	waiter.selection.register(command, false)
	flags.timeout, command.Flag("timeout").Hidden = outageNoticeDelay, true
	command.RunE = func(command *cobra.Command, _ []string) error {
		// Each poll attaches anew, so that it does not keep an interrupted `outstep run` from exiting.
		return pollThroughOutages(command, func() (isDone bool, err error) {
			err = flags.useConnection(command.Context(), func(ctx context.Context, opened connection) (err error) {
				isDone, err = waiter.pollRuns(ctx, opened)
				return err
			})
			return isDone, err
		})
	}
	return command
}

// pollThroughOutages is pollUntilDone, and only reports that no server answers.
func pollThroughOutages(command *cobra.Command, poll func() (isDone bool, err error)) error {
	outageNotice := rate.Sometimes{Interval: time.Minute}
	return pollUntilDone(command.Context(), func() (bool, error) {
		isDone, err := poll()
		if errors.Is(err, client.ErrUnavailable) {
			outageNotice.Do(func() { command.PrintErrln("still waiting:", escapeLines(err.Error())) })
			return false, nil
		}
		return isDone, err
	})
}

// runWaiter waits for the runs that its selection has at the first poll.
type runWaiter struct {
	selection runSelection
	runs      []*api.RunStatus
	// awaitedIndex is the run that was last seen running. While it is, a poll reads no other.
	awaitedIndex int
	diskNotice   rate.Sometimes
	printNotice  func(...any)
}

// pollRuns is done once it has read every run and found none running, since a paused one may have been resumed.
func (waiter *runWaiter) pollRuns(ctx context.Context, opened connection) (isDone bool, err error) {
	if waiter.runs == nil {
		runs, err := waiter.selection.requireRuns(ctx, opened.Client)
		if err != nil {
			return false, err
		}
		waiter.runs = runs
	}
	failures := make([]error, len(waiter.runs))
	for range waiter.runs {
		run, err := opened.GetRun(ctx, waiter.runs[waiter.awaitedIndex].RunReference)
		switch {
		case err != nil:
			return false, err
		case run.State == api.StateRunning && opened.isTemporary:
			return false, newNotExecutedError(run.ID)
		case run.State == api.StateRunning:
			return false, nil
		case run.IsPausedForDisks() && !opened.isTemporary:
			waiter.diskNotice.Do(func() { waiter.printNotice("still waiting:", checkCompleted(run)) })
			return false, nil
		}
		failures[waiter.awaitedIndex] = checkCompleted(run)
		waiter.awaitedIndex = (waiter.awaitedIndex + 1) % len(waiter.runs)
	}
	return true, errors.Join(failures...)
}

func newNotExecutedError(runID string) error {
	return fmt.Errorf("run %q is unfinished and no process is executing it; repeat its outstep run command", runID)
}
