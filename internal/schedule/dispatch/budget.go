package dispatch

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"outstep/internal/pb"
)

// The cost of a call is unknown until its response arrives, and forever if none does. So under a
// budget other than pb.CallsUsage, each such call is charged the mean of the paid calls plus a
// margin. The margin begins at an assumed cost and shrinks with each measurement, which admits few
// calls at first, as TCP's slow start does.
const (
	// The assumed cost is maxAssumedCost, a long prompt in tokens, or less so that minTrialCalls can start.
	maxAssumedCost = 10_000
	minTrialCalls  = 8
	// A budget whose name no response has reported allows minTrialCalls to maxTrialCalls responses,
	// which are assumed to cost at least typicalCost, an ordinary prompt in tokens.
	maxTrialCalls = 256
	typicalCost   = 500
)

// budgetState says whether a budget admits another call.
type budgetState uint8

const (
	budgetAvailable budgetState = iota
	budgetExhausted
	// budgetUncertain means that the calls of unknown cost may have exhausted it.
	budgetUncertain
	// budgetUnenforceable means that no response has reported its name.
	budgetUnenforceable
	// budgetUnreported means that the responses since the last that reported its name may have exhausted it.
	budgetUnreported
)

// budgetBaseline holds the counts at the latest start or resume. Only later calls
// are charged the margin, so that a resume tries a repaired service again.
type budgetBaseline struct{ callCount, unmeasuredCallCount, responseCount int64 }

// SetProgress reports the sum of the shards' progress: before Start, and then whenever it changes.
func (run *Run) SetProgress(progress *pb.Progress) { run.progress = progress }

// countCalls returns the possibly billed calls of the whole run, those in flight included.
func (run *Run) countCalls() int64 { return run.entry.CountCalls(run.progress) }

func (run *Run) resetBudgetBaseline() {
	run.budgetBaseline = budgetBaseline{
		callCount: run.countCalls(), responseCount: run.progress.CountRecordedCalls(),
		unmeasuredCallCount: run.entry.CountUnmeasuredCalls(run.progress),
	}
}

// findBlockingBudget returns the first budget that admits no call, or budgetAvailable.
func (run *Run) findBlockingBudget() (pb.Spending, budgetState) {
	for _, name := range run.budgetNames {
		spending := run.entry.ComputeSpending(name, run.progress)
		if state := run.getBudgetState(spending); state != budgetAvailable {
			return spending, state
		}
	}
	return pb.Spending{}, budgetAvailable
}

func (run *Run) getBudgetState(spending pb.Spending) budgetState {
	switch {
	case spending.IsExhausted():
		return budgetExhausted
	case spending.Limit <= 0 || spending.Name == pb.CallsUsage:
		return budgetAvailable
	case !spending.IsReported:
		return run.getTrialState(spending)
	}
	assumedCost, measuredCount := getAssumedCost(spending), spending.MeasuredCallCount
	inFlightCount := int64(run.callCounts.running + run.callCounts.saving)
	total := spending.EstimateTotal() + assumedCost/float64(measuredCount+1)*float64(inFlightCount)
	// Once there is a mean, it alone prices the failed calls, so that pb.Run.CheckBudgets agrees with a pause.
	if spending.Total <= 0 || measuredCount < minTrialCalls {
		failedCount := max(0, spending.UnmeasuredCallCount-run.budgetBaseline.unmeasuredCallCount-inFlightCount)
		// Free steps say nothing about a call that fails, so this margin stops shrinking.
		total += assumedCost / float64(min(measuredCount+1, maxTrialCalls/minTrialCalls)) * float64(failedCount)
	}
	switch unreportedCount := spending.Sample.GetUnreportedCount(); {
	case total >= spending.Limit:
		return budgetUncertain
	case unreportedCount >= minTrialCalls && total+spending.GetUnknownCost()*float64(unreportedCount) >= spending.Limit:
		return budgetUnreported
	default:
		return budgetAvailable
	}
}

