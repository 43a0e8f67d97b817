package scoreboard

import "outstep/internal/world"

// layer holds what belongs to one step.
type layer struct {
	// The numbers of agents whose clock and whose saved clock equal the step.
	clockCount, savedClockCount int
	archive                     archive
}

func (board *Scoreboard) getLayer(step world.Step) *layer {
	return &board.layers[step-board.lowestSavedClock+1]
}

// addLayers raises the highest clock to at least lastStep.
func (board *Scoreboard) addLayers(lastStep world.Step) {
	for step := board.GetHighestClock() + 1; step <= lastStep; step++ {
		board.layers = append(board.layers, layer{archive: board.getLayer(step - 1).archive.createNext(step)})
	}
}

// countAgents accounts for agents that have no derived step. A negative count removes them.
func (board *Scoreboard) countAgents(clock world.Step, count int) {
	board.addLayers(clock)
	board.getLayer(clock).clockCount += count
	board.getLayer(clock).savedClockCount += count
	board.raiseLowestClock()
	board.raiseLowestSavedClock()
}

// moveClock accounts for one agent's advance.
func (board *Scoreboard) moveClock(from, to world.Step) {
	board.addLayers(to)
	board.getLayer(from).clockCount--
	board.getLayer(to).clockCount++
	board.unsavedStepCount += int(to - from)
	board.raiseLowestClock()
}

func (board *Scoreboard) setSavedClock(status *agentStatus, step world.Step) {
	board.getLayer(status.savedClock).savedClockCount--
	board.getLayer(step).savedClockCount++
	board.unsavedStepCount -= int(step - status.savedClock)
	board.untrimmedStepCount++
	status.savedClock, status.requestedClock = step, max(status.requestedClock, step)
	board.raiseLowestSavedClock()
}

// raiseLowestClock stops at the highest clock if no agent is living.
func (board *Scoreboard) raiseLowestClock() {
	for board.getLayer(board.lowestClock).clockCount == 0 && board.lowestClock < board.GetHighestClock() {
		board.lowestClock++
	}
}

func (board *Scoreboard) raiseLowestSavedClock() {
	for board.getLayer(board.lowestSavedClock).savedClockCount == 0 &&
		board.lowestSavedClock < board.GetHighestClock() {
		board.vacateIndexes(board.GetReuseStep())
		board.layers[0], board.layers = layer{}, board.layers[1:]
		board.lowestSavedClock++
		delete(board.dueMessages, board.lowestSavedClock)
		board.unchecked.dropFirstStep()
		board.travelers.dropFirstStep()
		board.ready.dropFirstStep()
		board.deferred.dropFirstStep()
		board.unparkAgents()
	}
}
