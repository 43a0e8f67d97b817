package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// abortTimeout is how long a command may clean up after the second signal.
const abortTimeout = time.Second

var errInterrupted = errors.New("interrupted")

type abortContextKey struct{}

// watchSignals returns the context of every command. The first termination
// signal cancels it. The second cancels its abort context and ends the process.
func watchSignals() context.Context {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it
		signal.Notify(signals, syscall.SIGHUP)
	}
	abortCtx, abort := context.WithCancel(context.Background())
	ctx, cancel := context.WithCancelCause(context.WithValue(context.Background(), abortContextKey{}, abortCtx))
	go func() {
		<-signals
		// Ctrl-C also ends the reader of a pipeline, which must not cut the drain short.
		// With signal.Ignore, the runtime would die of a SIGPIPE that a write to a socket has just raised.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		cancel(errInterrupted)
		for <-signals == syscall.SIGHUP { // a closing terminal may send several
		}
		abort()
		time.Sleep(abortTimeout)
		os.Exit(exitFailure)
	}()
	return ctx
}

// getAbortContext returns the context for the cleanup after ctx has been canceled.
func getAbortContext(ctx context.Context) context.Context {
	if abortCtx, ok := ctx.Value(abortContextKey{}).(context.Context); ok {
		return abortCtx
	}
	return context.WithoutCancel(ctx)
}
