package dispatch

import (
	"fmt"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

const (
	minErrorStatus  = 400
	maxInvalidCount = 5
	// A step pauses its run after maxFailureCount failures of one kind that span Model.RetryTimeout.
	maxFailureCount = 10
	// maxRateLimitDuration outlasts a limit per minute, so shorter series of rejections never pause a run.
	maxRateLimitDuration = 70 * time.Second

	initialBackoff = 50 * time.Millisecond
	maxBackoff     = 5 * time.Second
)

// retryState holds the failures of one agent step.
type retryState struct {
	step           world.AgentStep
	failureCount   int
	firstStartTime time.Duration
	// retryTime is the end of the latest backoff, including any Retry-After.
	retryTime time.Duration
	// delayNumber identifies that backoff, and endpoint, which may be nil, is that of the call that caused it.
	delayNumber int
	endpoint    *routing.Endpoint
	// minRetryTime bounds an early end of that backoff.
	minRetryTime time.Duration
	// retryTimes, which may be nil, has the end of each endpoint's latest Retry-After.
	retryTimes map[*routing.Endpoint]time.Duration
	// rejected has only the rejections since the run's latest success.
	billed, refused, rejected failureSeries
	// overtakenCount times, a new step has started and succeeded between two rejections of this one. The latest
	// such rejection, or else the first, was at overtakenTime.
	overtakenCount int
	overtakenTime  time.Duration
	// replies has the path of each failure in refused for which isReplyToStep holds.
	replies []pathKey
	// refusals has the path of each failure in refused.
	refusals        []pathKey
	triedURLIndexes []int32
	// lastWorkerID made the latest attempt. retestID, unless 0, should make the next one, as retestedIDs have.
	lastWorkerID, retestID WorkerID
	retestedIDs            []WorkerID
	// keyVariant counts the refused responses. previousError changes only after an invalid one.
	keyVariant    uint64
	previousError string
	chain         replyChain
	// repeatedChainLength is that of the chain that paused the run. A deterministic model repeats it after a resume.
	repeatedChainLength int
}

// failureSeries counts failures of one kind.
type failureSeries struct {
	count     int
	firstTime time.Duration
}

func (series *failureSeries) addFailure(now time.Duration) {
	if series.count == 0 {
		series.firstTime = now
	}
	series.count++
}

func (series *failureSeries) hasLasted(now, duration time.Duration) bool {
	return series.count >= maxFailureCount && now-series.firstTime >= duration
}

func (series *failureSeries) formatSummary(now time.Duration, verb string) string {
	return fmt.Sprintf("%d attempts %s in %s", series.count, verb, (now - series.firstTime).Round(time.Second))
}

// retryTable indexes the unsaved steps of a run that have failed.
type retryTable struct {
	// states holds each agentState.retry that is not nil.
	states map[*retryState]struct{}
	// delayedAgents holds the agents whose next step is in a backoff, which one of these timers ends.
	// The dispatcher's timers would retain a removed run until then.
	delayedAgents                   map[world.AgentIndex]bool
	backoffTimers, retryAfterTimers timerHeap
	// lastBilledFailure explains a pause that calls of unknown cost cause.
	lastBilledFailure Pause
	// lastSuccessTime is that of any call of the run.
	lastSuccessTime time.Duration
	// newestSuccessStartTime is the latest start of a first attempt that has succeeded.
	newestSuccessStartTime time.Duration
	// quotaErrors has the reports with MayBeQuotaExhausted since lastSuccessTime.
	quotaErrors    failureSeries
	quotaDelay     quotaDelay
	refusalsByPath map[pathKey]pathRefusals
	// rejectionsByPath has the rejections since the run's latest success on each path.
	rejectionsByPath map[pathKey]failureSeries
	// hasNewRoutes is set from a change of the run's URLs until endExcludedDelays has applied it.
	hasNewRoutes bool
}

func newRetryTable() retryTable {
	return retryTable{
		states: map[*retryState]struct{}{}, delayedAgents: map[world.AgentIndex]bool{},
		rejectionsByPath: map[pathKey]failureSeries{},
		refusalsByPath:   map[pathKey]pathRefusals{}, quotaDelay: quotaDelay{endTimes: map[int32]time.Duration{}},
	}
}

// remove forgets a step that has been saved.
func (table *retryTable) remove(agent world.AgentIndex, retry *retryState) {
	delete(table.delayedAgents, agent)
	delete(table.states, retry)
}

// resetFailures ends every backoff, and gives every step its full number of attempts again.
func (table *retryTable) resetFailures() {
	table.lastBilledFailure, table.quotaErrors = Pause{}, failureSeries{}
	clear(table.refusalsByPath)
	clear(table.rejectionsByPath)
	for retry := range table.states {
		*retry = retryState{
			firstStartTime: retry.firstStartTime, keyVariant: retry.keyVariant, previousError: retry.previousError,
			delayNumber: retry.delayNumber, step: retry.step, repeatedChainLength: retry.repeatedChainLength,
			overtakenCount: retry.overtakenCount, overtakenTime: retry.overtakenTime,
		}
	}
	table.fireTimers(math.MaxInt64)
}

func (table *retryTable) fireTimers(now time.Duration) {
	table.backoffTimers.fireExpired(now)
	table.retryAfterTimers.fireExpired(now)
}

// drawBackoff returns a delay in the upper half of the capped exponential for failureCount >= 1.
func (dispatcher *Dispatcher) drawBackoff(failureCount int) time.Duration {
	limit := min(maxBackoff, initialBackoff<<min(failureCount-1, 16))
	return limit/2 + time.Duration(dispatcher.random.Int64N(int64(limit/2)))
}

// drawStepBackoff returns the delay before the step of failed is retried. It does not grow with a timeout while all
// endpoints fail: the step is not the cause, and model.timeout and the endpoints' windows already pace the calls.
// A run without a budget keeps the full backoff, since nothing else limits the cost of its attempts.
func (run *Run) drawStepBackoff(
	now time.Duration, failed *call, outcome pb.Outcome, isCausedByStep bool,
) time.Duration {
	if len(run.model.GetBudget()) > 0 && run.hasTimedOut(now, failed, outcome) && !isCausedByStep &&
		!run.routes.HasWorkingRoute(true) {
		return run.dispatcher.drawBackoff(1)
	}
	return run.dispatcher.drawBackoff(run.agents[failed.Agent].retry.failureCount)
}

// retryStep handles the failure of a call that has just been detached.
func (run *Run) retryStep(now time.Duration, failed *call, report *pb.CallReport, cause failureCause) {
	// Adopted hedges look like ordinary calls, so only the last call of a step counts as its failure.
	if report.GetOutcome() == pb.Outcome_OUTCOME_CANCELED || run.board == nil ||
		failed.Step != run.getNextStep(failed.Agent) || run.findLeaseHolder(failed.Agent) != nil {
		run.enqueueStep(failed.Agent)
		return
	}
	run.statistics.LastError = report.GetError()
	if cause.isWorker {
		run.statistics.LastError = failed.worker.formatError(report.GetError())
	}
	run.recordFailure(now, failed, run.statistics.LastError)
	run.callCounters.retryCount++
	state := &run.agents[failed.Agent]
	if state.retry == nil {
		state.retry = &retryState{step: failed.AgentStep, firstStartTime: failed.startTime, overtakenTime: now}
		run.retries.states[state.retry] = struct{}{}
	}
	retry := state.retry
	retry.lastWorkerID = WorkerID(failed.worker.ID)
	if retry.retestID == retry.lastWorkerID {
		retry.retestedIDs = append(retry.retestedIDs, retry.retestID)
	}
	retry.retestID = 0
	isNewURL := (retry.refused.count > 0 || isRefusal(report)) && run.markURLTried(retry, failed.endpoint)
	run.countFailure(now, failed, report, cause.isStep)

	timers, retryAfter := &run.retries.backoffTimers, report.GetRetryAfter().AsDuration()
	if retryAfter > 0 {
		timers = &run.retries.retryAfterTimers
		if retry.retryTimes == nil {
			retry.retryTimes = map[*routing.Endpoint]time.Duration{}
		}
		retry.retryTimes[failed.endpoint] = now + retryAfter
	}
	retry.endpoint, retry.minRetryTime = failed.endpoint, now+min(retryAfter, routing.MaxGlobalRetryAfter)
	backoff := run.drawStepBackoff(now, failed, report.GetOutcome(), cause.isStep)
	if isNewURL && len(run.listUntriedRoutes(now, retry)) > 0 {
		backoff = min(backoff, initialBackoff)
	}
	run.delayStep(failed.Agent, timers, now+retryAfter+backoff)
}

func (run *Run) getRejectionTimeout() time.Duration {
	return max(run.model.GetRetryTimeout().AsDuration(), maxRateLimitDuration)
}

// countFailure pauses the run if no further attempt at the step is expected to succeed.
func (run *Run) countFailure(now time.Duration, failed *call, report *pb.CallReport, isCausedByStep bool) {
	retry := run.agents[failed.Agent].retry
	retry.failureCount++
	pause := Pause{Step: &failed.AgentStep, Cause: report.GetError(), Response: report.GetResponse()}
	if report.MayBeBilled() {
		run.retries.lastBilledFailure = pause
	}
	pauseRun := func(summary string) {
		pause.Cause = summary + ", the last with: " + report.GetError()
		run.requestPause(pause)
	}
	retryTimeout := run.model.GetRetryTimeout().AsDuration()
	if isRefusal(report) {
		retry.refused.addFailure(now)
		retry.refusals = append(retry.refusals, failed.getPathKey())
		if isReplyToStep(report) {
			retry.replies = append(retry.replies, failed.getPathKey())
		}
	}
	switch report.GetOutcome() {
	case pb.Outcome_OUTCOME_FAILED:
		retry.billed.addFailure(now)
		if retry.billed.hasLasted(now, retryTimeout) {
			pauseRun(retry.billed.formatSummary(now, "failed"))
		}
	case pb.Outcome_OUTCOME_REJECTED:
		if report.GetMayBeQuotaExhausted() {
			run.countQuotaError(now, failed, report, pause)
		}
		// Other calls may use up a limit that a large request needs in full, so only the time without them counts.
		if run.retries.lastSuccessTime > retry.rejected.firstTime {
			retry.rejected = failureSeries{}
		}
		retry.rejected.addFailure(now)
		run.collectEvidence(now, retry, isCausedByStep)
		if retry.rejected.hasLasted(now, run.getRejectionTimeout()) &&
			run.confirmStepFault(now, retry, isCausedByStep) {
			pauseRun(retry.rejected.formatSummary(now, "were rejected") + " although the service answered other steps")
		}
	case pb.Outcome_OUTCOME_INVALID:
		run.recordInvalidResponse(now, retry, failed, report)
		if isRefusal(report) && run.isInvalidEverywhere(now, failed, report) {
			pauseRun(fmt.Sprintf("%d invalid responses", retry.refused.count))
		}
	case pb.Outcome_OUTCOME_FATAL:
		if isRefusedReply := report.MayBeBilled() && report.GetHttpStatus() < minErrorStatus; isRefusedReply {
			retry.keyVariant++
		}
		// Such attempts are free, and a run that has had a success may have a path that still works.
		minCount := 1
		if run.retries.lastSuccessTime > 0 && max(len(run.dispatcher.workers), len(run.routes.List())) > 1 {
			minCount = maxInvalidCount
		}
		if !isRefusal(report) || run.isRefusedEverywhere(now, retry, minCount) &&
			!run.requestRetest(now, retry, failed) {
			run.requestPause(pause)
		}
	}
}
