package dispatch

import (
	"outstep/internal/cpucache"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// The state of an agent or a call has left the CPU caches by its next event. The methods of this file
// load it while earlier events of the same batch are processed (see cpucache.RunAhead). They affect no decision.

// PreloadAgent is the first stage of any use of the agent. It requires Load.
func (run *Run) PreloadAgent(agent world.AgentIndex) {
	cpucache.Load(&run.agents[agent])
	run.board.PreloadAgent(agent)
}

// PreloadAdvance follows PreloadAgent, for Advance and AdvanceIdle.
func (run *Run) PreloadAdvance(agent world.AgentIndex) {
	cpucache.Load(run.agents[agent].calls)
	run.board.PreloadHistory(agent)
}

// PreloadSettlement follows PreloadAdvance.
func (run *Run) PreloadSettlement(agent world.AgentIndex) {
	run.board.PreloadHistoryElements(agent)
	if call := run.agents[agent].calls; call != nil && call.state.isHeld() {
		cpucache.Load(run.dispatcher.heldCalls.getBucket(call.id))
		cpucache.Load(&call.worker.calls[call.indexInWorker])
	}
}

func (run *Run) preloadAgents(agents []world.AgentIndex, index int) {
	cpucache.RunAhead(agents, index, func(agent *world.AgentIndex) { run.PreloadAgent(*agent) })
}

// PreloadReports precedes the FinishCall of each of a worker's reports.
func (dispatcher *Dispatcher) PreloadReports(id WorkerID, reports []*pb.CallReport, index int) {
	held := &dispatcher.heldCalls
	if index%cpucache.BlockLength != 0 || held.count == 0 || dispatcher.workers[id] == nil {
		return
	}
	cpucache.RunAhead(reports, index,
		func(report **pb.CallReport) { cpucache.Load(*report) },
		func(report **pb.CallReport) { cpucache.Load(held.getBucket(CallID((*report).GetCallId()))) },
		func(report **pb.CallReport) { cpucache.Load(*held.getBucket(CallID((*report).GetCallId()))) },
		func(report **pb.CallReport) { (*held.getBucket(CallID((*report).GetCallId()))).preloadAgent() })
	// Each report starts a waiting call.
	waiting := dispatcher.workers[id].waiting
	for _, started := range waiting[:min(len(waiting), len(reports)-index, cpucache.BlockLength)] {
		cpucache.Load(started)
	}
}

// preloadAgent accepts nil, and the call of a run that has ended.
func (call *call) preloadAgent() {
	if call != nil && call.run != nil && int(call.Agent) < len(call.run.agents) {
		cpucache.Load(&call.run.agents[call.Agent])
	}
}
