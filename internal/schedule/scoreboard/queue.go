package scoreboard

import (
	"slices"

	"outstep/internal/world"
)

// maxRetainedCapacity keeps each step's empty bucket from holding memory for every agent.
const maxRetainedCapacity = 1024

// stepQueue orders items by step, then by arrival.
type stepQueue[Item any] struct {
	// buckets[i] belongs to firstStep+i. Those below lowestIndex are empty.
	buckets            []bucket[Item]
	firstStep          world.Step
	lowestIndex, count int
	// spare is the latest array that exceeded maxRetainedCapacity.
	spare []Item
}

type bucket[Item any] struct {
	items      []Item
	takenCount int
}

func (queue *stepQueue[Item]) push(step world.Step, item Item) {
	index := int(step - queue.firstStep)
	for index >= len(queue.buckets) {
		queue.buckets = append(queue.buckets, bucket[Item]{})
	}
	if queue.count == 0 || index < queue.lowestIndex {
		queue.lowestIndex = index
	}
	items := &queue.buckets[index].items
	if len(*items) == maxRetainedCapacity && queue.spare != nil {
		*items, queue.spare = append(queue.spare, *items...), nil
	}
	if len(*items) == cap(*items) && len(*items) > maxRetainedCapacity {
		// The bulk copy of append cannot be preempted, so it would hold up a garbage collection.
		*items = slices.AppendSeq(make([]Item, 0, len(*items)*3/2), slices.Values(*items))
	}
	*items = append(*items, item)
	queue.count++
}

// peekLowest returns the lowest step that has items and their number, or noStep and 0.
func (queue *stepQueue[Item]) peekLowest() (step world.Step, count int) {
	if queue.count == 0 {
		return noStep, 0
	}
	for len(queue.buckets[queue.lowestIndex].items) == 0 {
		queue.lowestIndex++
	}
	lowest := &queue.buckets[queue.lowestIndex]
	return queue.firstStep + world.Step(queue.lowestIndex), len(lowest.items) - lowest.takenCount
}

// takeLowest removes up to limit items of the lowest step from a queue that is not empty.
// They are valid until the next push.
func (queue *stepQueue[Item]) takeLowest(limit int) (world.Step, []Item) {
	step, count := queue.peekLowest()
	lowest := &queue.buckets[queue.lowestIndex]
	taken := lowest.items[lowest.takenCount:][:min(count, limit)]
	queue.count -= len(taken)
	switch {
	case limit < count:
		lowest.takenCount += limit
	case cap(lowest.items) > maxRetainedCapacity:
		queue.spare, *lowest = lowest.items[:0], bucket[Item]{}
	default:
		*lowest = bucket[Item]{items: lowest.items[:0]}
	}
	return step, taken
}

// deleteItems discards the items for which isStale is true.
func (queue *stepQueue[Item]) deleteItems(isStale func(Item) bool) {
	queue.count = 0
	for index, current := range queue.buckets {
		items := slices.DeleteFunc(current.items[current.takenCount:], isStale)
		queue.buckets[index] = bucket[Item]{items: items}
		queue.count += len(items)
	}
}

// clearStep discards the items of a step.
func (queue *stepQueue[Item]) clearStep(step world.Step) {
	if index := int(step - queue.firstStep); index < len(queue.buckets) {
		queue.count -= len(queue.buckets[index].items) - queue.buckets[index].takenCount
		queue.buckets[index] = bucket[Item]{}
	}
}

// dropFirstStep discards the items of firstStep, and increments it.
func (queue *stepQueue[Item]) dropFirstStep() {
	queue.clearStep(queue.firstStep)
	queue.firstStep++
	if len(queue.buckets) > 0 {
		queue.buckets = queue.buckets[1:]
		queue.lowestIndex = max(queue.lowestIndex-1, 0)
	}
}
