package scoreboard

import (
	"math/bits"
	"slices"

	"outstep/internal/world"
)

// AppendNeighbors appends, in any order, the agent's neighbors at its clock among the agents that have reached
// that step. For a ready agent, these are its lockstep neighbors. From a DrainReady until the next change of the
// scoreboard, it may be called concurrently with itself, GetClock and GetState.
func (board *Scoreboard) AppendNeighbors(buffer []world.Neighbor, agent world.AgentIndex) []world.Neighbor {
	if !board.mode.hasCompleteIndex() {
		return board.appendListedNeighbors(buffer, agent)
	}
	board.prepareSearches()
	search := neighborSearch{board: board, center: board.getLocation(agent), found: buffer, offset: len(buffer)}
	search.run()
	if board.attributes != nil {
		search.found = board.appendFollowedAgents(search.found, board.getViewpoint(search.center, search.cutoff))
	}
	neighbors, step := search.found[len(buffer):], search.center.step
	for index := range neighbors {
		// findState is not inlined, and without a call the cache misses overlap.
		if other := &board.agents[neighbors[index].Agent]; step >= other.firstSteps[1] {
			neighbors[index].Public = other.getRecentState(step).Public
		} else {
			neighbors[index].Public = other.findState(step).Public
		}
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

// findNeighbors returns the known nearby agents of center without their public values, valid until the next search.
func (searcher *searcher) findNeighbors(center location, filter wakeFilter) []world.Neighbor {
	search := neighborSearch{board: searcher.board, center: center, wakeFilter: filter, found: searcher.neighbors[:0]}
	search.run()
	searcher.work += search.scannedCount
	searcher.neighbors = search.found
	return search.found
}

// findCutoff returns the highest rank that a neighbor of center can have.
func (searcher *searcher) findCutoff(center location) rank {
	rules := &searcher.board.rules
	if rules.MaxNeighbors > 0 {
		if nearest := searcher.findNeighbors(center, wakeFilter{}); len(nearest) == rules.MaxNeighbors {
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

// isNearer breaks a tie by id.
func (board *Scoreboard) isNearer(a, b rank) bool {
	if a.squaredDistance == b.squaredDistance {
		return board.precedes(a.agent, b.agent)
	}
	return a.squaredDistance < b.squaredDistance
}

// excludes reports whether the cutoff is below every rank that is at least bound in both fields.
func (cutoff rank) excludes(bound rank) bool {
	return cutoff.squaredDistance < bound.squaredDistance ||
		cutoff.squaredDistance == bound.squaredDistance && cutoff.agent < bound.agent
}

type neighborSearch struct {
	board  *Scoreboard
	center location
	room   room // of center
	wakeFilter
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
	search.cutoff, search.room = getRadiusRank(&board.rules), board.findAttributes(search.center.agent, step).room
	if board.rules.MaxNeighbors == 0 && step < board.frontier.root.highestChangeStep {
		search.visitTree(&board.frontier, board.rules.MaxSpeed)
	} else {
		search.visitTree(&board.frontier, 0)
	}
	archive := &board.getLayer(step).archive
	if archive.points.root.covers(step) {
		search.visitTree(&archive.points, 0)
	}
	search.isInSegments = true
	if archive.segments.root.covers(step) {
		search.visitTree(archive.segments, int64(step-archive.segments.root.lowestFirstStep)*board.rules.MaxSpeed)
	}
}

func (search *neighborSearch) isInOtherRoom(agent world.AgentIndex) bool {
	return search.board.findAttributes(agent, search.center.step).room != search.room
}

func (search *neighborSearch) visitTree(tree *quadtree, slack int64) {
	search.slack = slack
	search.setCutoff(search.cutoff)
	enclosing, area := tree.findEnclosingNode(search.center.Position, search.board.rules.Radius+slack)
	search.visit(enclosing, area, 0)
}

func (search *neighborSearch) setCutoff(cutoff rank) {
	search.cutoff, search.entryCutoff = cutoff, cutoff
	if search.board.HasBirths() { // The tree splits a point by index, which then says nothing about the id.
		search.entryCutoff.agent = world.MaxAgentCount
	}
	if search.slack > 0 {
		reach := min(getRootCeiling(cutoff.squaredDistance)+search.slack, 2*world.MaxCoordinate)
		search.entryCutoff = rank{reach * reach, world.MaxAgentCount}
	}
}

// visit searches a node whose agent indexes are all at least firstAgent.
func (search *neighborSearch) visit(current *node, area square, firstAgent world.AgentIndex) {
	if !current.covers(search.center.step) || current.highestChangeStep < search.minChangeStep ||
		search.isFiltered && search.wasNodeSeen(current, area) {
		return
	}
	if current.children == nil {
		search.scannedCount += len(current.entries)
		if search.isInSegments {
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
		if !search.entryCutoff.excludes(rank{squaredDistances[quadrant], childFirstAgent}) {
			search.visit(&current.children[quadrant], childArea, childFirstAgent)
		}
	}
}

// matchEntries sets bit i if entries[i] covers the step of center and is then at most squaredCutoff from it.
func matchEntries(entries []entry, center location, metric world.Metric, squaredCutoff int64) (matches uint) {
	for index := range entries {
		other := &entries[index]
		margin := squaredCutoff - metric.GetSquaredDistance(center.Position, other.getPosition(center.step))
		stepMargin := (center.step - other.firstStep) | (other.step - center.step)
		matches |= uint(1^getSignBit(margin|int64(stepMargin))) << (index & 63)
	}
	return matches
}

func (search *neighborSearch) scanStates(entries []entry) {
	rules, center := &search.board.rules, search.center
	matches := matchEntries(entries, center, rules.Metric, search.cutoff.squaredDistance)
	if rules.MaxNeighbors == 0 {
		if search.isFiltered && bits.OnesCount(matches) > len(entries)/4 { // A history costs as much as four entries.
			matches &^= search.matchSeenEntries(entries)
		}
		if search.board.attributes != nil {
			matches = search.clearOtherRooms(entries, matches)
		}
		search.appendMatches(entries, matches)
		return
	}
	for ; matches != 0; matches &= matches - 1 {
		if other := &entries[bits.TrailingZeros(matches)]; other.agent != center.agent {
			search.offerNeighbor(other.agent, other.getPosition(center.step))
		}
	}
}

func (search *neighborSearch) clearOtherRooms(entries []entry, matches uint) uint {
	for pending := matches; pending != 0; pending &= pending - 1 {
		if index := bits.TrailingZeros(pending); search.isInOtherRoom(entries[index].agent) {
			matches &^= 1 << index
		}
	}
	return matches
}

// appendMatches stores single fields. Appending a whole Neighbor would add a write barrier and a copy.
func (search *neighborSearch) appendMatches(entries []entry, matches uint) {
	count, center, minChangeStep := len(search.found), search.center, search.minChangeStep
	found := slices.Grow(search.found, bits.OnesCount(matches))
	for found = found[:cap(found)]; matches != 0; matches &= matches - 1 {
		other := &entries[bits.TrailingZeros(matches)]
		found[count].Agent, found[count].Position = other.agent, other.getPosition(center.step)
		if other.agent != center.agent && other.changeStep >= minChangeStep {
			count++
		}
	}
	search.found = found[:count]
}

func (search *neighborSearch) scanSegments(entries []entry) {
	board, center := search.board, search.center
	for index := range entries {
		other := &entries[index]
		squaredDistance := board.rules.Metric.GetSquaredDistance(center.Position, other.Position)
		if squaredDistance > search.entryCutoff.squaredDistance ||
			!other.covers(center.step) || other.agent == center.agent {
			continue
		}
		if center.step < board.getFirstIndexedStep(other.agent) {
			if state := board.agents[other.agent].findState(center.step); state != nil {
				search.offerNeighbor(other.agent, state.Position)
			}
		}
	}
}

func (search *neighborSearch) getRank(neighbor *world.Neighbor) rank {
	return rank{search.board.rules.Metric.GetSquaredDistance(search.center.Position, neighbor.Position), neighbor.Agent}
}

// offerNeighbor adds an agent if it is within the cutoff and the room, evicting the farthest from a full heap.
func (search *neighborSearch) offerNeighbor(agent world.AgentIndex, position world.Position) {
	added := world.Neighbor{Agent: agent, State: world.State{Position: position}}
	board := search.board
	addedRank, limit := search.getRank(&added), board.rules.MaxNeighbors
	if board.isNearer(search.cutoff, addedRank) || search.isInOtherRoom(agent) {
		return
	}
	heap, index := search.found[search.offset:], 0
	if limit == 0 || len(heap) < limit {
		search.found = append(search.found, added)
		if limit == 0 {
			return
		}
		heap, index = search.found[search.offset:], len(heap)
		for ; index > 0 && board.isNearer(search.getRank(&heap[(index-1)/2]), addedRank); index = (index - 1) / 2 {
			heap[index] = heap[(index-1)/2]
		}
	} else {
		for child := 1; child < len(heap); index, child = child, 2*child+1 {
			if child+1 < len(heap) && board.isNearer(search.getRank(&heap[child]), search.getRank(&heap[child+1])) {
				child++
			}
			if !board.isNearer(addedRank, search.getRank(&heap[child])) {
				break
			}
			heap[index] = heap[child]
		}
	}
	heap[index] = added
	if len(heap) == limit {
		search.setCutoff(search.getRank(&heap[0]))
	}
}
