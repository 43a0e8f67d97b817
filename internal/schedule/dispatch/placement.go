package dispatch

import (
	"math"
	"time"

	"outstep/internal/schedule/routing"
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
func (run *Run) placeStep(now time.Duration, isPrefetch bool) (world.AgentStep, routing.Placement) {
	if target, isProbe := run.routes.TakeProbe(now, isPrefetch); isProbe {
		step, _ := run.takeStep(now, target.Route, isPrefetch)
		return step, target
	}
	if held, _ := run.selectHolder(now, isPrefetch); held != nil {
		return run.placeHeldStep(now, held, isPrefetch)
	}
	next := run.routes.TakeOpenRoute(now, isPrefetch)
	step, isWarm := run.takeStep(now, next, isPrefetch)
	affinity, target := run.getAffinity(step.Agent), routing.Placement{Route: next}
	// The endpoint or the worker of a repeated step may be why it is repeated.
	if !run.agents[step.Agent].attempted {
		last, home := run.routes.List()[affinity.lastIndex], run.routes.List()[affinity.homeIndex]
		if isWarm && last.IsUsable(now, isPrefetch) {
			target.Route = last
		} else if local, ok := run.findHolderRoute(now, step.Agent, next, isPrefetch); ok {
			target.Route = local
		} else if run.prefersHomes() && home.CanReplace(now, next, isPrefetch) {
			target.Route = home
		}
		target.Worker = run.agents[step.Agent].selectWorker(target.Route, isPrefetch)
	}
	if target.Worker == nil {
		target.Worker = target.TakeWorker(isPrefetch)
	}
	return step, target
}

// findHolderRoute keeps an agent that fetches its private value on its holder's machine, if the URLs are loopback.
func (run *Run) findHolderRoute(
	now time.Duration, agent world.AgentIndex, next routing.Route, isPrefetch bool,
) (local routing.Route, ok bool) {
	state := &run.agents[agent]
	holder := state.affinity.workers[0]
	if !state.fetchesPrivate || !next.IsLoopback() || !holder.IsReliable() || !holder.CanTakeTask(isPrefetch) {
		return routing.Route{}, false
	}
	if local, ok = run.routes.List()[state.affinity.lastIndex], true; !local.IsReachableFrom(holder) {
		local, ok = run.routes.FindRouteFrom(now, holder, isPrefetch)
	}
	return local, ok && local.CanReplace(now, next, isPrefetch)
}

// selectWorker returns a worker that has room and has lately run the agent, or nil.
func (state *agentState) selectWorker(target routing.Route, isPrefetch bool) *routing.Worker {
	other := target.PeekWorker(isPrefetch)
	for _, holder := range state.affinity.workers {
		if target.CanUseWorker(holder) && holder.CanTakeTask(isPrefetch) {
			busySlotCount := holder.BusySlotCount
			if state.fetchesPrivate {
				busySlotCount -= callsPerFetch
			}
			if routing.IsLoadBounded(busySlotCount, other.BusySlotCount*holder.SlotCount/other.SlotCount) {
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

// takeStep dequeues the step to start at a moment when next is open. A step must be queued.
func (run *Run) takeStep(now time.Duration, next routing.Route, isPrefetch bool) (step world.AgentStep, isWarm bool) {
	for {
		step, isWarm, canWait := run.popEntry(next, isPrefetch)
		if run.isQueued(step) && (!canWait || !run.parkStep(now, step, isPrefetch)) {
			run.dequeueStep(step.Agent)
			return step, isWarm
		}
	}
}

// popEntry removes the first entry of the ready queue that next can serve, which may be stale.
func (run *Run) popEntry(next routing.Route, isPrefetch bool) (step world.AgentStep, isWarm, canWait bool) {
	queue := &run.ready
	if len(queue.repeats) > 0 {
		step, queue.repeats = queue.repeats[0], queue.repeats[1:]
		return step, false, false
	}
	if step, ok := queue.parked.popOldest(run.getTick() - maxParkedLatencies*int64(run.callCounts.running)); ok {
		return step, true, false
	}
	if step, ok := queue.parked.popFor(resource{endpoint: next.Endpoint}); ok {
		return step, true, false
	}
	if step, ok := queue.parked.popFor(resource{worker: next.PeekWorker(isPrefetch)}); ok {
		return step, true, true // it may now wait for its endpoint, but not for this worker
	}
	if step, ok := run.popForWorker(next.PeekWorker(isPrefetch)); ok {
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
	switch last, previous := run.routes.List()[affinity.lastIndex], affinity.workers[0]; {
	case !last.IsHealthy():
		return false
	case !last.IsOpen(now, isPrefetch):
		parked.add(step, run.getTick(), resource{endpoint: last.Endpoint})
	case run.agents[step.Agent].fetchesPrivate && last.CanUseWorker(previous) && !previous.CanTakeTask(isPrefetch) &&
		parked.countFor(resource{worker: previous}) < previous.SlotCount/slotsPerParkedStep:
		parked.add(step, run.getTick(), resource{worker: previous})
	default:
		return false
	}
	return true
}
