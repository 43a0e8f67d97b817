package locality

import (
	"iter"
	"math"

	"outstep/internal/world"
)

const maxGridSize = 512

var minCrowdSize = int32(Variant("mincrowd", 1e9))

// Sweep is the order in which agents enter a block: the crowds, largest first, and then the rest along a curve.
//
// A crowd waits for its slowest call at each step, so it is the critical path and needs the most time for a
// block. It advances only as far as the agents around it allow, so those go with it.
type Sweep struct {
	curve                 Curve
	cellSide, columnCount int64
	// crowdSizes has, for each cell, the agent count of the largest crowd in it or next to it, or 0.
	crowdSizes []int32
}

// NewSweep plans a block of depth steps for agents at the given positions.
func NewSweep(rules world.Rules, depth world.Step, positions iter.Seq[world.Position]) *Sweep {
	sweep := &Sweep{curve: NewCurve(rules, positions)}
	sweep.cellSide = max(rules.GetReach(depth), max(rules.Width, rules.Height)/maxGridSize+1)
	// A margin of empty cells gives every inhabited cell eight neighbors.
	sweep.columnCount = rules.Width/sweep.cellSide + 3
	agentCounts := make([]int32, sweep.columnCount*(rules.Height/sweep.cellSide+3))
	for position := range positions {
		agentCounts[sweep.getCell(position)]++
	}
	sweep.crowdSizes = make([]int32, len(agentCounts))
	for cell, agentCount := range agentCounts {
		for offset := int64(0); offset < 9 && agentCount >= minCrowdSize; offset++ {
			size := &sweep.crowdSizes[int64(cell)+(offset/3-1)*sweep.columnCount+offset%3-1]
			*size = max(*size, agentCount)
		}
	}
	return sweep
}

func (sweep *Sweep) getCell(position world.Position) int64 {
	return (int64(position.Y)/sweep.cellSide+1)*sweep.columnCount + int64(position.X)/sweep.cellSide + 1
}

// GetRank returns a number below 2^55 that is lower for positions that the sweep reaches earlier.
func (sweep *Sweep) GetRank(position world.Position) uint64 {
	return uint64(math.MaxInt32-sweep.crowdSizes[sweep.getCell(position)])<<(2*curveOrder) |
		uint64(sweep.curve.GetIndex(position))
}
