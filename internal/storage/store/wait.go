package store

import (
	"context"
	"errors"

	"outstep/internal/world"
)

// waiter is shared by the callers that wait for the same step.
type waiter struct {
	saved       chan struct{}
	callerCount int
	isWoken     bool
}

// WaitForStep returns nil once step is saved, or ErrNotSaved if ctx ends first.
// step.Agent may be AllAgents. A caller is woken only by its own step.
func (store *Store) WaitForStep(ctx context.Context, uid world.RunUID, step world.AgentStep) error {
	return store.useRunWithClocks(uid, func(run *run) error {
		shared, err := store.addWaiter(run, step)
		if shared == nil {
			return err
		}
		defer store.removeWaiter(run, step)
		return store.waitForSignal(ctx, run, shared.saved, ErrNotSaved)
	})
}

// addWaiter returns no waiter if step is saved or invalid, or its agent is removed.
func (store *Store) addWaiter(run *run, step world.AgentStep) (*waiter, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if err := run.checkSaved(step); !errors.Is(err, ErrNotSaved) {
		return nil, err
	}
	if run.isVacant(step.Agent) {
		return nil, nil
	}
	if run.waiters[step] == nil {
		run.waiters[step] = &waiter{saved: make(chan struct{})}
	}
	run.waiters[step].callerCount++
	return run.waiters[step], nil
}

func (store *Store) removeWaiter(run *run, step world.AgentStep) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	run.waiters[step].callerCount--
	if run.waiters[step].callerCount == 0 {
		delete(run.waiters, step)
	}
}

func (run *run) wakeWaiter(step world.AgentStep) {
	if waiter := run.waiters[step]; waiter != nil && !waiter.isWoken {
		waiter.isWoken = true
		close(waiter.saved)
	}
}

// waitForSignal returns timeoutError if ctx ends first.
func (store *Store) waitForSignal(ctx context.Context, run *run, signal <-chan struct{}, timeoutError error) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return timeoutError
	case <-run.lifetime.Done():
		return context.Cause(run.lifetime)
	case <-store.lifetime.Done():
		return store.getStopCause()
	}
}
