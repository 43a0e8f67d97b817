package order

import (
	"iter"
	"math"
	"slices"

	"outstep/internal/cpucache"
	"outstep/internal/world"
)

type entry struct {
	world.AgentStep
	// rank is negative for a warm step, and positive for a cold one.
	rank     int64
	blockEnd world.Step
}

type block struct {
	firstStep, lastStep world.Step
	// startTick is on the clock of lastUse.
	startTick int64
	// sweep is nil for a block of one step.
	sweep *sweep
}

// blockQueue orders steps so that each agent's calls follow one another closely, which keeps its prompt prefix in a
// model server's cache, whatever its size. The technique is temporal blocking, as in stencil codes. Steps are grouped
// into blocks, and a sweep along a space-filling curve takes each area through a whole block before it enters
// the next area. journal/temporal-blocking.md compares the alternatives.
//
// Within a block, the warm steps go first: those of agents that the sweep has reached, or that are still cached.
// Of these the most recently used agent goes first, since under LRU it is cached if any is. A cold
// step starts only if no warm one is ready, so no more agents are active than the slots need. A block of one
// step is thus a lockstep that reverses its order at each barrier.
//
// A block has finitely many steps, and those of later blocks never precede them. So no step starves, and an
// area that falls behind gets every slot that it can use. The zero value has no block.
type blockQueue struct {
	blocks  []block // ascending
	entries entryHeap
}

// AddBlock begins the sweep of a block whose steps exceed GetLastStep.
// It forgets the blocks that end at or below lowestClock.
func (queue *blockQueue) AddBlock(added block, lowestClock world.Step) {
	queue.blocks = slices.DeleteFunc(queue.blocks, func(old block) bool { return old.lastStep <= lowestClock })
	queue.blocks = append(queue.blocks, added)
}

// GetLastStep returns the last step of the latest block, or 0.
func (queue *blockQueue) GetLastStep() world.Step {
	if len(queue.blocks) == 0 {
		return 0
	}
	return queue.blocks[len(queue.blocks)-1].lastStep
}

// Push adds a step that is at most GetLastStep. One that precedes a block belongs to it.
// lastUse grows with the time of the agent's latest call, and is 0 if none is known.
// From minCachedUse on, which is positive, an agent is probably still cached.
func (queue *blockQueue) Push(step world.AgentStep, position world.Position, lastUse, minCachedUse int64) {
	owner := queue.blocks[slices.IndexFunc(queue.blocks, func(other block) bool { return other.lastStep >= step.Step })]
	var rank int64
	switch {
	case lastUse >= minCachedUse, step.Step > owner.firstStep && lastUse >= owner.startTick:
		rank = -lastUse
	case owner.firstStep == owner.lastStep:
		// No step of the block depends on another, and the cache may be larger than minCachedUse assumes.
		rank = math.MaxInt64 - lastUse
	default: // An agent that passed firstStep before the block began must also wait for the sweep.
		rank = owner.sweep.getRank(position)
	}
	queue.entries.push(entry{step, rank, owner.lastStep})
}

// IsEmpty reports whether the queue has no step.
func (queue *blockQueue) IsEmpty() bool { return len(queue.entries) == 0 }

// HasRecentStep reports whether Pop would return a warm step whose lastUse is at least minUse.
func (queue *blockQueue) HasRecentStep(minUse int64) bool {
	return len(queue.entries) > 0 && -queue.entries[0].rank >= max(1, minUse)
}

// IsInterior reports whether step is in a block, and not its first.
func (queue *blockQueue) IsInterior(step world.Step) bool {
	return slices.ContainsFunc(queue.blocks, func(other block) bool {
		return other.firstStep < step && step <= other.lastStep
	})
}

// ContinuesBlock reports whether step is in a block in which its agent has had a call, at lastUse.
func (queue *blockQueue) ContinuesBlock(step world.Step, lastUse int64) bool {
	return slices.ContainsFunc(queue.blocks, func(other block) bool {
		return other.firstStep < step && step <= other.lastStep && lastUse > other.startTick
	})
}

// Peek returns the first step, which must exist.
func (queue *blockQueue) Peek() world.AgentStep { return queue.entries[0].AgentStep }

// Pop removes the first step, which must exist.
func (queue *blockQueue) Pop() (step world.AgentStep, isWarm bool) {
	first := queue.entries[0]
	queue.entries.removeFirst()
	return first.AgentStep, first.rank < 0
}

// ListSteps yields the steps in no particular order.
func (queue *blockQueue) ListSteps() iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		for _, queued := range queue.entries {
			if !yield(queued.AgentStep) {
				return
			}
		}
	}
}

func (first *entry) precedes(second *entry) bool {
	return first.blockEnd < second.blockEnd || first.blockEnd == second.blockEnd && first.rank < second.rank
}

// entryHeap is a binary heap. Unlike container/heap, it overlaps the cache misses of its levels.
type entryHeap []entry

func (heap *entryHeap) push(added entry) {
	*heap = append(*heap, added)
	entries, index := *heap, len(*heap)-1
	for ; index > 0 && added.precedes(&entries[(index-1)/2]); index = (index - 1) / 2 {
		entries[index] = entries[(index-1)/2]
	}
	entries[index] = added
}

func (heap *entryHeap) removeFirst() {
	const cachedEntryCount = 1024
	entries, count := *heap, len(*heap)-1
	moved, index := entries[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if descendant := 8*index + 7; cachedEntryCount < descendant && descendant+8 <= count {
			cpucache.LoadSlice(entries[descendant : descendant+8]) // three levels below index
		}
		if child+1 < count && entries[child+1].precedes(&entries[child]) {
			child++
		}
		if !entries[child].precedes(&moved) {
			break
		}
		entries[index], index = entries[child], child
	}
	entries[index], *heap = moved, entries[:count]
}
