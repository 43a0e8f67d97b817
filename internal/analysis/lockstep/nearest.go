package lockstep

import (
	"cmp"
	"math"
	"slices"

	"outstep/internal/world"
)

const maxLeafEntries = 16

// kdTree finds the nearest agents in a crowd without visiting all of it. Node 0 is the root.
type kdTree []kdNode

type kdNode struct {
	// The inclusive bounding box of the subtree, and its first agent in id order.
	low, high   world.Position
	lowestAgent world.AgentIndex
	// An inner node's children are the next node and node secondChild. Only a leaf has entries.
	secondChild int32
	entries     []gridEntry
}

// candidate is ordered as max_neighbors selects: by distance, then id.
type candidate struct {
	squaredDistance int64
	agent           world.AgentIndex
}

func (a candidate) precedes(b candidate) bool {
	return a.squaredDistance < b.squaredDistance || a.squaredDistance == b.squaredDistance && a.agent < b.agent
}

// appendSubtree reorders and retains entries. Each level halves the longer side of the bounding box, or else
// the agents on one point, so the depth is at most 2 * 30 + 24 whatever the positions are.
func (tree kdTree) appendSubtree(entries []gridEntry) kdTree {
	node := kdNode{low: entries[0].position, high: entries[0].position, lowestAgent: entries[0].agent}
	for _, entry := range entries {
		node.low = world.Position{X: min(node.low.X, entry.position.X), Y: min(node.low.Y, entry.position.Y)}
		node.high = world.Position{X: max(node.high.X, entry.position.X), Y: max(node.high.Y, entry.position.Y)}
		node.lowestAgent = min(node.lowestAgent, entry.agent)
	}
	if len(entries) <= maxLeafEntries {
		node.entries = entries
		return append(tree, node)
	}
	index, firstCount := len(tree), node.partitionEntries(entries)
	tree = append(tree, node).appendSubtree(entries[:firstCount])
	tree[index].secondChild = int32(len(tree))
	return tree.appendSubtree(entries[firstCount:])
}

// partitionEntries moves the entries of the first child to the front. Neither child is empty.
func (node *kdNode) partitionEntries(entries []gridEntry) (firstCount int) {
	width, height, limit := node.high.X-node.low.X, node.high.Y-node.low.Y, node.high
	switch {
	case width == 0 && height == 0:
		slices.SortFunc(entries, func(a, b gridEntry) int { return cmp.Compare(a.agent, b.agent) })
		return len(entries) / 2
	case width > height:
		limit.X = node.low.X + width/2
	default:
		limit.Y = node.low.Y + height/2
	}
	for index, entry := range entries {
		if entry.position.X <= limit.X && entry.position.Y <= limit.Y {
			entries[index], entries[firstCount] = entries[firstCount], entry
			firstCount++
		}
	}
	return firstCount
}

// nearestSearch finds the neighbors of one agent under max_neighbors.
type nearestSearch struct {
	rules  *world.Rules
	center gridEntry
	// Only a candidate that precedes bound can be a neighbor.
	bound candidate
}

// appendNearest appends the neighbors of center in any order.
func (tree kdTree) appendNearest(buffer []world.AgentIndex, rules *world.Rules, center gridEntry) []world.AgentIndex {
	search := nearestSearch{rules, center, candidate{rules.Radius * rules.Radius, math.MaxInt32}}
	for _, found := range search.visitNode(tree, 0, make([]candidate, 0, 64)) {
		buffer = append(buffer, found.agent)
	}
	return buffer
}

// visitNode adds the subtree at index to nearest, which is a max-heap once it has max_neighbors elements.
func (search *nearestSearch) visitNode(tree kdTree, index int32, nearest []candidate) []candidate {
	node := &tree[index]
	if node.entries != nil {
		return search.addEntries(node.entries, nearest)
	}
	first, second := index+1, node.secondChild
	firstBound, secondBound := search.getLowerBound(&tree[first]), search.getLowerBound(&tree[second])
	if secondBound.precedes(firstBound) {
		first, second, firstBound, secondBound = second, first, secondBound, firstBound
	}
	if firstBound.precedes(search.bound) {
		nearest = search.visitNode(tree, first, nearest)
	}
	if secondBound.precedes(search.bound) {
		nearest = search.visitNode(tree, second, nearest)
	}
	return nearest
}

// getLowerBound returns a candidate that no agent of the subtree precedes.
func (search *nearestSearch) getLowerBound(node *kdNode) candidate {
	center := search.center.position
	closest := world.Position{
		X: min(max(center.X, node.low.X), node.high.X), Y: min(max(center.Y, node.low.Y), node.high.Y),
	}
	return candidate{search.rules.Metric.GetSquaredDistance(center, closest), node.lowestAgent}
}

func (search *nearestSearch) addEntries(entries []gridEntry, nearest []candidate) []candidate {
	limit := search.rules.MaxNeighbors
	for _, entry := range entries {
		added := candidate{search.rules.Metric.GetSquaredDistance(search.center.position, entry.position), entry.agent}
		if !added.precedes(search.bound) || entry.agent == search.center.agent {
			continue
		}
		if len(nearest) == limit {
			siftDown(nearest, 0, added)
		} else {
			nearest = append(nearest, added)
			if len(nearest) == limit {
				for index := limit/2 - 1; index >= 0; index-- {
					siftDown(nearest, index, nearest[index])
				}
			}
		}
		if len(nearest) == limit {
			search.bound = nearest[0]
		}
	}
	return nearest
}

// siftDown replaces heap[index] with added. Package container/heap would move each query's buffer off the stack.
func siftDown(heap []candidate, index int, added candidate) {
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child].precedes(heap[child+1]) {
			child++
		}
		if heap[child].precedes(added) {
			break
		}
		heap[index] = heap[child]
	}
	heap[index] = added
}
