package routing

import (
	"cmp"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// A route's breaker opens once its failures have less than this probability at the usual share of failures.
	outageProbability = 1e-6
	// recentAttemptCount first attempts measure that share.
	recentAttemptCount = 256
	// From maxRareFailureShare on, a Failure with IsCertain may come from one of several backends.
	maxRareFailureShare = 0.001
	// A limit for each second rejects calls for less than minRejectionDuration.
	minRejectionDuration = 1100 * time.Millisecond
	// Failures of fewer than minOutageStepCount steps may have causes of their own, so their Retry-After
	// stops the other steps for only one second each.
	minOutageStepCount = 8
	// Probes are at most two latencies apart, within these bounds.
	minOutageProbeInterval, maxOutageProbeInterval = time.Second, 4500 * time.Millisecond
	// MaxGlobalRetryAfter is the part of a Retry-After for which a step also waits before it calls another
	// endpoint. The URLs of one provider may share a limit.
	MaxGlobalRetryAfter = time.Second
	// MaxSuspension bounds GetSuspensionAfter.
	MaxSuspension = 10 * time.Minute
)

// routeState has the breaker of a route. It counts each step once, and no failure that a step or a path explains.
type routeState struct {
	Breaker
	series   failureSeries
	attempts Attempts
	// startCount numbers the route's calls from 1.
	startCount   int64
	hasSucceeded bool
	// isAvoided is set by CheckHealth while the breaker is open and another route works.
	isAvoided bool
	isolation *Isolation
	// logLatency belongs to the rule for slow workers.
	logLatency numeric.RunningMean
	// failureScore belongs to the rule for isolation.
	failureScore float64
}

// failureSeries describes the calls from the first that the breaker has counted, or once it is open, its probes.
type failureSeries struct {
	// Of the calls from firstIndex to lastIndex, inclusive, endCount have ended without a success.
	firstIndex, lastIndex, endCount int64
	// startTime is that of the call of firstIndex. No failure has taken longer than maxDuration.
	startTime, maxDuration time.Duration
	// While another route works, no probe starts before nextProbeTime.
	nextProbeTime     time.Duration
	firstWorker       *Worker
	hasSeveralWorkers bool
	// limitsCalls is false if the latest failure was one that Failure.KeepsCalling marks.
	limitsCalls bool
	// isLimitedByController is that of the latest failure, unless it had a Retry-After.
	isLimitedByController bool
	attemptsBefore        Attempts
}

// Attempts counts the first attempts of steps at one route, apart from those of outages.
type Attempts struct {
	Count, FailureCount float64
	recentShare         numeric.RunningMean
}

func (attempts *Attempts) addAttempt(failureCount float64) {
	attempts.Count, attempts.FailureCount = attempts.Count+1, attempts.FailureCount+failureCount
	attempts.recentShare.AddSample(failureCount, recentAttemptCount)
}

// EstimateFailureShare returns the share of failures among the recent attempts, or an upper
// confidence bound of that since earlier if that is higher. The latter shows a new fault at once.
// If isStrict, it presumes one failure since earlier. Otherwise it omits one recent failure, that of the step itself.
func (attempts *Attempts) EstimateFailureShare(earlier Attempts, isStrict bool) float64 {
	recentShare, failureCount := attempts.recentShare.Value, attempts.FailureCount-earlier.FailureCount
	if failureCount += 2 * math.Sqrt(max(0, failureCount-1)); isStrict {
		failureCount = max(1, failureCount)
	} else {
		recentShare -= 1 / min(max(1, attempts.Count), recentAttemptCount)
	}
	return min(1, max(0, recentShare, failureCount/max(1, attempts.Count-earlier.Count)))
}

// GetAttempts returns the counts of the route.
func (route Route) GetAttempts() *Attempts { return &route.state.attempts }

// GetBreaker returns the read-only breaker of the route.
func (route Route) GetBreaker() *Breaker { return &route.state.Breaker }

