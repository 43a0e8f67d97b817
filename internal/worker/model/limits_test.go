package model

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
)

// newPaddingCaller returns the caller of a service whose responses have paddingBytes of whitespace.
func newPaddingCaller(t *testing.T, paddingBytes int64, timeout time.Duration) *Caller {
	spec := newTestSpec(startService(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "{", strings.Repeat(" ", int(paddingBytes)), `"output":1}`)
	}).URL)
	spec.Model.Timeout = durationpb.New(timeout)
	return newTestCaller(t, spec, nil)
}

func exhaustTier(t *testing.T, tier responseTier) (release func()) {
	require.NoError(t, tier.memory.Acquire(t.Context(), responseBytesPerTier))
	release = sync.OnceFunc(func() { tier.memory.Release(responseBytesPerTier) })
	t.Cleanup(release)
	return release
}

func TestCall_LargeResponseWaitsForMemoryAndSmallerOneDoesNot(t *testing.T) {
	for _, tier := range responseTiers {
		release := exhaustTier(t, tier)
		results := make(chan Result, 2)
		for _, paddingBytes := range []int64{tier.fromBytes, tier.fromBytes - 100} {
			caller := newPaddingCaller(t, paddingBytes, time.Hour)
			go func() {
				result, err := caller.Call(t.Context(), newTestAttempt())
				assert.NoError(t, err)
				results <- result
			}()
		}
		<-results
		time.Sleep(200 * time.Millisecond)
		require.Empty(t, results)
		release()
		require.Equal(t, "1", string((<-results).Output))
	}
}

func TestCall_PaidResponseIsReadBeforeItsTimeoutEvenWithoutMemory(t *testing.T) {
	exhaustTier(t, responseTiers[0])
	startTime := time.Now()
	result, err := newPaddingCaller(t, freeResponseBytes, 3*time.Second).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Greater(t, time.Since(startTime)-result.Latency, 500*time.Millisecond, "the wait is not model latency")
}

func TestCall_ResponseMemoryIsHeldUntilCanceledOrExpired(t *testing.T) {
	attempt := newTestAttempt()
	attempt.BeforeSend = func(uint64, context.CancelFunc) bool { return true }
	startTime := time.Now()
	_, err := newPaddingCaller(t, freeResponseBytes, time.Hour).Call(t.Context(), attempt)
	require.NoError(t, err)
	exhaustTier(t, responseTiers[0])
	require.GreaterOrEqual(t, time.Since(startTime), maxReservationTime)
}

func TestRunOnProcessor_AdmitsOneGoroutineForEachProcessor(t *testing.T) {
	var runningCount atomic.Int64
	var goroutines sync.WaitGroup
	for range 4 * runtime.GOMAXPROCS(0) {
		goroutines.Go(func() {
			new(Attempt).runOnProcessor(func() {
				assert.LessOrEqual(t, int(runningCount.Add(1)), runtime.GOMAXPROCS(0))
				time.Sleep(5 * time.Millisecond)
				runningCount.Add(-1)
			})
		})
	}
	goroutines.Wait()
}

func TestCall_LargeResponseWaitsForAProcessorAndSmallOneDoesNot(t *testing.T) {
	var heldCount int64
	for getProcessors().TryAcquire(1) {
		heldCount++
	}
	release := sync.OnceFunc(func() { getProcessors().Release(heldCount) })
	defer release()
	callErrors, caller := make(chan error, 1), newPaddingCaller(t, minLargeResponseBytes, time.Hour)
	go func() {
		_, err := caller.Call(t.Context(), newTestAttempt())
		callErrors <- err
	}()
	_, err := newPaddingCaller(t, 100, time.Hour).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, callErrors)
	release()
	require.NoError(t, <-callErrors)
}
