// Package locality orders ready steps so that each agent's calls follow one another closely, which keeps its
// prompt prefix in a model server's cache. It is pure, and knows no cache size.
//
// The technique is temporal blocking, as in stencil codes. Steps are grouped into blocks, and a sweep along a
// space-filling curve takes each region through a whole block before it enters the next region.
// journal/temporal-blocking.md compares the alternatives.
package locality

import (
	"container/heap"
	"iter"

	"outstep/internal/world"
)

// Class is the part of a step's priority that follows its block.
type Class uint8

// Classes in order of priority.
const (
	// Repeated is a step whose call failed or was lost, so it is already late.
	Repeated Class = iota
	// Warm is a step of an agent that the sweep has reached. The most recently used agent goes first, since
	// under LRU it is cached if any is.
	Warm
	// Cold is a step of an agent that waits for the sweep. These follow the curve.
	Cold
)

const classShift = 62

// Entry is a queued step.
type Entry struct {
	world.AgentStep
	// rank has the class above classShift, and the order within the class below.
	rank     uint64
	blockEnd world.Step
}

// GetClass returns the class with which the step was added.
func (entry Entry) GetClass() Class { return Class(entry.rank >> classShift) }

type block struct {
	firstStep, lastStep world.Step
	curve               *Sweep
	reversed            bool
}

// Queue orders steps by block, then by class. Since a block has finitely many steps, and those of later blocks
// never precede them, no step starves, and a region that falls behind gets every slot that it can use.
// The zero value has no block.
type Queue struct {
	blocks  []block // ascending
	entries entryHeap
	count   int
}

// AddBlock begins the sweep of the steps from firstStep to lastStep, which follow all earlier blocks.
// It forgets the blocks that end at or below lowestClock.
func (queue *Queue) AddBlock(firstStep, lastStep, lowestClock world.Step, curve *Sweep) {
	for len(queue.blocks) > 0 && queue.blocks[0].lastStep <= lowestClock {
		queue.blocks = queue.blocks[1:]
	}
	queue.count++
	queue.blocks = append(queue.blocks, block{firstStep, lastStep, curve, variantReverse == 1 && queue.count%2 == 0})
}

// GetLastStep returns the last step of the latest block, or 0.
func (queue *Queue) GetLastStep() world.Step {
	if len(queue.blocks) == 0 {
		return 0
	}
	return queue.blocks[len(queue.blocks)-1].lastStep
}

// Candidate describes a ready step.
type Candidate struct {
	world.AgentStep
	Position world.Position
	// LastUse grows with the time of the agent's latest call, and is 0 if none is known.
	LastUse    int64
	IsRepeated bool
}

// Push adds a step that is at most GetLastStep.
func (queue *Queue) Push(candidate Candidate) {
	index := 0
	for queue.blocks[index].lastStep < candidate.Step {
		index++
	}
	block := &queue.blocks[index]
	entry := Entry{AgentStep: candidate.AgentStep, blockEnd: block.lastStep}
	getCurveIndex := func() uint64 {
		if block.reversed {
			return 1<<55 - block.curve.GetRank(candidate.Position)
		}
		return block.curve.GetRank(candidate.Position)
	}
	switch {
	case candidate.IsRepeated:
		entry.rank = uint64(Repeated)<<classShift | uint64(candidate.Step)
	case candidate.Step > block.firstStep && candidate.LastUse > 0:
		entry.rank = uint64(Warm+1)<<classShift - uint64(candidate.LastUse)
		switch variantWarm {
		case 2:
			entry.rank = uint64(Warm)<<classShift | getCurveIndex()
		case 3:
			entry.rank = uint64(Warm)<<classShift | uint64(candidate.LastUse)
		case 4:
			entry.rank = uint64(Warm)<<classShift | uint64(candidate.Step)
		case 5:
			entry.rank = uint64(Warm+1)<<classShift - uint64(candidate.Step)
		}
		if variantLeak == 1 {
			entry.blockEnd = 0
		}
	default:
		entry.rank = uint64(Cold)<<classShift | getCurveIndex()
	}
	queue.entries = append(queue.entries, entry)
	heap.Fix(&queue.entries, len(queue.entries)-1)
}

// IsNextCold reports whether Pop would return a cold step.
func (queue *Queue) IsNextCold() bool {
	return len(queue.entries) > 0 && queue.entries[0].GetClass() == Cold
}

// Pop removes the first step.
func (queue *Queue) Pop() (first Entry, ok bool) {
	if len(queue.entries) == 0 {
		return Entry{}, false
	}
	first = queue.entries[0]
	heap.Pop(&queue.entries)
	return first, true
}

// ListSteps yields the steps in no particular order.
func (queue *Queue) ListSteps() iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		for index := 0; index < len(queue.entries) && yield(queue.entries[index].AgentStep); {
			index++
		}
	}
}

// entryHeap passes no entry through the interface values of container/heap, which would allocate.
type entryHeap []Entry

func (entries *entryHeap) Len() int       { return len(*entries) }
func (entries *entryHeap) Swap(i, j int)  { (*entries)[i], (*entries)[j] = (*entries)[j], (*entries)[i] }
func (entries *entryHeap) Push(value any) { *entries = append(*entries, value.(Entry)) }

func (entries *entryHeap) Less(i, j int) bool {
	first, second := &(*entries)[i], &(*entries)[j]
	return first.blockEnd < second.blockEnd || first.blockEnd == second.blockEnd && first.rank < second.rank
}

func (entries *entryHeap) Pop() any {
	*entries = (*entries)[:len(*entries)-1]
	return nil
}
