// Package forkjoin runs short, CPU-bound tasks on the cores that are idle.
package forkjoin

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxGoroutineCount includes the caller.
const maxGoroutineCount = 8

// Run calls runTask once for each index below taskCount, and returns when all calls have. The caller takes tasks
// too and never waits for a goroutine to start, so on a busy machine Run degrades to a loop.
func Run(taskCount int, runTask func(index int)) {
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	runTasks := func() {
		for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
			runTask(index)
			unfinished.Done()
		}
	}
	for range min(taskCount, runtime.GOMAXPROCS(0), maxGoroutineCount) - 1 {
		go runTasks()
	}
	runTasks()
	unfinished.Wait()
}
