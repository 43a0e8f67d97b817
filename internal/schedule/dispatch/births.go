package dispatch

import (
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// In a run with births, agentCount and savedStepCount cover only the living agents, as if each had existed from the
// run's first step. So the estimates of the remaining work assume that the population stays as it is.

// minVacantStepCount is the least distance from an agent's last step to the first step of its index's next agent.
const minVacantStepCount = 3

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
	run.resetAgent(first)
	run.undecided.isOutdated = run.undecided.isOutdated || run.undecided.childIDs[id]
	run.agentCount++
	run.savedStepCount += int64(first.Step - run.firstStep)
	return true
}

// RemoveAgent is scoreboard.Scoreboard.RemoveAgent.
func (run *Run) RemoveAgent(agent world.AgentIndex) {
	run.board.RemoveAgent(agent)
	// No later agent of the index has a call for an earlier step.
	run.resetAgent(world.AgentStep{Agent: agent, Step: run.board.GetClock(agent) + minVacantStepCount})
	run.agentCount--
	run.savedStepCount -= int64(run.board.GetClock(agent) - run.firstStep)
}

// resetAgent cancels the calls of the index up to last.Step. A later one has outlived a rollback that lost its agent's
// birth. If that agent gets the index again, the call passes its recheck.
func (run *Run) resetAgent(last world.AgentStep) {
	agent := last.Agent
	for call := range run.listCalls(agent) {
		if call.Step <= last.Step {
			run.cancelCall(call)
		}
	}
	run.agents[agent] = agentState{calls: run.agents[agent].calls}
	if model := run.getPredictor().motionModel; model != nil {
		model.motions[agent] = motion{}
	}
}

func (run *Run) getPredictor() *predictor {
	return run.speculation.speculators[kindPrediction-kindHedge].(*predictor)
}

// countAgents returns the number of living agents, or 0 before the load.
func (run *Run) countAgents() int { return min(int(run.agentCount), len(run.agents)) }
