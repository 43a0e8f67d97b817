package dispatch

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// A skip cannot be undone, and a pause needs a person. So both need a proof that the step is the cause.
//
// A witness is a call that began after a failure of the step, and has succeeded. If the step then fails on the
// witness's path, that failure is its own. Each needs a new witness, so no outage and no faulty worker causes more
// than one. Chance does, with probability p^n for n of them while a share p of first attempts fails.

const (
	minOwnFailureCount = 5
	maxSkipProbability = 1e-12
	// Without a skip left, p for invalid responses is only that of other steps, and at most maxPauseFailureShare.
	// A defect that hits most steps would otherwise cost hundreds of calls for each.
	maxPauseFailureShare = 0.3
	// Rejections and timeouts count once maxFailureCount of them span Model.RetryTimeout.
	maxFailureCount = 10
	// maxRateLimitDuration outlasts a limit per minute, so shorter series of rejections never count.
	maxRateLimitDuration = 70 * time.Second
	// A step that waits for a witness looks for one at about this interval, or at half a latency.
	witnessCheckInterval = 200 * time.Millisecond
)

// ownFailures counts those of one step at one endpoint, which is nil before the first failure.
type ownFailures struct {
	endpoint *routing.Endpoint
	// A witness must have a higher id than minWitnessID, the newest call at the latest counted failure.
	minWitnessID CallID
	// count includes skippableCount.
	count, skippableCount int
	attemptsBefore        routing.Attempts
	// burstCount further attempts start without a delay or a witness.
	burstCount int
}

func (own *ownFailures) subtract(count int) {
	if own.count, own.skippableCount = own.count-count, max(0, own.skippableCount-count); own.count <= 0 {
		*own = ownFailures{}
	}
}

// witnessTable has the newest successful call of each path and endpoint. It is empty while no step has failed.
type witnessTable struct {
	witnessIDs      map[witnessKey]CallID
	latestWitnesses map[witnessKey]witness // without a workerID
	// failedModels has the retryState.modelDigest of each failed step.
	failedModels map[uint64]bool
}

// witnessKey has a pb.CallReport.ModelDigest, since one model behind a URL can fail alone. 0 stands for any model.
type witnessKey struct {
	pathKey
	modelDigest uint64
}

func getEndpointKey(endpoint *routing.Endpoint, modelDigest uint64) witnessKey {
	return witnessKey{pathKey{endpoint: endpoint}, modelDigest}
}

type witness struct {
	id       CallID
	workerID WorkerID
}

func (run *Run) addWitness(call *call, modelDigest uint64) {
	table, path := &run.retries, call.getPathKey()
	if len(table.states) == 0 || call.isAdopted || modelDigest != 0 && !table.failedModels[modelDigest] {
		return
	}
	key, endpointKey := witnessKey{path, modelDigest}, getEndpointKey(call.endpoint, modelDigest)
	table.witnessIDs[key] = max(table.witnessIDs[key], call.id)
	if call.id > table.latestWitnesses[endpointKey].id {
		table.latestWitnesses[endpointKey] = witness{call.id, path.workerID}
	}
}

// hasWitness reports whether a failure of a call that now starts on the path would be its step's own.
func (run *Run) hasWitness(retry *retryState, path pathKey) bool {
	return path.endpoint == retry.own.endpoint &&
		run.retries.witnessIDs[witnessKey{path, retry.modelDigest}] > retry.own.minWitnessID
}

// findWitnessPlacement returns the path of the step's newest witness. Its Worker is nil if that cannot be used.
func (run *Run) findWitnessPlacement(retry *retryState) (found routing.Placement, ok bool) {
	latest := run.retries.latestWitnesses[getEndpointKey(retry.own.endpoint, retry.modelDigest)]
	found.Route, ok = run.routes.FindRoute(retry.own.endpoint)
	ok = ok && latest.id > retry.own.minWitnessID && retry.FailureCount >= routing.FailureThreshold
	if worker := run.dispatcher.workers[latest.workerID]; ok && worker != nil && found.CanUseWorker(&worker.Worker) {
		found.Worker = &worker.Worker
	}
	return found, ok
}

// isPermanent reports whether the attempt would end alike if it were repeated unchanged: an
// invalid response, or a fatal error before any response, such as an untrusted certificate.
func isPermanent(report *pb.CallReport) bool {
	return report.GetOutcome() == pb.Outcome_OUTCOME_INVALID && !report.GetIsEndpointFault() ||
		report.GetOutcome() == pb.Outcome_OUTCOME_FATAL && report.GetHttpStatus() == 0 && !report.MayBeBilled()
}

