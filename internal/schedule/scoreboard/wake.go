package scoreboard

import "outstep/internal/world"

// wakeFilter lets the search of a wake test omit the agents that were certainly in the previous input with the same
// public value. A crowd of n walkers would otherwise read n*n histories a step. The zero value omits nobody.
// Any other requires that MaxNeighbors is 0, and that the center's room is unchanged.
type wakeFilter struct {
	isFiltered bool
	// previous is the center's position one step earlier.
	previous world.Position
	// minChangeStep is the center's step if it has not moved, so that only a changed state can be new, or else 0.
	minChangeStep world.Step
}

func newWakeFilter(previous, current location) wakeFilter {
	filter := wakeFilter{isFiltered: true, previous: previous.Position}
	if previous.Position == current.Position {
		filter.minChangeStep = current.step
	}
	return filter
}

// refineAppearanceStep takes cache misses, so it serves only idle walkers. It must
// not precede a change of the attributes, as the first entry of a region's agent does.
func (board *Scoreboard) refineAppearanceStep(updated *entry) {
	status := &board.agents[updated.agent]
	if public := status.states[0].Public; status.idlePath != nil && public != nil {
		updated.appearanceStep = max(public.Step, board.findAttributes(updated.agent, updated.step).firstStep,
			board.getRemoteStatus(updated.agent).lastFastStep)
	}
}

// wasNodeSeen reports whether the filter omits every entry of a node.
func (search *neighborSearch) wasNodeSeen(current *node, area square) bool {
	rules, step := &search.board.rules, search.center.step
	if current.highestAppearanceStep >= step {
		return false
	}
	// An entry is at most one move from its agent at step, and that one more from the step before.
	radius := rules.Radius - rules.MaxSpeed
	if current.highestChangeStep > step {
		radius -= rules.MaxSpeed
	}
	corner := area.findFarthestCorner(search.center.Position, search.previous)
	return radius >= 0 && rules.Metric.IsWithin(search.previous, corner, radius)
}

// matchSeenEntries sets bit i if the filter omits entries[i], provided that it covers the step of the center.
func (search *neighborSearch) matchSeenEntries(entries []entry) (matches uint) {
	rules, step := &search.board.rules, search.center.step
	// An entry that begins at step lacks the position before, which was at most one move away.
	squaredRadii := [2]int64{rules.Radius * rules.Radius, -1}
	if radius := rules.Radius - rules.MaxSpeed; radius >= 0 {
		squaredRadii[1] = radius * radius
	}
	for index := range entries {
		other := &entries[index]
		position := other.getPosition(max(step-1, other.firstStep))
		margin := squaredRadii[getSignBit(int64(step-1-other.firstStep))&1] -
			rules.Metric.GetSquaredDistance(search.previous, position)
		matches |= uint(1^getSignBit(margin|int64(step-1-other.appearanceStep))) << (index & 63)
	}
	return matches
}
