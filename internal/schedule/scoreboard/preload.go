package scoreboard

import (
	"outstep/internal/cpucache"
	"outstep/internal/world"
)

// The methods of this file are stages for cpucache.RunAhead. They change nothing.

// PreloadAgent is the first stage of any use of the agent.
func (board *Scoreboard) PreloadAgent(agent world.AgentIndex) {
	cpucache.Load(&board.agents[agent])
	if board.lists != nil {
		cpucache.Load(&board.lists[agent])
	}
}

// PreloadHistory follows PreloadAgent, for Advance and AdvanceIdle.
func (board *Scoreboard) PreloadHistory(agent world.AgentIndex) {
	cpucache.Load(board.agents[agent].older)
	cpucache.Load(board.agents[agent].idlePath)
}

// PreloadHistoryElements follows PreloadHistory.
func (board *Scoreboard) PreloadHistoryElements(agent world.AgentIndex) {
	status := &board.agents[agent]
	if status.idlePath != nil {
		cpucache.LoadSlice(*status.idlePath)
	}
	if status.older != nil && len(*status.older) > 1 {
		older := *status.older
		cpucache.Load(&older[1]) // for trim
		cpucache.Load(&older[len(older)-1])
	}
}

// preloadReported precedes the item at index, with which numbers begins. Each
// item has itemLength numbers, of which the first is an agent that is not validated yet.
func (board *Scoreboard) preloadReported(numbers []int32, itemLength, index int) {
	if index%cpucache.BlockLength != 0 {
		return
	}
	for offset := 0; offset < min(len(numbers), itemLength*cpucache.BlockLength); offset += itemLength {
		switch agent := numbers[offset]; {
		case uint(agent) >= uint(len(board.agents)):
		case itemLength == numbersPerRelease:
			board.PreloadAgent(world.AgentIndex(agent))
		default:
			cpucache.Load(&board.agents[agent])
		}
	}
}
