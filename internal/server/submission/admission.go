package submission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MaxSmallRequestCount is the number of requests, of about 1 MiB each, that an upload may have without a permit.
	MaxSmallRequestCount = 4
	// maxLargeUploadCount saturates the shards, even if one client is on a slow link.
	maxLargeUploadCount = 3
	// receiveTimeout bounds the time for which the stream of a frozen or unreachable server blocks other uploads.
	receiveTimeout = 3 * time.Second
)

// Admission queues large submissions and restores in arrival order. Were they all staged at once, their buffers
// would add up, none would finish before the others, and one failover would discard the work of all.
type Admission struct{ permits *semaphore.Weighted }

// NewAdmission returns the queue of one coordinator.
func NewAdmission() Admission { return Admission{semaphore.NewWeighted(maxLargeUploadCount)} }

// LimitUpload returns a receive function that waits for a permit once the upload is large. ctx's end releases it. So
// does a request that takes receiveTimeout to arrive, after which the upload queues again.
func LimitUpload[Request any](
	ctx context.Context, admission Admission, receive func() (*Request, error),
) func() (*Request, error) {
	requestCount := 0
	var hasPermit atomic.Bool
	releasePermit := func() {
		if hasPermit.Swap(false) {
			admission.permits.Release(1)
		}
	}
	return func() (*Request, error) {
		timer := time.AfterFunc(receiveTimeout, releasePermit)
		request, err := receive()
		timer.Stop()
		requestCount++
		if err == nil && requestCount > MaxSmallRequestCount && !hasPermit.Load() {
			if admission.permits.Acquire(ctx, 1) != nil {
				return nil, errInterrupted
			}
			hasPermit.Store(true)
			context.AfterFunc(ctx, releasePermit)
		}
		return request, err
	}
}
