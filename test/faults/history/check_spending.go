package history

import (
	"fmt"
	"time"
)

// mayBeForgotten reports whether a rollback, or a crash of the first release, may have erased all trace of call.
func (history *History) mayBeForgotten(call *Call) bool {
	upgrade := history.Upgrade
	return history.Rollback.covers(call.Step, call.Start) ||
		upgrade.HasLostCalls && call.Step > upgrade.MinStep && call.Start < upgrade.Time
}

func (history *History) mustBeCounted(call *Call) bool {
	return call.Outcome != Rejected && !history.mayBeForgotten(call)
}

// countCalls counts the calls that arrived before limit.
func (history *History) countCalls(limit Time) (billedCount, validCount int) {
	for index := range history.Calls {
		call := &history.Calls[index]
		if call.Start >= limit || !history.mustBeCounted(call) {
			continue
		}
		billedCount++
		if call.hasValidResponse() {
			validCount++
		}
	}
	return billedCount, validCount
}

// computeMaxOvercount applies the bounds in docs/guides/budgets.md to each lost worker.
func (history *History) computeMaxOvercount() (callCount int) {
	const minReservation, slotsPerReservedCall, maxWindow = 16, 4, 2 * time.Second
	windowCallCount, firstIndex := 0, 0
	for index := range history.Calls {
		for history.Calls[index].Start-history.Calls[firstIndex].Start > maxWindow {
			firstIndex++
		}
		windowCallCount = max(windowCallCount, index-firstIndex+1)
	}
	for _, loss := range history.WorkerLosses {
		callCount += loss.UnsentCallCount
		if loss.IncludesCoordinator {
			callCount += max(minReservation, loss.SlotCount/slotsPerReservedCall, windowCallCount)
		}
	}
	return callCount
}

// ValidateUsage compares the usage in a quiescent status with the calls that the model had received. Unless isExact,
// the lost workers' calls may be counted too. Nothing bounds the count after a rollback, or once calls
// have been canceled on their way to the model, as happens to hedges and predictions.
//
// A request that was sent before a pause can reach the model at any later time. The expected usage depends on
// its outcome, so a status is valid only once every call before it has one.
func (history *History) ValidateUsage(status Status, isExact bool) error {
	for index := range history.Calls {
		if call := &history.Calls[index]; call.Outcome == Running && call.Start < status.Start {
			return fmt.Errorf("call %v from %s at %v has not ended", call.AgentStep, call.Worker, call.Start)
		}
	}
	isBounded := status.State != "canceled" && history.Rollback == Rollback{} && !history.Upgrade.HasLostCalls
	isExact = isExact && isBounded
	billedCount, validCount := history.countCalls(status.Start)
	calls, tokens := status.Usage.Calls, status.Usage.Tokens
	if calls < float64(billedCount) || isExact && calls != float64(billedCount) {
		return fmt.Errorf("usage.calls is %v, but the model had billed %d calls", calls, billedCount)
	}
	if limit := history.computeMaxOvercount(); isBounded && !history.Speculative && calls > float64(billedCount+limit) {
		return fmt.Errorf("usage.calls is %v, but the model had billed %d calls and lost workers explain %d more",
			calls, billedCount, limit)
	}
	if !isExact {
		// The usage of an unsaved response is unknown if its worker was lost or aborted the call.
		validCount = status.CountSavedCalls()
	}
	if minTokens := float64(validCount * TokensPerCall); tokens < minTokens || tokens > calls*TokensPerCall {
		return fmt.Errorf("usage.tokens is %v, expected %v to %v", tokens, minTokens, calls*TokensPerCall)
	}
	return nil
}

func (checker *checker) checkUsage(isExact bool) {
	checker.QuiescentStatusCount = len(checker.QuiescentStatuses)
	for _, status := range checker.QuiescentStatuses {
		if err := checker.ValidateUsage(status, isExact); err != nil {
			checker.addViolation(Accounting, "%s run on %s at %v: %v", status.State, status.Server, status.Start, err)
		}
		if billedCount, _ := checker.countCalls(status.Start); checker.Rollback == (Rollback{}) {
			checker.OvercountedCallCount = int(status.Usage.Calls) - billedCount
		}
	}
}

// checkLiveCallCounts checks that no server ever omits a call that the model had received before the request began.
func (checker *checker) checkLiveCallCounts() {
	var billedCounts timeline
	for _, call := range checker.Calls {
		if checker.mustBeCounted(&call) {
			billedCounts = append(billedCounts, observation{call.Start, len(billedCounts) + 1})
		}
	}
	for _, status := range checker.Statuses {
		billedCount := billedCounts.getValueBefore(status.Start)
		if status.Usage.Calls < float64(billedCount) && status.Start >= checker.Upgrade.Time {
			checker.addViolation(Accounting, "%s reported %v calls at %v, but the model had billed %d",
				status.Server, status.Usage.Calls, status.Start, billedCount)
		}
	}
}

// checkBudgets relies on the model's own count, in which a call without a valid response costs as much as any other.
func (checker *checker) checkBudgets(limits Limits) {
	for index, budget := range checker.Budgets {
		end := never
		if index+1 < len(checker.Budgets) {
			end = checker.Budgets[index+1].Start
		}
		billedCount, _ := checker.countCalls(end)
		if limit := budget.Limit.Calls; limit > 0 && float64(billedCount) > limit {
			checker.addViolation(Spending, "the model billed %d calls under a budget of %v", billedCount, limit)
		}
		excessCount := checker.computeMaxExcess(limits, end)
		if limit := budget.Limit.Tokens; limit > 0 && float64((billedCount-excessCount)*TokensPerCall) > limit {
			checker.addViolation(Spending, "the model billed %d tokens, over %d calls more than the budget of %v",
				billedCount*TokensPerCall, excessCount, limit)
		}
	}
}

// computeMaxExcess returns the calls by which docs/guides/budgets.md lets a run pass an estimated budget until end.
// The model sees a timeout as an aborted call, whose arrival may have been delayed.
func (history *History) computeMaxExcess(limits Limits, end Time) (callCount int) {
	const minExcessCount = 8
	timeoutCount := 0
	for _, call := range history.Calls {
		if call.Outcome == Aborted && call.End < end && call.End-call.Start >= limits.ModelTimeout/2 {
			timeoutCount++
		}
	}
	return max(minExcessCount, min(timeoutCount, limits.SlotCount))
}

// SpeculationBudget is the number of hedges, and that of discarded predictions, that each saved call permits.
const SpeculationBudget = 0.5

// checkSpeculationBudgets identifies an extra call by its key. A hedge looks like a correct
// prediction that was discarded, so hedges are checked only in the sum of both kinds.
func (checker *checker) checkSpeculationBudgets() {
	if len(checker.QuiescentStatuses) == 0 {
		return
	}
	keys, steps := map[uint64]bool{}, map[AgentStep]bool{}
	for _, call := range checker.Calls {
		if checker.mustBeCounted(&call) {
			keys[call.KeyHash], steps[call.AgentStep] = true, true
		}
	}
	savedCallCount := checker.QuiescentStatuses[len(checker.QuiescentStatuses)-1].CountSavedCalls()
	limit, extraCount := int(SpeculationBudget*float64(savedCallCount)), len(keys)-len(steps)
	if checker.Speculative && (checker.MispredictedCount > limit || extraCount > 2*limit) {
		checker.addViolation(Spending, "%d saved calls had %d extra calls, of which %d were mispredicted",
			savedCallCount, extraCount, checker.MispredictedCount)
	}
}
