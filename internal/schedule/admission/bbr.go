package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// The goodput is the maximum of one cycle of gains. The latency expires after bbrLatencyRoundCount rounds.
	bbrLatencyRoundCount = 64
	bbrRoundSize         = 32
	// A round with a higher share of failures bounds the window.
	bbrFailureShare = 0.02
)

var bbrGains = [...]float64{1.25, 0.9, 1, 1, 1, 1, 1, 1}

// BBR is a Controller after the congestion control of that name. Its window is WindowGain times the product of the
// highest recent goodput and the lowest recent latency. While calls fail, it also paces starts at that goodput.
//
// It is an alternative to Adaptive, which is the default; see journal/admission-control.md.
// It keeps no state across a failover.
type BBR struct {
	WindowGain float64

	window, fixedCount, rate, minLatency float64
	goodputs                             [len(bbrGains)]float64
	roundIndex, latencyRoundIndex        int
	// The latest round with many failures was failedRoundIndex, and had failureShare of them. 0 is none.
	failedRoundIndex              int
	failureShare, backgroundShare float64
	nextStartTime, roundTime      time.Duration
	// These total the current round.
	successCount, failureCount, totalSeconds float64
}

// GetLimits implements Controller.
func (bbr *BBR) GetLimits() Limits {
	window := cmp.Or(bbr.fixedCount, bbr.window, InitialWindow)
	limits := Limits{
		MaxRunningCount: window, NextStartTime: bbr.nextStartTime, SaturatingCount: window / bbr.WindowGain,
		CallsPerSecond: cmp.Or(bbr.rate, math.Inf(1)), IsFixed: bbr.fixedCount > 0,
	}
	if bbr.rate == 0 {
		limits.MaxAssignedCount, limits.SpareCount = window, limits.SaturatingCount
	}
	return limits
}

// ObserveStart implements Controller.
func (bbr *BBR) ObserveStart(now time.Duration, _ Start) Snapshot {
	if bbr.rate > 0 {
		bbr.nextStartTime = max(bbr.nextStartTime, now-pacingSlack) + numeric.ConvertSeconds(1/bbr.rate)
	}
	bbr.roundTime = cmp.Or(bbr.roundTime, now)
	return Snapshot{}
}

// ObserveEnd implements Controller.
func (bbr *BBR) ObserveEnd(now time.Duration, end End) {
	switch end.Outcome {
	case pb.Outcome_OUTCOME_SUCCEEDED:
		bbr.successCount++
		bbr.totalSeconds += (now - end.StartTime).Seconds()
	case pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_FAILED:
		bbr.failureCount++
		if bbr.failureCount > bbrRoundSize+4*bbr.successCount { // The round would hardly end.
			bbr.nextStartTime = max(bbr.nextStartTime, now+min((now-bbr.roundTime)/8, end.Timeout/32))
			bbr.window = max(2, min(bbr.window, float64(end.RunningCount)))
		}
	}
	if bbr.successCount >= max(bbrRoundSize, float64(end.RunningCount)) {
		bbr.finishRound(now)
	}
}

func (bbr *BBR) finishRound(now time.Duration) {
	bbr.roundIndex++
	phase, previousGoodput := bbr.roundIndex%len(bbrGains), slices.Max(bbr.goodputs[:])
	bbr.goodputs[phase] = bbr.successCount / (now - bbr.roundTime + 1).Seconds()
	goodput, latency, gain := slices.Max(bbr.goodputs[:]), bbr.totalSeconds/bbr.successCount, bbrGains[phase]
	if goodput > 1.15*previousGoodput {
		gain = 2
	}
	age := bbr.roundIndex - bbr.latencyRoundIndex
	if bbr.minLatency == 0 || latency < bbr.minLatency || age > bbrLatencyRoundCount+1 {
		bbr.minLatency, bbr.latencyRoundIndex, age = latency, bbr.roundIndex, 0
	}
	bbr.window = max(4, bbr.WindowGain*gain*goodput*bbr.minLatency)
	if age >= bbrLatencyRoundCount {
		bbr.window = max(2, 0.75*goodput*bbr.minLatency)
	}

	share := bbr.failureCount / (bbr.failureCount + bbr.successCount)
	if phase == 2 { // The round was below the highest goodput.
		bbr.backgroundShare = min(share, bbr.failureShare, maxBackgroundShare)
	}
	if share > bbrFailureShare+1.5*bbr.backgroundShare {
		bbr.failedRoundIndex, bbr.failureShare = bbr.roundIndex, share
	}
	bbr.rate = 0
	if bbr.failedRoundIndex > 0 && bbr.roundIndex < bbr.failedRoundIndex+2*len(bbrGains) {
		bbr.rate = 0.95 * gain * goodput / (1 - bbr.backgroundShare)
	}
	bbr.roundTime, bbr.successCount, bbr.failureCount, bbr.totalSeconds = now, 0, 0, 0
}

// AssumeCapacity implements Controller.
func (bbr *BBR) AssumeCapacity(callCount float64) {
	if bbr.roundIndex == 0 {
		bbr.window = max(InitialWindow, callCount)
	}
}

// FixConcurrency implements Controller.
func (bbr *BBR) FixConcurrency(callCount int) { bbr.fixedCount = float64(callCount) }

// CancelRetryAfter implements Controller. Only the rejected step waits for a Retry-After.
func (*BBR) CancelRetryAfter() {}

// Export implements Controller.
func (*BBR) Export(time.Duration) *pb.EndpointLimits { return nil }

// Import implements Controller.
func (*BBR) Import(time.Duration, *pb.EndpointLimits) bool { return false }
