package worker

import (
	"fmt"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/worker/calltable"
)

const (
	refusalPollInterval = 250 * time.Millisecond
	// refusalTimeout leaves time for a changed token file to be read.
	refusalTimeout = 5 * time.Second
)

// waitForRefusal returns an error once every server has refused the worker for refusalTimeout, or nil when it stops.
// A worker has no readiness probe, so only its exit can stop a rollout. One that holds a paid result keeps waiting.
func (worker *worker) waitForRefusal() error {
	for acceptedAt := time.Now(); contexts.Sleep(worker.ctx, refusalPollInterval); {
		refusal := worker.router.GetRefusal()
		if refusal == nil || worker.inSession.Load() {
			acceptedAt = time.Now()
			continue
		}
		var runningCount, unsavedCount int
		worker.updateTable(func(table *calltable.Table) { runningCount, unsavedCount = table.CountUnfinished() })
		if runningCount+unsavedCount == 0 && time.Since(acceptedAt) >= refusalTimeout {
			return fmt.Errorf("every server refuses this worker; %w", refusal)
		}
	}
	return nil
}
