package scoreboard

import (
	"math/bits"

	"outstep/internal/world"
)

// distanceBound is the least distance that a laggard could have after catching up:
// sqrt(squaredDistance) - travel. It is irrational in general, and may be negative.
type distanceBound struct {
	squaredDistance int64 // below 2^61
	travel          int64
}

// isAtMost compares exactly, by squaring twice in 128 bits.
func (a distanceBound) isAtMost(b distanceBound) bool {
	// The question is whether sqrt(a.squaredDistance) <= sqrt(b.squaredDistance) + margin.
	margin := a.travel - b.travel
	if max(margin, -margin) >= 2*world.MaxCoordinate {
		return margin > 0
	}
	squaredMargin := margin * margin
	if margin >= 0 {
		excess := a.squaredDistance - b.squaredDistance - squaredMargin
		return excess <= 0 ||
			isProductAtMost(uint64(excess), uint64(excess), 4*uint64(squaredMargin), uint64(b.squaredDistance))
	}
	slack := b.squaredDistance - a.squaredDistance - squaredMargin
	return slack >= 0 &&
		isProductAtMost(4*uint64(squaredMargin), uint64(a.squaredDistance), uint64(slack), uint64(slack))
}

// isProductAtMost reports whether a*b <= c*d.
func isProductAtMost(a, b, c, d uint64) bool {
	leftHigh, leftLow := bits.Mul64(a, b)
	rightHigh, rightLow := bits.Mul64(c, d)
	return leftHigh < rightHigh || leftHigh == rightHigh && leftLow <= rightLow
}

// findBlocker returns a laggard that blocks the agent until that laggard
// advances, whatever other agents do, or noAgent if none blocks it.
func (board *Scoreboard) findBlocker(agent world.AgentIndex) world.AgentIndex {
	status, rules := &board.agents[agent], &board.rules
	if status.clock == board.lowestClock {
		return noAgent
	}
	if rules.MaxNeighbors == 0 && status.blocker != noAgent {
		previous := &board.agents[status.blocker]
		lag := status.clock - previous.clock
		if lag > 0 && rules.Metric.IsWithin(status.state.Position, previous.state.Position, rules.GetReach(lag)) {
			return status.blocker
		}
	}
	return board.findBlockerOfState(board.getLatestEntry(agent))
}

// findBlockerOfState returns a laggard that could be a neighbor of a saved state, or noAgent.
func (board *Scoreboard) findBlockerOfState(state entry) world.AgentIndex {
	search, rules := board.newBlockerSearch(state), &board.rules
	search.visit(board.frontier.findEnclosingNode(search.center, rules.GetReach(state.step-board.lowestClock)))
	if rules.MaxNeighbors == 0 || search.blocker == noAgent || search.least.isAtMost(distanceBound{}) {
		return search.blocker
	}
	// No later arrival can be closer than the least distance bound, so if the cutoff
	// admits this laggard now, it does so until the laggard advances.
	nearest := board.findNearest(state)
	if len(nearest) == rules.MaxNeighbors &&
		!search.least.isAtMost(distanceBound{squaredDistance: nearest[0].squaredDistance}) {
		return noAgent
	}
	return search.blocker
}

// blockerSearch finds any laggard whose distance bound is at most Radius or, under
// MaxNeighbors, the one whose distance bound is least, with all values <= 0 equal.
type blockerSearch struct {
	rules    *world.Rules
	maxSpeed int64
	center   world.Position
	clock    world.Step
	// order holds pseudorandom bits. With a fixed traversal order, a crowd whose
	// calls end in that order would be rechecked after every call. A random
	// blocker outlasts half of the others, which gives O(log n) checks a step.
	order uint64
	// ceiling is Radius until a blocker is found, and then an upper bound of least.
	ceiling int64
	blocker world.AgentIndex
	least   distanceBound // of blocker
	// visitLaggard, if set, receives every laggard within ceiling instead.
	visitLaggard func(world.AgentIndex) bool
}

func (board *Scoreboard) newBlockerSearch(state entry) blockerSearch {
	board.searchCount++
	order := board.searchCount * 0x9e3779b97f4a7c15
	return blockerSearch{
		rules: &board.rules, maxSpeed: board.rules.MaxSpeed, center: state.Position, clock: state.step,
		order: order ^ order>>32, ceiling: board.rules.Radius, blocker: noAgent,
	}
}

// testReach returns 1 if a state is a laggard's and its distance bound is at most ceiling, and otherwise 0.
func (search *blockerSearch) testReach(squaredDistance int64, step world.Step) int {
	lag := int64(search.clock) - int64(step)
	reach := min(search.ceiling+lag*search.maxSpeed, 2*world.MaxCoordinate)
	return getSignBit((squaredDistance - reach*reach - 1) & -lag)
}

func (search *blockerSearch) getDistanceBound(squaredDistance int64, step world.Step) distanceBound {
	return distanceBound{squaredDistance, int64(search.clock-step) * search.maxSpeed}
}

// isImprovement decides exactly for a state that passed testReach.
func (search *blockerSearch) isImprovement(squaredDistance int64, step world.Step) bool {
	return search.blocker == noAgent || !search.least.isAtMost(search.getDistanceBound(squaredDistance, step))
}

// visit reports whether the search is complete.
func (search *blockerSearch) visit(current *node, area square) bool {
	children := current.children
	if children == nil {
		start := int(uint64(uint32(search.order)) * uint64(len(current.entries)) >> 32)
		return search.scan(current.entries[start:]) || search.scan(current.entries[:start])
	}
	first := int(search.order >> (2 * area.level & 63) & 3)
	if search.rules.MaxNeighbors > 0 && area.getHalfSide() > search.maxSpeed {
		first = area.getNearestQuadrant()
	}
	var squaredDistances [4]int64
	area.measureChildren(search.rules.Metric, &squaredDistances)
	pending := 0
	for index := range 4 {
		quadrant := (first ^ index) & 3
		pending |= search.testReach(squaredDistances[quadrant], children[quadrant].lowestStep) << index
	}
	for ; pending != 0; pending &= pending - 1 {
		quadrant := (first ^ bits.TrailingZeros(uint(pending))) & 3
		child := &children[quadrant]
		if search.isImprovement(squaredDistances[quadrant], child.lowestStep) &&
			search.visit(child, area.getChild(quadrant)) {
			return true
		}
	}
	return false
}

func (search *blockerSearch) scan(entries []entry) bool {
	metric, center := search.rules.Metric, search.center
	for index := range entries {
		laggard := &entries[index]
		squaredDistance := metric.GetSquaredDistance(center, laggard.Position)
		if search.testReach(squaredDistance, laggard.step) == 0 ||
			!search.isImprovement(squaredDistance, laggard.step) {
			continue
		}
		if search.visitLaggard != nil {
			if !search.visitLaggard(laggard.agent) {
				return true
			}
			continue
		}
		search.least, search.blocker = search.getDistanceBound(squaredDistance, laggard.step), laggard.agent
		if search.rules.MaxNeighbors == 0 || search.least.isAtMost(distanceBound{}) {
			return true
		}
		search.ceiling = getRootCeiling(squaredDistance) - search.least.travel
	}
	return false
}
