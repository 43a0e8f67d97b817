package scoreboard

import (
	"math"
	"math/bits"

	"outstep/internal/world"
)

// square is the area of a node, with its lowest corner relative to the center of a search.
type square struct {
	x, y  int64
	level int32
}

// findEnclosingNode returns a node that holds every entry within reach of center on both axes, and its area.
// It follows the high bits that all those positions share, which is cheaper than measuring each level's children.
func (tree *quadtree) findEnclosingNode(center world.Position, reach int64) (*node, square) {
	x, y := int64(center.X), int64(center.Y)
	differingBits := (max(x-reach, 0) ^ (x + reach)) | (max(y-reach, 0) ^ (y + reach))
	current, level := &tree.root, tree.level
	for minLevel := int32(bits.Len64(uint64(differingBits))); level > minLevel && current.children != nil; level-- {
		current = &current.children[getQuadrant(center, noAgent, level)]
	}
	mask := int64(1)<<level - 1
	return current, square{-(x & mask), -(y & mask), level}
}

// getHalfSide returns the offset between the children's corners, which is 0 for a point.
func (area square) getHalfSide() int64 { return 1 << (max(area.level, 0) & 63) >> 1 }

func (area square) getChild(quadrant int) square {
	half := area.getHalfSide()
	return square{area.x + int64(quadrant&1)*half, area.y + int64(quadrant>>1)*half, area.level - 1}
}

// getNearestQuadrant returns the child that is nearest to the center; for a point, the one with the lowest agents.
func (area square) getNearestQuadrant() int {
	half := area.getHalfSide()
	return getSignBit((area.x+half-1)&-half) | getSignBit((area.y+half-1)&-half)<<1
}

// measureChildren stores the squared distance from the center to the nearest point of each child.
func (area square) measureChildren(metric world.Metric, squaredDistances *[4]int64) {
	half := area.getHalfSide()
	last := max(half-1, 0)
	getSquaredGap := func(first int64) int64 {
		gap := clampToZero(first) + clampToZero(-first-last)
		return gap * gap
	}
	x0, x1 := getSquaredGap(area.x), getSquaredGap(area.x+half)
	y0, y1 := getSquaredGap(area.y), getSquaredGap(area.y+half)
	if metric == world.Chebyshev {
		*squaredDistances = [4]int64{max(x0, y0), max(x1, y0), max(x0, y1), max(x1, y1)}
	} else {
		*squaredDistances = [4]int64{x0 + y0, x1 + y0, x0 + y1, x1 + y1}
	}
}

// findFarthestCorner returns the position in the area that is farthest from target on both axes.
func (area square) findFarthestCorner(center, target world.Position) world.Position {
	last := int32(1)<<max(area.level, 0) - 1
	selectEnd := func(first, coordinate int32) int32 {
		if coordinate-first > last/2 {
			return first
		}
		return first + last
	}
	x, y := center.X+int32(area.x), center.Y+int32(area.y)
	return world.Position{X: selectEnd(x, target.X), Y: selectEnd(y, target.Y)}
}

// Searches test children and entries with sign bits, because the outcomes are
// random and mispredicted branches would otherwise dominate their cost.
func getSignBit(value int64) int { return int(uint64(value) >> 63) }

func clampToZero(value int64) int64 { return value &^ (value >> 63) }

// getRootCeiling returns an upper bound of the root. Adding 2 covers truncation and rounding errors.
func getRootCeiling(square int64) int64 { return int64(math.Sqrt(float64(square))) + 2 }