func isBilledFailure(report *pb.CallReport) bool {
	return isPermanent(report) || report.GetOutcome() == pb.Outcome_OUTCOME_FAILED
}

func (run *Run) hasTimeoutLimit(now time.Duration, retry *retryState) bool {
	return retry.billed.HasLasted(now, maxFailureCount, run.model.GetRetryTimeout().AsDuration())
}

// hasRejectionLimit is false while most steps fail. A nearly spent quota may still admit a replay then.
func (run *Run) hasRejectionLimit(now time.Duration, retry *retryState) bool {
	timeout := max(run.model.GetRetryTimeout().AsDuration(), maxRateLimitDuration)
	return retry.rejected.HasLasted(now, maxFailureCount, timeout) &&
		len(run.retries.states) <= max(1, run.countAgents()/2)
}

// needsWitness reports whether only a lack of own failures keeps the step from being skipped.
func (run *Run) needsWitness(now time.Duration, retry *retryState) bool {
	route, ok := run.routes.FindRoute(retry.own.endpoint)
	return ok && !route.IsAvoided() && run.hasBeenServed() &&
		(retry.billed.FailureCount-retry.timeoutCount >= minOwnFailureCount || run.hasTimeoutLimit(now, retry) ||
			run.hasRejectionLimit(now, retry))
}

// getWitnessTimeout lets many failing steps share a low rate of attempts without a witness, which prove nothing.
func (run *Run) getWitnessTimeout(retry *retryState, backoff time.Duration) time.Duration {
	delay := max(backoff, 3*time.Duration(retry.own.endpoint.GetMeanLatency())+4*witnessCheckInterval)
	return delay * time.Duration(1+len(run.retries.states)/maxFailureCount)
}

// awaitWitness delays the step until it has a witness, or until its witnessDeadline. If no other call can become one,
// it requests a replay.
func (run *Run) awaitWitness(now time.Duration, retry *retryState) {
	// A fixed interval could put each witness between periodic faults, and each attempt within one.
	latency := time.Duration(retry.own.endpoint.GetMeanLatency())
	interval := max(witnessCheckInterval, latency/2)
	checkTime := now + interval/4 + time.Duration(run.dispatcher.random.Int64N(int64(3*interval/2)))
	run.openStepBreaker(retry, retry.witnessDeadline)
	delayNumber := retry.delayNumber
	run.retries.backoffTimers.schedule(checkTime, func() {
		witnessed, _ := run.findWitnessPlacement(retry) // That of a lost worker must be replaced.
		if witnessed.Worker != nil || !retry.awaitsWitness(checkTime) ||
			checkTime > run.dispatcher.decisionTime || !run.isDelayCurrent(retry, delayNumber) {
			run.endDelay(retry, delayNumber)
			return
		}
		hasNewSteps := run.ready.Len() > len(run.retries.states)-len(run.retries.delayedAgents)
		if !hasNewSteps && (run.callCounts.running == 0 || checkTime > run.retries.firstAttemptTime+2*latency) {
			run.requestReplay(checkTime, retry)
		}
		run.awaitWitness(checkTime, retry)
	})
}

func (retry *retryState) awaitsWitness(now time.Duration) bool {
	return now < retry.witnessDeadline && retry.own.endpoint != nil
}

// isExpectedToFail reports whether the attempt only serves the proof, so that its failure says nothing about the route.
func (retry *retryState) isExpectedToFail(attempt *call) bool {
	return retry.awaitsWitness(attempt.startTime) || retry.own.skippableCount >= routing.FailureThreshold
}

