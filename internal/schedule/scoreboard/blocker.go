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

// findBlocker returns a laggard that blocks the step after center until that laggard advances, whatever other
// agents do, or noAgent if none blocks it. It also reports whether center is out of reach.
func (searcher *searcher) findBlocker(center location) (blocker world.AgentIndex, isOutOfReach bool) {
	rules := &searcher.board.rules
	if center.step <= searcher.board.getOutOfReachStep(&searcher.board.agents[center.agent]) {
		return noAgent, true
	}
	search := blockerSearch{ceiling: rules.Radius, findsLeast: rules.MaxNeighbors > 0}
	searcher.searchLaggards(center, &search)
	if search.blocker == noAgent {
		if rules.MaxNeighbors == 0 {
			return noAgent, !searcher.board.hasRecentFastMove(center.agent)
		}
		return noAgent, searcher.isOutOfReach(center)
	}
	// No later arrival can be closer than the least distance bound, so if the cutoff
	// admits this laggard now, it does so until the laggard advances.
	if rules.MaxNeighbors == 0 || search.least.isAtMost(distanceBound{}) ||
		search.least.isAtMost(distanceBound{squaredDistance: searcher.findCutoff(center).squaredDistance}) {
		return search.blocker, false
	}
	return noAgent, false
}

// isOutOfReach reports whether no laggard is near enough to need the states before center (history.go).
//
// Under MaxNeighbors, those states also determine two cutoffs. That of a laggard's previous input
// depends on agents that are now up to 2*MaxSpeed farther from it. That of a saved step within
// a laggard's reach, which FindMissingDependency needs, depends on agents up to Radius farther.
func (searcher *searcher) isOutOfReach(center location) bool {
	if searcher.board.hasRecentFastMove(center.agent) {
		return false
	}
	search := blockerSearch{ceiling: searcher.board.getHistoryRadius()}
	searcher.searchLaggards(center, &search)
	return search.blocker == noAgent
}

func (board *Scoreboard) getHistoryRadius() int64 {
	if rules := &board.rules; rules.MaxNeighbors > 0 {
		return rules.Radius + max(2*rules.MaxSpeed, rules.Radius)
	}
	return board.rules.Radius
}

// searchLaggards runs a search of which the caller has set ceiling, and optionally findsLeast or visitLaggard.
func (searcher *searcher) searchLaggards(center location, search *blockerSearch) {
	board := searcher.board
	search.rules, search.maxSpeed, search.blocker = &board.rules, board.rules.MaxSpeed, noAgent
	search.center, search.clock, search.order = center.Position, center.step, board.drawOrder(center.agent)
	reach := search.ceiling + int64(center.step-board.lowestClock)*search.maxSpeed
	if enclosing, area := board.frontier.findEnclosingNode(center.Position, reach); enclosing.lowestStep < center.step {
		search.visit(enclosing, area)
	}
	searcher.work += search.scannedCount
}

// drawOrder returns pseudorandom bits that differ between the checks of one agent.
func (board *Scoreboard) drawOrder(agent world.AgentIndex) uint64 {
	order := (uint64(board.totalWork)<<agentIndexBits + uint64(agent)) * 0x9e3779b97f4a7c15
	return order ^ order>>32
}

// blockerSearch finds any laggard whose distance bound is at most ceiling or, with
// findsLeast, the one whose distance bound is least, with all values <= 0 equal.
type blockerSearch struct {
	rules    *world.Rules
	maxSpeed int64
	center   world.Position
	clock    world.Step
	// order holds pseudorandom bits. With a fixed traversal order, a crowd whose
	// calls end in that order would be rechecked after every call. A random
	// blocker outlasts half of the others, which gives O(log n) checks a step.
	order        uint64
	findsLeast   bool
	scannedCount int
	// Once a blocker is found, ceiling is an upper bound of least.
	ceiling int64
	blocker world.AgentIndex
	least   distanceBound // of blocker
	// visitLaggard, if set, receives every laggard within ceiling instead.
	visitLaggard func(world.AgentIndex) bool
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
		search.scannedCount += len(current.entries)
		start := int(uint64(uint32(search.order)) * uint64(len(current.entries)) >> 32)
		return search.scan(current.entries[start:]) || search.scan(current.entries[:start])
	}
	first := int(search.order >> (2 * area.level & 63) & 3)
	if search.findsLeast && area.getHalfSide() > search.maxSpeed {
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
		if !search.findsLeast || search.least.isAtMost(distanceBound{}) {
			return true
		}
		search.ceiling = getRootCeiling(squaredDistance) - search.least.travel
	}
	return false
}
