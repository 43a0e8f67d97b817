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

// location is one agent's position at one step.
type location struct {
	world.Position
	agent world.AgentIndex
	step  world.Step
}

// entry locates an agent from firstStep to step, inclusive. It has no pointer for the garbage collector to scan.
type entry struct {
	location
	// The agent is at previous before changeStep, and its state does not change after changeStep.
	previous              world.Position
	firstStep, changeStep world.Step
	// After appearanceStep and up to step, the agent keeps its public value and room, and makes no fast move.
	appearanceStep world.Step
}

func (held *entry) covers(step world.Step) bool { return held.firstStep <= step && step <= held.step }

// getPosition has no branch, for the reason given at getSignBit.
func (held *entry) getPosition(step world.Step) world.Position {
	mask := int32(step-held.changeStep) >> 31
	return world.Position{X: held.X ^ (held.X^held.previous.X)&mask, Y: held.Y ^ (held.Y^held.previous.Y)&mask}
}

func (held *entry) getBounds() bounds {
	return bounds{held.step, held.step, held.firstStep, held.changeStep, held.appearanceStep}
}

// bounds holds the extremes of a node's entries.
type bounds struct{ lowestStep, highestStep, lowestFirstStep, highestChangeStep, highestAppearanceStep world.Step }

var emptyBounds = bounds{lowestStep: noStep, lowestFirstStep: noStep}

func (a bounds) merge(b bounds) bounds {
	return bounds{
		min(a.lowestStep, b.lowestStep), max(a.highestStep, b.highestStep),
		min(a.lowestFirstStep, b.lowestFirstStep), max(a.highestChangeStep, b.highestChangeStep),
		max(a.highestAppearanceStep, b.highestAppearanceStep),
	}
}

func (a bounds) covers(step world.Step) bool {
	return a.lowestFirstStep <= step && step <= a.highestStep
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
	children *[4]node // nil in a leaf
	bounds
	// isDirty is set while bounds awaits a refresh, and then also in every ancestor.
	isDirty bool
	entries []entry // nil in an inner node
	_       [8]byte // Sibling tiles share no cache line.
}

func newQuadtree(rules world.Rules) quadtree {
	level := bits.Len64(uint64(max(rules.Width, rules.Height) - 1))
	return quadtree{root: node{bounds: emptyBounds}, level: int32(level)}
}

// getQuadrant returns the index of the child that holds an entry.
func getQuadrant(position world.Position, agent world.AgentIndex, level int32) int32 {
	if level <= 0 {
		return int32(agent) >> ((agentIndexBits - 2 + 2*level) & 31) & 3
	}
	shift := (level - 1) & 31
	return position.X>>shift&1 | position.Y>>shift&1<<1
}

func isInSameSquare(a, b world.Position, level int32) bool {
	return ((a.X^b.X)|(a.Y^b.Y))>>max(level, 0) == 0
}

// getLeafSide returns the side of the leaf that would hold an entry, which is smaller where entries are denser.
func (tree *quadtree) getLeafSide(target location) int64 {
	level := tree.level
	for current := &tree.root; current.children != nil; level-- {
		current = &current.children[getQuadrant(target.Position, target.agent, level)]
	}
	return 1 << max(level, 0)
}

func (tree *quadtree) insert(added *entry) { tree.root.insert(added, tree.level) }

func (current *node) insert(added *entry, level int32) {
	for ; ; level-- {
		current.bounds = current.merge(added.getBounds())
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
	current.entries = append(current.entries, *added)
}

func (current *node) split(level int32) {
	empty := node{bounds: emptyBounds}
	current.children = &[4]node{empty, empty, empty, empty}
	if len(current.entries) > 0 {
		// The child of the first entry takes over the array. It never writes past the entry being read.
		first := &current.entries[0]
		current.children[getQuadrant(first.Position, first.agent, level)].entries = current.entries[:0]
	}
	for _, moved := range current.entries {
		current.children[getQuadrant(moved.Position, moved.agent, level)].insert(&moved, level-1)
	}
	current.entries = nil
}

// replaceInLeaf removes the entry of added's agent, which is at indexed, and reports whether added took
// its index in the same leaf. The node then needs a refresh.
func (current *node) replaceInLeaf(indexed world.Position, added *entry, level int32) bool {
	for current.isDirty = true; current.children != nil; level-- {
		current = &current.children[getQuadrant(indexed, added.agent, level)]
		current.isDirty = true
	}
	entries, index := current.entries, 0
	for entries[index].agent != added.agent {
		index++
	}
	if isInSameSquare(indexed, added.Position, level) {
		entries[index] = *added
		return true
	}
	entries[index], current.entries = entries[len(entries)-1], entries[:len(entries)-1]
	return false
}

// removeEntry leaves the node in need of a refresh.
func (current *node) removeEntry(removed location, level int32) {
	outside := entry{location: location{Position: world.Position{X: -1}, agent: removed.agent}} // in no leaf
	current.replaceInLeaf(removed.Position, &outside, level)
}

func (tree *quadtree) remove(removed location) {
	tree.root.removeEntry(removed, tree.level)
	tree.root.refresh()
}

// refresh recomputes the bounds of the dirty nodes, once for a batch of changes.
func (current *node) refresh() {
	if !current.isDirty {
		return
	}
	merged := emptyBounds
	for index := range current.entries {
		merged = merged.merge(current.entries[index].getBounds())
	}
	if children := current.children; children != nil {
		for index := range children {
			if children[index].isDirty {
				children[index].refresh()
			}
			merged = merged.merge(children[index].bounds)
		}
		current.mergeSparseChildren()
	}
	current.bounds, current.isDirty = merged, false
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

func (current *node) appendLocations(buffer []location) []location {
	for index := range current.entries {
		buffer = append(buffer, current.entries[index].location)
	}
	if current.children != nil {
		for index := range current.children {
			buffer = current.children[index].appendLocations(buffer)
		}
	}
	return buffer
}
