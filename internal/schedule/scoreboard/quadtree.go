package scoreboard

import (
	"math"
	"math/bits"
	"slices"

	"outstep/internal/world"
)

const (
	leafCapacity = 32
	// agentIndexBits is even, and 1<<agentIndexBits >= world.MaxAgentCount.
	agentIndexBits = 24
	// noStep is the lowest step of an empty node.
	noStep world.Step = math.MaxInt32
)

// entry is one agent's state at one step.
type entry struct {
	world.State
	agent world.AgentIndex
	step  world.Step
}

// quadtree holds at most one entry for each agent. A node at a level above 0
// covers an aligned square of side 1<<level and splits by position. A node at
// level 0 or below covers one point and splits by agent index, high bits first,
// so a leaf holds at most leafCapacity entries even if all agents coincide.
type quadtree struct {
	root  node
	level int32
}

type node struct {
	children   *[4]node // nil in a leaf
	lowestStep world.Step
	entries    []entry // nil in an inner node
}

func newQuadtree(rules world.Rules) quadtree {
	level := bits.Len64(uint64(max(rules.Width, rules.Height) - 1))
	return quadtree{root: node{lowestStep: noStep}, level: int32(level)}
}

// getQuadrant returns the index of the child that holds an entry.
func getQuadrant(position world.Position, agent world.AgentIndex, level int32) int32 {
	if level <= 0 {
		return int32(agent) >> ((agentIndexBits - 2 + 2*level) & 31) & 3
	}
	shift := (level - 1) & 31
	return position.X>>shift&1 | position.Y>>shift&1<<1
}

func (tree *quadtree) insert(added entry) { tree.root.insert(added, tree.level) }

func (current *node) insert(added entry, level int32) {
	for ; ; level-- {
		current.lowestStep = min(current.lowestStep, added.step)
		if current.children == nil {
			if len(current.entries) < leafCapacity {
				break
			}
			current.split(level)
		}
		current = &current.children[getQuadrant(added.Position, added.agent, level)]
	}
	if current.entries == nil {
		current.entries = make([]entry, 0, leafCapacity/2)
	}
	current.entries = append(current.entries, added)
}

func (current *node) split(level int32) {
	empty := node{lowestStep: noStep}
	current.children = &[4]node{empty, empty, empty, empty}
	// The child of the first entry takes over the array. It never writes past the entry being read.
	first := current.entries[0]
	current.children[getQuadrant(first.Position, first.agent, level)].entries = current.entries[:0]
	for _, moved := range current.entries {
		current.children[getQuadrant(moved.Position, moved.agent, level)].insert(moved, level-1)
	}
	current.entries = nil
}

// replace substitutes added for the same agent's entry of the preceding step, which is at previous.
func (tree *quadtree) replace(previous world.Position, added entry) {
	if !tree.root.replaceInLeaf(previous, &added, tree.level) {
		tree.insert(added)
	}
}

// replaceInLeaf removes the old entry, and reports whether added took its index in the same leaf.
func (current *node) replaceInLeaf(previous world.Position, added *entry, level int32) (replaced bool) {
	if children := current.children; children != nil {
		replaced = children[getQuadrant(previous, added.agent, level)].replaceInLeaf(previous, added, level-1)
		current.lowestStep = min(children[0].lowestStep, children[1].lowestStep,
			children[2].lowestStep, children[3].lowestStep)
		if !replaced {
			current.mergeSparseChildren()
		}
		return replaced
	}
	index := slices.IndexFunc(current.entries, func(old entry) bool { return old.agent == added.agent })
	replaced = ((previous.X^added.Position.X)|(previous.Y^added.Position.Y))>>max(level, 0) == 0
	if replaced {
		current.entries[index] = *added
	} else {
		current.entries = slices.Delete(current.entries, index, index+1)
	}
	if current.lowestStep == added.step-1 {
		lowestStep := noStep
		for index := range current.entries {
			lowestStep = min(lowestStep, current.entries[index].step)
		}
		current.lowestStep = lowestStep
	}
	return replaced
}

// mergeSparseChildren keeps the tree from retaining the shape of past crowds.
func (current *node) mergeSparseChildren() {
	children, entryCount := current.children, 0
	for index := range children {
		entryCount += len(children[index].entries)
		if children[index].children != nil || entryCount > leafCapacity/2 {
			return
		}
	}
	current.entries = slices.Concat(children[0].entries, children[1].entries, children[2].entries, children[3].entries)
	current.children = nil
}

// findLowest returns an agent at the lowest step of a node that is not empty.
func (current *node) findLowest() world.AgentIndex {
	step := current.lowestStep
	for current.children != nil {
		quadrant := slices.IndexFunc(current.children[:], func(child node) bool { return child.lowestStep == step })
		current = &current.children[quadrant]
	}
	return current.entries[slices.IndexFunc(current.entries, func(held entry) bool { return held.step == step })].agent
}

func (tree *quadtree) yieldEntries(yield func(entry) bool) { tree.root.visitEntries(yield) }

// visitEntries reports whether visit returned true for every entry.
func (current *node) visitEntries(visit func(entry) bool) bool {
	if current.children == nil {
		return !slices.ContainsFunc(current.entries, func(held entry) bool { return !visit(held) })
	}
	for index := range current.children {
		if !current.children[index].visitEntries(visit) {
			return false
		}
	}
	return true
}

// square is the area of a node, with its lowest corner relative to the center of a search.
type square struct {
	x, y  int64
	level int32
}

func (tree *quadtree) getRootSquare(center world.Position) square {
	return square{-int64(center.X), -int64(center.Y), tree.level}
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

// Searches test children and entries with sign bits, because the outcomes are
// random and mispredicted branches would otherwise dominate their cost.
func getSignBit(value int64) int { return int(uint64(value) >> 63) }

func clampToZero(value int64) int64 { return value &^ (value >> 63) }
