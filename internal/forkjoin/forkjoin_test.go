package forkjoin

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRunReturnsAfterEachTaskHasRunOnce(t *testing.T) {
	for _, duration := range []time.Duration{0, 4 * maxSpinDuration} {
		for _, taskCount := range []int{0, 1, 2, 40} {
			callCounts := make([]int, taskCount)
			Run(taskCount, func(index int) {
				time.Sleep(duration)
				callCounts[index]++
			})
			require.Equal(t, slices.Repeat([]int{1}, taskCount), callCounts)
		}
	}
}

func TestLongTasksRunConcurrently(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	rendezvous := make(chan struct{})
	Run(4, func(index int) {
		if index == 0 {
			time.Sleep(minWorkPerGoroutine)
		} else if index < 3 {
			select {
			case rendezvous <- struct{}{}:
			case <-rendezvous:
			case <-time.After(time.Minute):
				assert.Fail(t, "tasks 1 and 2 did not overlap")
			}
		}
	})
}

func TestThePanicOfAConcurrentTaskReachesTheCaller(t *testing.T) {
	defer func() { require.ErrorIs(t, recover().(error), assert.AnError) }()
	RunEagerly(16, func(index int) {
		time.Sleep(time.Millisecond) // so that other goroutines get tasks
		if index > 0 {
			panic(assert.AnError)
		}
	})
}
