// Package forkjoin runs CPU-bound tasks on goroutines that spin between forks.
package forkjoin

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// maxGoroutineCount includes the caller.
	maxGoroutineCount = 3
	maxSpinDuration   = time.Millisecond
)

type fork struct {
	taskCount                   int64
	runTask                     func(index int)
	startedCount, finishedCount atomic.Int64
	finished                    chan struct{}
}

var (
	latestFork   atomic.Pointer[fork]
	spinnerCount atomic.Int64
)

// Run calls runTask once for each index below taskCount, and returns when all calls have.
func Run(taskCount int, runTask func(index int)) {
	current := &fork{taskCount: int64(taskCount), runTask: runTask, finished: make(chan struct{})}
	latestFork.Store(current)
	for range min(runtime.GOMAXPROCS(0), maxGoroutineCount) - 1 - int(spinnerCount.Load()) {
		spinnerCount.Add(1)
		go serveForks()
	}
	current.runTasks()
	for startTime := time.Now(); current.finishedCount.Load() < current.taskCount; {
		if time.Since(startTime) > maxSpinDuration {
			<-current.finished
		}
	}
}

func serveForks() {
	for idleTime := time.Now(); time.Since(idleTime) < maxSpinDuration; {
		if current := latestFork.Load(); current != nil {
			current.runTasks()
			idleTime = time.Now()
		}
	}
	spinnerCount.Add(-1)
	// A fork may have counted on this goroutine.
	if current := latestFork.Load(); current != nil {
		current.runTasks()
	}
}

func (current *fork) runTasks() {
	for count := current.startedCount.Add(1); count <= current.taskCount; count = current.startedCount.Add(1) {
		if current.runTask(int(count - 1)); current.finishedCount.Add(1) == current.taskCount {
			close(current.finished)
		}
	}
	latestFork.CompareAndSwap(current, nil)
}
