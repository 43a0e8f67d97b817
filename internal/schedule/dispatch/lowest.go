package dispatch

import (
	"slices"
	"time"

	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// Calls that a service holds, or that hang, can fill every window until they time out. They may even wait for a
// lower step, which then has no call. So once a run has started no call for four latencies, its lowest steps start
// beyond the windows: one at first, and more as those succeed. A server that is only slow gets few more calls.

// windowBypass is the state of that rule for one run.
type windowBypass struct {
	// admittedTime is that of the latest start within a window.
	admittedTime time.Duration
	// isActive is set from the health check that finds the run blocked until that start.
	// startCount calls have bypassed the windows since then.
	isActive   bool
	startCount int
	// nextScanTime limits the scans of all agents. nextAgent is where the next one begins.
	nextScanTime time.Duration
	nextAgent    world.AgentIndex
	// calls has the ids of those calls and of the other running ones of the lowest step. Some may have ended.
	calls []Assignment
}

// checkWindows is part of a health check.
func (run *Run) checkWindows(now, typicalLatency time.Duration) {
	bypass := &run.bypass
	delay := max(routing.MinOverdueTime, 2*routing.OverdueLatencyCount*typicalLatency)
	if now < max(bypass.admittedTime+delay, bypass.nextScanTime) || !run.canBypassWindows(now) {
		return
	}
	bypass.isActive, bypass.nextScanTime, bypass.calls = true, now+delay, bypass.calls[:0]
	for _, worker := range run.dispatcher.workers {
		for _, call := range worker.calls {
			if call.run == run && call.state == callRunning && call.Step == run.board.GetLowestClock()+1 {
				bypass.calls = append(bypass.calls, call.getAssignment())
			}
		}
	}
}

func (run *Run) canBypassWindows(now time.Duration) bool {
	_, hasRoute := run.routes.FindFullRoute(now)
	return run.ready.Len() > 0 && hasRoute && run.limiter.GetNextStartTime() <= now && run.hasCapacity()
}

// startLowestSteps follows the start of every call that the windows admit.
func (run *Run) startLowestSteps(now time.Duration) {
	bypass := &run.bypass
	bypass.calls = slices.DeleteFunc(bypass.calls, func(assignment Assignment) bool {
		call := run.dispatcher.findCall(assignment.Worker, assignment.Call)
		return call == nil || call.state != callRunning
	})
	for len(bypass.calls) <= min(bypass.startCount/2, admission.InitialWindow) && run.canBypassWindows(now) {
		step, ok := run.findLowestStep()
		if !ok {
			bypass.isActive = false
			return
		}
		route, _ := run.routes.FindFullRoute(now)
		target := routing.Placement{Route: route, Worker: route.TakeWorker(false)}
		started, _ := run.startCall(now, step, kindOrdinary, target)
		bypass.calls = append(bypass.calls, started.getAssignment())
		bypass.startCount++
	}
	bypass.isActive = len(bypass.calls) <= admission.InitialWindow+1
}

// findLowestStep returns a queued step that follows the run's lowest clock.
func (run *Run) findLowestStep() (world.AgentStep, bool) {
	lowestStep := run.board.GetLowestClock() + 1
	for range run.agents {
		agent := run.bypass.nextAgent
		run.bypass.nextAgent = (agent + 1) % world.AgentIndex(len(run.agents))
		if run.agents[agent].IsQueued() && run.getNextStep(agent) == lowestStep {
			return world.AgentStep{Agent: agent, Step: lowestStep}, true
		}
	}
	return world.AgentStep{}, false
}
