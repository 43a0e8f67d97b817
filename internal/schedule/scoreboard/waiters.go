package scoreboard

import "outstep/internal/world"

// During a phase, a list of waiters and the links in its members belong to the tile that contains the blocker.
// A member's own tile does not touch those links, because an agent that waits is neither checked nor advanced.

type waitReason uint8

const (
	notWaiting     waitReason = iota
	waitForAdvance            // of a laggard
	waitForSave               // of a derived state in the waiter's input
	waitForInbox              // of a parked agent, which is in no list (guesses.go)
)

type wait struct {
	waiter, blocker world.AgentIndex
	reason          waitReason
}

func (tile *tile) addWait(added wait) {
	if tile.contains(tile.board.GetState(added.blocker).Position) {
		tile.board.linkWaiter(added)
	} else {
		tile.crossTileWaits = append(tile.crossTileWaits, added)
	}
}

func (board *Scoreboard) linkWaiter(added wait) {
	status, next := &board.agents[added.waiter], board.agents[added.blocker].firstWaiter
	status.waitReason, status.blocker = added.reason, added.blocker
	status.previousWaiter, status.nextWaiter = noAgent, next
	if next != noAgent {
		board.agents[next].previousWaiter = added.waiter
	}
	board.agents[added.blocker].firstWaiter = added.waiter
}

// unlinkWaiter ends the agent's wait, if it has one.
func (board *Scoreboard) unlinkWaiter(agent world.AgentIndex) {
	status := &board.agents[agent]
	if status.waitReason == notWaiting || status.waitReason == waitForInbox {
		status.waitReason = notWaiting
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

func (tile *tile) requeueWaiters(blocker world.AgentIndex) {
	agents := tile.board.agents
	for waiter := agents[blocker].firstWaiter; waiter != noAgent; waiter = agents[waiter].nextWaiter {
		agents[waiter].waitReason = notWaiting
		tile.unchecked = append(tile.unchecked, tile.board.getLocation(waiter))
	}
	agents[blocker].firstWaiter = noAgent
}

func (tile *tile) requeueSaveWaiters(blocker world.AgentIndex) {
	agents := tile.board.agents
	for waiter := agents[blocker].firstWaiter; waiter != noAgent; waiter = agents[waiter].nextWaiter {
		if agents[waiter].waitReason == waitForSave {
			tile.board.unlinkWaiter(waiter)
			tile.unchecked = append(tile.unchecked, tile.board.getLocation(waiter))
		}
	}
}
