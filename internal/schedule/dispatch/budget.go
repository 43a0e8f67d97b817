package dispatch

import (
	"fmt"
	"maps"
	"slices"

	"outstep/internal/pb"
)

// The cost of a call is unknown until its response arrives, and forever if none does. So under a
// budget other than pb.CallsUsage, each such call is charged the mean of the measured calls plus a
// margin. The margin begins at an assumed cost and shrinks with each measurement, which admits few
// calls at first, as TCP's slow start does.
const (
	// The assumed cost is maxAssumedCost, a long prompt in tokens, or less so that minTrialCalls can start.
	maxAssumedCost = 10_000
	minTrialCalls  = 8
	// A budget cannot be enforced if minTrialCalls responses lack its name and none has it. A service
	// may omit usage from steps that cost nothing, so one that reports none gets maxTrialCalls.
	maxTrialCalls = 256
)

// budgetState says whether a budget admits another call.
type budgetState uint8

const (
	budgetAvailable budgetState = iota
	budgetExhausted
	// budgetUncertain means that the calls of unknown cost may have exhausted it.
	budgetUncertain
	// budgetUnenforceable means that responses do not report its name.
	budgetUnenforceable
)

// budgetBaseline holds the counts at the latest start or resume. Only later calls
// are charged the margin, so that a resume tries a repaired service again.
type budgetBaseline struct{ callCount, unmeasuredCallCount, savedStepCount int64 }

// SetProgress reports the sum of the shards' progress: before Start, and then whenever it changes.
func (run *Run) SetProgress(progress *pb.Progress) { run.progress = progress }

// countCalls returns the possibly billed calls of the whole run, those in flight included.
func (run *Run) countCalls() int64 { return run.entry.CountCalls(run.progress) }

func (run *Run) resetBudgetBaseline() {
	run.budgetBaseline = budgetBaseline{
		callCount: run.countCalls(), savedStepCount: run.progress.GetSavedSteps(),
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
	if spending.IsExhausted() {
		return budgetExhausted
	}
	if spending.Limit <= 0 {
		return budgetAvailable
	}
	baseline, assumedCost := &run.budgetBaseline, min(maxAssumedCost, spending.Limit/minTrialCalls)
	if spending.IsReported {
		margin := assumedCost / float64(spending.MeasuredCallCount+1)
		marginCount := spending.UnmeasuredCallCount - baseline.unmeasuredCallCount
		if spending.Total > 0 && spending.MeasuredCallCount >= minTrialCalls {
			// The mean alone now decides a pause, so that pb.Run.CheckBudgets agrees with it.
			marginCount = int64(run.callCounts.running + run.callCounts.saving)
		}
		if spending.EstimateTotal()+margin*float64(marginCount) >= spending.Limit {
			return budgetUncertain
		}
		return budgetAvailable
	}

	responseCount, responseLimit := run.progress.GetSavedSteps()-baseline.savedStepCount, int64(minTrialCalls)
	if len(run.progress.GetUsage()) == 0 && run.model.GetKind() == pb.ModelKind_MODEL_KIND_HTTP {
		responseLimit = maxTrialCalls
	}
	switch {
	case responseCount < responseLimit && assumedCost*float64(run.countCalls()-baseline.callCount) < spending.Limit:
		return budgetAvailable
	case responseCount > 0:
		return budgetUnenforceable
	default:
		return budgetUncertain
	}
}

// enforceBudgets pauses an unfinished run that a budget blocks for good.
func (run *Run) enforceBudgets() {
	if !run.isRunning() || run.getRemainingStepCount() == 0 {
		return
	}
	spending, state := run.findBlockingBudget()
	// A call in flight may yet be refunded, cost less than its estimate or report the name.
	isFinal := run.callCounts.running+run.callCounts.saving == 0 ||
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
	case budgetUnenforceable:
		names := slices.Sorted(maps.Keys(run.entry.ComputeUsage(run.progress)))
		run.requestPause(Pause{Cause: fmt.Sprintf(
			"the budget for %s cannot be enforced: no response has reported %[1]q in its usage; "+
				"make the model report it, even when it is 0, or limit one of %q", spending.Name, names)})
	}
}

// hasBudgetSurplus reports whether the budgets cover one call besides one for each remaining step.
// A step in flight is charged twice, since several of the calls in flight may belong to one step.
func (run *Run) hasBudgetSurplus() bool {
	// usageMargin covers the error in projecting a usage total to the end of the run.
	const usageMargin = 1.1
	for _, name := range run.budgetNames {
		spending := run.entry.ComputeSpending(name, run.progress)
		spending.UnmeasuredCallCount += run.getRemainingStepCount() + 1
		total := spending.EstimateTotal()
		if name != pb.CallsUsage {
			total *= usageMargin
		}
		if spending.Limit > 0 && total > spending.Limit {
			return false
		}
	}
	return true
}
