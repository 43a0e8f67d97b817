package dispatch

import (
	"time"

	"outstep/internal/world"
)

// placeStep removes a step from the ready queue, and selects its endpoint and worker.
// It requires a queued step and run.hasOpenRoute(now, isPrefetch).
//
// The route must be open. The worker must reach it, and be available, or with isPrefetch be able to prefetch.
func (run *Run) placeStep(now time.Duration, isPrefetch bool) (world.AgentStep, placement) {
	return run.popReadyStep(), run.placeInRotation(now, isPrefetch)
}
