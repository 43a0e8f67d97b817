package scoreboard

import (
	"slices"

	"outstep/internal/world"
)

// HaloSet is the alternative to tile.go: fixed tiles that share no memory. Each has a private Scoreboard of its own
// area and a halo of Radius + MaxSkew*MaxSpeed, so a batch needs a single fork. It supports neither idle periods
// nor MaxNeighbors, and an agent may advance once between two calls of DrainReady.
type HaloSet struct {
	config      Config
	tiles       []*haloTile
	splits      []int32 // a k-d tree as a heap, whose leaves are the tiles
	agents      []haloAgent
	clockCounts []int // by step
	lowestClock world.Step
	// copyCount counts the steps that tiles have received.
	copyCount int
}

type haloAgent struct {
	position world.Position
	clock    world.Step
}

type haloStep struct {
	world.AgentStep
	state     world.State
	isLeaving bool
}

type haloTile struct {
	board *Scoreboard
	// localIndexes has noAgent for the agents outside the halo.
	localIndexes, globalIndexes []world.AgentIndex
	// slowest stands for the agents of other tiles in the skew limit.
	slowest agentStatus
	inbox   []haloStep
	ready   []world.AgentIndex
}

// NewHaloSet divides the agents equally among tileCount tiles, a power of 2.
func NewHaloSet(config Config, states []world.State, tileCount int) *HaloSet {
	set := &HaloSet{
		config: config, splits: make([]int32, tileCount), clockCounts: make([]int, config.LastStep+1),
		lowestClock: config.FirstStep,
	}
	set.clockCounts[config.FirstStep] = len(states)
	for _, state := range states {
		set.agents = append(set.agents, haloAgent{state.Position, config.FirstStep})
	}
	set.selectSplits(1, 0, slices.Clone(set.agents))
	localStates := make([][]world.State, tileCount)
	for range tileCount {
		set.tiles = append(set.tiles, &haloTile{localIndexes: slices.Repeat([]world.AgentIndex{noAgent}, len(states))})
	}
	for agent, state := range states {
		for _, index := range set.appendTiles(nil, state.Position, set.getHalo(), 1, 0) {
			set.tiles[index].addIndex(world.AgentIndex(agent))
			localStates[index] = append(localStates[index], state)
		}
	}
	config.Execution = Execution{MinSplitLoad: world.MaxAgentCount}
	for index, tile := range set.tiles {
		tile.board, tile.slowest.savedClock = New(config, localStates[index]), config.FirstStep
		tile.board.isOwned = func(position world.Position) bool { return set.findOwner(position) == index }
		tile.countAgent(config.FirstStep, 1)
		tile.board.prepareSearches()
	}
	return set
}

func getCoordinate(position world.Position, axis int) int32 {
	return [2]int32{position.X, position.Y}[axis]
}

func (set *HaloSet) getHalo() int64 { return set.config.Rules.GetReach(set.config.Rules.MaxSkew) }

func (set *HaloSet) selectSplits(index, axis int, agents []haloAgent) {
	if index < len(set.splits) {
		slices.SortFunc(agents, func(a, b haloAgent) int {
			return int(getCoordinate(a.position, axis) - getCoordinate(b.position, axis))
		})
		set.splits[index] = getCoordinate(agents[len(agents)/2].position, axis)
		set.selectSplits(2*index, 1-axis, agents[:len(agents)/2])
		set.selectSplits(2*index+1, 1-axis, agents[len(agents)/2:])
	}
}

func (set *HaloSet) appendTiles(buffer []int, position world.Position, margin int64, index, axis int) []int {
	if index >= len(set.splits) {
		return append(buffer, index-len(set.splits))
	}
	offset := int64(getCoordinate(position, axis) - set.splits[index])
	if offset < margin {
		buffer = set.appendTiles(buffer, position, margin, 2*index, 1-axis)
	}
	if offset >= -margin {
		buffer = set.appendTiles(buffer, position, margin, 2*index+1, 1-axis)
	}
	return buffer
}

func (set *HaloSet) findOwner(position world.Position) int {
	var buffer [1]int
	return set.appendTiles(buffer[:0], position, 0, 1, 0)[0]
}

// GetClock returns the agent's highest saved step.
func (set *HaloSet) GetClock(agent world.AgentIndex) world.Step { return set.agents[agent].clock }

