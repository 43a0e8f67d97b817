package dispatch

import "container/heap"

// heapNode is embedded in an element of an indexedHeap. Its zero value is in none.
type heapNode struct {
	// position is the element's index plus 1.
	position int
}

func (node *heapNode) getNode() *heapNode { return node }

type heapElement[Element any] interface {
	getNode() *heapNode
	precedes(other Element) bool
}

// indexedHeap is a min-heap that can reorder or remove any element.
type indexedHeap[Element heapElement[Element]] []Element

// update follows each change of the element's key, and makes it a member of the heap if and only if isMember is set.
func (elements *indexedHeap[Element]) update(element Element, isMember bool) {
	switch position := element.getNode().position; {
	case position == 0 && isMember:
		heap.Push(elements, element)
	case position == 0:
	case !isMember:
		heap.Remove(elements, position-1)
	case len(*elements) > 1:
		heap.Fix(elements, position-1)
	}
}

func (elements *indexedHeap[Element]) Len() int { return len(*elements) }

func (elements *indexedHeap[Element]) Less(i, j int) bool {
	return (*elements)[i].precedes((*elements)[j])
}

func (elements *indexedHeap[Element]) Swap(i, j int) {
	first, second := (*elements)[i], (*elements)[j]
	(*elements)[i], (*elements)[j] = second, first
	first.getNode().position, second.getNode().position = j+1, i+1
}

func (elements *indexedHeap[Element]) Push(value any) {
	*elements = append(*elements, value.(Element))
	value.(Element).getNode().position = len(*elements)
}

func (elements *indexedHeap[Element]) Pop() any {
	lastIndex := len(*elements) - 1
	last := (*elements)[lastIndex]
	clear((*elements)[lastIndex:])
	*elements, last.getNode().position = (*elements)[:lastIndex], 0
	return last
}
