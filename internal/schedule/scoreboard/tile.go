package scoreboard

import (
	"cmp"
	"math"
	"slices"

	"outstep/internal/world"
)

// Work proceeds in fork-join phases. A tile is a subtree of the frontier with the pending agents in its area.
// Tiles are drawn anew for each batch, by splitting every node that has too large a share of it, so they follow
// the load, and nothing is handed over when an agent crosses a border. A phase is of one of two kinds:
//
//   - In a search phase, a tile reads the whole index and any history, and nothing writes to them. So a tile
//     needs no halo, and no agent is unknown to it.
//   - In an update phase, a tile writes its own subtree and its own agents, and reads no other tile's.
//
// Whatever concerns another tile or the whole run goes to the tile's output lists, which are merged in tile order.
// Results therefore depend on neither the Executor nor its timing.

const (
	// DefaultWorkLimit is an Execution.WorkLimit that takes one core a few milliseconds.
	DefaultWorkLimit = 1 << 19
	// Work is counted in scanned index entries. These are the equivalents of other operations.
	workPerCheck, workPerMove, workPerInsertion, workPerResult = 64, 32, 128, 256
	workPerFollowedAgent                                       = 4

	defaultMinSplitLoad = 96
	// No tile has more than 1/minTileCount of a large batch.
	minTileCount = 16
)

// Executor calls runTask once for each index below taskCount, in any order or concurrently, and then returns.
type Executor func(taskCount int, runTask func(index int))

// Run uses the calling goroutine if execute is nil.
func (execute Executor) Run(taskCount int, runTask func(index int)) {
	if execute != nil && taskCount > 1 {
		execute(taskCount, runTask)
		return
	}
	for index := range taskCount {
		runTask(index)
	}
}

// Execution says how a scoreboard divides its work. It affects when and in which order steps are
// released, but not which. With the zero value, each method does all its work on the calling goroutine.
type Execution struct {
	Executor Executor
	// MinSplitLoad is the least number of pending agents for which a tile splits. 0 selects a default.
	MinSplitLoad int
	// WorkLimit, unless 0, bounds the work of one DrainReady or DrainIdleSteps.
	// HasWork and HasRequestedSteps report whether any remains.
	WorkLimit int
}

// SelectExecutor returns nil for a batch that is too small to repay a fork.
func (execution *Execution) SelectExecutor(agentCount int) Executor {
	if agentCount < execution.getSplitLoad(agentCount) {
		return nil
	}
	return execution.Executor
}

// RunRanges divides the indexes of a batch into ranges of about a tile's load, and calls runRange for each.
func (execution *Execution) RunRanges(agentCount int, runRange func(first, end int)) {
	length := execution.getSplitLoad(agentCount) / 2
	execution.SelectExecutor(agentCount).Run((agentCount+length-1)/length, func(index int) {
		runRange(index*length, min((index+1)*length, agentCount))
	})
}

func (execution *Execution) getSplitLoad(agentCount int) int {
	return max(cmp.Or(execution.MinSplitLoad, defaultMinSplitLoad), agentCount/minTileCount, 2)
}

type tiling struct {
	execution Execution
	// tiles has those of the current batch. Its capacity holds earlier ones for their buffers.
	tiles []*tile
	// batch and partitionBuffer are scratch space.
	batch, partitionBuffer []location
	// totalWork counts the work of all checks. It also seeds the traversal order of blocker searches.
	totalWork int
}

func newTiling(execution Execution) tiling {
	execution.WorkLimit = cmp.Or(execution.WorkLimit, math.MaxInt)
	return tiling{execution: execution}
}

// getResultLimit returns the number of agents that one call may hand to the caller.
func (tiling *tiling) getResultLimit() int { return max(1, tiling.execution.WorkLimit/workPerResult) }

type tile struct {
	searcher
	root  *node
	level int32 // of root, at least 0
	// anchor is any position in the tile.
	anchor  world.Position
	pending []location
	// workLimit is the work after which checks are left for a later round.
	workLimit int

	// The output of search phases.
	ready          []location
	crossTileWaits []wait
	neededSaves    []world.AgentIndex
	parked         []world.AgentIndex
	// The output of update phases.
	derivations []derivation
	// outsideEntries belong to agents that have moved out of the tile.
	outsideEntries []entry
	// The output of both.
	unchecked  []location
	unarchived []world.AgentIndex
}

func (tile *tile) contains(position world.Position) bool {
	return isInSameSquare(tile.anchor, position, tile.level)
}

// splitIntoTiles reorders batch and divides it among new tiles. The frontier then needs a refresh.
func (board *Scoreboard) splitIntoTiles(batch []location) {
	board.tiles = board.tiles[:0]
	if length := len(board.partitionBuffer); length < len(batch) {
		// Unlike make, slices.Grow clears memory without preemption, which would hold up a garbage collection.
		board.partitionBuffer = make([]location, max(len(batch), length*5/4))
	}
	board.splitNode(&board.frontier.root, board.frontier.level, batch, board.execution.getSplitLoad(len(batch)))
}

func (board *Scoreboard) splitNode(current *node, level int32, pending []location, splitLoad int) {
	if len(pending) == 0 {
		return
	}
	if len(pending) < splitLoad || level == 0 {
		board.addTile(current, level, pending)
		return
	}
	current.isDirty = true
	if current.children == nil {
		current.split(level)
	}
	for quadrant, count := range sortByQuadrant(pending, board.partitionBuffer[:len(pending)], level) {
		board.splitNode(&current.children[quadrant], level-1, pending[:count], splitLoad)
		pending = pending[count:]
	}
}

// sortByQuadrant is a stable counting sort.
func sortByQuadrant(items, buffer []location, level int32) (counts [4]int) {
	for index := range items {
		counts[getQuadrant(items[index].Position, noAgent, level)&3]++
	}
	if slices.Contains(counts[:], len(items)) {
		return counts
	}
	offsets := [4]int{0, counts[0], counts[0] + counts[1], len(items) - counts[3]}
	for _, item := range items {
		offset := &offsets[getQuadrant(item.Position, noAgent, level)&3]
		buffer[*offset] = item
		*offset++
	}
	copy(items, buffer)
	return counts
}

func (board *Scoreboard) addTile(root *node, level int32, pending []location) {
	index := len(board.tiles)
	board.tiles = slices.Grow(board.tiles, 1)[:index+1]
	if board.tiles[index] == nil {
		board.tiles[index] = &tile{searcher: searcher{board: board}}
	}
	added := board.tiles[index]
	added.root, added.level, added.anchor, added.pending, added.work = root, level, pending[0].Position, pending, 0
}

func (board *Scoreboard) runPhase(runTile func(*tile)) {
	if len(board.tiles) == 1 {
		runTile(board.tiles[0]) // without allocating a closure
		return
	}
	board.execution.Executor.Run(len(board.tiles), func(index int) { runTile(board.tiles[index]) })
}

// takeAll empties a list. The result is valid until the next append.
func takeAll[Item any](list *[]Item) []Item {
	items := *list
	*list = items[:0]
	return items
}
