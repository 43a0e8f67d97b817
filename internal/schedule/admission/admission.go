// Package admission decides how many calls one model endpoint gets, and at what rate.
//
// A Controller sees the start and the end of each call, and answers with Limits. It knows no run, worker or step,
// and takes the time as an argument, so a test can drive it against a simulated server. The steps that it
// does not admit stay in the dispatcher's queue, where they keep their order.
package admission

import (
	"time"

	"outstep/internal/pb"
)

// Controller computes the limits of one endpoint, which all runs and workers share. Each method other than GetLimits
// and Export is an event that may change them. Times never decrease, and equal events give equal limits.
type Controller interface {
	GetLimits() Limits
	// ObserveStart returns a value that the caller keeps for the call's End.
	ObserveStart(now time.Duration, start Start) Snapshot
	// ObserveEnd is omitted for a call that is lost with its worker.
	ObserveEnd(now time.Duration, end End)
	// AssumeCapacity reports that a user expects the endpoint to take callCount concurrent calls.
	AssumeCapacity(callCount float64)
	// FixConcurrency replaces the measured limit on concurrent calls by callCount, or restores it if that is 0.
	FixConcurrency(callCount int)
	// CancelRetryAfter reports that an operator has resumed a run, for example after raising a quota.
	CancelRetryAfter()
	// DiscardFailures reports that the rejections and errors so far have concerned only calls that it no longer sees.
	DiscardFailures(now time.Duration)
	// Export returns the state with which a successor neither overloads the endpoint nor starts slowly, or nil.
	Export(now time.Duration) *pb.EndpointLimits
	// Import adopts a predecessor's state unless that is nil or the controller has its own.
	Import(now time.Duration, state *pb.EndpointLimits) (isAdopted bool)
}

// Factory returns the controller of a new endpoint. peer is that of another endpoint of the same run, or nil.
type Factory func(peer Controller) Controller

// Start describes a call that is being sent to the endpoint.
type Start struct {
	// RunningCount is the number of other calls at the endpoint.
	RunningCount int
	// IsAdopted is set for a call that a worker has announced. It started earlier, at an unknown time.
	IsAdopted bool
}

// End describes the report of a call.
type End struct {
	Snapshot Snapshot
	// StartTime is only an estimate unless IsStartTimeKnown is set.
	StartTime time.Duration
	// RunningCount is the number of calls at the endpoint, including this one.
	RunningCount int
	Timeout      time.Duration
	// RetryAfter is the pause that a rejection demands of the whole endpoint, or 0.
	RetryAfter time.Duration
	// StepRetryAfter is the delay that the rejection has stated. The caller applies it to the rejected step.
	StepRetryAfter time.Duration
	// ModelLatency is the part of a successful call that the service took, or 0 if that is unknown.
	ModelLatency     time.Duration
	Outcome          pb.Outcome
	IsStartTimeKnown bool
	HasTimedOut      bool
	// AcceptsNoCall is set if rejections have lasted so long that RetryAfter applies whatever the controller measures.
	AcceptsNoCall bool
	// IsStepFailure marks a rejection or error that is attributed to its step, and has OUTCOME_CANCELED.
	IsStepFailure bool
	// HasPrefixCache is set if the call's run has measured a prefix cache, which queued calls would evict.
	HasPrefixCache bool
	// MayHavePrefixCache is set until the run has ruled out a cache, which a long queue can hide.
	MayHavePrefixCache bool
	// These say whether the response reports cached tokens, and with HasPrefixCache, whether
	// it lacks the prefix that a recent call of its agent had left.
	HasCachedTokens, WasEvicted bool
	// ExcludesEviction is set if the server reports cached tokens, and the call hit or was its agent's first.
	ExcludesEviction bool
	// OutputTokenCount is 0 unless the response reports it.
	OutputTokenCount float64
}

// Limits holds until the controller's next event. Each count of calls is an exclusive bound: a
// call may start while fewer are running. So a fraction counts as the next integer.
type Limits struct {
	MaxRunningCount float64
	// NextStartTime is the earliest start that pacing and Retry-After allow.
	// Only a start, a rejection and Import may postpone it.
	NextStartTime time.Duration
	// MaxAssignedCount bounds the running calls plus those that are prefetched to a worker.
	// A prefetched call starts at an unknown time, so this is 0 while starts must be timed.
	MaxAssignedCount float64
	// Below SpareCount running calls, a speculative call takes nothing from ordinary ones.
	SpareCount float64
	// From SaturatingCount running calls on, a further call would probably delay another.
	SaturatingCount float64
	// CallsPerSecond is the rate that NextStartTime enforces, or +Inf. It is only reported.
	CallsPerSecond float64
	// MeanSeconds is the latency of the recent successes that were not instant, or 0.
	MeanSeconds float64
	// IsFixed is set if a user has chosen MaxRunningCount, so that no call may exceed it.
	IsFixed bool
	// ToleratesRejections is set while most calls are presumed to be rejected at random, which is no outage.
	ToleratesRejections bool
	// HasQueue is set if there is evidence that calls wait at the endpoint.
	HasQueue bool
}

// IsThrottled reports whether rejections or errors have lowered the limits.
func (limits *Limits) IsThrottled() bool {
	return limits.MaxAssignedCount == 0 && limits.MaxRunningCount > 0
}

// AdmitsCall reports whether a call may join runningCount others.
func (limits *Limits) AdmitsCall(now time.Duration, runningCount int) bool {
	return float64(runningCount) < limits.MaxRunningCount && now >= limits.NextStartTime
}
