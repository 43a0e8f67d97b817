// Package budget enforces the limits that a user sets on the spending of one run.
//
// A Ledger counts calls and usage so that no crash loses any, and compares them with Model.Budget. A RateLimiter
// enforces the limits on concurrency, calls per second and usage per second. Both are pure: the caller reports
// each start and each report of a call, and asks them before it starts another.
package budget

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"outstep/internal/pb"
)

// The cost of a call is unknown until its response arrives, and forever if none does. If the settings bound it, each
// such call is charged that pb.Spending.MaxCost, and the budget is exact.
//
// Otherwise, no number of cheap calls proves that the next are cheap: a whole town may wake in one step. So a call in
// flight is charged the highest cost so far, and once minTrialCalls are in flight, a ceiling that is usually far
// higher. While no call costs more than the ceiling, at most minTrialCalls calls pass the budget.
// journal/budgets.md compares the alternatives.
const (
	maxAssumedCost, minTrialCalls = pb.MaxAssumedCost, pb.MaxExcessCalls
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

// baseline holds the counts at the latest start or resume. Only later calls
// are charged the margin, so that a resume tries a repaired service again.
type baseline struct{ callCount, unmeasuredCallCount, responseCount int64 }

// SetModel replaces the budgets. runningCalls lists the calls whose report is outstanding.
func (ledger *Ledger) SetModel(model *pb.Model, runningCalls ...RunningCall) {
	ledger.entry.RecordMaxCosts()
	ledger.entry.Spec.Model = model
	ledger.names = slices.Sorted(maps.Keys(model.GetBudget()))
	ledger.selectCostSamples(slices.Concat(ledger.names, ledger.groupPart.listNames()))
	if ledger.isStarted {
		ledger.updateReportedCosts(runningCalls)
	}
}

// SetReruns replaces the part of the budgets that verification has taken.
func (ledger *Ledger) SetReruns(reruns *pb.Reruns) { ledger.entry.Reruns = reruns }

// GetEntry returns the live equivalent of the parts of the catalog entry that concern spending. It is read-only.
func (ledger *Ledger) GetEntry() *pb.Run { return ledger.entry }

// GetProgress returns the latest argument of SetProgress.
func (ledger *Ledger) GetProgress() *pb.Progress { return ledger.progress }

// SetProgress reports the sum of the shards' progress: before Start, and then whenever it changes.
func (ledger *Ledger) SetProgress(progress *pb.Progress) { ledger.progress = progress }

// CountCalls returns the possibly billed calls of the whole run, those in flight included.
func (ledger *Ledger) CountCalls() int64 { return ledger.entry.CountCalls(ledger.progress) }

// Resume allows a new trial of a service whose calls have had unknown costs.
func (ledger *Ledger) Resume() {
	ledger.baseline = baseline{
		callCount: ledger.CountCalls(), responseCount: ledger.progress.CountRecordedCalls(),
		unmeasuredCallCount: ledger.entry.CountUnmeasuredCalls(ledger.progress),
	}
}

// AdmitsCall reports whether the budgets allow a call besides inFlightCount that are running or being saved.
func (ledger *Ledger) AdmitsCall(inFlightCount int) bool {
	if len(ledger.names) == 0 {
		return true
	}
	_, state := ledger.findBlockingBudget(inFlightCount)
	return state == budgetAvailable
}

// findBlockingBudget returns the first budget that admits no call, or budgetAvailable.
func (ledger *Ledger) findBlockingBudget(inFlightCount int) (pb.Spending, budgetState) {
	for _, name := range ledger.names {
		spending := ledger.computeSpending(name)
		if state := ledger.getBudgetState(spending, int64(inFlightCount)); state != budgetAvailable {
			return spending, state
		}
	}
	return pb.Spending{}, budgetAvailable
}

func (ledger *Ledger) getBudgetState(spending pb.Spending, inFlightCount int64) budgetState {
	unreportedCount := float64(spending.Sample.GetUnreportedCount())
	switch {
	case spending.IsExhausted() && spending.MaxCost > 0 &&
		!spending.IsExhaustedAt(spending.EstimateTotal()-spending.MaxCost*unreportedCount):
		return budgetUnreported
	case spending.IsExhausted():
		return budgetExhausted
	case spending.Limit <= 0 || spending.Name == pb.CallsUsage:
		return budgetAvailable
	case !spending.IsReported:
		return ledger.getTrialState(spending)
	case spending.MaxCost > 0:
		return budgetAvailable
	}
	total := spending.EstimateTotal() + ledger.computeMargin(spending, inFlightCount)
	switch {
	case spending.IsExhaustedAt(total):
		return budgetUncertain
	case unreportedCount+float64(inFlightCount) >= minTrialCalls && // A few free steps may be slow by chance.
		spending.IsExhaustedAt(total+getUnreportedCost(spending)*unreportedCount):
		return budgetUnreported
	default:
		return budgetAvailable
	}
}

// computeMargin returns what the calls of unknown cost may add to spending.EstimateTotal, which charges them a mean.
func (ledger *Ledger) computeMargin(spending pb.Spending, inFlightCount int64) float64 {
	meanCost := spending.GetUnknownCost()
	inFlightCost := max(meanCost, spending.Sample.GetHighestCost())
	exemptCount := int64(minTrialCalls)
	if meanCost > 0 {
		// While every call times out, no response can show a new cost, and the timeouts use up the budget at the mean.
		// Fewer calls in flight would only delay that pause. These at most double the calls of unknown cost.
		exemptCount = max(exemptCount, ledger.consecutiveTimeoutCount)
	}
	if inFlightCount >= exemptCount {
		inFlightCost = ledger.entry.Spec.Model.ComputeCostCeiling(spending)
	}
	margin := (inFlightCost - meanCost) * float64(inFlightCount)
	// Once there is a mean, it alone prices the failed calls, so that pb.Run.CheckBudgets agrees with a pause.
	if spending.Total > 0 && spending.MeasuredCallCount >= minTrialCalls {
		return margin
	}
	// Free steps say nothing about a call that fails, so trialCost stops shrinking.
	trialCost := getAssumedCost(spending) / float64(min(spending.MeasuredCallCount+1, maxTrialCalls/minTrialCalls))
	failedCount := max(0, spending.UnmeasuredCallCount-ledger.baseline.unmeasuredCallCount-inFlightCount)
	return max(margin, trialCost*float64(inFlightCount)) + trialCost*float64(failedCount)
}

// getUnreportedCost prices a response that may be paid but lacks the name of an estimated budget.
func getUnreportedCost(spending pb.Spending) float64 {
	// Reported zeros give no mean. Then minTrialCalls to maxTrialCalls such responses are allowed.
	return cmp.Or(spending.GetUnknownCost(), max(getAssumedCost(spending), spending.Limit/maxTrialCalls))
}

// getAssumedCost prices a call before any cost is known. It is low enough for minTrialCalls to start.
func getAssumedCost(spending pb.Spending) float64 {
	return min(cmp.Or(spending.MaxCost, maxAssumedCost), spending.Limit/minTrialCalls)
}

// getTrialState returns the state of a budget whose name has not been reported yet.
func (ledger *Ledger) getTrialState(spending pb.Spending) budgetState {
	responseLimit := float64(minTrialCalls)
	if ledger.entry.Spec.Model.GetKind() == pb.ModelKind_MODEL_KIND_HTTP {
		// The first responses may be free steps. Or the name is misspelled, and another total has the cost.
		responseCost := float64(typicalCost)
		for _, total := range ledger.progress.GetUsage() {
			responseCost = max(responseCost, total/float64(max(ledger.progress.CountRecordedCalls(), 1)))
		}
		responseLimit = min(max(math.Floor(spending.Limit/responseCost), minTrialCalls), maxTrialCalls)
	}
	responseCount := ledger.progress.CountRecordedCalls() - ledger.baseline.responseCount
	unansweredCount := max(0, ledger.CountCalls()-ledger.baseline.callCount-responseCount)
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

// Pause says why a budget stops a run.
type Pause struct {
	Cause string
	// IsCausedByFailures is set if the budget may have gone to calls that failed without reporting their cost.
	IsCausedByFailures bool
}

// IsPauseDue reports whether DecidePause would return a pause for a settled run.
func (ledger *Ledger) IsPauseDue(inFlightCount int) bool {
	if inFlightCount > 0 {
		return false
	}
	_, state := ledger.findBlockingBudget(0)
	return state != budgetAvailable
}

// DecidePause returns nil unless a budget blocks the run permanently, and then the caller must pause the run.
// isSettled says that the run can make no further progress without a call.
func (ledger *Ledger) DecidePause(inFlightCount int, isSettled bool) *Pause {
	// A call in flight may yet be refunded or report the name, and the cause must include its cost.
	if inFlightCount > 0 || !isSettled {
		return nil
	}
	spending, state := ledger.findBlockingBudget(0)
	switch state {
	case budgetExhausted:
		return &Pause{Cause: spending.FormatExhaustion()}
	case budgetUncertain:
		return &Pause{IsCausedByFailures: true, Cause: fmt.Sprintf(
			"%d calls of unknown cost may have used up the budget for %s; resume to allow more",
			spending.UnmeasuredCallCount, spending.Name)}
	case budgetUnreported:
		unreportedCount, remedy := spending.Sample.GetUnreportedCount(), "or resume to allow more"
		if spending.GetUnknownCost() > 0 {
			remedy = "and raise the budget"
		}
		ledger.resetUnreportedCount(spending)
		return &Pause{Cause: fmt.Sprintf(
			"the budget for %s cannot be enforced: %d responses with content did not report %[1]q in their "+
				"usage, and may have used it up; make the model report it, even when it is 0, %[3]s",
			spending.Name, unreportedCount, remedy)}
	case budgetUnenforceable:
		ledger.resetUnreportedCount(spending)
		names := slices.Sorted(maps.Keys(ledger.entry.ComputeUsage(ledger.progress)))
		return &Pause{Cause: fmt.Sprintf(
			"the budget for %s cannot be enforced: no response has reported %[1]q in its usage; "+
				"make the model report it, even when it is 0, or limit one of %q", spending.Name, names)}
	default:
		return nil
	}
}

// resetUnreportedCount makes the responses of an estimated budget calls of unknown cost. Those count only once there
// is a mean, so until then a resume can try a repaired service.
func (ledger *Ledger) resetUnreportedCount(spending pb.Spending) {
	if spending.MaxCost == 0 {
		if reported := spending.Sample.GetReportedCosts(); reported != nil {
			reported.CallCount -= spending.Sample.UnreportedCount
		}
		spending.Sample.UnreportedCount = 0
	}
}

// EstimateAffordableSteps extrapolates from stepCount, the steps that the spending so far
// has paid for, to the steps that the budgets pay for in all. It is +Inf if nothing is spent.
func (ledger *Ledger) EstimateAffordableSteps(stepCount float64) float64 {
	affordableCount := math.Inf(1)
	for _, name := range ledger.names {
		if spending := ledger.computeSpending(name); spending.EstimateTotal() > 0 {
			affordableCount = min(affordableCount, stepCount*spending.Limit/spending.EstimateTotal())
		}
	}
	return affordableCount
}

// CoversCalls reports whether the budgets are expected to pay for callCount further calls.
func (ledger *Ledger) CoversCalls(callCount float64) bool {
	// usageMargin covers the error in projecting a usage total to the end of the run.
	const usageMargin = 1.1
	for _, name := range ledger.names {
		spending := ledger.computeSpending(name)
		total := spending.EstimateTotal() + spending.GetMeanCost()*callCount
		if name != pb.CallsUsage {
			total *= usageMargin
		}
		// Hedging can cancel every expensive call, so that the highest cost stays unknown until it stops.
		if spending.MaxCost == 0 && ledger.maxCanceledLatency > ledger.maxSuccessLatency {
			total += ledger.entry.Spec.Model.ComputeCostCeiling(spending) * float64(spending.Sample.GetCanceledCount())
		}
		if spending.Limit > 0 && total > spending.Limit {
			return false
		}
	}
	return true
}
