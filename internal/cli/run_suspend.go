package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// startWorkers also makes Ctrl-Z apply to the workers, which the terminal does not signal.
func (run *localRun) startWorkers(ctx context.Context) error {
	suspensions := make(chan os.Signal, 1)
	signal.Notify(suspensions, syscall.SIGTSTP)
	if err := run.cluster.StartWorkers(ctx, run.workerCount, run.slotCount); err != nil {
		return err
	}
	go func() {
		for range suspensions {
			resume := run.cluster.SuspendWorkers()
			fmt.Fprintln(run.stderr, "\nNo new call starts until fg or bg. The calls in flight are still saved.")
			stopUntilContinued()
			resume()
		}
	}()
	return nil
}

// stopUntilContinued uses SIGSTOP, since SIGTSTP no longer stops a process that handles it.
func stopUntilContinued() {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	defer signal.Stop(continued)
	_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // cannot fail, but may return before the process stops
	<-continued
}
