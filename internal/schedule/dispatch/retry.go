package dispatch

import (
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

const (
	initialBackoff = 50 * time.Millisecond
	maxBackoff     = 5 * time.Second
)

// retryState has the breaker of one agent step. Each failure opens it for a backoff and any Retry-After.
type retryState struct {
	routing.Breaker
	step world.AgentStep
	// firstFailureID is the newest call that had started at the first failure.
	firstFailureID CallID
	// delayNumber identifies the latest delay.
	delayNumber int
	// These have the latest failure at each endpoint, and the end of its Retry-After.
	failureTimes, retryTimes map[*routing.Endpoint]time.Duration
	// billed has the failures that are no rejections, timeoutCount of them timeouts.
	// rejected has the others since the run's latest success.
	billed, rejected routing.Breaker
	timeoutCount     int
	own              ownFailures
	// modelDigest is that of the latest report that had one, and httpStatus that of the latest.
	modelDigest uint64
	httpStatus  int32
	// Until witnessDeadline, the step starts only on a path where it has a witness.
	witnessDeadline time.Duration
	triedURLIndexes []int32
	// keyVariant counts the invalid responses, and previousError describes the latest.
	keyVariant    uint64
	previousError string
	chain         replyChain
	// repeatedChainLength is that of the chain that paused the run. A deterministic model repeats it after a resume.
	repeatedChainLength int
	// hasReply is set if the latest failure was a response to the body of the request, which an outage does not give.
	hasReply bool
	// skipError, unless empty, is saved in place of a response.
	skipError string
}

// retryTable indexes the unsaved steps of a run that have failed.
type retryTable struct {
	// states holds each agentState.retry that is not nil.
	states map[*retryState]struct{}
	// delayedAgents holds the agents whose next step is in a delay, which one of the first two timers ends.
	// The dispatcher's timers would retain a removed run until then.
	delayedAgents                                map[world.AgentIndex]bool
	backoffTimers, retryAfterTimers, probeTimers timerHeap
	witnessTable
	// explainedCount belongs to isCausedByStep.
	explainedCount int
	// lastBilledFailure explains a pause that calls of unknown cost cause.
	lastBilledFailure Pause
	// lastSuccessTime is that of any call of the run but a replay. A new step last started at firstAttemptTime.
	lastSuccessTime, firstAttemptTime time.Duration
	// quotaErrors has the reports with MayBeQuotaExhausted since lastSuccessTime. unserved has the
	// billed failures while no URL has served the run.
	quotaErrors, unserved routing.Breaker
	quotaDelay            quotaDelay
}

func newRetryTable() retryTable {
	return retryTable{
		states: map[*retryState]struct{}{}, delayedAgents: map[world.AgentIndex]bool{},
		witnessTable: witnessTable{map[witnessKey]CallID{}, map[witnessKey]witness{}, map[uint64]bool{}},
		quotaDelay:   quotaDelay{endTimes: map[int32]time.Duration{}},
	}
}

// remove deletes a step that has been saved.
func (table *retryTable) remove(agent world.AgentIndex, retry *retryState) {
	delete(table.delayedAgents, agent)
	delete(table.states, retry)
	if len(table.states) == 0 {
		clear(table.witnessIDs)
		clear(table.latestWitnesses)
		clear(table.failedModels)
	}
}

// findRetry returns the state of the call's step, or nil if that has not failed.
func (run *Run) findRetry(call *call) *retryState {
	if retry := run.agents[call.Agent].retry; retry != nil && retry.step == call.AgentStep {
		return retry
	}
	return nil
}

// resetFailures ends every delay, and requires minOwnFailureCount further own failures of every step.
func (run *Run) resetFailures() {
	table := &run.retries
	table.lastBilledFailure, table.quotaErrors, table.unserved = Pause{}, routing.Breaker{}, routing.Breaker{}
	for retry := range table.states {
		if retry.skipError == "" || run.findLeaseHolder(retry.step.Agent) == nil {
			*retry = retryState{
				step: retry.step, firstFailureID: retry.firstFailureID, delayNumber: retry.delayNumber,
				keyVariant: retry.keyVariant, previousError: retry.previousError,
				repeatedChainLength: retry.repeatedChainLength, own: retry.own, modelDigest: retry.modelDigest,
			}
			retry.own.subtract(minOwnFailureCount)
		}
	}
	table.fireTimers(math.MaxInt64)
}

func (table *retryTable) fireTimers(now time.Duration) {
	table.probeTimers.fireExpired(now)
	table.backoffTimers.fireExpired(now)
	table.retryAfterTimers.fireExpired(now)
}

// drawBackoff returns a delay in the upper half of the capped exponential for failureCount >= 1.
func (dispatcher *Dispatcher) drawBackoff(failureCount int) time.Duration {
	limit := min(maxBackoff, initialBackoff<<min(failureCount-1, 16))
	return limit/2 + time.Duration(dispatcher.random.Int64N(int64(limit/2)))
}

// retryStep handles the failure of a call that has just been detached.
func (run *Run) retryStep(now time.Duration, failed *call, report *pb.CallReport, cause failureCause) {
	// Adopted hedges look like ordinary calls, so only the last call of a step counts as its failure.
	if report.GetOutcome() == pb.Outcome_OUTCOME_CANCELED || run.board == nil ||
		failed.Step != run.getNextStep(failed.Agent) || run.findLeaseHolder(failed.Agent) != nil {
		run.enqueueStep(failed.Agent)
		return
	}
	state := &run.agents[failed.Agent]
	if state.retry == nil {
		state.retry = &retryState{step: failed.AgentStep, firstFailureID: run.dispatcher.lastCallID}
		run.retries.states[state.retry] = struct{}{}
	}
	retry := state.retry
	run.callCounters.retryCount++
	run.recordResponse(retry, failed, report)
	if report.GetIsTruncationProbe() {
		run.enqueueStep(failed.Agent)
		return
	}
	run.statistics.LastError = report.GetError()
	if cause.isWorker {
		run.statistics.LastError = failed.worker.formatError(report.GetError())
	}
	run.recordFailure(now, failed, run.statistics.LastError)
	if retry.FailureCount == 0 {
		retry.failureTimes = map[*routing.Endpoint]time.Duration{}
		retry.retryTimes = map[*routing.Endpoint]time.Duration{}
	}
	retry.AddFailure(now)
	if digest := report.GetModelDigest(); digest != 0 && digest != retry.modelDigest {
		retry.modelDigest, retry.own, run.retries.failedModels[digest] = digest, ownFailures{}, true
	}
	retry.witnessDeadline, retry.httpStatus = 0, report.GetHttpStatus()
	retryAfter := report.GetRetryAfter().AsDuration()
	retry.failureTimes[failed.endpoint], retry.retryTimes[failed.endpoint] = now, now+retryAfter
	isNewURL := run.markURLTried(retry, failed, report)
	run.countFailure(now, retry, failed, report)

	timers, backoff := &run.retries.backoffTimers, run.dispatcher.drawBackoff(retry.FailureCount)
	switch {
	case retry.skipError != "":
		run.enqueueStep(failed.Agent)
		return
	case retryAfter > 0:
		timers = &run.retries.retryAfterTimers
		if len(run.routes.List()) > 1 {
			retryAfter = min(retryAfter, routing.MaxGlobalRetryAfter)
		}
		if run.needsWitness(now, retry) {
			retry.witnessDeadline = now + retryAfter + backoff + run.getWitnessTimeout(retry, backoff)
		}
	case retry.own.burstCount > 0:
		retry.own.burstCount--
		run.enqueueStep(failed.Agent)
		return
	case isNewURL && len(run.listUntriedRoutes(now, retry)) > 0,
		// model.timeout and the windows pace these calls. Without a budget, nothing else would limit their cost.
		len(run.model.GetBudget()) > 0 && run.hasTimedOut(now, failed, report.GetOutcome()) &&
			!run.routes.HasWorkingRoute(true):
		backoff = min(backoff, initialBackoff)
	case run.needsWitness(now, retry):
		retry.witnessDeadline = now + run.getWitnessTimeout(retry, backoff)
		run.awaitWitness(now, retry)
		return
	}
	run.delayStep(failed.Agent, timers, now+retryAfter+backoff)
}
