package dispatch

import (
	"math"
	"time"

	"outstep/internal/world"
)

// maxLoadRatio bounds the calls at a cold step's home, relative to those at the next endpoint in rotation.
const maxLoadRatio = 2

// placeStep removes a step from the ready queue, and selects its endpoint and worker.
// It requires a queued step and run.hasOpenRoute(now, isPrefetch), and always starts a step, so affinity idles nothing.
func (run *Run) placeStep(now time.Duration, isPrefetch bool) (world.AgentStep, placement) {
	next, _ := run.findOpenRoute(now, isPrefetch)
	run.routeCursor++
	step, isWarm := run.selectStep(now, next, isPrefetch)
	affinity, target := run.getAffinity(step.Agent), placement{route: next}
	// The endpoint or the worker of a repeated step may be why it is repeated.
	if !run.agents[step.Agent].attempted {
		if isWarm && affinity.route.isUsable(now, isPrefetch) {
			target.route = affinity.route
		} else if affinity.home.isUsable(now, isPrefetch) && affinity.home.callCount <= maxLoadRatio*next.callCount {
			target.route = affinity.home
		}
		if target.canUseWorker(affinity.worker) && affinity.worker.hasRoom(isPrefetch) {
			target.worker = affinity.worker
		}
	}
	if target.worker == nil {
		target.worker = target.pool.take(isPrefetch)
	}
	run.dequeueStep(step.Agent)
	run.traceStart(now, target.worker == affinity.worker)
	affinity.pair = run.pairCall(step, target)
	affinity.route, affinity.worker, affinity.lastUseTick = target.route, target.worker, run.getTick()
	return step, target
}

// selectStep returns a queued step for a moment at which next is open.
func (run *Run) selectStep(now time.Duration, next route, isPrefetch bool) (step world.AgentStep, isWarm bool) {
	parked := &run.ready.parked
	for {
		step, ok := parked.popOldest(run.getTick() - variantWait*int64(run.callCounts.running))
		if !ok {
			step, ok = parked.popFor(resource{endpoint: next.endpoint})
		}
		if !ok {
			free := next.pool.peek()
			if isPrefetch {
				free = next.pool.peekFull()
			}
			step, ok = parked.popFor(resource{worker: free})
			if ok && run.isQueued(step) && run.parkStep(now, step, isPrefetch) {
				continue
			}
		}
		isWarm := true
		if !ok && len(run.ready.probes) > 0 {
			step, ok = run.ready.probes[0], true
			run.ready.probes = run.ready.probes[1:]
			if run.isQueued(step) && run.parkStep(now, step, isPrefetch) {
				continue
			}
		}
		if !ok {
			if step, isWarm, ok = run.popReadyStep(); isWarm && run.parkStep(now, step, isPrefetch) {
				continue
			}
		}
		if !ok {
			step, isWarm = parked.popOldest(math.MaxInt64)
		}
		if run.isQueued(step) {
			return step, isWarm
		}
	}
}

// parkStep parks a warm step if its endpoint or its worker is worth waiting for.
func (run *Run) parkStep(now time.Duration, step world.AgentStep, isPrefetch bool) bool {
	var busy resource
	switch affinity := run.getAffinity(step.Agent); {
	case !affinity.route.isHealthy():
		return false
	case !affinity.route.isOpen(now, isPrefetch):
		busy.endpoint = affinity.route.endpoint
	case affinity.route.canUseWorker(affinity.worker) && !affinity.worker.hasRoom(isPrefetch) &&
		affinity.worker.slotCount >= variantPark:
		busy.worker = affinity.worker
	default:
		return false
	}
	run.ready.parked.add(step, run.getTick(), busy)
	return true
}

func (route route) isUsable(now time.Duration, isPrefetch bool) bool {
	return route.isHealthy() && route.isOpen(now, isPrefetch)
}

func (route route) canUseWorker(worker *worker) bool {
	return worker != nil && worker.acceptsTasks() && worker.consecutiveFailureCount == 0 && route.isReachableFrom(worker)
}

func (worker *worker) hasRoom(isPrefetch bool) bool {
	if isPrefetch {
		return worker.canPrefetch()
	}
	return worker.isAvailable()
}
