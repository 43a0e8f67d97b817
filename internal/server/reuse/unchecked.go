package reuse

import (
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

func (frame *frame) mayLackNeighbor(center world.Position) bool {
	return slices.ContainsFunc(frame.absentStates, func(absent absentState) bool {
		return absent.isUnbounded ||
			frame.rules.Metric.IsWithin(center, absent.lastPosition, frame.rules.Radius+absent.maxDistance)
	})
}
