package scoreboard

import (
	"outstep/internal/cpucache"
	"outstep/internal/world"
)

// The methods of this file are stages for cpucache.RunAhead. They change nothing.

// A longer list belongs to a crowd, whose agents are cached.
const maxPreloadedNeighborCount = 32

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

// PreloadNeighborList follows PreloadAgent, for AppendNeighbors.
func (board *Scoreboard) PreloadNeighborList(agent world.AgentIndex) {
	if board.lists != nil {
		cpucache.LoadSlice(board.lists[agent])
	}
}

// PreloadNeighbors follows PreloadNeighborList.
func (board *Scoreboard) PreloadNeighbors(agent world.AgentIndex) {
	if board.lists == nil {
		return
	}
	if list := board.lists[agent]; 0 < len(list) && list[0] <= maxPreloadedNeighborCount {
		for _, neighbor := range list[1:] {
			cpucache.Load(&board.agents[neighbor].states)
		}
	}
}

// preloadReleases precedes the release at index, with which releases begins. They are not validated yet.
func (board *Scoreboard) preloadReleases(releases []int32, index int) {
	const headerLength = 4 // It begins with the agent and ends with the neighbor count.
	if index%cpucache.BlockLength != 0 {
		return
	}
	for count := 0; count < cpucache.BlockLength && len(releases) >= headerLength; count++ {
		if agent := releases[0]; uint(agent) < uint(len(board.agents)) {
			board.PreloadAgent(world.AgentIndex(agent))
		}
		neighbors := releases[headerLength:]
		releases = neighbors[min(uint(releases[headerLength-1]), uint(len(neighbors))):]
	}
}

// preloadIdleSaves is preloadReleases for pairs of an agent and a step.
func (board *Scoreboard) preloadIdleSaves(saves []int32, index int) {
	if index%cpucache.BlockLength != 0 {
		return
	}
	for offset := 0; offset < min(len(saves), 2*cpucache.BlockLength); offset += 2 {
		if agent := saves[offset]; uint(agent) < uint(len(board.agents)) {
			cpucache.Load(&board.agents[agent])
		}
	}
}
