package dispatch

import (
	"maps"
	"slices"
	"time"

	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// delayStep keeps the agent's next step, which has failed, out of the ready queue until retryTime.
func (run *Run) delayStep(agent world.AgentIndex, timers *timerHeap, retryTime time.Duration) {
	retry := run.agents[agent].retry
	delayNumber := retry.delayNumber + 1
	run.retries.delayedAgents[agent], retry.retryTime, retry.delayNumber = true, retryTime, delayNumber
	timers.schedule(retryTime, func() { run.endDelay(agent, retry, delayNumber) })
}

// endExcludedDelays ends the delay of each step whose latest endpoint the run avoids or no longer has.
// That endpoint's Retry-After does not apply to the others.
func (run *Run) endExcludedDelays(now time.Duration) {
	if !run.retries.hasNewRoutes && !slices.ContainsFunc(run.routes.List(), routing.Route.IsAvoided) {
		return
	}
	isPending := false
	for _, agent := range slices.Sorted(maps.Keys(run.retries.delayedAgents)) {
		switch retry := run.agents[agent].retry; {
		case !run.isRouteExcluded(retry.endpoint):
		case now < retry.minRetryTime:
			isPending = true
		default:
			run.endDelay(agent, retry, retry.delayNumber)
		}
	}
	run.retries.hasNewRoutes = run.retries.hasNewRoutes && isPending
}

func (run *Run) endDelay(agent world.AgentIndex, retry *retryState, delayNumber int) {
	if run.agents[agent].retry == retry && retry.delayNumber == delayNumber {
		delete(run.retries.delayedAgents, agent)
		run.enqueueStep(agent)
	}
}

// yieldToRetryAfter delays a step again, and gives back target, if that endpoint's Retry-After still applies to it.
func (run *Run) yieldToRetryAfter(now time.Duration, agent world.AgentIndex, target routing.Placement) bool {
	state := &run.agents[agent]
	if state.retry == nil || now >= state.retry.retryTimes[target.Endpoint] {
		return false
	}
	backoff := run.dispatcher.drawBackoff(state.retry.failureCount)
	run.returnStep(agent, target, &run.retries.retryAfterTimers, now+backoff)
	return true
}

// returnStep gives back target, and delays the step that was about to start there.
func (run *Run) returnStep(
	agent world.AgentIndex, target routing.Placement, timers *timerHeap, retryTime time.Duration,
) {
	run.dispatcher.cluster.OfferWorker(target.Worker)
	run.ready.Remove(&run.agents[agent].Agent)
	run.delayStep(agent, timers, retryTime)
}

// placeRetry adjusts the placement of a step that may have failed before. If the step must wait, it is delayed again.
func (run *Run) placeRetry(
	now time.Duration, agent world.AgentIndex, target routing.Placement, isPrefetch bool,
) (_ routing.Placement, ok bool) {
	if retry := run.agents[agent].retry; retry != nil && (len(retry.refusals) > 0 || retry.chain.endpoint != nil) {
		run.dispatcher.cluster.OfferWorker(target.Worker) // Its slot may be the only free one.
		required, isFixed := run.findRetestTarget(retry)
		if !isFixed {
			required.Route, isFixed = run.findChainRoute(retry)
		}
		if !isFixed {
			required.Route = run.selectUntriedRoute(now, retry, target.Route, isPrefetch)
		}
		switch {
		case required.Worker == nil && required.Route == target.Route:
		case !required.CanStartCall(now, isPrefetch):
			run.returnStep(agent, target, &run.retries.backoffTimers, now+initialBackoff)
			return target, false
		case required.Worker == nil:
			target = routing.Placement{Route: required.Route, Worker: required.TakeWorker(isPrefetch)}
		default:
			target = required
		}
	}
	return target, !run.yieldToRetryAfter(now, agent, target)
}
