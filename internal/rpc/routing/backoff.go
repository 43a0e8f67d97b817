package routing

import (
	"context"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"

	"outstep/internal/contexts"
)

const (
	// A new leader refuses requests until it has applied an entry of its term, so retries begin quickly.
	minRetryDelay = 5 * time.Millisecond
	// maxRetryDelay is the most that a retry adds to a failover.
	maxRetryDelay = 50 * time.Millisecond
	// After an attempt that lasted longAttempt, the next needs no delay: such attempts cannot form a busy loop.
	longAttempt = 50 * time.Millisecond

	// Failures are logged once they have outlasted an ordinary failover, and then at doubling intervals.
	minLogInterval = 2 * time.Second
	maxLogInterval = time.Minute
	// Failures that are outageGap apart belong to different outages.
	outageGap = 10 * time.Second
)

// Backoff spaces the attempts of one goroutine. The limit of its delay doubles with each failure, and a delay is
// uniformly random in the upper half of its limit.
type Backoff struct {
	delays       backoff.ExponentialBackOff
	attemptStart time.Time
}

// NewBackoff returns a backoff whose limit grows from minDelay to maxDelay.
func NewBackoff(minDelay, maxDelay time.Duration) *Backoff {
	return &Backoff{delays: backoff.ExponentialBackOff{
		InitialInterval: minDelay * 3 / 4, MaxInterval: maxDelay * 3 / 4, RandomizationFactor: 1.0 / 3, Multiplier: 2,
	}}
}

// NewRequestBackoff returns the backoff for a request that waits for a failover to end.
func NewRequestBackoff() *Backoff { return NewBackoff(minRetryDelay, maxRetryDelay) }

// TakeDelay returns the next delay, for a caller that sleeps and calls Reset itself.
func (backoff *Backoff) TakeDelay() time.Duration { return backoff.delays.NextBackOff() }

// Reset returns to the shortest delay.
func (backoff *Backoff) Reset() { backoff.delays.Reset() }

// Wait follows a failed attempt, and reports whether the next is due before ctx ends. After the first attempt,
// and after any that lasted 50 ms, it resets the backoff and returns at once.
func (backoff *Backoff) Wait(ctx context.Context) bool {
	if time.Since(backoff.attemptStart) >= longAttempt {
		backoff.Reset()
	} else {
		contexts.Sleep(ctx, backoff.TakeDelay())
	}
	backoff.attemptStart = time.Now()
	return ctx.Err() == nil
}

// Retry repeats operation until it succeeds. It fails only with the cause of ctx.
func Retry(ctx context.Context, description string, operation func() error) error {
	backoff, log := NewRequestBackoff(), failureLog{description: description}
	for {
		err := operation()
		if err == nil {
			return nil
		}
		if !backoff.Wait(ctx) {
			return context.Cause(ctx)
		}
		log.recordFailure(err)
	}
}

// failureLog logs a sample of one operation's failures.
type failureLog struct {
	description          string
	failureTime, logTime time.Time
	interval             time.Duration
}

func (log *failureLog) recordFailure(err error) {
	now := time.Now()
	if now.Sub(log.failureTime) >= outageGap {
		log.logTime, log.interval = now, minLogInterval
	}
	log.failureTime = now
	if now.Sub(log.logTime) >= log.interval {
		log.logTime, log.interval = now, min(2*log.interval, maxLogInterval)
		slog.Warn("an operation keeps failing; retrying", "operation", log.description, "error", err)
	}
}
