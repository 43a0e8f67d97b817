package scoreboard

import "outstep/internal/world"

type waitReason uint8

const (
	notWaiting     waitReason = iota
	waitForAdvance            // of a laggard
	waitForSave               // of a derived state in the waiter's input
)

func (board *Scoreboard) linkWaiter(waiter, blocker world.AgentIndex, reason waitReason) {
	status, next := &board.agents[waiter], board.agents[blocker].firstWaiter
	status.waitReason, status.blocker = reason, blocker
	status.previousWaiter, status.nextWaiter = noAgent, next
	if next != noAgent {
		board.agents[next].previousWaiter = waiter
	}
	board.agents[blocker].firstWaiter = waiter
}

// unlinkWaiter ends the agent's wait, if it has one.
func (board *Scoreboard) unlinkWaiter(agent world.AgentIndex) {
	status := &board.agents[agent]
	if status.waitReason == notWaiting {
		return
	}
	status.waitReason = notWaiting
	if status.previousWaiter == noAgent {
		board.agents[status.blocker].firstWaiter = status.nextWaiter
	} else {
		board.agents[status.previousWaiter].nextWaiter = status.nextWaiter
	}
	if status.nextWaiter != noAgent {
		board.agents[status.nextWaiter].previousWaiter = status.previousWaiter
	}
}

func (board *Scoreboard) uncheckWaiters(blocker world.AgentIndex) {
	agents := board.agents
	for waiter := agents[blocker].firstWaiter; waiter != noAgent; waiter = agents[waiter].nextWaiter {
		agents[waiter].waitReason = notWaiting
		board.enqueueCheck(board.getLocation(waiter))
	}
	agents[blocker].firstWaiter = noAgent
}

func (board *Scoreboard) uncheckSaveWaiters(blocker world.AgentIndex) {
	agents := board.agents
	for waiter := agents[blocker].firstWaiter; waiter != noAgent; waiter = agents[waiter].nextWaiter {
		if agents[waiter].waitReason == waitForSave {
			board.unlinkWaiter(waiter)
			board.enqueueCheck(board.getLocation(waiter))
		}
	}
}
