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
	if call := run.agents[agent].calls; call != nil && call.state.isHeld() && !run.effects.areDeferred {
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

// preloadCallReports precedes the finishCall of each of items, which are ordered by run.
func preloadCallReports(items []callReport, index int) {
	cpucache.RunAhead(items, index,
		func(item *callReport) {
			cpucache.Load(item.call)
			cpucache.Load(item.report)
			cpucache.LoadWhole(item.firstOfRun)
		},
		func(item *callReport) {
			item.call.preloadAgent()
			cpucache.LoadWhole(item.call.worker)
			item.call.measurement.Preload()
			if run := item.firstOfRun; run != nil {
				cpucache.Load(run.routes)
				cpucache.Load(run.ledger)
				run.ready.PreloadReport()
			}
		},
		func(item *callReport) {
			cpucache.LoadSlice(item.call.worker.waiting[:min(1, len(item.call.worker.waiting))])
			if run := item.firstOfRun; run != nil {
				run.routes.PreloadRoutes()
				cpucache.Load(run.model)
				cpucache.Load(run.ledger.GetEntry())
			}
		},
		func(item *callReport) {
			cpucache.Load(item.getNextCall())
			item.call.preloadRoute()
			if run := item.firstOfRun; run != nil {
				cpucache.Load(run.ledger.GetEntry().GetSpec())
			}
		},
		func(item *callReport) {
			if next := item.getNextCall(); next != nil {
				cpucache.Load(&next.run.routes)
			}
		},
		func(item *callReport) {
			if next := item.getNextCall(); next != nil {
				cpucache.Load(next.run.routes)
			}
		},
		func(item *callReport) {
			if next := item.getNextCall(); next != nil {
				next.run.routes.PreloadRoutes()
			}
		},
		func(item *callReport) { item.getNextCall().preloadRoute() })
}

// getNextCall returns the waiting call that the report would start now, or nil.
func (item *callReport) getNextCall() *call {
	if waiting := item.call.worker.waiting; len(waiting) > 0 {
		return waiting[0]
	}
	return nil
}

// preloadRoute accepts nil, and the call of a run that has ended.
func (call *call) preloadRoute() {
	if call != nil && call.run != nil {
		call.run.routes.PreloadRoute(call.endpoint)
	}
}

// preloadRemoval is the first stage of removeCall.
func (index *callIndex) preloadRemoval(removed *call) {
	cpucache.Load(index.getBucket(removed.id))
	cpucache.Load(&removed.worker.calls)
}

// preloadRemoval is the second stage of removeCall.
func (worker *worker) preloadRemoval(removed *call) {
	cpucache.Load(&worker.calls[removed.indexInWorker])
	cpucache.Load(&worker.calls[len(worker.calls)-1].indexInWorker)
}
