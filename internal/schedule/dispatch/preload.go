package dispatch

import (
	"outstep/internal/pb"
	"outstep/internal/world"
)

// The state of an agent or a call has left the CPU caches by its next event, and processing an event takes too
// many instructions for the cache misses of consecutive ones to overlap. They do overlap in a short loop that
// reads the state for a whole batch first. Go has no prefetch intrinsic, so the values go to preloadSum.

// PreloadAgent reads the state that Advance needs into the CPU caches. It requires Load and affects no decision.
func (run *Run) PreloadAgent(agent world.AgentIndex) {
	state := &run.agents[agent]
	run.dispatcher.preloadSum += int64(run.board.GetClock(agent)+run.board.GetSavedClock(agent)) +
		state.affinity.lastUseTick
	for call := state.calls; call != nil; call = call.next {
		run.dispatcher.preloadSum += int64(call.Step) + int64(call.state) // in different cache lines
	}
}

// preloadQueue follows the removal of an entry from the bucket of step.
func (run *Run) preloadQueue(step world.Step) {
	const batchSize = 16
	if agents := run.ready.buckets.listNextAgents(step); len(agents)%batchSize == 0 {
		for _, agent := range agents[:min(batchSize, len(agents))] {
			run.PreloadAgent(agent)
		}
	}
}

// PreloadCalls is PreloadAgent for FinishCall.
func (dispatcher *Dispatcher) PreloadCalls(id WorkerID, reports []*pb.CallReport) {
	holder := dispatcher.workers[id]
	for _, report := range reports {
		if call := dispatcher.heldCalls.findCall(holder, CallID(report.GetCallId())); call != nil {
			dispatcher.preloadSum += int64(call.state) + report.GetLatencyMicroseconds()
		}
	}
}
