package routing

import "time"

// ResponseGap is the time since an endpoint or a worker last answered, without the time in which it had no call.
type ResponseGap struct {
	StartTime time.Duration
	// AbandonedCount counts the calls that have since timed out or stalled.
	AbandonedCount int
	// IsStalled is set once a call has been repeated elsewhere because of the gap.
	IsStalled bool
}

// ObserveStart precedes a call that joins callCount others.
func (gap *ResponseGap) ObserveStart(now time.Duration, callCount int) {
	if callCount+gap.AbandonedCount == 0 {
		gap.StartTime = now
	}
}

// measure returns the duration of the gap and the number of unanswered calls, of which callCount are in flight.
func (gap *ResponseGap) measure(now time.Duration, callCount int) (duration time.Duration, unansweredCount int) {
	unansweredCount = callCount + gap.AbandonedCount
	if unansweredCount == 0 {
		return 0, 0
	}
	return now - gap.StartTime, unansweredCount
}

// Exceeds reports whether the gap is longer than threshold and concerns
// too many calls for them all to be slow by chance. callCount calls are in flight.
func (gap *ResponseGap) Exceeds(now time.Duration, callCount int, threshold time.Duration) bool {
	const minUnansweredCount = 6
	duration, unansweredCount := gap.measure(now, callCount)
	return callCount > 0 && unansweredCount >= minUnansweredCount && duration > threshold
}
