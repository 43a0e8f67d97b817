package routing

import (
	"slices"
	"time"
)

// FirstAttempts summarizes an endpoint's outcomes for steps that had not failed before. Only those
// are independent evidence about the endpoint, since a step may fail for a reason of its own.
//
// It compares calls by id, which is the order of their starts. Reports arrive in another order: when
// an outage begins, the calls in flight still succeed after the first rejections.
type FirstAttempts struct {
	newestSuccessID                         uint64
	newestSuccessStartTime, lastSuccessTime time.Duration
	// newestFailureIDs is in ascending order.
	newestFailureIDs       [FailureThreshold]uint64
	newestFailureStartTime time.Duration
}

// AddSuccess records a call that has succeeded now.
func (attempts *FirstAttempts) AddSuccess(now, startTime time.Duration, callID uint64) {
	attempts.newestSuccessID, attempts.lastSuccessTime = max(attempts.newestSuccessID, callID), now
	attempts.newestSuccessStartTime = max(attempts.newestSuccessStartTime, startTime)
}

// AddFailure records a call that has failed or was rejected.
func (attempts *FirstAttempts) AddFailure(startTime time.Duration, callID uint64) {
	attempts.newestFailureStartTime = max(attempts.newestFailureStartTime, startTime)
	attempts.newestFailureIDs[0] = max(attempts.newestFailureIDs[0], callID)
	slices.Sort(attempts.newestFailureIDs[:])
}

// HaveSucceededSince reports whether the endpoint has served a new step that began at or after startTime, and nothing
// suggests that it has stopped: no failed call began after the latest success, and fewer than
// FailureThreshold began after the newest call that succeeded.
func (attempts *FirstAttempts) HaveSucceededSince(startTime time.Duration) bool {
	return attempts.newestSuccessStartTime >= startTime && attempts.lastSuccessTime > attempts.newestFailureStartTime &&
		attempts.newestSuccessID > attempts.newestFailureIDs[0]
}
