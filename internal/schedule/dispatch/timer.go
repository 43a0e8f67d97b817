package dispatch

import (
	"container/heap"
	"time"
)

// timer cannot be stopped, so its callback checks that it still applies.
type timer struct {
	deadline time.Duration
	callback func()
}

type timerHeap []timer

func (timers *timerHeap) schedule(deadline time.Duration, callback func()) {
	heap.Push(timers, timer{deadline, callback})
}

func (timers *timerHeap) getEarliest() (time.Duration, bool) {
	if len(*timers) == 0 {
		return 0, false
	}
	return (*timers)[0].deadline, true
}

func (timers *timerHeap) fireExpired(now time.Duration) {
	for len(*timers) > 0 && (*timers)[0].deadline <= now {
		heap.Pop(timers).(timer).callback()
	}
}

func (timers *timerHeap) Len() int           { return len(*timers) }
func (timers *timerHeap) Less(i, j int) bool { return (*timers)[i].deadline < (*timers)[j].deadline }
func (timers *timerHeap) Swap(i, j int)      { (*timers)[i], (*timers)[j] = (*timers)[j], (*timers)[i] }
func (timers *timerHeap) Push(value any)     { *timers = append(*timers, value.(timer)) }

func (timers *timerHeap) Pop() any {
	lastIndex := len(*timers) - 1
	last := (*timers)[lastIndex]
	(*timers)[lastIndex] = timer{}
	*timers = (*timers)[:lastIndex]
	return last
}
