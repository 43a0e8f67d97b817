package order

import "outstep/internal/world"

// curveOrder is the number of bits of each coordinate in a curve index.
const curveOrder = 12

// computeCurveIndex returns the distance of a position along the Hilbert curve through a square of the given side.
// Any interval of the curve is a compact area, whatever its length, so one order suits every cache size.
func computeCurveIndex(position world.Position, side int64) uint32 {
	x, y := uint32(int64(position.X)<<curveOrder/side), uint32(int64(position.Y)<<curveOrder/side)
	var index uint32
	for level := curveOrder - 1; level >= 0; level-- {
		right, top := x>>level&1, y>>level&1
		index = index<<2 | (3*right ^ top)
		// Each lower quadrant holds the curve reflected about one of its diagonals.
		if top == 0 {
			x, y = y^-right, x^-right
		}
	}
	return index
}
