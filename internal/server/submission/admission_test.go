package submission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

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
