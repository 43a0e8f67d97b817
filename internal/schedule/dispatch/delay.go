package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// delayStep keeps the agent's next step, which has failed, out of the ready queue until retryTime.
func (run *Run) delayStep(agent world.AgentIndex, timers *timerHeap, retryTime time.Duration) {
	retry := run.agents[agent].retry
	run.openStepBreaker(retry, retryTime)
	delayNumber := retry.delayNumber
	timers.schedule(retryTime, func() { run.endDelay(retry, delayNumber) })
}

func (run *Run) openStepBreaker(retry *retryState, retryTime time.Duration) {
	run.retries.delayedAgents[retry.step.Agent], retry.IsOpen, retry.RetryTime = true, true, retryTime
	retry.delayNumber++
}

// IsDelayed reports whether step waits after a failure.
func (run *Run) IsDelayed(step world.AgentStep) bool {
	return run.retries.delayedAgents[step.Agent] && run.agents[step.Agent].retry.step == step
}

func (run *Run) isDelayCurrent(retry *retryState, delayNumber int) bool {
	return run.agents[retry.step.Agent].retry == retry && retry.delayNumber == delayNumber
}

func (run *Run) endDelay(retry *retryState, delayNumber int) {
	if run.isDelayCurrent(retry, delayNumber) {
		delete(run.retries.delayedAgents, retry.step.Agent)
		run.enqueueStep(retry.step.Agent)
	}
}

// placeRetry adjusts the placement of a step that may have failed before. If the step must wait, it is delayed again.
func (run *Run) placeRetry(
	now time.Duration, agent world.AgentIndex, target routing.Placement, isPrefetch bool,
) (_ routing.Placement, ok bool) {
	if !run.agents[agent].IsReleased && !run.mayGuess(agent) {
		run.dispatcher.cluster.OfferWorker(target.Worker)
		run.ready.Remove(&run.agents[agent].Agent)
		return target, false
	}
	retry := run.agents[agent].retry
	if retry == nil || retry.skipError != "" {
		return target, true
	}
	run.dispatcher.cluster.OfferWorker(target.Worker) // Its slot may be the only free one.
	route := run.selectRetryRoute(now, retry, target.Route, isPrefetch)
	isDeferred := run.awaitsRetryAfter(now, retry, route)
	isBusy := route != target.Route && !route.CanStartCall(now, isPrefetch)
	if witnessed, _ := run.findWitnessPlacement(retry); route == witnessed.Route && witnessed.Worker != nil &&
		witnessed.Worker.CanTakeTask(isPrefetch) {
		target = witnessed
	} else if route != target.Route && !isBusy {
		target = routing.Placement{Route: route, Worker: route.PeekWorker(isPrefetch)}
	}
	switch {
	case isDeferred:
		run.delayStep(agent, &run.retries.retryAfterTimers, now+run.dispatcher.drawBackoff(retry.FailureCount))
	case isBusy:
		run.delayStep(agent, &run.retries.backoffTimers, now+initialBackoff)
	case retry.awaitsWitness(now) && !run.hasWitness(retry, pathKey{WorkerID(target.Worker.ID), target.Endpoint}):
		run.awaitWitness(now, retry)
	default:
		target.SkipWorker(target.Worker)
		return target, true
	}
	run.ready.Remove(&run.agents[agent].Agent)
	return target, false
}

// awaitsRetryAfter reports whether a Retry-After keeps the step from route. That of another working route does so if
// route is throttled too, since the URLs of one provider may share a limit.
func (run *Run) awaitsRetryAfter(now time.Duration, retry *retryState, route routing.Route) bool {
	for endpoint, retryTime := range retry.retryTimes {
		if other, ok := run.routes.FindRoute(endpoint); ok && now < retryTime &&
			(other == route || other.IsWorking() && route.GetLimits().IsThrottled()) {
			return true
		}
	}
	return false
}

// selectRetryRoute prefers the route of the step's replyChain, then a URL that it has not tried, then the route of its
// witness, and then one whose Retry-After has ended. A URL that fails at once has the fewest calls, so is often next.
func (run *Run) selectRetryRoute(
	now time.Duration, retry *retryState, next routing.Route, isPrefetch bool,
) routing.Route {
	if route, hasChain := run.findChainRoute(retry); hasChain {
		return route
	}
	candidates := run.listUntriedRoutes(now, retry)
	if witnessed, hasWitness := run.findWitnessPlacement(retry); slices.Contains(candidates, next) {
		return next
	} else if hasWitness {
		candidates = append(candidates, witnessed.Route)
	}
	if run.awaitsRetryAfter(now, retry, next) {
		candidates = append(candidates, run.routes.List()...)
	}
	for _, route := range candidates {
		if route.IsUsable(now, isPrefetch) && !run.awaitsRetryAfter(now, retry, route) {
			return route
		}
	}
	return next
}

// markURLTried reports whether this is the step's first failure at that entry of Model.Urls since its first billed one.
func (run *Run) markURLTried(retry *retryState, failed *call, report *pb.CallReport) bool {
	route, ok := run.routes.FindRoute(failed.endpoint)
	isNew := ok && (len(retry.triedURLIndexes) > 0 || isBilledFailure(report)) &&
		!slices.Contains(retry.triedURLIndexes, route.URLIndex)
	if isNew {
		retry.triedURLIndexes = append(retry.triedURLIndexes, route.URLIndex)
	}
	return isNew
}

// listUntriedRoutes returns the working routes that a step with a billed failure has not tried.
func (run *Run) listUntriedRoutes(now time.Duration, retry *retryState) (untried []routing.Route) {
	for _, route := range run.routes.List() {
		if len(retry.triedURLIndexes) > 0 && !slices.Contains(retry.triedURLIndexes, route.URLIndex) &&
			route.IsWorking() && now >= retry.retryTimes[route.Endpoint] {
			untried = append(untried, route)
		}
	}
	return untried
}
