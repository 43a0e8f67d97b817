package locality

import (
	"iter"
	"slices"

	"outstep/internal/world"
)

// curveOrder is the number of bits of each coordinate in a curve index.
const curveOrder = 12

// Curve is a Hilbert curve through the world, closed to a cycle. Any interval of it is a compact region,
// whatever its length, so one order suits every cache size.
type Curve struct {
	side int64
	// origin is the Hilbert index at which the cycle begins.
	origin uint32
}

// NewCurve returns the curve that begins at the largest crowd of the given agents. A crowd waits for its
// slowest call at each step, so it is the critical path, and needs the most time for a block of steps.
func NewCurve(rules world.Rules, positions iter.Seq[world.Position]) Curve {
	const cellShift = 2 * (curveOrder - 5)
	curve := Curve{side: max(rules.Width, rules.Height)}
	var agentCounts [1 << (2*curveOrder - cellShift)]int32
	for position := range positions {
		agentCounts[curve.GetIndex(position)>>cellShift]++
	}
	if Variant("crowd", 0) == 1 {
		curve.origin = uint32(slices.Index(agentCounts[:], slices.Max(agentCounts[:]))) << cellShift
	}
	return curve
}

// GetIndex returns the distance along the curve, which is below 4^curveOrder.
func (curve Curve) GetIndex(position world.Position) uint32 {
	x, y := uint32(int64(position.X)<<curveOrder/curve.side), uint32(int64(position.Y)<<curveOrder/curve.side)
	if variantCurve == 1 {
		return y<<curveOrder | x
	}
	var index uint32
	for level := curveOrder - 1; level >= 0; level-- {
		right, top := x>>level&1, y>>level&1
		index = index<<2 | (3*right ^ top)
		// The two lower quadrants hold a reflection of the curve, each about one diagonal.
		if top == 0 {
			x, y = y^-right, x^-right
		}
	}
	return (index - curve.origin) % (1 << (2 * curveOrder))
}
