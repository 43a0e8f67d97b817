package lockstep

import (
	"cmp"
	"math/bits"
	"slices"

	"outstep/internal/world"
)

// Grid finds neighbors among the positions of one step. Queries may run concurrently.
type Grid struct {
	rules     world.Rules
	positions []world.Position
	// cellSize is at least the radius, so neighbors lie in the 3x3 cells around an agent.
	cellSize int32
	// Cells are hashed into buckets. Bucket b is entries[starts[b]:starts[b+1]], in id order.
	bucketBits int
	starts     []int32
	entries    []gridEntry
}

type gridEntry struct {
	position world.Position
	agent    world.AgentIndex
}

// NewGrid indexes positions, which it retains.
func NewGrid(rules world.Rules, positions []world.Position) *Grid {
	bucketBits := bits.Len(uint(2 * len(positions)))
	grid := &Grid{
		rules: rules, positions: positions, cellSize: int32(max(1, rules.Radius)),
		bucketBits: bucketBits, starts: make([]int32, 1<<bucketBits+1), entries: make([]gridEntry, len(positions)),
	}
	for _, position := range positions {
		grid.starts[grid.getBucket(position.X/grid.cellSize, position.Y/grid.cellSize)]++
	}
	for bucket := 1; bucket < len(grid.starts); bucket++ {
		grid.starts[bucket] += grid.starts[bucket-1]
	}
	for agent, position := range slices.Backward(positions) {
		bucket := grid.getBucket(position.X/grid.cellSize, position.Y/grid.cellSize)
		grid.starts[bucket]--
		grid.entries[grid.starts[bucket]] = gridEntry{position, world.AgentIndex(agent)}
	}
	return grid
}

func (grid *Grid) getBucket(column, row int32) int {
	return int((uint64(column)*0x9e3779b97f4a7c15 + uint64(row)*0xc2b2ae3d27d4eb4f) >> (64 - grid.bucketBits))
}

// FindNeighbors returns the neighbors of agent in id order. It overwrites buffer.
func (grid *Grid) FindNeighbors(buffer []world.AgentIndex, agent world.AgentIndex) []world.AgentIndex {
	center, metric := grid.positions[agent], grid.rules.Metric
	column, row := center.X/grid.cellSize, center.Y/grid.cellSize
	neighbors := buffer[:0]
	var buckets [9]int
	for cell := range int32(len(buckets)) {
		bucket := grid.getBucket(column+cell%3-1, row+cell/3-1)
		if buckets[cell] = bucket; slices.Contains(buckets[:cell], bucket) {
			continue
		}
		for _, entry := range grid.entries[grid.starts[bucket]:grid.starts[bucket+1]] {
			if entry.agent != agent && metric.IsWithin(center, entry.position, grid.rules.Radius) {
				neighbors = append(neighbors, entry.agent)
			}
		}
	}
	if limit := grid.rules.MaxNeighbors; limit > 0 && len(neighbors) > limit {
		slices.SortFunc(neighbors, func(a, b world.AgentIndex) int {
			distanceA := metric.GetSquaredDistance(center, grid.positions[a])
			distanceB := metric.GetSquaredDistance(center, grid.positions[b])
			return cmp.Or(cmp.Compare(distanceA, distanceB), cmp.Compare(a, b))
		})
		neighbors = neighbors[:limit]
	}
	slices.Sort(neighbors)
	return neighbors
}
