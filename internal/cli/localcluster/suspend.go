package localcluster

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

const parentPollInterval = 100 * time.Millisecond

// SuspendWorkers makes the workers save their calls in flight and exit, which they can do while this process is
// stopped. It does not wait for them. After resume, each is replaced as soon as it has exited.
func (cluster *Cluster) SuspendWorkers() (resume func()) {
	resumed := make(chan struct{})
	for _, worker := range cluster.Workers {
		worker.mutex.Lock()
		worker.current.resumed = resumed
		worker.current.terminate()
		worker.mutex.Unlock()
	}
	return func() { close(resumed) }
}

// RunUnlessSuspended calls work. In a child of a Cluster, it cancels work when the parent is stopped, and calls it
// again once the parent continues. The parent cannot handle SIGSTOP, so it cannot call SuspendWorkers.
func RunUnlessSuspended(ctx context.Context, work func(context.Context) error) error {
	if !IsChild() {
		return work(ctx)
	}
	for waitForParentState(ctx, false) {
		workCtx, cancel := context.WithCancel(ctx)
		go func() {
			waitForParentState(workCtx, true)
			cancel()
		}()
		err := work(workCtx)
		cancel()
		if err != nil || ctx.Err() != nil {
			return err
		}
		slog.Info("waiting for the parent process to continue")
	}
	return nil
}

// waitForParentState reports false if ctx ends before isParentStopped returns isStopped.
func waitForParentState(ctx context.Context, isStopped bool) bool {
	for ticks := time.Tick(parentPollInterval); ctx.Err() == nil && isParentStopped() != isStopped; {
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// isParentStopped reports false on a system without /proc.
func isParentStopped() bool {
	parent, err := procfs.NewProc(os.Getppid())
	if err != nil {
		return false
	}
	stat, err := parent.Stat()
	return err == nil && stat.State == "T"
}
