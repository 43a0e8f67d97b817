package dispatch

import (
	"math"
	"time"

	"outstep/internal/world"
)

const (
	// A parked step waits for at most maxParkedLatencies mean latencies, and then runs anywhere.
	maxParkedLatencies = 4
	// One step may wait for each slotsPerParkedStep slots of a worker, so it waits a fraction of a latency.
	slotsPerParkedStep = 8
	// Reading a chain of deltas takes about as long as a worker's part of callsPerFetch calls.
	callsPerFetch = 32
)

// placeStep removes a step from the ready queue, and selects its endpoint and worker. It requires a queued
// step, and an open route or a due probe. Of all affinities, only selectHolder can leave a slot idle.
func (run *Run) placeStep(now time.Duration, isPrefetch bool) (world.AgentStep, placement) {
	if target, isProbe := run.takeProbe(now, isPrefetch); isProbe {
		step, _ := run.takeStep(now, target.route, isPrefetch)
		return step, target
	}
	if held, _ := run.selectHolder(now, isPrefetch); held != nil {
		return run.placeHeldStep(now, held, isPrefetch)
	}
	next, _ := run.findOpenRoute(now, isPrefetch)
	run.routeCursor++
	step, isWarm := run.takeStep(now, next, isPrefetch)
	affinity, target := run.getAffinity(step.Agent), placement{route: next}
	// The endpoint or the worker of a repeated step may be why it is repeated.
	if !run.agents[step.Agent].attempted {
		last, home := run.routes[affinity.lastIndex], run.routes[affinity.homeIndex]
		if isWarm && last.isUsable(now, isPrefetch) {
			target.route = last
		} else if local, ok := run.findHolderRoute(now, step.Agent, next, isPrefetch); ok {
			target.route = local
		} else if run.prefersHomes() && home.canReplace(now, next, isPrefetch) {
			target.route = home
		}
		target.worker = run.agents[step.Agent].selectWorker(target.route, isPrefetch)
	}
	if target.worker == nil {
		target.worker = target.pool.take(isPrefetch)
	}
	return step, target
}

// findHolderRoute keeps an agent that fetches its private value on its holder's machine, if the URLs are loopback.
func (run *Run) findHolderRoute(
	now time.Duration, agent world.AgentIndex, next route, isPrefetch bool,
) (local route, ok bool) {
	state := &run.agents[agent]
	holder := state.affinity.workers[0]
	if !state.fetchesPrivate || next.pool.scope != scopeMachine || !holder.isReliable() || !holder.hasRoom(isPrefetch) {
		return route{}, false
	}
	if local, ok = run.routes[state.affinity.lastIndex], true; !local.isReachableFrom(holder) {
		local, ok = run.findRouteFrom(now, holder, isPrefetch)
	}
	return local, ok && local.canReplace(now, next, isPrefetch)
}

// selectWorker returns a worker that has room and has lately run the agent, or nil.
func (state *agentState) selectWorker(target route, isPrefetch bool) *worker {
	other := target.pool.peekNext(isPrefetch)
	for _, holder := range state.affinity.workers {
		if target.canUseWorker(holder) && holder.hasRoom(isPrefetch) {
			busySlotCount := holder.busySlotCount
			if state.fetchesPrivate {
				busySlotCount -= callsPerFetch
			}
			if isLoadBounded(busySlotCount, other.busySlotCount*holder.slotCount/other.slotCount) {
				return holder
			}
		}
		if !state.fetchesPrivate {
			break
		}
	}
	return nil
}

// prefersHomes is false without a cache, because hashing balances less evenly than rotation.
// Lowest step first takes no samples, so it assumes a cache.
func (run *Run) prefersHomes() bool {
	return !run.allowsBlocks() || run.sampler.hasFoundCache || run.sampler.estimator.GetGain() > 0
}

