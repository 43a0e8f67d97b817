package calltable

import "outstep/internal/world"

// turnBytes is what a run sends before the next one has its turn, rounded up to whole records.
const turnBytes = 64 << 10

// unsentQueue holds the calls whose records wait for one shard. Runs take turns by bytes (deficit round robin), so the
// backlog of one with large records does not delay the others. Within a run, it is a FIFO queue.
type unsentQueue struct {
	// turns has each run with a call exactly once, and byRun has the same ones.
	turns queue[*runQueue]
	byRun map[world.RunUID]*runQueue
	// spare is an empty queue for reuse, or nil.
	spare *runQueue
}

type runQueue struct {
	uid   world.RunUID
	calls queue[*call]
	// usedBytes is what the run has sent since its turn began, including the excess of its earlier turns.
	usedBytes int
}

func (unsent *unsentQueue) getRun(uid world.RunUID) *runQueue {
	run := unsent.byRun[uid]
	if run != nil {
		return run
	}
	if run, unsent.spare = unsent.spare, nil; run == nil {
		run = new(runQueue)
	}
	if unsent.byRun == nil {
		unsent.byRun = map[world.RunUID]*runQueue{}
	}
	run.uid, run.usedBytes = uid, 0
	unsent.byRun[uid], unsent.turns = run, append(unsent.turns, run)
	return run
}

func (unsent *unsentQueue) pushCall(added *call) {
	run := unsent.getRun(added.Run)
	run.calls = append(run.calls, added)
}

// returnCalls puts calls, in their order, before the others of their runs.
func (unsent *unsentQueue) returnCalls(calls []*call) {
	returned := map[*runQueue]queue[*call]{}
	for _, call := range calls {
		run := unsent.getRun(call.Run)
		returned[run] = append(returned[run], call)
	}
	for run, calls := range returned {
		run.calls = append(calls, run.calls...)
	}
}

func (unsent *unsentQueue) isEmpty() bool { return len(unsent.turns) == 0 }

// popCall requires that the queue is not empty.
func (unsent *unsentQueue) popCall() *call {
	for run := unsent.turns[0]; run.usedBytes >= turnBytes; run = unsent.turns[0] {
		run.usedBytes -= turnBytes
		unsent.turns.pop()
		unsent.turns = append(unsent.turns, run)
	}
	run := unsent.turns[0]
	first := run.calls.pop()
	run.usedBytes += len(first.record)
	if len(run.calls) == 0 {
		unsent.spare = unsent.turns.pop()
		delete(unsent.byRun, run.uid)
	}
	return first
}
