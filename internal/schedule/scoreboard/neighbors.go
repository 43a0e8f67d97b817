package scoreboard

import (
	"math/bits"

	"outstep/internal/world"
)

// AppendNeighbors appends, in any order, the agent's neighbors at its clock
// among the agents that have reached that step. For a ready agent, these are
// its lockstep neighbors.
func (board *Scoreboard) AppendNeighbors(buffer []world.Neighbor, agent world.AgentIndex) []world.Neighbor {
	return board.appendNeighborsOfState(buffer, board.getLatestEntry(agent))
}

func (board *Scoreboard) appendNeighborsOfState(buffer []world.Neighbor, state entry) []world.Neighbor {
	if board.rules.MaxNeighbors == 0 {
		search := neighborSearch{all: buffer}
		search.run(board, state)
		return search.all
	}
	for _, found := range board.findNearest(state) {
		buffer = append(buffer, found.Neighbor)
	}
	return buffer
}

// findNearest returns up to MaxNeighbors known neighbors, the farthest at
// index 0. The slice is valid until the next call.
func (board *Scoreboard) findNearest(state entry) []candidate {
	search := neighborSearch{nearest: board.nearest[:0]}
	search.run(board, state)
	board.nearest = search.nearest
	return search.nearest
}

type candidate struct {
	squaredDistance int64
	world.Neighbor
}

func (a *candidate) isNearer(b *candidate) bool {
	return a.squaredDistance < b.squaredDistance || a.squaredDistance == b.squaredDistance && a.Agent < b.Agent
}

// neighborSearch collects into all or, under MaxNeighbors, into nearest.
type neighborSearch struct {
	rules  *world.Rules
	agent  world.AgentIndex
	center world.Position
	// A neighbor is at most squaredCutoff away, and at exactly that distance its index is below cutoffAgent.
	squaredCutoff int64
	cutoffAgent   world.AgentIndex
	all           []world.Neighbor
	nearest       []candidate // a binary max-heap
}

func (search *neighborSearch) run(board *Scoreboard, state entry) {
	search.rules, search.agent, search.center = &board.rules, state.agent, state.Position
	search.squaredCutoff, search.cutoffAgent = board.rules.Radius*board.rules.Radius, world.MaxAgentCount
	enclosing, area := board.getLayer(state.step).states.findEnclosingNode(search.center, board.rules.Radius)
	search.visit(enclosing, area, 0)
}

// visit searches a node whose agent indexes are all at least firstAgent.
func (search *neighborSearch) visit(current *node, area square, firstAgent world.AgentIndex) {
	if current.children == nil {
		if search.rules.MaxNeighbors == 0 {
			search.scanAll(current.entries)
		} else {
			search.scanNearest(current.entries)
		}
		return
	}
	var squaredDistances [4]int64
	area.measureChildren(search.rules.Metric, &squaredDistances)
	first, pending := area.getNearestQuadrant(), 0
	for index := range 4 {
		pending |= getSignBit(squaredDistances[(first^index)&3]-search.squaredCutoff-1) << index
	}
	for ; pending != 0; pending &= pending - 1 {
		quadrant := (first ^ bits.TrailingZeros(uint(pending))) & 3
		childArea, childFirstAgent := area.getChild(quadrant), firstAgent
		if area.level <= 0 {
			childFirstAgent += world.AgentIndex(quadrant) << (agentIndexBits + 2*childArea.level)
		}
		if search.isWithinCutoff(squaredDistances[quadrant], childFirstAgent) {
			search.visit(&current.children[quadrant], childArea, childFirstAgent)
		}
	}
}

func (search *neighborSearch) isWithinCutoff(squaredDistance int64, agent world.AgentIndex) bool {
	return squaredDistance <= search.squaredCutoff &&
		(squaredDistance < search.squaredCutoff || agent < search.cutoffAgent)
}

func (search *neighborSearch) scanAll(entries []entry) {
	metric, center, agent, squaredCutoff := search.rules.Metric, search.center, search.agent, search.squaredCutoff
	all := search.all
	for index := range entries {
		other := &entries[index]
		if metric.GetSquaredDistance(center, other.Position) <= squaredCutoff && other.agent != agent {
			all = append(all, world.Neighbor{Agent: other.agent, State: other.State})
		}
	}
	search.all = all
}

func (search *neighborSearch) scanNearest(entries []entry) {
	for index := range entries {
		other := &entries[index]
		squaredDistance := search.rules.Metric.GetSquaredDistance(search.center, other.Position)
		if search.isWithinCutoff(squaredDistance, other.agent) && other.agent != search.agent {
			search.keepNearest(candidate{squaredDistance, world.Neighbor{Agent: other.agent, State: other.State}})
		}
	}
}

// keepNearest adds a candidate within the cutoff, evicting the farthest from a full heap.
func (search *neighborSearch) keepNearest(added candidate) {
	heap, index := search.nearest, 0
	if len(heap) < search.rules.MaxNeighbors {
		heap = append(heap, added)
		for index = len(heap) - 1; index > 0 && heap[(index-1)/2].isNearer(&added); index = (index - 1) / 2 {
			heap[index] = heap[(index-1)/2]
		}
	} else {
		for child := 1; child < len(heap); index, child = child, 2*child+1 {
			if child+1 < len(heap) && heap[child].isNearer(&heap[child+1]) {
				child++
			}
			if !added.isNearer(&heap[child]) {
				break
			}
			heap[index] = heap[child]
		}
	}
	heap[index] = added
	search.nearest = heap
	if len(heap) == search.rules.MaxNeighbors {
		search.squaredCutoff, search.cutoffAgent = heap[0].squaredDistance, heap[0].Agent
	}
}
