package scoreboard

import (
	"math/bits"

	"outstep/internal/world"
)

// AppendNeighbors appends, in any order, the agent's neighbors at its clock among the agents that have reached
// that step. For a ready agent, these are its lockstep neighbors. From a DrainReady until the next change of the
// scoreboard, it may be called concurrently with itself, GetClock and GetState.
func (board *Scoreboard) AppendNeighbors(buffer []world.Neighbor, agent world.AgentIndex) []world.Neighbor {
	board.prepareSearches()
	search := neighborSearch{board: board, center: board.getLocation(agent), found: buffer, offset: len(buffer)}
	search.run()
	neighbors := search.found[len(buffer):]
	for index := range neighbors {
		neighbors[index].Public = board.agents[neighbors[index].Agent].findState(search.center.step).Public
	}
	return search.found
}

// searcher holds what one goroutine's searches write.
type searcher struct {
	board *Scoreboard
	// work is in the unit of Execution.WorkLimit.
	work      int
	neighbors []world.Neighbor
}

// findNeighbors returns the known neighbors of center without their public values, valid until the next search.
// It may omit those whose state has not changed since before minChangeStep, which must be 0 under MaxNeighbors.
func (searcher *searcher) findNeighbors(center location, minChangeStep world.Step) []world.Neighbor {
	search := neighborSearch{
		board: searcher.board, center: center, minChangeStep: minChangeStep, found: searcher.neighbors[:0],
	}
	search.run()
	searcher.work += search.scannedCount
	searcher.neighbors = search.found
	return search.found
}

// findCutoff returns the highest rank that a neighbor of center can have.
func (searcher *searcher) findCutoff(center location) rank {
	rules := &searcher.board.rules
	if rules.MaxNeighbors > 0 {
		if nearest := searcher.findNeighbors(center, 0); len(nearest) == rules.MaxNeighbors {
			return rank{rules.Metric.GetSquaredDistance(center.Position, nearest[0].Position), nearest[0].Agent}
		}
	}
	return getRadiusRank(rules)
}

// rank orders the agents around a center as MaxNeighbors does.
type rank struct {
	squaredDistance int64
	agent           world.AgentIndex
}

func getRadiusRank(rules *world.Rules) rank {
	return rank{rules.Radius * rules.Radius, world.MaxAgentCount}
}

func (a rank) isNearer(b rank) bool {
	return a.squaredDistance < b.squaredDistance || a.squaredDistance == b.squaredDistance && a.agent < b.agent
}

type neighborSearch struct {
	board         *Scoreboard
	center        location
	minChangeStep world.Step
	// found[offset:] has the neighbors. Under MaxNeighbors they form a binary max-heap by rank.
	found                []world.Neighbor
	offset, scannedCount int
	// A state is at most slack from its entry in the current tree.
	slack int64
	// cutoff is the highest rank of a neighbor, and entryCutoff that of its entry.
	cutoff, entryCutoff rank
	isInSegments        bool
}

func (search *neighborSearch) run() {
	board, step := search.board, search.center.step
	search.cutoff = getRadiusRank(&board.rules)
	if board.rules.MaxNeighbors == 0 && step < board.frontier.root.highestChangeStep {
		search.visitTree(&board.frontier, board.rules.MaxSpeed)
	} else {
		search.visitTree(&board.frontier, 0)
	}
	archive := &board.getLayer(step).archive
	if archive.points.root.covers(step) {
		search.visitTree(&archive.points, 0)
	}
	if search.isInSegments = true; archive.segments.root.covers(step) {
		search.visitTree(archive.segments, int64(step-archive.segments.root.lowestFirstStep)*board.rules.MaxSpeed)
	}
}

func (search *neighborSearch) visitTree(tree *quadtree, slack int64) {
	search.slack = slack
	search.setCutoff(search.cutoff)
	enclosing, area := tree.findEnclosingNode(search.center.Position, search.board.rules.Radius+slack)
	search.visit(enclosing, area, 0)
}

func (search *neighborSearch) setCutoff(cutoff rank) {
	if search.cutoff, search.entryCutoff = cutoff, cutoff; search.slack > 0 {
		reach := min(getRootCeiling(cutoff.squaredDistance)+search.slack, 2*world.MaxCoordinate)
		search.entryCutoff = rank{reach * reach, world.MaxAgentCount}
	}
}

