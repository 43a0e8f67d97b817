package openai

import (
	"math"
	"sort"

	"outstep/internal/world"
)

// computeMove returns the position after one step of a walk.
func (format replyFormat) computeMove(from world.Position, destination point) world.Position {
	if format.revision < 2 {
		return moveToward(from, world.Position(destination), format.rules)
	}
	return moveAlongRay(from, world.Position(destination), format.rules)
}

// moveAlongRay returns the farthest position within rules.MaxSpeed on a path of unit moves from from to destination.
//
// The moves are numbered from the destination, and those with the lowest bit-reversed numbers go along y. The path
// from any of its positions is therefore the rest of the same path, so a walk needs no memory of its start, and
// rounding does not accumulate. Bit-reversed numbers are evenly spread: a path of n moves stays within O(log n) of
// the straight line.
func moveAlongRay(from, destination world.Position, rules world.Rules) world.Position {
	dx, dy := int64(from.X)-int64(destination.X), int64(from.Y)-int64(destination.Y)
	xCount, yCount := max(dx, -dx), max(dy, -dy)
	threshold := sort.Search(math.MaxUint32, func(threshold int) bool {
		return countReversedBelow(xCount+yCount, uint32(threshold)) >= yCount
	})
	getPosition := func(remainingCount int) world.Position {
		y := countReversedBelow(int64(remainingCount), uint32(threshold))
		return world.Position{
			X: destination.X + int32((int64(remainingCount)-y)*min(max(dx, -1), 1)),
			Y: destination.Y + int32(y*min(max(dy, -1), 1)),
		}
	}
	return getPosition(sort.Search(int(xCount+yCount), func(remainingCount int) bool {
		return rules.Metric.IsWithin(from, getPosition(remainingCount), rules.MaxSpeed)
	}))
}

// countReversedBelow counts the numbers in [0, limit) whose 32 bits, reversed, are below threshold.
func countReversedBelow(limit int64, threshold uint32) (count int64) {
	for ; threshold != 0; threshold <<= 1 {
		if evenCount := (limit + 1) / 2; threshold>>31 == 1 {
			count, limit = count+evenCount, limit-evenCount
		} else {
			limit = evenCount
		}
	}
	return count
}

// moveToward returns a position within rules.MaxSpeed of from, near the straight
// line to destination. Unless MaxSpeed is 0, repeated moves arrive.
func moveToward(from, destination world.Position, rules world.Rules) world.Position {
	if rules.Metric.IsWithin(from, destination, rules.MaxSpeed) {
		return destination
	}
	// Rounding the distance up and the components toward zero keeps the move within MaxSpeed.
	squaredDistance := rules.Metric.GetSquaredDistance(from, destination)
	distance := int64(math.Sqrt(float64(squaredDistance)))
	for distance*distance < squaredDistance {
		distance++
	}
	dx, dy := int64(destination.X)-int64(from.X), int64(destination.Y)-int64(from.Y)
	moveX, moveY := dx*rules.MaxSpeed/distance, dy*rules.MaxSpeed/distance
	if moveX == 0 && moveY == 0 && rules.MaxSpeed > 0 {
		if dx*dx >= dy*dy {
			moveX = min(max(dx, -1), 1)
		} else {
			moveY = min(max(dy, -1), 1)
		}
	}
	return world.Position{X: from.X + int32(moveX), Y: from.Y + int32(moveY)}
}
