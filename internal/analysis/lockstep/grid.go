package lockstep

import (
	"bytes"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"outstep/internal/world"
)

// A large grid is built in concurrent parts, because no check of the next step can start without it.
// Each part reads every agent's bucket, so further ones would gain little.
const (
	agentsPerPart = 1 << 16
	maxPartCount  = 8
)

// Grid finds neighbors among the positions of one step. Queries may run concurrently.
type Grid struct {
	rules     world.Rules
	positions []world.Position
	// attributes is indexed by agent, or nil if no agent has any.
	attributes []world.Attributes
	// cellSize is at least the radius, so neighbors lie in the 3x3 cells around an agent.
	cellSize int32
	// Cells are hashed into buckets. Bucket b is entries[starts[b]:starts[b+1]], in id order.
	bucketBits int
	starts     []int32
	entries    []gridEntry
	// getTrees serves the queries under max_neighbors whose cells are crowded. The first of them builds a tree for
	// each room.
	getTrees func() map[string]kdTree
}

type gridEntry struct {
	position world.Position
	agent    world.AgentIndex
}

// NewGrid indexes positions, which it retains.
func NewGrid(rules world.Rules, positions []world.Position) *Grid {
	bucketBits := max(4, bits.Len(uint(2*len(positions))))
	grid := &Grid{
		rules: rules, positions: positions, cellSize: int32(max(1, rules.Radius)),
		bucketBits: bucketBits, starts: make([]int32, 1<<bucketBits+1), entries: make([]gridEntry, len(positions)),
	}
	buckets := make([]int32, len(positions))
	for agent, position := range positions {
		buckets[agent] = int32(grid.getBucket(position.X/grid.cellSize, position.Y/grid.cellSize))
	}
	var parts sync.WaitGroup
	partCount := min(1+len(positions)/agentsPerPart, maxPartCount)
	for part := 1; part < partCount; part++ {
		parts.Go(func() { grid.fillPart(buckets, part, partCount) })
	}
	grid.fillPart(buckets, 0, partCount)
	parts.Wait()
	grid.getTrees = sync.OnceValue(grid.buildTrees)
	return grid
}

// WithAttributes makes the grid observe rooms and follows, and returns it. It must precede every query.
// attributes, which it retains, is nil or indexed like the positions.
func (grid *Grid) WithAttributes(attributes []world.Attributes) *Grid {
	grid.attributes = attributes
	return grid
}

func (grid *Grid) getRoomAndFollows(agent world.AgentIndex) (room []byte, follows world.Follows) {
	if grid.attributes != nil {
		room, follows, _ = grid.attributes[agent].Split()
	}
	return room, follows
}

func (grid *Grid) isInRoom(agent world.AgentIndex, room []byte) bool {
	ownRoom, _ := grid.getRoomAndFollows(agent)
	return bytes.Equal(ownRoom, room)
}

func (grid *Grid) buildTrees() map[string]kdTree {
	if grid.attributes == nil {
		return map[string]kdTree{"": kdTree{}.appendSubtree(slices.Clone(grid.entries))}
	}
	entriesByRoom, trees := map[string][]gridEntry{}, map[string]kdTree{}
	for _, entry := range grid.entries {
		room, _ := grid.getRoomAndFollows(entry.agent)
		entriesByRoom[string(room)] = append(entriesByRoom[string(room)], entry)
	}
	for room, entries := range entriesByRoom {
		trees[room] = kdTree{}.appendSubtree(entries)
	}
	return trees
}

// fillPart sets one range of starts, and the entries of those buckets. buckets is indexed by agent.
func (grid *Grid) fillPart(buckets []int32, part, partCount int) {
	firstBucket := int32(len(grid.starts) * part / partCount)
	starts := grid.starts[firstBucket : len(grid.starts)*(part+1)/partCount]
	var entryCount int32 // of the lower buckets
	for _, bucket := range buckets {
		if bucket < firstBucket {
			entryCount++
		}
		if index := uint(bucket - firstBucket); index < uint(len(starts)) {
			starts[index]++
		}
	}
	for index, count := range starts {
		entryCount += count
		starts[index] = entryCount
	}
	for agent, bucket := range slices.Backward(buckets) {
		if index := uint(bucket - firstBucket); index < uint(len(starts)) {
			starts[index]--
			grid.entries[starts[index]] = gridEntry{grid.positions[agent], world.AgentIndex(agent)}
		}
	}
}

// getBucket keeps each aligned group of 16 cells of a row adjacent, so that a query loads fewer cache lines.
func (grid *Grid) getBucket(column, row int32) int {
	hash := (uint64(column>>4)*0x9e3779b97f4a7c15 + uint64(row)*0xc2b2ae3d27d4eb4f) >> (64 - grid.bucketBits)
	return int(hash ^ uint64(column&15))
}

// FindNeighbors returns the neighbors of agent in id order. It overwrites buffer.
func (grid *Grid) FindNeighbors(buffer []world.AgentIndex, agent world.AgentIndex) []world.AgentIndex {
	neighbors := grid.appendUnorderedNeighbors(buffer[:0], agent)
	slices.Sort(neighbors)
	return slices.Compact(neighbors)
}

// findBuckets sets the distinct buckets of the 3x3 cells around center, and returns the number of their entries.
// It touches each bucket, so that their cache misses overlap.
func (grid *Grid) findBuckets(buckets *[9][]gridEntry, center world.Position) (entryCount int) {
	column, row := center.X/grid.cellSize, center.Y/grid.cellSize
	var indexes [len(buckets)]int
	var sum world.AgentIndex
	for cell := range int32(len(buckets)) {
		indexes[cell] = grid.getBucket(column+cell%3-1, row+cell/3-1)
	}
	for _, index := range indexes {
		sum += grid.entries[max(grid.starts[index+1], 1)-1].agent
	}
	runtime.KeepAlive(sum)
	for cell, index := range indexes {
		if !slices.Contains(indexes[:cell], index) {
			buckets[cell] = grid.entries[grid.starts[index]:grid.starts[index+1]]
			entryCount += len(buckets[cell])
		}
	}
	return entryCount
}

// appendUnorderedNeighbors appends a neighbor twice if it is both followed and near.
func (grid *Grid) appendUnorderedNeighbors(neighbors []world.AgentIndex, agent world.AgentIndex) []world.AgentIndex {
	room, follows := grid.getRoomAndFollows(agent)
	for followed := range follows.All() {
		neighbors = append(neighbors, followed)
	}
	center, rules := grid.positions[agent], &grid.rules
	var buckets [9][]gridEntry
	otherCount := grid.findBuckets(&buckets, center) - 1
	if rules.MaxNeighbors > 0 && otherCount > rules.MaxNeighbors {
		return grid.getTrees()[string(room)].appendNearest(neighbors, rules, gridEntry{center, agent})
	}
	for _, entries := range &buckets {
		for _, entry := range entries {
			if entry.agent != agent && rules.Metric.IsWithin(center, entry.position, rules.Radius) &&
				(grid.attributes == nil || grid.isInRoom(entry.agent, room)) {
				neighbors = append(neighbors, entry.agent)
			}
		}
	}
	return neighbors
}
