package submission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStalledUploadsYieldTheirPermitsAndCanContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission()
		var finishedCount atomic.Int64
		receiveUpload := func(stallDuration time.Duration) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			requestCount := 0
			receive := LimitUpload(ctx, admission, func() (*int, error) {
				if requestCount++; requestCount == 2*MaxSmallRequestCount {
					time.Sleep(stallDuration)
				}
				return new(int), nil
			})
			for range 100 {
				if _, err := receive(); err != nil {
					return
				}
			}
			finishedCount.Add(1)
		}
		for range maxLargeUploadCount {
			go receiveUpload(time.Hour)
		}
		synctest.Wait()
		go receiveUpload(0)
		time.Sleep(2 * receiveTimeout)
		assert.EqualValues(t, 1, finishedCount.Load())
		time.Sleep(time.Hour)
		require.EqualValues(t, 1+maxLargeUploadCount, finishedCount.Load())
		require.True(t, admission.permits.TryAcquire(maxLargeUploadCount))
	})
}

func TestLargeUploadsQueueWhileSmallOnesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission()
		startUpload := func(ctx context.Context, requestCount int) *atomic.Bool {
			isReceived := new(atomic.Bool)
			receive := LimitUpload(ctx, admission, func() (*int, error) { return new(int), nil })
			go func() {
				for range requestCount {
					if _, err := receive(); err != nil {
						return
					}
				}
				isReceived.Store(true)
			}()
			synctest.Wait()
			return isReceived
		}
		earlierCtx, endEarlierUploads := context.WithCancel(t.Context())
		for range maxLargeUploadCount {
			require.True(t, startUpload(earlierCtx, 100).Load())
		}
		isReceived := startUpload(t.Context(), 100)
		require.False(t, isReceived.Load())
		require.True(t, startUpload(t.Context(), MaxSmallRequestCount).Load())
		endEarlierUploads()
		synctest.Wait()
		require.True(t, isReceived.Load())
	})
}
