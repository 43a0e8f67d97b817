// Package inactivity detects a peer that has stopped sending.
package inactivity

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"outstep/internal/rpc/readdelay"
)

// ErrTimeout is wrapped by the cause of a context that WithTimeout has canceled.
var ErrTimeout = errors.New("the server stopped responding")

// maxRecheckInterval is short because the read delay falls at once when a pause of the process has ended.
const maxRecheckInterval = 25 * time.Millisecond

// Tests replace getReadDelay.
var getReadDelay = readdelay.Get

// Timer calls a function once it has run for its timeout without a Reset or Stop. It is safe for concurrent use.
//
// A process that was suspended finds its timers expired and its peers' messages unread. The timeout
// therefore elapses in two periods, and the second begins only when the process has observed the end of the
// first. That leaves the reader a final period in which to call Reset. An overloaded process then waits
// further, for as long as a message that arrived in time can still be unread.
type Timer struct {
	firstPeriod, finalPeriod time.Duration
	onTimeout                func()

	mutex sync.Mutex
	timer *time.Timer
	// periodEnd is zero while the timer is stopped.
	periodEnd     time.Time
	isFinalPeriod bool
}

// NewTimer returns a stopped timer. onTimeout runs in its own goroutine, at most once for each Reset.
func NewTimer(timeout time.Duration, onTimeout func()) *Timer {
	return &Timer{firstPeriod: timeout - timeout/8, finalPeriod: timeout / 8, onTimeout: onTimeout}
}

// WithTimeout returns a context that a running timer cancels. cancel also stops the timer.
func WithTimeout(parent context.Context, timeout time.Duration) (_ context.Context, _ *Timer, cancel func()) {
	ctx, cancelCause := context.WithCancelCause(parent)
	timer := NewTimer(timeout, func() { cancelCause(fmt.Errorf("%w for %v", ErrTimeout, timeout)) })
	timer.Reset()
	return ctx, timer, func() {
		timer.Stop()
		cancelCause(nil)
	}
}

// Reset starts the timeout anew.
func (timer *Timer) Reset() {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	timer.isFinalPeriod = false
	timer.startPeriod(timer.firstPeriod)
}

// Stop suspends the timer until the next Reset, as while no message is expected or none can be read.
func (timer *Timer) Stop() {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	if !timer.periodEnd.IsZero() {
		timer.periodEnd = time.Time{}
		timer.timer.Stop()
	}
}

func (timer *Timer) startPeriod(period time.Duration) {
	timer.periodEnd = time.Now().Add(period)
	if timer.timer == nil {
		timer.timer = time.AfterFunc(period, timer.endPeriod)
	} else {
		timer.timer.Reset(period)
	}
}

func (timer *Timer) endPeriod() {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	switch {
	case timer.periodEnd.IsZero() || time.Now().Before(timer.periodEnd): // Stop or Reset took the mutex first.
	case timer.isFinalPeriod && time.Since(timer.periodEnd) < getReadDelay():
		timer.timer.Reset(min(getReadDelay(), maxRecheckInterval))
	case timer.isFinalPeriod:
		timer.periodEnd = time.Time{}
		go timer.onTimeout()
	default:
		timer.isFinalPeriod = true
		timer.startPeriod(timer.finalPeriod)
	}
}
