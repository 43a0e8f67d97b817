package reuse

import (
	"math"
	"slices"

	"outstep/internal/world"
)

// No load checks that the steps of a canceled origin are a consistent cut. If a shard was rolled back, a call above
// min_step may have had a neighbor whose state is lost. So it is a hit only if no absent state can have been in range.

// absentState bounds the position of an agent whose state a frame lacks.
type absentState struct {
	lastPosition world.Position
	maxDistance  int64
	// isUnbounded says that the agent has declared travel, or that the window has none of its states.
	isUnbounded bool
}

func declaresTravel(rules world.Rules, record *world.Record) bool {
	rules.Lookahead = 0 // Without it, no move may exceed max_speed.
	path, _ := rules.TrimPath(record.Position, &record.Idle)
	return len(path) < len(record.Idle.Path)
}

// getInputRadius returns a distance beyond which no state changes the selection of neighbors around center. If those
// fill max_neighbors, only a state that is at most as far as the last can displace one. Rooms and follows select
// by other rules.
func (frame *frame) getInputRadius(center world.Position, neighbors []world.Neighbor) int64 {
	rules := &frame.rules
	if rules.MaxNeighbors == 0 || len(neighbors) != rules.MaxNeighbors || frame.attributes != nil {
		return rules.Radius
	}
	var squaredDistance int64
	for _, neighbor := range neighbors {
		squaredDistance = max(squaredDistance, rules.Metric.GetSquaredDistance(center, neighbor.Position))
	}
	return min(rules.Radius, int64(math.Sqrt(float64(squaredDistance)))+1)
}

// mayLackNeighbor requires that neighbors are those that the frame's saved states give center.
func (frame *frame) mayLackNeighbor(center world.Position, neighbors []world.Neighbor) bool {
	if len(frame.absentStates) == 0 {
		return false
	}
	radius := frame.getInputRadius(center, neighbors)
	return slices.ContainsFunc(frame.absentStates, func(absent absentState) bool {
		return absent.isUnbounded ||
			frame.rules.Metric.IsWithin(center, absent.lastPosition, radius+absent.maxDistance)
	})
}
