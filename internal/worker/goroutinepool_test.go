package worker

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestGoroutinePool_RunsJobsConcurrentlyAndRetainsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		pool := newGoroutinePool(ctx)
		defer pool.Wait()
		defer cancel()
		for _, jobCount := range []int{2, 5, 1} {
			var inputs []weak.Pointer[[1024]byte]
			for range jobCount {
				input := new([1024]byte)
				inputs = append(inputs, weak.Make(input))
				pool.Go(func() {
					time.Sleep(time.Second)
					input[0]++
				})
			}
			time.Sleep(time.Second + 1)
			runtime.GC()
			for _, input := range inputs {
				require.True(t, input.Value() == nil, "a job is unfinished or retained")
			}
		}
	})
}
