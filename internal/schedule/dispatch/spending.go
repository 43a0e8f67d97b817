package dispatch

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/budget"
	"outstep/internal/world"
)

// This file connects a run to package budget.

// hasStartableStep reports whether a call may start once limiter.GetNextStartTime is reached.
func (run *Run) hasStartableStep() bool { return run.ready.Len() > 0 && run.hasCapacity() }

func (run *Run) hasCapacity() bool {
	return run.isRunning() && run.ledger.CountReservedCalls() != 0 && run.isWithinLimits() &&
		run.callCounts.running < run.maxSlotCount
}

func (run *Run) countCallsInFlight() int { return run.callCounts.running + run.callCounts.saving }

// isWithinLimits covers the user's limits and budgets, apart from the time of the next start.
func (run *Run) isWithinLimits() bool {
	return run.limiter.AdmitsCall(run.callCounts.running+run.unreportedCallCount) &&
		run.ledger.AdmitsCall(run.countCallsInFlight()) && run.ledger.IsAdmittedByGroup()
}

// SetProgress reports the sum of the shards' progress: before Start, and then whenever it changes.
func (run *Run) SetProgress(progress *pb.Progress) {
	run.activate()
	run.ledger.SetProgress(progress)
}

// SetReruns replaces the part of the budgets that verification has taken.
func (run *Run) SetReruns(reruns *pb.Reruns) {
	run.activate()
	run.ledger.SetReruns(reruns)
}

func (run *Run) listRunningCalls() (calls []budget.RunningCall) {
	for _, call := range run.calls {
		if call.state.occupiesSlot() {
			calls = append(calls, budget.RunningCall{ID: uint64(call.id), MayBeSaved: call.state == callSaved})
		}
	}
	return calls
}

func (run *Run) recordStart(now time.Duration, started *call) {
	run.lastCallID = started.id
	run.statistics.StartedCallCount++
	run.ready.CountStart()
	run.ledger.ObserveStart(started.worker.ID)
	if run.dispatcher.batchesStarts {
		run.dispatcher.startBatch.Add(run.ledger, started.worker.ID, started.worker.counts)
	} else {
		run.ledger.CountWorkerCalls(started.worker.counts, 1)
	}
	run.updateGroupSpending()
	run.limiter.ObserveStart(now, run.callCounts.running)
}

// recordCost processes the report of a call whose state does not reflect it yet.
func (run *Run) recordCost(now time.Duration, call *call, report *pb.CallReport) {
	if call.isAdopted {
		run.ledger.ObserveAnnouncedReport(call.worker.ID, report.MayBeBilled())
	}
	if !report.MayBeBilled() {
		run.ledger.CountWorkerCalls(call.worker.counts, -1)
	}
	usage := run.ledger.ObserveReport(call.worker.ID, report, now-call.startTime, call.result.Usage)
	call.result = budget.Result{Usage: usage, Latency: report.GetModelLatency()}
	if report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED && call.state == callCanceled {
		run.recordAbandonedResult(call)
	}
	becameUnusable := run.limiter.ObserveReport(report)
	if becameUnusable {
		run.statistics.LastError = run.DescribeUnusableLimit()
	}
}

// DescribeUnusableLimit returns "" unless Model.MaxUsagePerSecond has a name that no response reports.
func (run *Run) DescribeUnusableLimit() string { return run.limiter.DescribeUnusableLimit() }

// recordAbandonedResult records the cost of a response for which the dispatcher no longer waits.
func (run *Run) recordAbandonedResult(call *call) {
	mayBeSaved := !call.kind.isSpeculative() && (run.board == nil || call.Step > run.board.GetClock(call.Agent))
	if call.kind == kindGuess && call.state != callDisconnected {
		mayBeSaved = false
	}
	run.ledger.AddAbandonedUsage(call.AgentStep, call.result, mayBeSaved)
}

// IsBudgetPauseDue reports whether a budget will pause the run once its scoreboard is settled.
func (run *Run) IsBudgetPauseDue() bool {
	return run.isOwnBudgetPauseDue() || run.findGroupPause() != ""
}

func (run *Run) isOwnBudgetPauseDue() bool {
	// Without a call waiting, the remaining steps may all be idle.
	return len(run.model.GetBudget()) > 0 && run.isRunning() && run.getRemainingStepCount() > 0 &&
		run.ready.Len()+len(run.retries.delayedAgents) > 0 && run.ledger.IsPauseDue(run.countCallsInFlight())
}

// enforceBudgets pauses an unfinished run that a budget blocks permanently.
func (run *Run) enforceBudgets() {
	if cause := run.findGroupPause(); cause != "" && run.isSettled() {
		run.requestPause(Pause{Cause: cause})
	}
	if !run.isOwnBudgetPauseDue() {
		return
	}
	decided := run.ledger.DecidePause(run.countCallsInFlight(), run.isSettled())
	if decided == nil {
		return
	}
	pause := Pause{Cause: decided.Cause}
	if decided.IsCausedByFailures && run.retries.lastBilledFailure.Step != nil {
		pause = run.retries.lastBilledFailure
		pause.Cause += "; " + decided.Cause
	}
	run.requestPause(pause)
}

// hasBudgetSurplus reports whether the budgets cover one call besides those of the remaining steps.
// A step in flight is charged twice, since several of the calls in flight may belong to one step.
func (run *Run) hasBudgetSurplus() bool {
	stepCount := run.getRemainingStepCount() + int64(max(0, run.finalStep-run.lastStep))*int64(run.countAgents())
	return run.ledger.CoversCalls(run.estimateCallShare()*float64(stepCount) + 1)
}

// estimateLastAffordableStep returns the step that all agents can reach within the budgets.
func (run *Run) estimateLastAffordableStep() world.Step {
	startedStepCount := float64(run.savedStepCount+int64(run.countCallsInFlight())) / float64(max(1, run.countAgents()))
	stepCount := min(float64(run.lastStep-run.firstStep), run.ledger.EstimateAffordableSteps(startedStepCount))
	return run.firstStep + world.Step(stepCount)
}