// visit searches a node whose agent indexes are all at least firstAgent.
func (search *neighborSearch) visit(current *node, area square, firstAgent world.AgentIndex) {
	if !current.covers(search.center.step) || current.highestChangeStep < search.minChangeStep {
		return
	}
	if current.children == nil {
		if search.scannedCount += len(current.entries); search.isInSegments {
			search.scanSegments(current.entries)
		} else {
			search.scanStates(current.entries)
		}
		return
	}
	var squaredDistances [4]int64
	area.measureChildren(search.board.rules.Metric, &squaredDistances)
	first, pending := area.getNearestQuadrant(), 0
	for index := range 4 {
		pending |= getSignBit(squaredDistances[(first^index)&3]-search.entryCutoff.squaredDistance-1) << index
	}
	for ; pending != 0; pending &= pending - 1 {
		quadrant := (first ^ bits.TrailingZeros(uint(pending))) & 3
		childArea, childFirstAgent := area.getChild(quadrant), firstAgent
		if area.level <= 0 {
			childFirstAgent += world.AgentIndex(quadrant) << (agentIndexBits + 2*childArea.level)
		}
		if !search.entryCutoff.isNearer(rank{squaredDistances[quadrant], childFirstAgent}) {
			search.visit(&current.children[quadrant], childArea, childFirstAgent)
		}
	}
}

func (search *neighborSearch) scanStates(entries []entry) {
	metric, center, isLimited := search.board.rules.Metric, search.center, search.board.rules.MaxNeighbors > 0
	for index := range entries {
		other := &entries[index]
		position := other.getPosition(center.step)
		if metric.GetSquaredDistance(center.Position, position) > search.cutoff.squaredDistance ||
			!other.covers(center.step) || other.agent == center.agent || other.changeStep < search.minChangeStep {
			continue
		}
		if neighbor := (world.Neighbor{Agent: other.agent, State: world.State{Position: position}}); isLimited {
			search.offerNeighbor(neighbor)
		} else {
			search.found = append(search.found, neighbor)
		}
	}
}

func (search *neighborSearch) scanSegments(entries []entry) {
	board, center := search.board, search.center
	for index := range entries {
		other := &entries[index]
		if board.rules.Metric.GetSquaredDistance(center.Position, other.Position) > search.entryCutoff.squaredDistance ||
			!other.covers(center.step) || other.agent == center.agent {
			continue
		}
		if status := &board.agents[other.agent]; center.step < board.getFirstIndexedStep(status) {
			if state := status.findState(center.step); state != nil {
				search.offerNeighbor(world.Neighbor{Agent: other.agent, State: world.State{Position: state.Position}})
			}
		}
	}
}

func (search *neighborSearch) getRank(neighbor *world.Neighbor) rank {
	return rank{search.board.rules.Metric.GetSquaredDistance(search.center.Position, neighbor.Position), neighbor.Agent}
}

// offerNeighbor adds an agent if it is within the cutoff, evicting the farthest from a full heap.
func (search *neighborSearch) offerNeighbor(added world.Neighbor) {
	addedRank, limit := search.getRank(&added), search.board.rules.MaxNeighbors
	if search.cutoff.isNearer(addedRank) {
		return
	}
	heap, index := search.found[search.offset:], 0
	if limit == 0 || len(heap) < limit {
		if search.found = append(search.found, added); limit == 0 {
			return
		}
		heap, index = search.found[search.offset:], len(heap)
		for ; index > 0 && search.getRank(&heap[(index-1)/2]).isNearer(addedRank); index = (index - 1) / 2 {
			heap[index] = heap[(index-1)/2]
		}
	} else {
		for child := 1; child < len(heap); index, child = child, 2*child+1 {
			if child+1 < len(heap) && search.getRank(&heap[child]).isNearer(search.getRank(&heap[child+1])) {
				child++
			}
			if !addedRank.isNearer(search.getRank(&heap[child])) {
				break
			}
			heap[index] = heap[child]
		}
	}
	if heap[index] = added; len(heap) == limit {
		search.setCutoff(search.getRank(&heap[0]))
	}
}
