// Package forkjoin runs CPU-bound tasks on the cores that are idle.
package forkjoin

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// journal/sharding.md has the measurements behind these constants.
const (
	// minWorkPerGoroutine is about twice the time in which a goroutine starts on an idle virtual CPU.
	minWorkPerGoroutine = 400 * time.Microsecond
	// maxGoroutineCount includes the caller.
	maxGoroutineCount = 8
	// The caller spins for up to maxSpinDuration. After blocking, it would resume on a core with cold caches.
	maxSpinDuration = 500 * time.Microsecond
)

// Run calls runTask once for each index below taskCount, and returns when all calls have. It starts goroutines
// only once the first tasks show that the rest will repay them. The caller never waits for a goroutine to start.
// The panic of any task reaches the caller.
func Run(taskCount int, runTask func(index int)) {
	startTime := time.Now()
	for finishedCount := 1; finishedCount <= taskCount; finishedCount++ {
		runTask(finishedCount - 1)
		remainingCount := taskCount - finishedCount
		remainingWork := time.Since(startTime) / time.Duration(finishedCount) * time.Duration(remainingCount)
		// Idle cores are slow to steal the newest goroutine of a busy one, so a single one gains little.
		if count := min(int(remainingWork/minWorkPerGoroutine), remainingCount, maxGoroutineCount); count > 2 {
			runConcurrently(min(count, runtime.GOMAXPROCS(0)), finishedCount, taskCount, runTask)
			return
		}
	}
}

// RunEagerly is Run, but starts goroutines however short the tasks are. It is slower, and exposes races in tests.
func RunEagerly(taskCount int, runTask func(index int)) {
	runConcurrently(min(taskCount, maxGoroutineCount, runtime.GOMAXPROCS(0)), 0, taskCount, runTask)
}

// taskPanic carries a panic to the caller's goroutine, whose own stack lacks the task.
type taskPanic struct {
	cause any
	stack []byte
}

func (failure *taskPanic) Error() string { return fmt.Sprintf("%v\n%s", failure.cause, failure.stack) }

func (failure *taskPanic) Unwrap() error {
	err, _ := failure.cause.(error)
	return err
}

func runConcurrently(goroutineCount, firstIndex, endIndex int, runTask func(index int)) {
	var nextIndex, unfinishedCount atomic.Int64
	nextIndex.Store(int64(firstIndex))
	unfinishedCount.Store(int64(endIndex - firstIndex))
	finished := make(chan struct{})
	var failure atomic.Pointer[taskPanic]
	runAndRecover := func(index int) {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(&taskPanic{cause, debug.Stack()})
			}
		}()
		runTask(index)
	}
	runTasks := func() {
		for index := int(nextIndex.Add(1)) - 1; index < endIndex; index = int(nextIndex.Add(1)) - 1 {
			runAndRecover(index)
			if unfinishedCount.Add(-1) == 0 {
				close(finished)
			}
		}
	}
	for range goroutineCount - 1 {
		go runTasks()
	}
	runTasks()
	for startTime := time.Now(); unfinishedCount.Load() > 0; {
		if time.Since(startTime) > maxSpinDuration {
			<-finished
		}
	}
	if failed := failure.Load(); failed != nil {
		panic(failed)
	}
}