func getAssumedCost(spending pb.Spending) float64 {
	return min(maxAssumedCost, spending.Limit/minTrialCalls)
}

// getTrialState returns the state of a budget whose name has not been reported yet.
func (run *Run) getTrialState(spending pb.Spending) budgetState {
	responseLimit := float64(minTrialCalls)
	if run.model.GetKind() == pb.ModelKind_MODEL_KIND_HTTP {
		// The first responses may be free steps. Or the name is misspelled, and another total has the cost.
		responseCost := float64(typicalCost)
		for _, total := range run.progress.GetUsage() {
			responseCost = max(responseCost, total/float64(max(run.progress.CountRecordedCalls(), 1)))
		}
		responseLimit = min(max(math.Floor(spending.Limit/responseCost), minTrialCalls), maxTrialCalls)
	}
	responseCount := run.progress.CountRecordedCalls() - run.budgetBaseline.responseCount
	unansweredCount := max(0, run.countCalls()-run.budgetBaseline.callCount-responseCount)
	remainder := spending.Limit * (1 - float64(responseCount)/responseLimit)
	switch {
	case getAssumedCost(spending)*float64(unansweredCount) < remainder:
		return budgetAvailable
	case responseCount > 0:
		return budgetUnenforceable
	default:
		return budgetUncertain
	}
}

// enforceBudgets pauses an unfinished run that a budget blocks for good.
func (run *Run) enforceBudgets() {
	// Without a call in flight or waiting, the remaining steps may all be idle.
	if !run.isRunning() || run.getRemainingStepCount() == 0 ||
		run.callCounts.running+run.callCounts.saving+run.ready.count+len(run.delayedAgents) == 0 {
		return
	}
	spending, state := run.findBlockingBudget()
	// A call in flight may yet be refunded, cost less than its estimate or report the name.
	isFinal := run.callCounts.running+run.callCounts.saving == 0 && run.isSettled() ||
		spending.Name != pb.CallsUsage && spending.Total >= spending.Limit
	if !isFinal {
		return
	}
	switch state {
	case budgetExhausted:
		run.requestPause(Pause{Cause: spending.FormatExhaustion()})
	case budgetUncertain:
		pause := run.lastBilledFailure
		if pause.Step != nil {
			pause.Cause += "; "
		}
		pause.Cause += fmt.Sprintf("%d calls of unknown cost may have used up the budget for %s; resume to allow more",
			spending.UnmeasuredCallCount, spending.Name)
		run.requestPause(pause)
	case budgetUnreported:
		run.requestPause(Pause{Cause: fmt.Sprintf(
			"the budget for %s cannot be enforced: the last %d responses with content did not report %[1]q in their "+
				"usage, and may have used it up; make the model report it, even when it is 0, or resume to allow more",
			spending.Name, spending.Sample.GetUnreportedCount())})
		spending.Sample.UnreportedCount = 0 // so that a resume tries a repaired service again
	case budgetUnenforceable:
		names := slices.Sorted(maps.Keys(run.entry.ComputeUsage(run.progress)))
		run.requestPause(Pause{Cause: fmt.Sprintf(
			"the budget for %s cannot be enforced: no response has reported %[1]q in its usage; "+
				"make the model report it, even when it is 0, or limit one of %q", spending.Name, names)})
	}
}

// hasBudgetSurplus reports whether the budgets cover one call besides those of the remaining steps.
// A step in flight is charged twice, since several of the calls in flight may belong to one step.
func (run *Run) hasBudgetSurplus() bool {
	// usageMargin covers the error in projecting a usage total to the end of the run.
	const usageMargin = 1.1
	callCount := run.estimateCallShare()*float64(run.getRemainingStepCount()) + 1
	for _, name := range run.budgetNames {
		spending := run.entry.ComputeSpending(name, run.progress)
		total := spending.EstimateTotal() + spending.GetMeanCost()*callCount
		if name != pb.CallsUsage {
			total *= usageMargin
		}
		if spending.Limit > 0 && total > spending.Limit {
			return false
		}
	}
	return true
}
