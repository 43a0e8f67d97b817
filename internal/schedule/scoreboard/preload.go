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

// PreloadPath follows PreloadHistory.
func (board *Scoreboard) PreloadPath(agent world.AgentIndex) {
	if path := board.agents[agent].idlePath; path != nil {
		cpucache.LoadSlice(*path)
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

// preloadReleases preloads the agents of the first block of releases, which are not validated yet.
func (board *Scoreboard) preloadReleases(releases []int32) {
	const headerLength = 4 // It begins with the agent and ends with the neighbor count.
	for count := 0; count < cpucache.BlockLength && len(releases) >= headerLength; count++ {
		if agent := releases[0]; uint(agent) < uint(len(board.agents)) {
			board.PreloadAgent(world.AgentIndex(agent))
		}
		neighbors := releases[headerLength:]
		releases = neighbors[min(uint(releases[headerLength-1]), uint(len(neighbors))):]
	}
}
