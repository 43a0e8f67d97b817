package openai

import (
	"math"

	"outstep/internal/world"
)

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
