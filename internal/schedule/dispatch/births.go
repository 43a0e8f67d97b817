package dispatch

import (
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// In a run with births, agentCount and savedStepCount cover only the living agents, as if each had existed from the
// run's first step. So the estimates of the remaining work assume that the population stays as it is.

// ReserveAgents makes every index below count valid, in a run with births.
func (run *Run) ReserveAgents(count int) {
	run.agents = scoreboard.Extend(run.agents, count)
	if run.board != nil {
		run.board.ReserveIndexes(count)
	}
	predictor := run.getPredictor()
	predictor.neighborIndexes = scoreboard.Extend(predictor.neighborIndexes, count)
	if predictor.motionModel != nil {
		predictor.motionModel.motions = scoreboard.Extend(predictor.motionModel.motions, count)
	}
	run.reuse.withheldSteps = scoreboard.Extend(run.reuse.withheldSteps, count)
}

// IsLiving reports whether the index holds an agent that is not removed.
func (run *Run) IsLiving(agent world.AgentIndex) bool { return run.board.IsLiving(agent) }

// AddChild is scoreboard.Scoreboard.AddChild. The index must be reserved.
func (run *Run) AddChild(first world.AgentStep, id string, state world.State) bool {
	run.activate()
	if !run.board.AddChild(first, id, state) {
		return false
	}
	run.resetAgent(first.Agent)
	run.agentCount++
	run.savedStepCount += int64(first.Step - run.firstStep)
	return true
}

// RemoveAgent is scoreboard.Scoreboard.RemoveAgent.
func (run *Run) RemoveAgent(agent world.AgentIndex) {
	run.board.RemoveAgent(agent)
	run.resetAgent(agent)
	run.agentCount--
	run.savedStepCount -= int64(run.board.GetClock(agent) - run.firstStep)
}

// resetAgent cancels the calls of the index. Only a worker that outlived a rollback can have announced one.
func (run *Run) resetAgent(agent world.AgentIndex) {
	for call := range run.listCalls(agent) {
		run.cancelCall(call)
	}
	run.agents[agent] = agentState{}
	if model := run.getPredictor().motionModel; model != nil {
		model.motions[agent] = motion{}
	}
}

func (run *Run) getPredictor() *predictor {
	return run.speculation.speculators[kindPrediction-kindHedge].(*predictor)
}

// countAgents returns the number of living agents, or 0 before the load.
func (run *Run) countAgents() int { return min(int(run.agentCount), len(run.agents)) }

// MarkUndecided reports that the call's result names a child that an unsaved step may spawn, and waits for that step.
func (dispatcher *Dispatcher) MarkUndecided(id WorkerID, callID CallID) {
	if call := dispatcher.findCall(id, callID); call != nil && call.run != nil {
		dispatcher.countCall(call, -1)
		call.isUndecided = true
		dispatcher.countCall(call, 1)
		call.run.activate()
	}
}

// countEndingCalls returns the calls in flight that end even if no other call starts.
func (run *Run) countEndingCalls() int { return run.countCallsInFlight() - run.callCounts.undecided }

// abandonBlockingResults ends a deadlock: a budget that is not spent reserves so much for the undecided results that
// it admits no call that would decide them. Their cost then becomes known. It waits for delayed retries,
// since one may be that call.
func (run *Run) abandonBlockingResults() {
	count := run.callCounts.undecided
	if count == 0 || run.countEndingCalls() > 0 || !run.isRunning() ||
		run.ready.Len() == 0 || len(run.retries.delayedAgents) > 0 || run.ledger.AdmitsCall(count) {
		return
	}
	for agent := range world.AgentIndex(len(run.agents)) {
		for call := range run.listCalls(agent) {
			if call.isUndecided && call.state == callSucceeded && call.kind == kindOrdinary {
				run.dispatcher.pending.Cancels = append(run.dispatcher.pending.Cancels, call.getAssignment())
				run.cancelCall(call)
				run.enqueueStep(agent)
			}
		}
	}
}
