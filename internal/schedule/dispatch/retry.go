package dispatch

import (
	"fmt"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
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
	failureCount   int
	firstStartTime time.Duration
	// retryTime is the end of the latest backoff, including any Retry-After.
	retryTime time.Duration
	// rejected has only the rejections that are attributed to the step.
	billed, invalid, rejected failureSeries
	// keyVariant and previousError change only after an invalid response.
	keyVariant    uint64
	previousError string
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
	// quotaErrors has the reports with MayBeQuotaExhausted since then.
	quotaErrors failureSeries
}

func newRetryTable() retryTable {
	return retryTable{states: map[*retryState]struct{}{}, delayedAgents: map[world.AgentIndex]bool{}}
}

// remove forgets a step that has been saved.
func (table *retryTable) remove(agent world.AgentIndex, retry *retryState) {
	delete(table.delayedAgents, agent)
	delete(table.states, retry)
}

// resetFailures ends every backoff, and gives every step its full number of attempts again.
func (table *retryTable) resetFailures() {
	table.lastBilledFailure, table.quotaErrors = Pause{}, failureSeries{}
	for retry := range table.states {
		*retry = retryState{
			firstStartTime: retry.firstStartTime, keyVariant: retry.keyVariant, previousError: retry.previousError,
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
func (run *Run) retryStep(now time.Duration, failed *call, report *pb.CallReport, isCausedByStep bool) {
	// Adopted hedges look like ordinary calls, so only the last call of a step counts as its failure.
	if report.GetOutcome() == pb.Outcome_OUTCOME_CANCELED || run.board == nil ||
		failed.Step != run.getNextStep(failed.Agent) || run.findLeaseHolder(failed.Agent) != nil {
		run.enqueueStep(failed.Agent)
		return
	}
	run.statistics.LastError = report.GetError()
	run.recordFailure(now, failed, report.GetError())
	run.callCounters.retryCount++
	state := &run.agents[failed.Agent]
	if state.retry == nil {
		state.retry = &retryState{firstStartTime: failed.startTime}
		run.retries.states[state.retry] = struct{}{}
	}
	retry := state.retry
	run.countFailure(now, failed, report, isCausedByStep)

	run.retries.delayedAgents[failed.Agent] = true
	timers, retryAfter := &run.retries.backoffTimers, report.GetRetryAfter().AsDuration()
	if retryAfter > 0 {
		timers = &run.retries.retryAfterTimers
	}
	retry.retryTime = now + retryAfter + run.drawStepBackoff(now, failed, report.GetOutcome(), isCausedByStep)
	timers.schedule(retry.retryTime, func() {
		if state.retry == retry {
			delete(run.retries.delayedAgents, failed.Agent)
			run.enqueueStep(failed.Agent)
		}
	})
}

// waitsForRetriesOnly reports whether no new step can test the service, and none has since this dispatcher took
// over. Most agents then wait for the few failing steps, which the service has presumably failed before.
func (run *Run) waitsForRetriesOnly() bool {
	failingCount := len(run.retries.states)
	return run.retries.lastSuccessTime == 0 && 2*failingCount < int(run.agentCount) &&
		run.ready.Len()+run.callCounts.running <= failingCount-len(run.retries.delayedAgents)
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
	switch report.GetOutcome() {
	case pb.Outcome_OUTCOME_FAILED:
		retry.billed.addFailure(now)
		if retry.billed.hasLasted(now, retryTimeout) {
			pauseRun(retry.billed.formatSummary(now, "failed"))
		}
	case pb.Outcome_OUTCOME_REJECTED:
		if quotaErrors := &run.retries.quotaErrors; report.GetMayBeQuotaExhausted() {
			quotaErrors.addFailure(now)
			if quotaErrors.hasLasted(now, maxRateLimitDuration) && run.callCounts.running == 0 {
				pauseRun("the quota seems exhausted: " + quotaErrors.formatSummary(now, "were rejected"))
			}
		}
		// Other calls may use up a limit that a large request needs in full, so only the time without them counts.
		if !isCausedByStep && !run.waitsForRetriesOnly() || run.retries.lastSuccessTime > retry.rejected.firstTime {
			retry.rejected = failureSeries{}
		}
		retry.rejected.addFailure(now)
		if retry.rejected.hasLasted(now, max(retryTimeout, maxRateLimitDuration)) {
			pauseRun(retry.rejected.formatSummary(now, "were rejected") + " although the service answered other steps")
		}
	case pb.Outcome_OUTCOME_INVALID:
		retry.keyVariant, retry.previousError = uint64(failed.id), report.GetError()
		retry.invalid.addFailure(now)
		if retry.invalid.count >= maxInvalidCount {
			pauseRun(fmt.Sprintf("%d invalid responses", retry.invalid.count))
		}
	case pb.Outcome_OUTCOME_FATAL:
		run.requestPause(pause)
	}
}
