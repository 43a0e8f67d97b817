package observer

import (
	"context"
	"fmt"
	"time"

	"outstep/test/faults/history"
)

// usageTimeout bounds the delay between the end of a run's last call and its appearance in the status.
const usageTimeout = 10 * time.Second

// SetBudget submits the scenario again with limit as its model.budget. The run must be paused.
func (observer *Observer) SetBudget(ctx context.Context, limit history.Usage) error {
	observer.config.Scenario.budget = limit
	observer.recorder.RecordBudget(limit)
	return observer.SubmitScenario(ctx)
}

// SampleUsage records the status of a run that starts no calls, once its usage
// is valid or usageTimeout has passed. Check reports an invalid one.
func (observer *Observer) SampleUsage(ctx context.Context, isExact bool) error {
	if !waitUntil(observer.config.MaxStall, func() bool { return observer.recorder.GetFrontier().RunningCount == 0 }) {
		return fmt.Errorf("the model still has running calls %v after the run stopped", observer.config.MaxStall)
	}
	var status history.Status
	var isServed bool
	waitUntil(usageTimeout, func() bool {
		status, isServed = observer.fetchStatus(ctx, observer.config.GetActiveServers()[0])
		return isServed && observer.recorder.GetHistory().ValidateUsage(status, isExact) == nil
	})
	if !isServed {
		return fmt.Errorf("%s does not serve the run's status", status.Server)
	}
	observer.recorder.AddQuiescentStatus(status)
	return nil
}

// samplePausedUsage pauses the run for one sample, and returns once it makes calls again.
func (observer *Observer) samplePausedUsage(ctx context.Context, isExact bool) error {
	if err := observer.RunCommand(ctx, "pause", observer.config.RunID); err != nil {
		return err
	}
	if err := observer.SampleUsage(ctx, isExact); err != nil {
		return err
	}
	callCount := observer.recorder.GetFrontier().CallCount
	if err := observer.RunCommand(ctx, "resume", observer.config.RunID); err != nil {
		return err
	}
	hasNewCall := func() bool { return observer.recorder.GetFrontier().CallCount > callCount }
	if !waitUntil(observer.config.MaxStall, hasNewCall) {
		return fmt.Errorf("no call started within %v of resume", observer.config.MaxStall)
	}
	return nil
}

// waitUntil reports whether condition became true within timeout.
func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(statusInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
