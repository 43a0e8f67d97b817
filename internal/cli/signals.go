package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"outstep/internal/cli/localcluster"
)

// abortTimeout is how long a command may clean up after the second signal.
const abortTimeout = time.Second

// One request to stop can arrive twice: timeout(1) signals a process and then its group. Signals within these
// intervals of the first count as one. The interval of SIGINT is shorter than a person's second Ctrl-C takes.
const duplicateTermInterval, duplicateInterruptInterval = time.Second, 50 * time.Millisecond

var errInterrupted = errors.New("interrupted")

type abortContextKey struct{}

// watchSignals returns the context of every command. The first termination
// signal cancels it. The second cancels its abort context and ends the process, unless that is a child of
// `outstep run`, which may get one signal from a service manager and one from its parent.
func watchSignals() context.Context {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it
		signal.Notify(signals, syscall.SIGHUP)
	}
	abortCtx, abort := context.WithCancel(context.Background())
	ctx, cancel := context.WithCancelCause(context.WithValue(context.Background(), abortContextKey{}, abortCtx))
	go func() {
		if <-signals == syscall.SIGINT {
			time.Sleep(duplicateInterruptInterval) // before the cancellation, which prompts for the second Ctrl-C
			for len(signals) > 0 {
				<-signals
			}
		}
		// Ctrl-C also ends the reader of a pipeline, which must not cut the drain short.
		// With signal.Ignore, the runtime would die of a SIGPIPE that a write to a socket has just raised.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		cancel(errInterrupted)
		if localcluster.IsChild() {
			return
		}
		waitForSecondRequest(signals)
		abort()
		time.Sleep(abortTimeout)
		os.Exit(exitFailure)
	}()
	return ctx
}

func waitForSecondRequest(signals <-chan os.Signal) {
	startTime := time.Now()
	for received := range signals { // SIGHUP never counts, since a closing terminal may send several.
		if received == syscall.SIGINT || received == syscall.SIGTERM && time.Since(startTime) >= duplicateTermInterval {
			return
		}
	}
}

// getAbortContext returns the context for the cleanup after ctx has been canceled.
func getAbortContext(ctx context.Context) context.Context {
	if abortCtx, ok := ctx.Value(abortContextKey{}).(context.Context); ok {
		return abortCtx
	}
	return context.WithoutCancel(ctx)
}
