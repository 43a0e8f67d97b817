package scoreboard

import "outstep/internal/world"

// With a MessageDelay below Lookahead and MaxSkew, only its inbox is unknown one step above the skew limit. Such a step
// is *uncertain*. A scoreboard that allows guesses releases it if it is a call whatever that inbox holds. It derives no
// uncertain idle step: the agent is *parked* until a message wakes it or the step becomes certain. That blocks no call,
// since none reads a state above the skew limit.

type guessing struct {
	canGuess, allowsGuesses bool
	// parked has the parked agents, and those that have ceased to be since the lowest saved clock last rose.
	parked []world.AgentIndex
}

// CanGuess is Rules.AllowsGuesses for Config.Rules.
func (board *Scoreboard) CanGuess() bool { return board.canGuess }

// AllowGuesses makes DrainReady also return agents whose next step is uncertain. It requires CanGuess
// and HasIndex, and excludes Delegate from then on.
func (board *Scoreboard) AllowGuesses() { board.allowsGuesses = true }

// GetLastCertainStep returns the highest step whose inboxes the saved steps determine.
func (board *Scoreboard) GetLastCertainStep() world.Step {
	if board.rules.MessageDelay == 0 {
		return world.MaxStep
	}
	return board.lowestSavedClock + board.rules.MessageDelay
}

// getUncheckedClock returns the lowest clock at which no agent is checked.
func (board *Scoreboard) getUncheckedClock() world.Step {
	if board.allowsGuesses {
		return min(board.GetLastCertainStep()+1, board.stepCap)
	}
	return board.getThrottledClock()
}

// parkAgent replaces the derivation of an uncertain step.
func (tile *tile) parkAgent(agent world.AgentIndex) {
	tile.board.agents[agent].waitReason, tile.parked = waitForInbox, append(tile.parked, agent)
}

func (board *Scoreboard) unparkAgent(agent world.AgentIndex) {
	if status := &board.agents[agent]; status.waitReason == waitForInbox {
		status.waitReason = notWaiting
		board.enqueueChecks([]location{board.getLocation(agent)})
	}
}

// unparkAgents follows a rise of the lowest saved clock.
func (board *Scoreboard) unparkAgents() {
	for _, agent := range takeAll(&board.parked) {
		board.unparkAgent(agent)
	}
}