// countFailure skips the step or pauses the run, if no further attempt is expected to succeed.
func (run *Run) countFailure(now time.Duration, retry *retryState, failed *call, report *pb.CallReport) {
	pause := Pause{Step: &failed.AgentStep, Cause: report.GetError(), Response: report.GetResponse()}
	if report.MayBeBilled() {
		run.retries.lastBilledFailure = pause
	}
	switch outcome := report.GetOutcome(); {
	case isBilledFailure(report):
		retry.billed.AddFailure(now)
	case outcome == pb.Outcome_OUTCOME_FATAL:
		run.requestPause(pause)
		return
	case outcome == pb.Outcome_OUTCOME_REJECTED:
		run.countQuotaError(now, failed, report, pause)
		// Other calls may use up a limit that a large request needs in full, so only the time without them counts.
		if run.retries.lastSuccessTime > retry.rejected.FirstTime {
			retry.rejected = routing.Breaker{}
		}
		retry.rejected.AddFailure(now)
	default:
		return
	}
	route, ok := run.routes.FindRoute(failed.endpoint)
	if !run.hasBeenServed() || report.GetLacksSetting() && run.retries.lastSuccessTime < retry.FirstTime {
		run.pauseUnservedRun(now, retry, failed, report, pause)
	}
	isTimeout := run.hasTimedOut(now, failed, report.GetOutcome()) || report.GetHttpStatus() == statusGatewayTimeout
	if isTimeout {
		retry.timeoutCount++
	}
	isOwn := ok && run.countOwnFailure(retry, failed, route, isBilledFailure(report) && !isTimeout)
	// While no replay can tell an outage, the own failures from before decide.
	isUntestable := ok && run.replay.inconclusiveCount >= minOwnFailureCount
	if !isOwn && !isUntestable || run.paused || run.hasUntriedRequest(now, retry) {
		return
	}
	share, hasSkipLeft := route.GetAttempts().EstimateFailureShare(retry.own.attemptsBefore, true), run.hasSkipLeft()
	if !hasSkipLeft && isPermanent(report) {
		share = min(route.GetAttempts().EstimateFailureShare(retry.own.attemptsBefore, false), maxPauseFailureShare)
	}
	isProven := func(count int) bool {
		return count >= minOwnFailureCount && math.Pow(share, float64(count)) < maxSkipProbability
	}
	summary := formatFailures(now, retry, report)
	switch isRejected := report.GetOutcome() == pb.Outcome_OUTCOME_REJECTED; {
	case isTimeout:
		if run.hasTimeoutLimit(now, retry) && retry.own.count >= routing.FailureThreshold {
			pause.Cause = summary
			run.requestPause(pause)
		}
	case isRejected && (!run.hasRejectionLimit(now, retry) || !isProven(retry.own.count)),
		!isRejected && !isProven(retry.own.skippableCount):
	case hasSkipLeft:
		retry.skipError = strings.ToValidUTF8(summary[:min(len(summary), world.MaxErrorBytes)], "")
	default:
		pause.Cause = fmt.Sprintf("%s (model.max_skipped_steps is %d; raise it to skip such a step)",
			summary, run.model.GetMaxSkippedSteps())
		run.requestPause(pause)
	}
}

// countOwnFailure reports whether the failure is the step's own. Otherwise it may be the first of a new series.
func (run *Run) countOwnFailure(retry *retryState, failed *call, route routing.Route, isSkippable bool) bool {
	own := &retry.own
	if current, ok := run.routes.FindRoute(own.endpoint); !ok || current != route && !current.IsWorking() ||
		retry.chain.endpoint == route.Endpoint && current != route {
		*own = ownFailures{
			endpoint: route.Endpoint, minWitnessID: run.dispatcher.lastCallID, attemptsBefore: *route.GetAttempts(),
		}
		return false
	}
	if !failed.hasWitness || route.Endpoint != own.endpoint || route.GetBreaker().IsOpen {
		return false
	}
	own.count, own.minWitnessID = own.count+1, run.dispatcher.lastCallID
	if isSkippable {
		own.skippableCount++
		// A balancer that takes its backends in turn can give each witness a working one and each attempt a broken one.
		// Consecutive attempts pass b broken ones, and a proof needs far more than 4b own failures then.
		if bits.OnesCount(uint(own.skippableCount)) == 1 {
			own.burstCount = own.skippableCount / 4
		}
	}
	return true
}

// hasSkipLeft counts the saved skips and the pending ones. No skip of an earlier dispatcher can still be saved.
func (run *Run) hasSkipLeft() bool {
	remainingCount := run.model.GetMaxSkippedSteps() - run.ledger.GetProgress().GetSkippedSteps()
	for retry := range run.retries.states {
		if remainingCount <= 0 {
			break
		} else if retry.skipError != "" {
			remainingCount--
		}
	}
	return remainingCount > 0
}

func formatFailures(now time.Duration, retry *retryState, report *pb.CallReport) string {
	summary := formatSeries(now, &retry.billed, "failed")
	if report.GetOutcome() == pb.Outcome_OUTCOME_REJECTED {
		summary = formatSeries(now, &retry.rejected, "were rejected") + " although the service answered other steps"
	} else if report.GetOutcome() == pb.Outcome_OUTCOME_INVALID {
		summary = fmt.Sprintf("%d invalid responses", retry.billed.FailureCount)
	}
	return summary + ", the last with: " + report.GetError()
}

func formatSeries(now time.Duration, series *routing.Breaker, verb string) string {
	return fmt.Sprintf("%d attempts %s in %s", series.FailureCount, verb, (now - series.FirstTime).Round(time.Second))
}
