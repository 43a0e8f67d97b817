package dispatch

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// PreparedLoad is the part of a load whose cost grows with the number of agents.
type PreparedLoad struct {
	board          *scoreboard.Scoreboard
	agents         []agentState
	savedStepCount int64
}

// PrepareLoad needs no dispatcher, so it can run beside one. DrainReady must not have been called
// on board, whose clocks may differ. The result is its only owner.
func PrepareLoad(spec *pb.RunSpec, board *scoreboard.Scoreboard) PreparedLoad {
	prepared := PreparedLoad{board: board, agents: make([]agentState, board.CountIndexes())}
	for agent := range world.AgentIndex(len(prepared.agents)) {
		if board.IsLiving(agent) {
			prepared.savedStepCount += int64(board.GetSavedClock(agent)) - int64(spec.GetFirstStep())
		}
		prepared.agents[agent].IsReleased = false // so that the page faults occur outside the dispatcher
	}
	return prepared
}

// Load is PrepareLoad and FinishLoad.
func (run *Run) Load(board *scoreboard.Scoreboard) {
	run.FinishLoad(PrepareLoad(&pb.RunSpec{AgentCount: run.agentCount, FirstStep: int32(run.firstStep)}, board))
}

// FinishLoad takes over the scoreboard. Its cost depends on the number of calls.
func (run *Run) FinishLoad(prepared PreparedLoad) {
	run.activate()
	run.board, run.rules, run.savedStepCount = prepared.board, prepared.board.GetRules(), prepared.savedStepCount
	run.lastStep = run.board.GetLastStep()
	run.stepCapState = stepCapState{}
	run.ready.SetBoard(run.board)
	if run.agents == nil {
		run.agents = prepared.agents
	}
	if run.hasBirths {
		run.agentCount = int32(run.board.CountLiving())
		run.ReserveAgents(max(len(run.agents), len(prepared.agents)))
	}
	run.discardLostInputs()
	for _, agent := range run.listAgentsWithCalls() {
		run.settleCalls(agent)
	}
}

// acceptAnnouncedAgent reports whether the run has an agent of this index, which may be used even before the load.
func (run *Run) acceptAnnouncedAgent(agent world.AgentIndex) bool {
	if run.agents == nil {
		run.agents = make([]agentState, run.agentCount)
	}
	if run.hasBirths && agent < world.MaxAgentCount {
		run.ReserveAgents(int(agent) + 1)
	}
	return 0 <= agent && int(agent) < len(run.agents)
}

// listAgentsWithCalls returns, in order, the agents that have an attached call.
func (run *Run) listAgentsWithCalls() (agents []world.AgentIndex) {
	if run.callCounts.attached == 0 {
		return nil
	}
	for call := range run.disconnectedCalls {
		agents = append(agents, call.Agent)
	}
	for _, call := range run.calls {
		if call.state.isAttached() {
			agents = append(agents, call.Agent)
		}
	}
	slices.Sort(agents)
	return slices.Compact(agents)
}
