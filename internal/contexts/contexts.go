// Package contexts provides waits that a context can interrupt.
package contexts

import (
	"context"
	"time"
)

// Sleep reports whether duration passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// Receive reports whether channel was ready before ctx ended.
func Receive(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}

// Signal wakes one goroutine. Notifications coalesce until it receives.
type Signal chan struct{}

// NewSignal returns a Signal without a notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (signal Signal) Notify() {
	select {
	case signal <- struct{}{}:
	default:
	}
}
