package model

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// Timeout ends one attempt model.timeout after its start, or after the latest Restart.
type Timeout struct {
	timer     *time.Timer
	startTime time.Time
	duration  time.Duration
	// extension is the time from startTime to the latest Restart.
	extension atomic.Int64
}

// Restart may be called from any goroutine once Attempt.BeforeSend has been. It revives no attempt that has ended.
func (timeout *Timeout) Restart() {
	if timeout.timer.Stop() {
		timeout.extension.Store(int64(time.Since(timeout.startTime)))
		timeout.timer.Reset(timeout.duration)
	}
}

// GetAge returns the time since the attempt began. It may be called whenever Restart may.
func (timeout *Timeout) GetAge() time.Duration { return time.Since(timeout.startTime) }

// timeoutContext has the current deadline of a Timeout. Once that expires, its cause is context.DeadlineExceeded.
type timeoutContext struct {
	context.Context
	timeout *Timeout
}

func (ctx timeoutContext) Deadline() (time.Time, bool) {
	return ctx.timeout.startTime.Add(ctx.timeout.duration + time.Duration(ctx.timeout.extension.Load())), true
}

func (timeout *Timeout) startTimer(parent context.Context, duration time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timeout.startTime, timeout.duration = time.Now(), duration
	timeout.timer = time.AfterFunc(duration, func() { cancel(context.DeadlineExceeded) })
	return timeoutContext{ctx, timeout}, func() {
		timeout.timer.Stop()
		cancel(nil)
	}
}

func isCanceled(ctx context.Context) bool {
	return ctx.Err() != nil && !errors.Is(context.Cause(ctx), context.DeadlineExceeded)
}
