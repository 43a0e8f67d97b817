package submission

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// MaxSmallRequestCount is the number of requests, of about 1 MiB each, that an upload may have without a permit.
	MaxSmallRequestCount = 4
	// maxLargeUploadCount saturates the shards, even if one client is on a slow link.
	maxLargeUploadCount = 3
)

// Admission queues large submissions and restores in arrival order. Were they all staged at once, their buffers
// would add up, none would finish before the others, and one failover would discard the work of all.
type Admission struct{ permits *semaphore.Weighted }

// NewAdmission returns the queue of one coordinator.
func NewAdmission() Admission { return Admission{semaphore.NewWeighted(maxLargeUploadCount)} }

// LimitUpload returns a receive function that waits for a permit once the upload is large. ctx's end releases it.
func LimitUpload[Request any](
	ctx context.Context, admission Admission, receive func() (*Request, error),
) func() (*Request, error) {
	requestCount := 0
	return func() (*Request, error) {
		request, err := receive()
		requestCount++
		if err == nil && requestCount == MaxSmallRequestCount+1 {
			if admission.permits.Acquire(ctx, 1) != nil {
				return nil, errInterrupted
			}
			context.AfterFunc(ctx, func() { admission.permits.Release(1) })
		}
		return request, err
	}
}