// isLoadBounded reports whether chance explains the excess of a preferred server's calls over an alternative's.
// Under hashing each count is Poisson, so 4 roots are 2.8 deviations of the difference. An idle alternative wins.
func isLoadBounded(preferredCount, alternativeCount int) bool {
	return float64(preferredCount-alternativeCount) <=
		min(float64(alternativeCount), 4*math.Sqrt(float64(alternativeCount)))
}

// takeStep dequeues the step to start at a moment when next is open. A step must be queued.
func (run *Run) takeStep(now time.Duration, next route, isPrefetch bool) (step world.AgentStep, isWarm bool) {
	for {
		step, isWarm, canWait := run.popEntry(next, isPrefetch)
		if run.isQueued(step) && (!canWait || !run.parkStep(now, step, isPrefetch)) {
			run.dequeueStep(step.Agent)
			return step, isWarm
		}
	}
}

// popEntry removes the first entry of the ready queue that next can serve, which may be stale.
func (run *Run) popEntry(next route, isPrefetch bool) (step world.AgentStep, isWarm, canWait bool) {
	queue := &run.ready
	if len(queue.repeats) > 0 {
		step, queue.repeats = queue.repeats[0], queue.repeats[1:]
		return step, false, false
	}
	if step, ok := queue.parked.popOldest(run.getTick() - maxParkedLatencies*int64(run.callCounts.running)); ok {
		return step, true, false
	}
	if step, ok := queue.parked.popFor(resource{endpoint: next.endpoint}); ok {
		return step, true, false
	}
	if step, ok := queue.parked.popFor(resource{worker: next.pool.peekNext(isPrefetch)}); ok {
		return step, true, true // it may now wait for its endpoint, but not for this worker
	}
	if step, ok := run.popForWorker(next.pool.peekNext(isPrefetch)); ok {
		return step, false, false
	}
	if step, isWarm, ok := run.popInOrder(); ok {
		return step, isWarm, isWarm
	}
	step, _ = queue.parked.popOldest(math.MaxInt64)
	return step, true, false
}

// parkStep parks a warm step if its endpoint or its worker is busy and worth waiting for.
func (run *Run) parkStep(now time.Duration, step world.AgentStep, isPrefetch bool) bool {
	affinity, parked := run.getAffinity(step.Agent), &run.ready.parked
	switch last, previous := run.routes[affinity.lastIndex], affinity.workers[0]; {
	case !last.isHealthy():
		return false
	case !last.isOpen(now, isPrefetch):
		parked.add(step, run.getTick(), resource{endpoint: last.endpoint})
	case run.agents[step.Agent].fetchesPrivate && last.canUseWorker(previous) && !previous.hasRoom(isPrefetch) &&
		parked.countFor(resource{worker: previous}) < previous.slotCount/slotsPerParkedStep:
		parked.add(step, run.getTick(), resource{worker: previous})
	default:
		return false
	}
	return true
}

func (route route) isUsable(now time.Duration, isPrefetch bool) bool {
	return route.isHealthy() && route.isOpen(now, isPrefetch)
}

func (route route) canReplace(now time.Duration, alternative route, isPrefetch bool) bool {
	return route.isUsable(now, isPrefetch) && isLoadBounded(route.callCount, alternative.callCount)
}

func (route route) canUseWorker(worker *worker) bool {
	return worker.isReliable() && route.isReachableFrom(worker)
}

// isReliable is false for nil.
func (worker *worker) isReliable() bool {
	return worker != nil && worker.acceptsTasks() && worker.consecutiveFailureCount == 0
}

func (worker *worker) hasRoom(isPrefetch bool) bool {
	if isPrefetch {
		return worker.canPrefetch()
	}
	return worker.isAvailable()
}

// peekNext returns the worker that take would remove, or nil.
func (pool *workerPool) peekNext(isPrefetch bool) *worker {
	if isPrefetch {
		return pool.peekFull()
	}
	return pool.peek()
}
