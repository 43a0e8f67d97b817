package bench

import (
	"time"

	"outstep/internal/rpc/api"
)

// maxLatencySampleCount bounds the calls from which percentiles are computed.
const maxLatencySampleCount = 1 << 20

// SlotTime divides the product of slots and wall time into shares that sum to 1.
type SlotTime struct {
	// CallShare is exact: it sums the latencies in the saved records.
	CallShare float64 `json:"in_saved_calls"`
	// These two are sampled from the status: a slot was free, and no step or a withheld step was ready for it.
	DependencyShare float64 `json:"waiting_for_dependencies"`
	LimitShare      float64 `json:"waiting_for_limits"`
	// OtherShare covers round trips between calls, loading inputs, calls that were not saved, and sampling error.
	OtherShare float64 `json:"other"`
	// From these times on, at least 50% and 90% of the slots stayed free.
	HalfFinishedSeconds   float64 `json:"half_finished_seconds"`
	NinetyFinishedSeconds float64 `json:"ninety_percent_finished_seconds"`
}

type slotTracker struct {
	slotCount int
	// The first three are in slot-seconds.
	callSeconds, dependencySeconds, limitSeconds float64
	sampleSeconds, halfSeconds, ninetySeconds    float64

	callCount, latencyStride int
	latencies                []time.Duration
}

func newSlotTracker(slotCount, stepCount int) slotTracker {
	return slotTracker{slotCount: slotCount, latencyStride: 1 + stepCount/maxLatencySampleCount}
}

// addStatus takes activity as the state since the previous sample. Nil means that no coordinator answered.
func (tracker *slotTracker) addStatus(seconds float64, activity *api.Activity) {
	interval := seconds - tracker.sampleSeconds
	tracker.sampleSeconds = seconds
	if activity == nil {
		return
	}
	freeCount := max(0, tracker.slotCount-activity.RunningCallCount)
	withheldCount := min(freeCount, activity.ReadyStepCount)
	tracker.limitSeconds += interval * float64(withheldCount)
	tracker.dependencySeconds += interval * float64(freeCount-withheldCount)
	if 2*freeCount < tracker.slotCount {
		tracker.halfSeconds = seconds
	}
	if 10*freeCount < 9*tracker.slotCount {
		tracker.ninetySeconds = seconds
	}
}

// addLatency ignores the latency 0 of a record without a call.
func (tracker *slotTracker) addLatency(latency time.Duration) {
	if latency == 0 {
		return
	}
	tracker.callSeconds += latency.Seconds()
	if tracker.callCount++; tracker.callCount%tracker.latencyStride == 0 {
		tracker.latencies = append(tracker.latencies, latency)
	}
}

func (tracker *slotTracker) computeSlotTime() SlotTime {
	total := float64(max(1, tracker.slotCount)) * tracker.sampleSeconds
	result := SlotTime{
		CallShare: tracker.callSeconds / total, DependencyShare: tracker.dependencySeconds / total,
		LimitShare:          tracker.limitSeconds / total,
		HalfFinishedSeconds: tracker.halfSeconds, NinetyFinishedSeconds: tracker.ninetySeconds,
	}
	result.OtherShare = 1 - result.CallShare - result.DependencyShare - result.LimitShare
	return result
}
