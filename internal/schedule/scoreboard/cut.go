package scoreboard

import "outstep/internal/world"

// FindMissingDependency returns a saved step and a laggard whose unsaved step it may
// have read. found is false exactly if the saved steps form a consistent cut.
//
// A step is saved only after its release, and a released step stays released while
// clocks only grow: a laggard's distance bound cannot fall, nor the cutoff rise. So
// a saved step that is blocked now proves that steps were lost. Conversely, if no
// saved step is blocked, no lost step can have been part of a saved step's input.
func (board *Scoreboard) FindMissingDependency() (dependent world.AgentStep, laggard world.AgentIndex, found bool) {
	// A saved step may depend on idle steps that were only derived.
	board.checkAgents()
	// A laggard that is out of an agent's reach at step t is also out of it at t-1: the
	// agent was at most MaxSpeed closer, and the reach is MaxSpeed shorter. So the steps
	// are visited downward, and most agents need a single search.
	isOutOfReach := make([]bool, len(board.agents))
	for step := board.GetHighestClock() - 1; step > board.lowestClock; step-- {
		for state := range board.getLayer(step).states.yieldEntries {
			if isOutOfReach[state.agent] {
				continue
			}
			status := &board.agents[state.agent]
			if status.clock == step || status.independentSteps>>(status.clock-step-1)&1 == 1 {
				continue
			}
			if !board.hasLaggardInReach(state) {
				isOutOfReach[state.agent] = true
			} else if blocker := board.findBlockerOfState(state); blocker != noAgent {
				return world.AgentStep{Agent: state.agent, Step: step + 1}, blocker, true
			}
		}
	}
	return world.AgentStep{}, noAgent, false
}

// hasLaggardInReach ignores MaxNeighbors.
func (board *Scoreboard) hasLaggardInReach(state entry) bool {
	search := board.newBlockerSearch(state)
	search.visitLaggard = func(world.AgentIndex) bool { return false }
	return search.visit(&board.frontier.root, board.frontier.getRootSquare(search.center))
}