// GetSuspensionAfter returns how long a path or a route gets no call after a failed one that took duration.
// One that keeps failing then holds steps for at most a tenth of the time.
func GetSuspensionAfter(duration time.Duration) time.Duration { return min(MaxSuspension, 9*duration) }

// Call describes a call of a route.
type Call struct {
	// Index is the result of ObserveCall.
	Index          int64
	StartTime      time.Duration
	Worker         *Worker
	IsFirstAttempt bool
}

// Failure describes a call that has ended without a success.
type Failure struct {
	Call
	Outcome    pb.Outcome
	RetryAfter time.Duration
	// IsCounted is set unless the step or the path explains the failure. IsCertain opens the breaker at once,
	// unless failures are usual.
	IsCounted, IsCertain bool
	// IsOnlyPath is set if no other worker could show that the worker is not the cause.
	IsOnlyPath bool
	// IsLimitedByController marks a rejection to which the endpoint's controller responds.
	IsLimitedByController bool
	// KeepsCalling marks a failure for which a run stops calling the route only if it has another.
	KeepsCalling bool
}

// ObserveCall numbers a call that starts. If it is a probe, the caller passes it to AcceptProbe at acceptanceTime.
func (route Route) ObserveCall(now time.Duration) (index int64, acceptanceTime time.Duration) {
	state := route.state
	state.startCount++
	if !state.IsOpen || !state.series.limitsCalls && !state.isAvoided {
		return state.startCount, 0
	}
	state.Open(now + route.getProbeInterval())
	return state.startCount, max(state.RetryTime, now+2*state.series.maxDuration)
}

// getProbeInterval doubles with each failed probe, so a breaker that has opened by chance costs little.
func (route Route) getProbeInterval() time.Duration {
	series, latency := &route.state.series, cmp.Or(time.Duration(route.meanLatency.Value), minOutageProbeInterval)
	limit := min(max(2*latency, 2*series.maxDuration, minOutageProbeInterval), maxOutageProbeInterval)
	return min(max(latency/4, 2*series.maxDuration, 4*time.Millisecond)<<min(series.endCount, 16), limit)
}

// NeedsNewStep is true for every other call while none succeeds. Steps that fail by themselves would
// otherwise get all of them.
func (route Route) NeedsNewStep(now time.Duration) bool {
	state := route.state
	return state.series.limitsCalls && state.startCount%2 == 0 &&
		(state.IsOpen || state.HasLasted(now, FailureThreshold, time.Second+2*time.Duration(route.meanLatency.Value)))
}

// AcceptProbe closes the breaker if the probe has outlasted the failures, since its response may take minutes.
func (route Route) AcceptProbe(index int64) (endsOutage bool) {
	series := &route.state.series
	return route.state.IsOpen && !route.IsAvoided() && series.firstIndex <= index && series.lastIndex < index &&
		route.closeBreaker()
}

// ObserveSuccess closes the breaker, unless the call began before the failures. It
// reports whether those were an outage, which is so if FailureThreshold probes have failed.
func (route Route) ObserveSuccess(call Call) (endsOutage bool) {
	state := route.state
	state.hasSucceeded, state.failureScore = true, max(0, state.failureScore-scorePerSuccess)
	isLater := call.Index >= state.series.firstIndex || !state.IsOpen && call.StartTime >= state.series.startTime
	endsOutage = state.FailureCount > 0 && isLater && route.closeBreaker()
	if endsOutage && !route.paths[call.Worker].isHealthy() { // The paths were not the cause.
		route.rejoinSharedPool()
	}
	route.closePath(call.Worker)
	if call.IsFirstAttempt {
		state.attempts.addAttempt(0)
	}
	return endsOutage
}

func (route Route) closeBreaker() (endsOutage bool) {
	state := route.state
	if endsOutage = state.IsOpen && state.series.endCount >= FailureThreshold; endsOutage {
		state.attempts = state.series.attemptsBefore
	}
	state.Breaker, state.series, state.isAvoided = Breaker{}, failureSeries{}, false
	return endsOutage
}

