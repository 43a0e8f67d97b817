package dispatch

import (
	"slices"
	"time"

	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/numeric"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// Calls that a service holds, or that hang, can fill every window until they time out. They may even wait for
// another step, which then has no call. So once no call within the windows has started or succeeded for four
// latencies, the run's lowest queued steps start beyond them: one at first, and more as those succeed.
// A server that is only slow gets few more calls.

// windowBypass is the state of that rule for one run.
type windowBypass struct {
	// admittedTime is that of the run's latest start within a window, or of any run's latest success of such a call.
	admittedTime time.Duration
	// isActive is set from the health check that finds the run blocked until
	// such an event or a failure. startCount calls have bypassed the windows since.
	isActive   bool
	startCount int
	// step was the lowest queued one at that check. nextAgent is where the search for it continues.
	step         world.Step
	nextAgent    world.AgentIndex
	nextScanTime time.Duration
	// calls has those that have bypassed the windows. Some may have ended.
	calls []Assignment
	// needsFreeSlots is set if, at that check, an endpoint was throttled or held several hung calls. Prefetching
	// would leave the first no free slot, and put the probes and repeated calls of the second behind those calls.
	needsFreeSlots bool
}

func (bypass *windowBypass) hasCall(ended *call) bool {
	return len(bypass.calls) > 0 && slices.Contains(bypass.calls, ended.getAssignment())
}

// updateBypass ends the bypass if the windows have made progress. Its own calls would otherwise keep them full.
// It returns the highest mean latency of an endpoint. Unlike the typical latency, that ignores instant responses.
func (run *Run) updateBypass() (meanSeconds float64) {
	bypass := &run.bypass
	for _, route := range run.routes.List() {
		meanSeconds = max(meanSeconds, route.GetLimits().MeanSeconds)
		if route.ProgressTime > bypass.admittedTime {
			bypass.admittedTime, bypass.isActive, bypass.startCount = route.ProgressTime, false, 0
		}
	}
	return meanSeconds
}

// checkWindows is part of a health check.
func (run *Run) checkWindows(now, typicalLatency time.Duration) {
	bypass, meanSeconds := &run.bypass, run.updateBypass()
	bypass.needsFreeSlots = slices.ContainsFunc(run.routes.List(), func(route routing.Route) bool {
		return route.GetLimits().IsThrottled() && route.IsHealthy() ||
			route.GetCondition() == routing.ConditionDown && route.RunningCount >= routing.FailureThreshold
	})
	latency := max(typicalLatency, numeric.ConvertSeconds(meanSeconds))
	delay := max(routing.MinOverdueTime, 2*routing.OverdueLatencyCount*latency)
	if now < max(bypass.admittedTime+delay, bypass.nextScanTime) || !run.canBypassWindows(now) {
		return
	}
	lowestRunningStep := run.lastStep + 1
	bypass.nextScanTime, bypass.step = now+delay, run.lastStep
	for agent := range world.AgentIndex(len(run.agents)) {
		if state := &run.agents[agent]; state.IsQueued() {
			bypass.step = min(bypass.step, run.getNextStep(agent))
		} else if state.calls != nil {
			lowestRunningStep = min(lowestRunningStep, state.calls.Step)
		}
	}
	// Before the latency is known, the running calls are probably just slow.
	bypass.isActive = typicalLatency > 0 || bypass.step < lowestRunningStep
}

func (run *Run) canBypassWindows(now time.Duration) bool {
	_, hasRoute := run.routes.FindFullRoute(now)
	return run.ready.Len() > 0 && hasRoute && run.limiter.GetNextStartTime() <= now && run.hasCapacity()
}

// startLowestSteps follows the start of every call that the windows admit.
func (run *Run) startLowestSteps(now time.Duration) {
	run.updateBypass()
	if !run.bypass.isActive {
		return
	}
	// A held call of a higher step must not keep a lower one from starting.
	bypass, runningCount := &run.bypass, 0
	bypass.calls = slices.DeleteFunc(bypass.calls, func(assignment Assignment) bool {
		call := run.dispatcher.findCall(assignment.Worker, assignment.Call)
		isRunning := call != nil && call.state == callRunning
		if isRunning && call.Step <= bypass.step {
			runningCount++
		}
		return !isRunning
	})
	// Linear growth would let a constant share of slow calls accumulate among instant ones.
	for runningCount <= admission.InitialWindow && 2*runningCount*runningCount <= bypass.startCount &&
		run.canBypassWindows(now) {
		step, ok := run.findQueuedStep(bypass.step)
		if !ok {
			bypass.isActive, bypass.nextScanTime = false, now
			return
		}
		route, _ := run.routes.FindFullRoute(now)
		target := routing.Placement{Route: route, Worker: route.TakeWorker(false)}
		target, ok = run.placeRetry(now, step.Agent, target, false)
		if !ok {
			continue
		}
		started, _ := run.startCall(now, step, kindOrdinary, target)
		bypass.calls = append(bypass.calls, started.getAssignment())
		bypass.startCount++
		runningCount++
	}
}

func (run *Run) findQueuedStep(step world.Step) (world.AgentStep, bool) {
	for range run.agents {
		agent := run.bypass.nextAgent
		run.bypass.nextAgent = (agent + 1) % world.AgentIndex(len(run.agents))
		if run.agents[agent].IsQueued() && run.getNextStep(agent) == step {
			return world.AgentStep{Agent: agent, Step: step}, true
		}
	}
	return world.AgentStep{}, false
}
