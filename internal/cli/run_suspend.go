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
			for isSuspended := true; isSuspended; {
				isSuspended = stopUntilContinued(suspensions)
			}
			resume()
		}
	}()
	return nil
}

// stopUntilContinued uses SIGSTOP, since SIGTSTP no longer stops a process that handles it.
// It also returns at another suspension, for which the kernel discards a SIGCONT that is still pending.
func stopUntilContinued(suspensions <-chan os.Signal) (isSuspendedAgain bool) {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	defer signal.Stop(continued)
	_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // cannot fail, but may return before the process stops
	select {
	case <-continued:
		return false
	case <-suspensions:
		return true
	}
}
