package order

import (
	"math"
	"time"

	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

const (
	// A step stays in a waitList for at most maxWaitLatencies mean latencies, and then runs anywhere.
	maxWaitLatencies = 2
	// After a window has shrunk, a warm step returns to its block once it has waited for this many latencies.
	staleWaitLatencies = 4
	// An agent that has had no call for maxRecentLatencies mean latencies waits with the cold ones.
	maxRecentLatencies = 48
	// With minBusyCallCount running calls, the next response is soon enough to wait for.
	minBusyCallCount = 16
	// An endpoint is nearly full at this share of its limit.
	nearlyFullShare = 0.75
	// One step may wait for each slotsPerWaitingStep slots of a worker, so it waits a fraction of a latency.
	slotsPerWaitingStep = 8
	// Reading a chain of deltas takes about as long as a worker's part of callsPerFetch calls.
	callsPerFetch = 32
)

// placeStep implements Take. In order of preference, an agent gets its latest endpoint if it is warm,
// one on its holder's machine, its latest one if that has no excess load, or the next in rotation.
func (queue *Queue) placeStep(now time.Duration, isPrefetch bool) (world.AgentStep, routing.Placement) {
	if probed, isDue := queue.config.Routes.PeekProbe(now, isPrefetch); isDue {
		if step, ok := queue.takeProbeStep(now, probed, isPrefetch); ok {
			target, _ := queue.config.Routes.TakeProbe(now, isPrefetch)
			return step, target
		}
		if !queue.config.Routes.HasOpenRoute(now, isPrefetch) {
			return world.AgentStep{}, routing.Placement{}
		}
	}
	held, _ := queue.selectHolder(now, isPrefetch)
	if held != nil {
		return queue.placeHeldStep(now, held, isPrefetch)
	}
	next := queue.config.Routes.TakeOpenRoute(now, isPrefetch)
	if next.NeedsNewStep(now) {
		if step, ok := queue.takeDistantStep(now, next, isPrefetch); ok {
			return step, routing.Placement{Route: next, Worker: next.TakeWorker(isPrefetch)}
		}
	}
	step, isWarm, ok := queue.takeStep(now, next, isPrefetch, false)
	for index := 0; !ok; index++ {
		if index == len(queue.config.Routes.List()) {
			return step, routing.Placement{}
		}
		next = queue.config.Routes.List()[index]
		if next.IsOpen(now, isPrefetch) {
			step, isWarm, ok = queue.takeStep(now, next, isPrefetch, false)
		}
	}
	state, routes := queue.config.GetAgent(step.Agent), queue.config.Routes.List()
	affinity, target := queue.getAffinity(step.Agent, state), routing.Placement{Route: next}
	// The endpoint or the worker of a repeated step may be why it is repeated.
	if state.wasAttempted {
		if last := routes[affinity.lastIndex].Endpoint; last == next.Endpoint {
			if other, ok := queue.config.Routes.FindOtherRoute(now, last, isPrefetch); ok {
				target.Route = other
			}
		}
		if last := affinity.workers[0]; last != nil && !isPrefetch {
			target.SkipWorker(last)
		}
	} else {
		last := routes[affinity.lastIndex]
		if isWarm && last.IsUsable(now, isPrefetch) {
			target.Route = last
		} else if local, ok := queue.findHolderRoute(now, state, next, isPrefetch); ok {
			target.Route = local
		} else if queue.keepsEndpoints() && last.CanReplace(now, next, isPrefetch) {
			target.Route = last
		}
		target.Worker = state.selectWorker(target.Route, isPrefetch)
	}
	if target.Worker == nil {
		target.Worker = target.TakeWorker(isPrefetch)
	}
	return step, target
}

// takeProbeStep dequeues a step that may test an avoided route. While the other agents wait for one step, it would be
// every probe and never reach a healthy route. So a repeated step qualifies only after an attempt at a healthy one.
func (queue *Queue) takeProbeStep(now time.Duration, probed routing.Route, isPrefetch bool) (world.AgentStep, bool) {
	const maxComparisonCount = 64
	repeats := queue.repeats
	queue.repeats = nil
	step, _, ok := queue.takeStep(now, probed, isPrefetch, true)
	queue.repeats = repeats
	if ok {
		return step, true
	}
	for _, step := range repeats[:min(len(repeats), maxComparisonCount)] {
		state := queue.config.GetAgent(step.Agent)
		last := queue.config.Routes.List()[queue.getAffinity(step.Agent, state).lastIndex]
		if queue.isQueued(step) && last.IsHealthy() {
			queue.Remove(state)
			return step, true
		}
	}
	return world.AgentStep{}, false
}

// findHolderRoute keeps an agent that fetches its private value on its holder's machine, if the URLs are loopback.
func (queue *Queue) findHolderRoute(
	now time.Duration, state *Agent, next routing.Route, isPrefetch bool,
) (local routing.Route, ok bool) {
	holder := state.affinity.workers[0]
	if !state.FetchesPrivate || !next.IsLoopback() || !holder.AcceptsTasks() || !holder.CanTakeTask(isPrefetch) {
		return routing.Route{}, false
	}
	local, ok = queue.config.Routes.List()[state.affinity.lastIndex], true
	if !local.CanUseWorker(holder) {
		local, ok = queue.config.Routes.FindRouteFrom(now, holder, isPrefetch)
	}
	return local, ok && local.CanReplace(now, next, isPrefetch)
}

// selectWorker returns a worker that can take a task and has recently run the agent, or nil.
func (state *Agent) selectWorker(target routing.Route, isPrefetch bool) *routing.Worker {
	other := target.PeekWorker(isPrefetch)
	if other.TakesBatches && !state.FetchesPrivate { // The tasks of a burst then share a message and their settings.
		return nil
	}
	for _, holder := range state.affinity.workers {
		if target.CanUseWorker(holder) && holder.CanTakeTask(isPrefetch) {
			busySlotCount := holder.BusySlotCount
			if state.FetchesPrivate {
				busySlotCount -= callsPerFetch
			}
			if routing.IsLoadBounded(busySlotCount, other.BusySlotCount*holder.SlotCount/other.SlotCount) {
				return holder
			}
		}
		if !state.FetchesPrivate {
			break
		}
	}
	return nil
}

// keepsEndpoints reports whether a cold agent prefers its latest endpoint, where it may still be cached. That pays
// only with a cache, because it balances less evenly than rotation. Lowest step first cannot measure a cache,
// since it takes no samples, so it assumes one.
func (queue *Queue) keepsEndpoints() bool {
	return !queue.allowsBlocks || queue.assumesCache() || queue.sampler.hasFoundCache || queue.sampler.getGain() > 0
}

// needsAgents reports whether an open endpoint would lose more by idling than another's agent would by a miss there.
func (queue *Queue) needsAgents(open routing.Route) bool {
	runningCount := min(open.RunningCount, queue.runningCount/len(queue.config.Routes.List()))
	return float64(runningCount) < max(minBusyCallCount, open.GetLimits().MaxRunningCount/3) ||
		!queue.sampler.hasFoundCache
}

// hasWarmBacklog reports whether a nearly full endpoint should start no cold step, because more warm steps wait for
// other endpoints than are running. Its agents' neighbors would join them, and be evicted before their turn.
// A run with hardly any call is exempt, since other runs could keep the endpoints nearly full.
func (queue *Queue) hasWarmBacklog(open routing.Route) bool {
	return len(queue.waiting.all) > queue.runningCount+1 && queue.ReliesOnCache() &&
		queue.runningCount >= len(queue.config.Routes.List()) &&
		float64(open.RunningCount) >= nearlyFullShare*open.GetLimits().MaxRunningCount
}

// takeStep dequeues the step to start at a moment when next is open. A step must be queued.
// Unless isProbe is set, it fails if the steps should wait for other endpoints or workers.
func (queue *Queue) takeStep(
	now time.Duration, next routing.Route, isPrefetch, isProbe bool,
) (_ world.AgentStep, isWarm, ok bool) {
	for {
		step, isWarm, canWait := queue.popEntry(next, isPrefetch, isProbe)
		if step.Step == 0 {
			return step, false, false
		}
		if !queue.isQueued(step) {
			continue
		}
		if canWait {
			busy, isBusy := queue.findBusyResource(now, step.Agent, isPrefetch)
			isRecent := queue.config.GetAgent(step.Agent).affinity.lastUseTick >= queue.getMinRecentTick()
			if isBusy && isWarm && isRecent {
				queue.waiting.add(step, queue.tick, busy)
				continue
			}
			if busy.endpoint != nil {
				queue.waitingCold.add(step, queue.tick, busy)
				continue
			}
		}
		queue.Remove(queue.config.GetAgent(step.Agent))
		return step, isWarm, true
	}
}

func (queue *Queue) getMinRecentTick() int64 {
	return queue.tick - maxRecentLatencies*int64(queue.runningCount+1)
}

// findBusyResource returns the endpoint or the worker of an agent, if that is busy and worth waiting for.
func (queue *Queue) findBusyResource(now time.Duration, agent world.AgentIndex, isPrefetch bool) (resource, bool) {
	state := queue.config.GetAgent(agent)
	affinity := queue.getAffinity(agent, state)
	switch last, previous := queue.config.Routes.List()[affinity.lastIndex], affinity.workers[0]; {
	case !last.IsHealthy():
		return resource{}, false
	case !last.IsOpen(now, isPrefetch):
		return resource{endpoint: last.Endpoint}, true
	case state.FetchesPrivate && last.CanUseWorker(previous) && !previous.CanTakeTask(isPrefetch) &&
		queue.waiting.countFor(resource{worker: previous}) < previous.SlotCount/slotsPerWaitingStep:
		return resource{worker: previous}, true
	default:
		return resource{}, false
	}
}

// reorderWaitingSteps takes the warm steps that began to wait at or before maxTick. Serving a long
// list in order of arrival would keep all of its agents active, so that each call would miss.
func (queue *Queue) reorderWaitingSteps(maxTick int64) {
	for step, ok := queue.waiting.popOldest(maxTick); ok; step, ok = queue.waiting.popOldest(maxTick) {
		if queue.isQueued(step) {
			queue.pushInOrder(step)
		}
	}
}

// popEntry removes the first entry of the ready queue that next can serve, which may be stale, or returns step 0.
func (queue *Queue) popEntry(
	next routing.Route, isPrefetch, isProbe bool,
) (step world.AgentStep, isWarm, canWait bool) {
	if len(queue.repeats) > 0 {
		step, queue.repeats = queue.repeats[0], queue.repeats[1:]
		return step, false, false
	}
	maxWaitTicks := maxWaitLatencies * int64(queue.peakRunningCount)
	if staleTicks := staleWaitLatencies * int64(queue.runningCount+1); staleTicks < maxWaitTicks {
		queue.reorderWaitingSteps(queue.tick - staleTicks)
	}
	step, ok := queue.waiting.popForEndpoint(next.Endpoint, queue.tick-maxWaitTicks)
	if ok {
		return step, true, false
	}
	worker := next.PeekWorker(isPrefetch)
	step, ok = queue.waiting.popFor(resource{worker: worker})
	if ok {
		return step, true, true // it may now wait for its endpoint, but not for this worker
	}
	step, ok = queue.popForWorker(worker)
	if ok {
		return step, false, false
	}
	// A step that overtook those of recently called agents would enlarge the working set.
	hasRecentStep := queue.blocks.HasRecentStep(queue.getMinRecentTick())
	if !hasRecentStep {
		if !isProbe && queue.hasWarmBacklog(next) {
			return world.AgentStep{}, false, false
		}
		step, ok = queue.waitingCold.popForEndpoint(next.Endpoint, queue.tick-maxWaitTicks)
		if ok {
			return step, false, false
		}
	}
	if hasRecentStep || int64(len(queue.waitingCold.all)) <= maxWaitTicks {
		step, isWarm, ok = queue.popInOrder()
		if ok || !isProbe && !queue.needsAgents(next) {
			return step, isWarm, isWarm || queue.keepsEndpoints()
		}
	}
	// next has too few agents, so it takes one from another endpoint.
	step, ok = queue.waitingCold.popOldest(math.MaxInt64)
	if ok {
		return step, false, false
	}
	step, _ = queue.waiting.popOldest(math.MaxInt64)
	return step, true, false
}