// ObserveFailure follows every call that ends without a success, also a canceled one.
func (route Route) ObserveFailure(now time.Duration, failure *Failure) {
	state, series := route.state, &route.state.series
	if failure.IsCounted && state.FailureCount == 0 {
		*series = failureSeries{
			firstIndex: failure.Index, startTime: failure.StartTime, firstWorker: failure.Worker,
			attemptsBefore: state.attempts,
		}
	}
	if failure.IsCounted {
		state.AddFailure(now)
		series.hasSeveralWorkers = series.hasSeveralWorkers || failure.IsOnlyPath ||
			failure.Worker != series.firstWorker
		if failure.IsFirstAttempt {
			state.attempts.addAttempt(1)
		}
	}
	isInSeries := state.FailureCount > 0 && failure.Index >= series.firstIndex
	if isInSeries {
		series.lastIndex, series.endCount = max(series.lastIndex, failure.Index), series.endCount+1
	}
	if state.FailureCount == 0 || failure.Outcome == pb.Outcome_OUTCOME_CANCELED {
		return
	}
	duration := now - failure.StartTime
	series.maxDuration, series.limitsCalls = max(series.maxDuration, duration), !failure.KeepsCalling
	series.isLimitedByController = failure.IsLimitedByController && failure.RetryAfter == 0
	switch {
	case !state.IsOpen && route.showsOutage(now, failure):
		series.firstIndex, series.lastIndex, series.endCount = state.startCount+1, 0, 0
		state.Open(0)
		if series.limitsCalls {
			state.Open(now + route.getProbeInterval())
		}
	case state.isAvoided && isInSeries:
		series.nextProbeTime = now + GetSuspensionAfter(duration+min(failure.RetryAfter, MaxGlobalRetryAfter))
	}
	if state.IsOpen {
		retryAfter := limitRetryAfter(failure.RetryAfter, state.FailureCount)
		if len(route.table.routes) > 1 { // A probe delays no step for long, since that continues at another route.
			retryAfter = min(retryAfter, maxSharedRetryAfter)
		}
		state.Open(now + retryAfter)
	}
}

// showsOutage reports whether the series is too long and too dense for the usual failures, and
// is not that of one worker. The density matters because failures are reported sooner than successes.
func (route Route) showsOutage(now time.Duration, failure *Failure) bool {
	state, series := route.state, &route.state.series
	share := series.attemptsBefore.recentShare.Value
	if failure.IsCertain && share < maxRareFailureShare {
		return true
	} else if state.FailureCount < FailureThreshold ||
		math.Pow(min(share, 0.9), float64(state.FailureCount)) >= outageProbability {
		return false
	}
	if failure.IsLimitedByController {
		hasNoOtherCall := series.endCount > state.startCount-series.firstIndex || route.RunningCount <= 1
		latency := time.Duration(route.meanLatency.Value)
		return state.HasLasted(now, FailureThreshold, minRejectionDuration) &&
			(hasNoOtherCall || series.hasSeveralWorkers && latency > 0 && now-state.FirstTime >= 2*latency)
	}
	return series.hasSeveralWorkers &&
		2*float64(series.endCount) >= (1+share)*float64(series.lastIndex-series.firstIndex+1)
}

// limitRetryAfter returns the part of a Retry-After that applies to all steps after rejectionCount rejections.
func limitRetryAfter(retryAfter time.Duration, rejectionCount int) time.Duration {
	if rejectionCount < minOutageStepCount {
		return min(retryAfter, time.Duration(rejectionCount)*time.Second)
	}
	return retryAfter
}

// IsAvoided reports whether the route's breaker is open while another route works.
func (route Route) IsAvoided() bool { return route.state.isAvoided }

// IsWorking reports whether the route has a worker, and nothing shows that it cannot serve the run.
func (route Route) IsWorking() bool {
	return !route.state.IsOpen && route.condition != ConditionDown &&
		(route.RunningCount > 0 || route.pool.peek() != nil || route.shared.scope == scopeCluster)
}