// Advance routes a saved step to every tile that follows the agent before or after it.
func (set *HaloSet) Advance(agent world.AgentIndex, state world.State) {
	var buffers [2][16]int
	current := &set.agents[agent]
	before := set.appendTiles(buffers[0][:0], current.position, set.getHalo(), 1, 0)
	after := set.appendTiles(buffers[1][:0], state.Position, set.getHalo(), 1, 0)
	*current = haloAgent{state.Position, current.clock + 1}
	saved := world.AgentStep{Agent: agent, Step: current.clock}
	for _, index := range after {
		set.tiles[index].inbox = append(set.tiles[index].inbox, haloStep{saved, state, false})
	}
	for _, index := range before {
		if !slices.Contains(after, index) {
			set.tiles[index].inbox = append(set.tiles[index].inbox, haloStep{saved, state, true})
		}
	}
	set.copyCount += len(after)
	set.clockCounts[saved.Step]++
	if set.clockCounts[saved.Step-1]--; set.clockCounts[set.lowestClock] == 0 {
		set.lowestClock++
	}
}

// DrainReady appends the agents that their owners release.
func (set *HaloSet) DrainReady(buffer []world.AgentIndex) []world.AgentIndex {
	active := slices.DeleteFunc(slices.Clone(set.tiles), func(tile *haloTile) bool {
		return len(tile.inbox) == 0 && tile.slowest.savedClock == set.lowestClock && tile.board.IsSettled()
	})
	set.config.Execution.Executor.Run(len(active), func(index int) { active[index].applyInbox(set.lowestClock) })
	for _, tile := range active {
		buffer = append(buffer, tile.ready...)
	}
	return buffer
}

// AppendNeighbors appends the input of a ready agent.
func (set *HaloSet) AppendNeighbors(buffer []world.Neighbor, agent world.AgentIndex) []world.Neighbor {
	tile, offset := set.tiles[set.findOwner(set.agents[agent].position)], len(buffer)
	buffer = tile.board.AppendNeighbors(buffer, tile.localIndexes[agent])
	for index := offset; index < len(buffer); index++ {
		buffer[index].Agent = tile.globalIndexes[buffer[index].Agent]
	}
	return buffer
}

func (tile *haloTile) applyInbox(lowestClock world.Step) {
	board := tile.board
	for _, saved := range tile.inbox {
		if local := tile.localIndexes[saved.Agent]; local != noAgent {
			board.markOutdated(local) // The cache misses of this short loop overlap.
		}
	}
	for _, saved := range tile.inbox {
		if local := tile.localIndexes[saved.Agent]; local != noAgent {
			board.Advance(local, saved.state)
		} else {
			tile.addAgent(saved)
		}
	}
	board.updateFrontier()
	for _, saved := range takeAll(&tile.inbox) {
		if saved.isLeaving {
			tile.removeAgent(saved)
		}
	}
	board.moveClock(tile.slowest.savedClock, lowestClock)
	board.setSavedClock(&tile.slowest, lowestClock)
	tile.ready = board.DrainReady(tile.ready[:0])
	for index, local := range tile.ready {
		tile.ready[index] = tile.globalIndexes[local]
	}
}

func (tile *haloTile) addIndex(agent world.AgentIndex) world.AgentIndex {
	tile.localIndexes[agent] = world.AgentIndex(len(tile.globalIndexes))
	tile.globalIndexes = append(tile.globalIndexes, agent)
	return tile.localIndexes[agent]
}

func (tile *haloTile) countAgent(clock world.Step, delta int) {
	for clock > tile.board.GetHighestClock() {
		tile.board.addLayer()
	}
	tile.board.getLayer(clock).clockCount += delta
	tile.board.getLayer(clock).savedClockCount += delta
}

func (tile *haloTile) addAgent(saved haloStep) {
	board, local := tile.board, tile.addIndex(saved.Agent)
	board.agents = append(board.agents, agentStatus{
		history: newHistory(saved.Step, saved.state), requestedClock: saved.Step, savedClock: saved.Step,
		clearStep: saved.Step, firstWaiter: noAgent,
	})
	tile.countAgent(saved.Step, 1)
	board.frontier.insert(new(board.buildEntry(local)))
}

func (tile *haloTile) removeAgent(saved haloStep) {
	frontier := &tile.board.frontier
	outside := entry{location: location{world.Position{X: world.MaxCoordinate}, tile.localIndexes[saved.Agent], 0}}
	frontier.root.replaceInLeaf(saved.state.Position, &outside, frontier.level)
	frontier.root.refresh()
	tile.countAgent(saved.Step, -1)
	tile.localIndexes[saved.Agent] = noAgent
}
