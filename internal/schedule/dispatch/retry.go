package dispatch

import (
	"fmt"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

const (
	maxInvalidCount       = 5
	maxBilledFailureCount = 10

	initialBackoff = 50 * time.Millisecond
	maxBackoff     = 5 * time.Second

	// A worker is suspended after this many consecutive failures.
	workerFailureThreshold = 3
	maxWorkerSuspension    = 10 * time.Minute
	// recentResponseAge is less than the time in which a worker finds that a path is lost.
	recentResponseAge = 3 * time.Second
)

// retryState holds the failures of one agent step.
type retryState struct {
	failureCount, billedFailureCount, invalidCount int
	firstBilledFailureTime                         time.Duration
	// keyVariant and previousError change only after an invalid response.
	keyVariant    uint64
	previousError string
}

// retryTable indexes the unsaved steps of a run that have failed.
type retryTable struct {
	// states holds each agentState.retry that is not nil.
	states map[*retryState]struct{}
	// delayedAgents holds the agents whose next step is in a backoff.
	delayedAgents map[world.AgentIndex]bool
	// lastBilledFailure explains a pause that calls of unknown cost cause.
	lastBilledFailure Pause
}

func newRetryTable() retryTable {
	return retryTable{states: map[*retryState]struct{}{}, delayedAgents: map[world.AgentIndex]bool{}}
}

// remove forgets a step that has been saved.
func (table *retryTable) remove(agent world.AgentIndex, retry *retryState) {
	delete(table.delayedAgents, agent)
	delete(table.states, retry)
}

// resetFailures gives every step its full number of attempts again.
func (table *retryTable) resetFailures() {
	table.lastBilledFailure = Pause{}
	for retry := range table.states {
		retry.failureCount, retry.billedFailureCount, retry.invalidCount = 0, 0, 0
	}
}

// drawBackoff returns a delay in the upper half of the capped exponential for failureCount >= 1.
func (dispatcher *Dispatcher) drawBackoff(failureCount int) time.Duration {
	limit := min(maxBackoff, initialBackoff<<min(failureCount-1, 16))
	return limit/2 + time.Duration(dispatcher.random.Int64N(int64(limit/2)))
}

// retryStep handles the failure of a call that has just been detached.
func (run *Run) retryStep(now time.Duration, failed *call, report *pb.CallReport) {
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
		state.retry = &retryState{}
		run.retries.states[state.retry] = struct{}{}
	}
	retry := state.retry
	run.countFailure(now, retry, failed, report)

	run.retries.delayedAgents[failed.Agent] = true
	delay := report.GetRetryAfter().AsDuration() + run.dispatcher.drawBackoff(retry.failureCount)
	run.dispatcher.timers.schedule(now+delay, func() {
		if state.retry == retry {
			delete(run.retries.delayedAgents, failed.Agent)
			run.enqueueStep(failed.Agent)
		}
	})
}

func (run *Run) countFailure(now time.Duration, retry *retryState, failed *call, report *pb.CallReport) {
	retry.failureCount++
	pause := Pause{Step: &failed.AgentStep, Cause: report.GetError(), Response: report.GetResponse()}
	if report.MayBeBilled() {
		run.retries.lastBilledFailure = pause
	}
	switch report.GetOutcome() {
	case pb.Outcome_OUTCOME_FAILED:
		retry.billedFailureCount++
		if retry.billedFailureCount == 1 {
			retry.firstBilledFailureTime = now
		}
		elapsed := now - retry.firstBilledFailureTime
		if retry.billedFailureCount >= maxBilledFailureCount && elapsed >= run.model.GetRetryTimeout().AsDuration() {
			pause.Cause = fmt.Sprintf("%d attempts failed in %s, the last with: %s",
				retry.billedFailureCount, elapsed.Round(time.Second), pause.Cause)
			run.requestPause(pause)
		}
	case pb.Outcome_OUTCOME_INVALID:
		retry.keyVariant, retry.previousError = uint64(failed.id), report.GetError()
		retry.invalidCount++
		if retry.invalidCount >= maxInvalidCount {
			pause.Cause = fmt.Sprintf("%d invalid responses, the last with: %s", retry.invalidCount, pause.Cause)
			run.requestPause(pause)
		}
	case pb.Outcome_OUTCOME_FATAL:
		run.requestPause(pause)
	}
}

// updateWorkerHealth suspends a worker whose calls keep failing. Such a worker
// always has a free slot, so it would otherwise attract and delay the lowest steps.
func (dispatcher *Dispatcher) updateWorkerHealth(now time.Duration, call *call, report *pb.CallReport) {
	worker, outcome := call.worker, report.GetOutcome()
	if outcome != pb.Outcome_OUTCOME_CANCELED {
		worker.ResponseGap = routing.ResponseGap{StartTime: now}
	}
	if outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		worker.ConsecutiveFailureCount, worker.lastSuccessTime, dispatcher.lastSuccessTime = 0, now, now
	}
	// The failure of a speculative call must not take a worker from ordinary calls.
	if call.kind.isSpeculative() || outcome != pb.Outcome_OUTCOME_UNREACHABLE && outcome != pb.Outcome_OUTCOME_FAILED {
		return
	}
	if endpoint := call.endpoint; endpoint != nil {
		if endpoint.GetCondition() == routing.ConditionDown && call.run.routes.HasHealthyRoute() {
			return
		}
		// Other workers reach the endpoint, and each further attempt would stall a step for seconds.
		if report.GetIsPathLost() && endpoint.ResponseGap.StartTime > now-recentResponseAge &&
			worker.lastSuccessTime < now-recentResponseAge {
			dispatcher.suspendWorker(now, worker, getSuspensionAfter(min(now-call.startTime, minStallDuration)))
		}
	}
	worker.ConsecutiveFailureCount++
	// A step that has failed before is a likelier cause than the worker.
	isFirstFailure := call.state.isAttached() && call.run.agents[call.Agent].retry == nil
	if worker.IsSuspended || worker.ConsecutiveFailureCount < workerFailureThreshold ||
		outcome == pb.Outcome_OUTCOME_FAILED && !isFirstFailure {
		return
	}
	suspension := dispatcher.drawBackoff(1 + worker.ConsecutiveFailureCount/max(1, worker.SlotCount))
	if dispatcher.lastSuccessTime > call.startTime && worker.lastSuccessTime < call.startTime {
		// Only other workers succeeded meanwhile.
		suspension += getSuspensionAfter(now - call.startTime)
	}
	dispatcher.suspendWorker(now, worker, suspension)
}

// getSuspensionAfter returns how long a worker is suspended after a failed call that took duration.
// A worker that keeps failing then holds steps for at most a tenth of the time.
func getSuspensionAfter(duration time.Duration) time.Duration {
	return min(maxWorkerSuspension, 9*duration)
}

func (dispatcher *Dispatcher) suspendWorker(now time.Duration, worker *worker, suspension time.Duration) {
	if worker.IsSuspended {
		return
	}
	worker.IsSuspended = true
	dispatcher.timers.schedule(now+suspension, func() {
		worker.IsSuspended = false
		dispatcher.offerWorker(worker)
	})
}
