package order

import (
	"math"
	"math/bits"

	"outstep/internal/world"
)

// A cell is a crowd if it has at least minCrowdSize agents, and crowdDensityRatio times the mean of nonempty cells.
// Taking smaller groups out of the curve's order costs more hits at their edges than it gains.
const (
	minCrowdSize      = 128
	crowdDensityRatio = 8
)

// Crowds are found from at most maxSampleSize agents, which takes a few milliseconds.
const maxSampleSize = 1 << 17

// sweep is the order in which agents enter a block: the crowds, largest first, and then the rest along a curve.
//
// A crowd waits for its slowest call at each step, so it is the critical path and needs the most time for a
// block. It advances only as far as the agents around it allow, so those go with it.
type sweep struct {
	worldSide, cellSide, columnCount int64
	// crowdLevels has, for each cell, the bit length of the size of the largest crowd in it or next to it, or 0.
	crowdLevels []uint8
}

// newSweep plans a block of depth steps. agentCount must be positive.
func newSweep(
	rules world.Rules, depth world.Step, agentCount int, getState func(world.AgentIndex) world.State,
) *sweep {
	sweep := &sweep{worldSide: max(rules.Width, rules.Height)}
	// The second term keeps the number of cells proportional to agentCount.
	sweep.cellSide = max(rules.GetReach(depth), sweep.worldSide/int64(2*math.Sqrt(float64(agentCount)))+1)
	// A margin of empty cells gives every nonempty cell eight neighbors.
	sweep.columnCount = rules.Width/sweep.cellSide + 3
	cellSizes, nonemptyCount := make([]uint32, sweep.columnCount*(rules.Height/sweep.cellSide+3)), 0
	stride := 1 + agentCount/maxSampleSize
	for agent := 0; agent < agentCount; agent += stride {
		size := &cellSizes[sweep.getCell(getState(world.AgentIndex(agent)).Position)]
		if *size == 0 {
			nonemptyCount++
		}
		*size += uint32(stride)
	}

	sweep.crowdLevels = make([]uint8, len(cellSizes))
	minSize := uint32(max(minCrowdSize, crowdDensityRatio*agentCount/nonemptyCount))
	for cell, size := range cellSizes {
		if size < minSize {
			continue
		}
		for offset := range int64(9) {
			level := &sweep.crowdLevels[int64(cell)+(offset/3-1)*sweep.columnCount+offset%3-1]
			*level = max(*level, uint8(bits.Len32(size)))
		}
	}
	return sweep
}

func (sweep *sweep) getCell(position world.Position) int64 {
	return (int64(position.Y)/sweep.cellSide+1)*sweep.columnCount + int64(position.X)/sweep.cellSide + 1
}

// getRank returns a positive number that is lower for positions that the sweep reaches earlier.
func (sweep *sweep) getRank(position world.Position) int64 {
	return int64(math.MaxUint8-sweep.crowdLevels[sweep.getCell(position)])<<(2*curveOrder) |
		int64(computeCurveIndex(position, sweep.worldSide))
}
